package memtable

import "runtime"

// Rows lie in memory in the order of their arrival, so a walk in key order waits for a cache
// miss at each node and at each version. The upper levels of the skiplist reach many
// parts of the walk at once, whose misses overlap.
const (
	// A segment is the nodes after one that is in segmentLevel, up to the next: 256 on average.
	segmentLevel = 4
	// usualLinkCount links cover most segments.
	usualLinkCount = 1024
	// maxAdjacentDistance is the difference of addresses up to which the hardware prefetches.
	maxAdjacentDistance = 64
)

// link is a node, and the level in which its predecessor refers to it.
type link struct {
	target *node
	level  uint16
}

// prefetchSegment loads the segment after boundary or, in reverse, the one before it.
func (m *Memtable) prefetchSegment(boundary *node, isReverse bool) {
	if boundary.getLink(0).Load()-boundary.previous.Load() <= maxAdjacentDistance {
		return
	}
	if isReverse {
		var path [maxHeight]address
		if m.rows.findNeighbors(boundary.getKey(), &path); path[segmentLevel] == 0 {
			return
		}
		boundary = m.rows.getNode(path[segmentLevel])
	}
	// The loops that load have few instructions, and no branch that could be mispredicted.
	var sum byte
	links, versions := m.rows.appendLinks(make([]link, 0, usualLinkCount), boundary, segmentLevel), make([]*version, 0, usualLinkCount)
	for start := 0; start < len(links); {
		round := links[start:]
		start = len(links)
		for _, current := range round {
			sum += byte(current.target.height)
		}
		for _, current := range round {
			// A higher node is reached in its own top level.
			if target := current.target; target.height == current.level+1 {
				links, versions = m.rows.appendLinks(links, target, target.height), append(versions, m.getVersion(address(target.newestVersion.Load())))
			}
		}
	}
	for _, current := range versions {
		sum += byte(current.timestamp) + byte(current.flags)
	}
	for _, current := range versions {
		memory := current.getMemory()
		sum += memory[len(memory)-1]
	}
	runtime.KeepAlive(sum)
}

func (s *skiplist) appendLinks(links []link, source *node, levelCount uint16) []link {
	for level := range levelCount {
		if target := s.getNext(source, int(level)); target != nil {
			links = append(links, link{target, level})
		}
	}
	return links
}
