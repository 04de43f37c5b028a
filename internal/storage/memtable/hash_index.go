package memtable

import (
	"bytes"
	"slices"
	"sync/atomic"
)

const minSlotCount = 16

// hashIndex finds a key's node in about one cache miss, where the tree takes
// several. It uses open addressing; a slot holds 32 bits of the key's hash above
// the node's address. One goroutine adds, and readers take no lock.
type hashIndex struct {
	slots     atomic.Pointer[[]atomic.Uint64]
	usedCount int
	sizeBytes int64
}

func (h *hashIndex) getSlots() []atomic.Uint64 {
	if current := h.slots.Load(); current != nil {
		return *current
	}
	return nil
}

// findNode returns the node of key, or nil.
func (h *hashIndex) findNode(nodes *arena, key []byte, keyHash uint64) *node {
	slots, tag := h.getSlots(), keyHash>>32
	if slots == nil {
		return nil
	}
	for index := tag; ; index++ {
		slot := slots[index&uint64(len(slots)-1)].Load()
		if slot == 0 {
			return nil
		}
		if slot>>32 == tag {
			nodes.prefetchNode(address(slot), usualRowBytes)
			if candidate := nodes.getNode(address(slot)); string(candidate.getKey()) == string(key) {
				return candidate
			}
		}
	}
}

// sampleNodes returns the nodes in up to maxSlotCount slots, a power of two. They are a uniform
// sample, in which each stands for keysPerNode keys.
func (h *hashIndex) sampleNodes(nodes *arena, maxSlotCount int) (sample []*node, keysPerNode uint64) {
	slots := h.getSlots()
	for index := range min(len(slots), maxSlotCount) {
		if slot := slots[index].Load(); slot != 0 {
			sample = append(sample, nodes.getNode(address(slot)))
		}
	}
	slices.SortFunc(sample, func(a, b *node) int { return bytes.Compare(a.getKey(), b.getKey()) })
	return sample, uint64(max(1, len(slots)/maxSlotCount))
}

func (h *hashIndex) addNode(keyHash uint64, location address) {
	slots := h.getSlots()
	h.usedCount++
	if 3*h.usedCount > 2*len(slots) {
		grown := make([]atomic.Uint64, max(2*len(slots), minSlotCount))
		for index := range slots {
			if slot := slots[index].Load(); slot != 0 {
				storeSlot(grown, slot)
			}
		}
		h.slots.Store(&grown)
		slots, h.sizeBytes = grown, int64(len(grown))*8
	}
	storeSlot(slots, keyHash>>32<<32|uint64(location))
}

func storeSlot(slots []atomic.Uint64, slot uint64) {
	index, mask := slot>>32, uint64(len(slots)-1)
	for slots[index&mask].Load() != 0 {
		index++
	}
	slots[index&mask].Store(slot)
}
