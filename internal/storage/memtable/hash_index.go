package memtable

import "sync/atomic"

const minSlotCount = 16

// hashIndex finds a key's node in about one cache miss, where the skiplist takes
// a dozen. It uses open addressing; a slot holds 32 bits of the key's hash above
// the node's address. One goroutine adds, and readers take no lock.
type hashIndex struct {
	slots     atomic.Pointer[[]atomic.Uint64]
	usedCount int
	sizeBytes int64
}

// findNode returns the node of key in rows, or nil.
func (h *hashIndex) findNode(rows *skiplist, key []byte, keyHash uint64) *node {
	current := h.slots.Load()
	if current == nil {
		return nil
	}
	slots, tag := *current, keyHash>>32
	for index := tag; ; index++ {
		slot := slots[index&uint64(len(slots)-1)].Load()
		if slot == 0 {
			return nil
		}
		if slot>>32 == tag {
			if candidate := rows.getNode(address(slot)); string(candidate.getKey()) == string(key) {
				return candidate
			}
		}
	}
}

func (h *hashIndex) addNode(keyHash uint64, location address) {
	var slots []atomic.Uint64
	if current := h.slots.Load(); current != nil {
		slots = *current
	}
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
