package memtable

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	hintCount = 2048
	// minHintedKeyCount is the size from which a skiplist repays the memory of hints.
	minHintedKeyCount = 512
	maxHintConfidence = 64
)

// insertionHints remembers the last inserted node of each key prefix. A key that is
// an id and a time belongs directly after the previous key of that id, so a hint
// replaces a search of a dozen cache misses by three. A hint may be wrong; the
// skiplist checks it. The hints belong to the writer.
type insertionHints struct {
	// A slot holds 32 bits of the prefix's hash above the node's address.
	slots    []uint64
	keyCount int
	// prefixLength is chosen by a majority vote of the insertions.
	prefixLength, confidence int
}

// exchangeHint makes location the hint for the prefix of key, and returns the previous
// hint or zero.
func (h *insertionHints) exchangeHint(key []byte, location address) address {
	h.keyCount++
	if h.keyCount < minHintedKeyCount || h.prefixLength == 0 || len(key) < h.prefixLength {
		return 0
	}
	if h.slots == nil {
		h.slots = make([]uint64, hintCount)
	}
	hash := merge.HashKey(key[:h.prefixLength])
	previous := h.slots[hash%hintCount]
	h.slots[hash%hintCount] = hash>>32<<32 | uint64(location)
	if previous>>32 != hash>>32 {
		return 0
	}
	return address(previous)
}

// observeInsertion votes for the shortest prefix that key shares with lower but not with
// upper, unless the current one does as well.
func (h *insertionHints) observeInsertion(lower, key, upper []byte) {
	shortest, longest := row.GetCommonPrefixLength(key, upper)+1, row.GetCommonPrefixLength(key, lower)
	switch {
	case shortest > longest:
	case shortest <= h.prefixLength && h.prefixLength <= longest:
		h.confidence = min(h.confidence+1, maxHintConfidence)
	case h.confidence > 0:
		h.confidence--
	default:
		h.prefixLength = shortest
	}
}
