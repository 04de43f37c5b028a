package memtable

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// tree is a B+ tree of nodes, for one writer and readers that take no lock. A search waits for
// about one cache miss a level. Its least key is the empty one, which no row has.
//
// A full page is replaced by two new ones. A reader that still has it finds every key that was
// inserted before the reader began.
type tree struct {
	root      atomic.Pointer[page] // nil until the first insertion
	sizeBytes int64
	// isAscending is set if the last insertion directly followed the one before in its leaf, as in a bulk
	// load. last is then its position, and fence the least key of the next leaf, or zero.
	last        position
	fence       address
	isAscending bool
}

// bound selects the keys below key, or with isInclusive up to it. A nil key is above every key.
type bound struct {
	key         []byte
	isInclusive bool
}

func (b bound) containsKey(key []byte) bool {
	comparison := bytes.Compare(key, b.key)
	return comparison < 0 || comparison == 0 && b.isInclusive
}

// position is a key of a page.
type position struct {
	page *page
	order
	rank int
}

func (p *position) getNode() address { return p.page.nodes[p.slots[p.rank]] }

// getNextNode returns fence at the end of the page.
func (p *position) getNextNode(fence address) address {
	if p.rank+1 == p.count {
		return fence
	}
	return p.page.nodes[p.slots[p.rank+1]]
}

// insertEntry publishes added after p, whose page is not full, and selects it.
func (p *position) insertEntry(nodes *arena, added entry) {
	p.page.fillSlot(nodes, p.count, added)
	p.rank++
	copy(p.slots[p.rank+1:], p.slots[p.rank:])
	p.slots[p.rank] = byte(p.count)
	p.count++
	p.page.publishOrder(&p.order)
}

// findLast selects the last key of p.page within limit, which has one. It returns that key's child, if any.
func (p *position) findLast(nodes *arena, limit bound) (child *page) {
	for {
		p.page.loadOrder(&p.order)
		if p.rank = p.page.countKeys(nodes, &p.order, limit) - 1; p.page.level == 0 {
			return nil
		}
		// A child shrinks only after the order has received the other half.
		if child = p.page.getChild(p.slots[p.rank]).Load(); p.page.hasOrder(&p.order) {
			prefetch.NewSpan(unsafe.Pointer(child), getPageBytes(p.page.level-1)).Load()
			return child
		}
	}
}

// findLast selects the last key within limit, which must contain the empty key. It returns the
// least key of a following leaf, or zero. The tree must have a root. parent gets the position above the leaf, if there is one.
func (t *tree) findLast(nodes *arena, limit bound, found, parent *position) (fence address) {
	found.page, parent.page = t.root.Load(), nil
	prefetch.NewSpan(unsafe.Pointer(found.page), getPageBytes(1)).Load()
	for child := found.findLast(nodes, limit); child != nil; child = found.findLast(nodes, limit) {
		*parent = *found
		fence, found.page = found.getNextNode(fence), child
	}
	return fence
}

// findNext selects the first key beyond limit, as for findLast, and reports whether there is one.
func (t *tree) findNext(nodes *arena, limit bound, found, parent *position) bool {
	fence := t.findLast(nodes, limit, found, parent)
	if found.rank++; found.rank == found.count && fence != 0 {
		t.findLast(nodes, bound{nodes.getNode(fence).getKey(), true}, found, parent)
	}
	return found.rank < found.count
}

// insertNode adds a node whose key is absent.
func (t *tree) insertNode(nodes *arena, location address) {
	root := t.root.Load()
	if root == nil {
		t.root.Store(t.addPage(nodes, 0, []entry{{node: nodes.addNode(nil)}, {node: location}}))
		return
	}
	if t.isAscending && t.fitsAfterLast(nodes, nodes.getNode(location).getKey()) {
		t.last.insertEntry(nodes, entry{node: location})
		return
	}
	prefetch.NewSpan(unsafe.Pointer(root), getPageBytes(1)).Load()
	t.fence, t.isAscending = 0, false
	if lower, upper := t.insertBelow(nodes, root, location); lower.child != nil {
		t.root.Store(t.addPage(nodes, root.level+1, []entry{lower, upper}))
	}
}

func (t *tree) fitsAfterLast(nodes *arena, key []byte) bool {
	next := t.last.getNextNode(t.fence)
	return t.last.count < slotCount && bytes.Compare(nodes.getNode(t.last.getNode()).getKey(), key) < 0 &&
		(next == 0 || bytes.Compare(key, nodes.getNode(next).getKey()) < 0)
}

// insertBelow returns the two replacements of target if that is full.
func (t *tree) insertBelow(nodes *arena, target *page, location address) (lower, upper entry) {
	found, added := position{page: target}, entry{node: location}
	if child := found.findLast(nodes, bound{key: nodes.getNode(location).getKey()}); child != nil {
		t.fence = found.getNextNode(t.fence)
		if lower, added = t.insertBelow(nodes, child, location); lower.child == nil {
			return entry{}, entry{}
		}
	}
	if found.count == slotCount {
		return t.splitPage(nodes, &found, lower, added)
	}
	found.insertEntry(nodes, added)
	if lower.child != nil {
		target.getChild(found.slots[found.rank-1]).Store(lower.child)
	} else {
		t.last, t.isAscending = found, target == t.last.page && found.rank == t.last.rank+1
	}
	return entry{}, entry{}
}

// splitPage returns two pages with added after found, whose child becomes that of replacement.
func (t *tree) splitPage(nodes *arena, found *position, replacement, added entry) (lower, upper entry) {
	full, entries := found.page, make([]entry, slotCount, slotCount+1)
	for rank, slot := range found.slots {
		if entries[rank].node = full.nodes[slot]; full.level > 0 {
			entries[rank].child = full.getChild(slot).Load()
		}
	}
	entries[found.rank].child = replacement.child
	entries = slices.Insert(entries, found.rank+1, added)
	lowerCount := len(entries) / 2
	if int(found.slots[found.rank]) == slotCount-1 && found.rank == slotCount-1 { // Ascending keys leave nearly full pages.
		lowerCount = slotCount * 7 / 8
	}
	t.sizeBytes -= int64(getPageBytes(full.level))
	return entry{entries[0].node, t.addPage(nodes, full.level, entries[:lowerCount])},
		entry{entries[lowerCount].node, t.addPage(nodes, full.level, entries[lowerCount:])}
}

func (t *tree) addPage(nodes *arena, level uint8, entries []entry) *page {
	t.sizeBytes += int64(getPageBytes(level))
	return newPage(nodes, level, entries)
}
