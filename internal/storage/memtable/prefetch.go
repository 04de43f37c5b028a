package memtable

import "runtime"

// Rows lie in memory in the order of their arrival, so a walk in key order waits for a cache
// miss at each node and at each version. The upper levels of the skiplist reach many
// parts of the walk at once, whose misses overlap.
const (
	// A segment is the nodes after one that is in segmentLevel, up to the next: 256 on average.
	segmentLevel = 4
	// maxAdjacentDistance is the difference of addresses up to which the hardware prefetches.
	maxAdjacentDistance = 64
)

// link is a node, and the level in which its predecessor refers to it.
type link struct {
	target address
	level  uint16
}

// prefetcher is the scratch memory of prefetchSegment.
type prefetcher struct {
	links, nextLinks []link
	versions         []address
}

// prefetchSegment loads the segment after boundary or, in reverse, the one before it.
func (p *prefetcher) prefetchSegment(table *Memtable, boundary *node, isReverse bool) {
	if boundary.getLink(0).Load()-boundary.previous.Load() <= maxAdjacentDistance {
		return
	}
	if isReverse {
		var path [maxHeight]address
		if table.rows.findNeighbors(boundary.getKey(), &path); path[segmentLevel] == 0 {
			return
		}
		boundary = table.rows.getNode(path[segmentLevel])
	}
	p.nextLinks, p.versions = appendLinks(p.nextLinks[:0], boundary, segmentLevel), p.versions[:0]
	for len(p.nextLinks)+len(p.versions) > 0 {
		p.links, p.nextLinks = p.nextLinks, p.links[:0]
		// These two loops have no branch that could be mispredicted.
		var sum byte
		for _, current := range p.links {
			key := table.rows.getNode(current.target).getKey()
			sum += key[len(key)-1]
		}
		for _, location := range p.versions {
			memory := table.getVersion(location).getMemory()
			sum += memory[len(memory)/2] + memory[len(memory)-1]
		}
		runtime.KeepAlive(sum)
		p.versions = p.versions[:0]
		for _, current := range p.links {
			// A higher node is reached in its own top level.
			if target := table.rows.getNode(current.target); target.height == current.level+1 {
				p.nextLinks, p.versions = appendLinks(p.nextLinks, target, target.height), append(p.versions, address(target.newestVersion.Load()))
			}
		}
	}
}

func appendLinks(links []link, source *node, levelCount uint16) []link {
	for level := range levelCount {
		if target := address(source.getLink(int(level)).Load()); target != 0 {
			links = append(links, link{target, level})
		}
	}
	return links
}
