package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// sortKey is a cursor and its key as a 128-bit integer that ascends in the merge's
// order. From the highest bit down it has:
//
//	the key's bytes after a common prefix, truncated or padded with zeros
//	lengthBits for one more than their count, or two more if truncated
//	the cursor's index
//
// The first two fields are inverted in reverse, and all ones for an exhausted cursor.
type sortKey struct{ high, low uint64 }

const lengthBits = 5

var maxSortKey = sortKey{math.MaxUint64, math.MaxUint64}

// selectLower is written so that it compiles to conditional moves. That also requires
// that the calling function computes no address to load from its result.
func selectLower(a, b sortKey) sortKey {
	high, low, lowerLow := a.high, a.low, min(a.low, b.low)
	if b.high < a.high {
		high, low = b.high, b.low
	}
	if b.high == a.high {
		low = lowerLow
	}
	return sortKey{high, low}
}

func (k sortKey) isBelow(other sortKey) bool {
	_, borrow := bits.Sub64(k.low, other.low, 0)
	_, borrow = bits.Sub64(k.high, other.high, borrow)
	return borrow != 0
}

// sortKeyFormat builds the sortKeys of one merge.
type sortKeyFormat struct {
	// prefix is common to all keys. When it shrinks, every sortKey must be built again.
	prefix []byte
	// keyBytes is the size of the first field, and indexMask covers the last.
	keyBytes  int
	indexMask uint64
	// inversion is all ones in reverse.
	inversion uint64
	// hasTruncatedKey is set once tied sortKeys may stand for different keys.
	hasTruncatedKey bool
}

// newSortKeyFormat returns the format for keys that resemble sampleKey.
func newSortKeyFormat(cursorCount int, reverse bool, sampleKey []byte) sortKeyFormat {
	indexBits := bits.Len(uint(cursorCount - 1))
	format := sortKeyFormat{keyBytes: (128 - lengthBits - indexBits) / 8, indexMask: 1<<indexBits - 1}
	// A longer prefix than keys of this length need would shrink more often.
	format.prefix = sampleKey[:max(len(sampleKey)-format.keyBytes, 0)]
	if reverse {
		format.inversion = math.MaxUint64
	}
	return format
}

// shrinkPrefix makes prefix a prefix of key, unless that is nil.
func (f *sortKeyFormat) shrinkPrefix(key []byte) {
	if key != nil && !bytes.HasPrefix(key, f.prefix) {
		f.prefix = f.prefix[:row.GetCommonPrefixLength(f.prefix, key)]
	}
}

func (f *sortKeyFormat) getCursorIndex(key sortKey) int { return int(key.low & f.indexMask) }

// isTied reports whether a and b differ only in their cursors.
func (f *sortKeyFormat) isTied(a, b sortKey) bool {
	return (a.high^b.high)|(a.low^b.low)&^f.indexMask == 0
}

// buildSortKeys returns the sortKey of the cursor at index, and sets those of its entries.
func (f *sortKeyFormat) buildSortKeys(current *cursor, index int) sortKey {
	if !current.isInBatch() {
		return f.buildSortKey(current.key, index)
	}
	payload, entries := current.batch.Payload, current.entries
	for position := range entries {
		next := &entries[position]
		start, end := int(next.keyStart)+len(f.prefix), int(next.keyEnd)
		if end-start >= 8 && end-start <= f.keyBytes {
			next.sortKey = f.addFields(packBytes(payload[start:end]), end-start, index) // The usual case, inlined.
		} else {
			next.sortKey = f.buildSortKey(payload[next.keyStart:end], index)
		}
	}
	return current.getEntry().sortKey
}

// buildSortKey returns the sortKey of the cursor at index. key is nil or has the prefix.
func (f *sortKeyFormat) buildSortKey(key []byte, index int) sortKey {
	if key == nil {
		return sortKey{math.MaxUint64, ^f.indexMask | uint64(index)}
	}
	suffix := key[len(f.prefix):]
	if len(suffix) < 8 {
		var padded [8]byte
		copy(padded[:], suffix)
		return f.addFields(packBytes(padded[:]), len(suffix), index)
	}
	f.hasTruncatedKey = f.hasTruncatedKey || len(suffix) > f.keyBytes
	return f.addFields(packBytes(suffix[:min(len(suffix), f.keyBytes)]), min(len(suffix), f.keyBytes+1), index)
}

// packBytes returns the first field of a sortKey for 8 to 15 bytes.
func packBytes(suffix []byte) sortKey {
	return sortKey{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[len(suffix)-8:]) << (8 * uint(16-len(suffix)))}
}

// addFields adds the other fields to the result of packBytes.
func (f *sortKeyFormat) addFields(packed sortKey, length, index int) sortKey {
	low := packed.low | uint64(length+1)*(f.indexMask+1)
	return sortKey{packed.high ^ f.inversion, (low^f.inversion)&^f.indexMask | uint64(index)}
}
