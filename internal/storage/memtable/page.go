package memtable

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	slotCount = 32
	// maxPrefixBytes makes a page 512 bytes.
	maxPrefixBytes = 58
)

// order lists the used slots of a page by ascending key, a byte each.
type order struct {
	slots [slotCount]byte
	count int
}

// page is up to slotCount keys of a tree. Slots are used in sequence and never change, so an
// insertion moves nothing that a reader sees.
type page struct {
	usedCount atomic.Uint32
	// level is zero for a leaf. Any other page begins a branch.
	level        uint8
	prefixLength uint8
	prefix       [maxPrefixBytes]byte
	// orders[usedCount%2] is the current order, and the writer prepares the other.
	orders  [2][slotCount / 8]atomic.Uint64
	digests [slotCount]uint64
	nodes   [slotCount]address
}

// branch is a page whose keys are the least keys of its children.
type branch struct {
	page
	children [slotCount]atomic.Pointer[page]
}

// entry is the content of a slot. child is nil in a leaf.
type entry struct {
	node  address
	child *page
}

func getPageBytes(level uint8) uintptr {
	if level == 0 {
		return unsafe.Sizeof(page{})
	}
	return unsafe.Sizeof(branch{})
}

// newPage returns a page of entries, which are sorted.
func newPage(nodes *arena, level uint8, entries []entry) (p *page) {
	if level == 0 {
		p = new(page)
	} else {
		p = &new(branch).page
	}
	p.level = level
	for _, added := range entries {
		nodes.prefetchNode(added.node, usualKeyBytes)
	}
	// The first key is often far below the others, as the empty key is.
	first, last := nodes.getNode(entries[min(1, len(entries)-1)].node).getKey(), nodes.getNode(entries[len(entries)-1].node).getKey()
	if len(entries) > 2 {
		p.prefixLength = uint8(copy(p.prefix[:], first[:row.GetCommonPrefixLength(first, last)]))
	}
	sorted := order{count: len(entries)}
	for slot, added := range entries {
		p.fillSlot(nodes, slot, added)
		sorted.slots[slot] = byte(slot)
	}
	p.publishOrder(&sorted)
	return p
}

func (p *page) getChild(slot byte) *atomic.Pointer[page] {
	return &(*branch)(unsafe.Pointer(p)).children[slot]
}

func (p *page) fillSlot(nodes *arena, slot int, added entry) {
	p.digests[slot], p.nodes[slot] = p.getDigest(nodes.getNode(added.node).getKey()), added.node
	if p.level > 0 {
		p.getChild(byte(slot)).Store(added.child)
	}
}

// getDigest returns the 8 bytes of key after the page's prefix. A greater key never has a lower digest.
func (p *page) getDigest(key []byte) uint64 {
	prefix := p.prefix[:p.prefixLength]
	switch bytes.Compare(key[:min(len(key), len(prefix))], prefix) {
	case -1:
		return 0
	case 1:
		return math.MaxUint64
	}
	var digest [8]byte
	copy(digest[:], key[len(prefix):])
	return binary.BigEndian.Uint64(digest[:])
}

func (p *page) publishOrder(sorted *order) {
	for index := range (sorted.count + 7) / 8 {
		p.orders[sorted.count%2][index].Store(binary.LittleEndian.Uint64(sorted.slots[8*index:]))
	}
	p.usedCount.Store(uint32(sorted.count))
}

// loadOrder never waits for the writer: it repeats only after an insertion has completed.
func (p *page) loadOrder(sorted *order) {
	for sorted.count = 0; !p.hasOrder(sorted); {
		sorted.count = int(p.usedCount.Load())
		for index := range p.orders[0] {
			binary.LittleEndian.PutUint64(sorted.slots[8*index:], p.orders[sorted.count%2][index].Load())
		}
	}
}

func (p *page) hasOrder(sorted *order) bool { return int(p.usedCount.Load()) == sorted.count }

// countKeys returns how many keys of sorted are within limit. It reads only the nodes with the digest of limit.
func (p *page) countKeys(nodes *arena, sorted *order, limit bound) int {
	if limit.key == nil {
		return sorted.count
	}
	var lowerCount, higherCount uint64
	digest := p.getDigest(limit.key)
	for _, stored := range p.digests[:sorted.count] {
		_, isLower := bits.Sub64(stored, digest, 0)
		_, isHigher := bits.Sub64(digest, stored, 0)
		lowerCount, higherCount = lowerCount+isLower, higherCount+isHigher
	}
	tiedSlots := sorted.slots[lowerCount : sorted.count-int(higherCount)]
	for _, slot := range tiedSlots {
		nodes.prefetchNode(p.nodes[slot], usualKeyBytes)
	}
	return int(lowerCount) + sort.Search(len(tiedSlots), func(index int) bool {
		return !limit.containsKey(nodes.getNode(p.nodes[tiedSlots[index]]).getKey())
	})
}
