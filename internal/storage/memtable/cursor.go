package memtable

import "github.com/kobalt-grid/regiondb/internal/base/prefetch"

// prefetchDistance is the number of rows by which a long scan's prefetches precede it. Rows lie in
// memory in the order of their arrival, so each would be a cache miss.
const prefetchDistance = 12

// cursor yields the nodes of a tree in one direction.
type cursor struct {
	table *Memtable
	// step is 1, or -1 in reverse.
	step int
	// lookaheadCount is 0 or prefetchDistance.
	lookaheadCount int
	// nodes[start:end] are the current node and the next ones, up to the end of leaf.
	nodes      [slotCount + prefetchDistance]address
	start, end int
	isAtEnd    bool
	// parent is the position of leaf in the page above it. Its page is nil for the root.
	leaf, parent position
}

// seekKey moves to the first key beyond limit, or in reverse to the last one within it.
func (c *cursor) seekKey(limit bound) {
	if c.start, c.end, c.isAtEnd = 0, 0, c.table.rows.root.Load() == nil; !c.isAtEnd {
		c.seekLeaf(limit)
		c.appendLeaf()
		c.fillNodes()
	}
	for _, location := range c.nodes[c.start:min(c.end, c.start+c.lookaheadCount+1)] {
		c.table.arena.prefetchNode(location, usualRowBytes)
	}
}

// getNode returns nil at the end.
func (c *cursor) getNode() *node {
	if c.start < c.end {
		if current := c.table.arena.getNode(c.nodes[c.start]); current.keyLength > 0 {
			return current
		}
	}
	return nil
}

func (c *cursor) advanceNode() {
	if c.start++; c.end-c.start <= c.lookaheadCount {
		c.fillNodes()
	}
	if ahead := c.start + c.lookaheadCount; ahead < c.end {
		c.table.arena.prefetchNode(c.nodes[ahead], usualRowBytes)
	}
}

func (c *cursor) fillNodes() {
	for c.end-c.start <= c.lookaheadCount && !c.isAtEnd {
		last := c.nodes[c.end-1]
		c.start, c.end = 0, copy(c.nodes[:], c.nodes[c.start:c.end])
		if !c.enterSibling() {
			key := c.table.arena.getNode(last).getKey()
			if c.isAtEnd = c.step < 0 && len(key) == 0; !c.isAtEnd {
				c.seekLeaf(bound{key, c.step > 0})
			}
		}
		c.appendLeaf()
	}
}

func (c *cursor) seekLeaf(limit bound) {
	if table := c.table; c.step < 0 {
		table.rows.findLast(&table.arena, limit, &c.leaf, &c.parent)
	} else {
		c.isAtEnd = !table.rows.findNext(&table.arena, limit, &c.leaf, &c.parent)
	}
}

// enterSibling moves to the next leaf without a search, if parent still describes it. A full leaf may be one that
// is being split, which also has the keys of its right sibling.
func (c *cursor) enterSibling() bool {
	parent, leaf := &c.parent, &c.leaf
	if parent.rank += c.step; parent.page == nil || uint(parent.rank) >= uint(parent.count) || leaf.count == slotCount {
		return false
	}
	leaf.page = parent.page.getChild(parent.slots[parent.rank]).Load()
	if leaf.page.loadOrder(&leaf.order); c.step < 0 {
		leaf.rank = leaf.count - 1
	} else {
		leaf.rank = 0
	}
	return parent.page.hasOrder(&parent.order) && leaf.count < slotCount
}

// appendLeaf appends the nodes of leaf from its rank on.
func (c *cursor) appendLeaf() {
	if c.isAtEnd {
		return
	}
	leaf, parent, end := &c.leaf, &c.parent, c.end
	for rank := leaf.rank; uint(rank) < uint(leaf.count); rank += c.step {
		c.nodes[end], end = leaf.page.nodes[leaf.slots[rank]], end+1
	}
	if c.end = end; c.lookaheadCount > 0 && parent.page != nil && uint(parent.rank+c.step) < uint(parent.count) {
		prefetch.LoadObject(parent.page.getChild(parent.slots[parent.rank+c.step]).Load())
	}
}
