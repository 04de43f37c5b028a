package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// cursor is the position of a merge in one source.
type cursor struct {
	// key is delta.Key once the iterator is open, the outline's bound before
	// that, and nil when the source is exhausted.
	key         []byte
	delta       *row.Delta
	iterator    Iterator
	sourceIndex int
	outline     Outline
}

// abbreviatedBytes is the number of key bytes in a sortKey.
const abbreviatedBytes = 15

// sortKey is a cursor with its key as a 128-bit integer that ascends in the
// merge's direction: the bytes after the queue's prefix, padded with zeros, and
// then one more than their count. Only longer keys need a byte comparison.
type sortKey struct {
	high, low uint64
	cursor    int
}

// cursorQueue orders cursors by key, and equal keys by age, in a sorted array.
// Sources take turns in small groups, so the winner mostly returns to one of the
// first positions. That costs one or two comparisons where a tree needs one per
// level, and the runner-up is always at hand.
type cursorQueue struct {
	// cursors are ordered newest first.
	cursors []cursor
	reverse bool
	// prefix is common to the keys of all cursors. It only shrinks.
	prefix []byte
	order  []sortKey
	// winner is order[0].cursor.
	winner int
	// winStreak counts the consecutive moves after which the winner stayed first.
	winStreak int
}

// buildSortKey returns the sortKey of a cursor whose key is nil or has the prefix.
func (q *cursorQueue) buildSortKey(index int) sortKey {
	key := q.cursors[index].key
	if key == nil {
		return sortKey{high: math.MaxUint64, low: math.MaxUint64, cursor: index}
	}
	var high, low uint64
	switch suffix := key[len(q.prefix):]; {
	case len(suffix) > abbreviatedBytes:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[8:])&^0xff
		low |= abbreviatedBytes + 2
	case len(suffix) >= 8:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[len(suffix)-8:])<<(8*(16-len(suffix)))
		low |= uint64(len(suffix) + 1)
	default:
		for position, value := range suffix {
			high |= uint64(value) << (56 - 8*position)
		}
		low = uint64(len(suffix) + 1)
	}
	if q.reverse {
		high, low = ^high, ^low
	}
	return sortKey{high: high, low: low, cursor: index}
}

// isBefore reports whether left comes first.
func (q *cursorQueue) isBefore(left, right sortKey) bool {
	if left.high != right.high {
		return left.high < right.high
	}
	if left.low != right.low {
		return left.low < right.low
	}
	return q.breakTie(left.cursor, right.cursor)
}

func (q *cursorQueue) breakTie(leftIndex, rightIndex int) bool {
	left, right := q.cursors[leftIndex].key, q.cursors[rightIndex].key
	if len(left)-len(q.prefix) > abbreviatedBytes {
		if order := bytes.Compare(left, right); order != 0 {
			return order < 0 != q.reverse
		}
	}
	return leftIndex < rightIndex
}

// buildOrder chooses the prefix and sorts the cursors. There must be at least one.
func (q *cursorQueue) buildOrder() {
	q.prefix = nil
	for index := range q.cursors {
		// A longer prefix than keys of this length need would shrink more often.
		if key := q.cursors[index].key; key != nil {
			q.prefix = key[:max(len(key)-abbreviatedBytes, 0)]
			break
		}
	}
	q.sortCursors()
}

// sortCursors shortens the prefix to fit every key, and sorts from scratch.
func (q *cursorQueue) sortCursors() {
	for index := range q.cursors {
		if key := q.cursors[index].key; key != nil && !bytes.HasPrefix(key, q.prefix) {
			q.prefix = q.prefix[:row.GetCommonPrefixLength(q.prefix, key)]
		}
	}
	q.order = slices.Grow(q.order[:0], len(q.cursors))[:len(q.cursors)]
	// Newer sources tend to have greater keys, and so are inserted cheaply.
	for position := len(q.order) - 1; position >= 0; position-- {
		index := position
		if !q.reverse {
			index = len(q.order) - 1 - position
		}
		q.insertCursor(position, q.buildSortKey(index))
	}
	q.winner, q.winStreak = q.order[0].cursor, 0
}

// insertCursor replaces order[position] by moved and sorts it among those that follow.
func (q *cursorQueue) insertCursor(position int, moved sortKey) {
	const linearProbeCount = 2
	order := q.order
	for range linearProbeCount {
		if position+1 == len(order) || q.isBefore(moved, order[position+1]) {
			order[position] = moved
			return
		}
		order[position] = order[position+1]
		position++
	}
	rest := order[position+1:]
	var precedingCount int
	if len(q.cursors[moved.cursor].key)-len(q.prefix) > abbreviatedBytes {
		precedingCount = sort.Search(len(rest), func(index int) bool { return q.isBefore(moved, rest[index]) })
	} else {
		precedingCount = countPreceding(rest, moved)
	}
	copy(order[position:], rest[:precedingCount])
	order[position+precedingCount] = moved
}

// countPreceding is a binary search for a sortKey that holds its whole key. It
// has no branch on the keys, which interleaved sources would mispredict.
func countPreceding(sorted []sortKey, moved sortKey) (count int) {
	for length := len(sorted); length > 0; length /= 2 {
		middle := &sorted[count+length/2]
		_, borrow := bits.Sub64(uint64(middle.cursor), uint64(moved.cursor), 0)
		_, borrow = bits.Sub64(middle.low, moved.low, borrow)
		_, borrow = bits.Sub64(middle.high, moved.high, borrow)
		count += (length - length/2) & -int(borrow)
	}
	return count
}

// restoreOrder restores the order after the first movedCount cursors have advanced.
func (q *cursorQueue) restoreOrder(movedCount int) {
	for position := movedCount - 1; position >= 0; position-- {
		index := q.order[position].cursor
		if key := q.cursors[index].key; key != nil && !bytes.HasPrefix(key, q.prefix) {
			q.sortCursors()
			return
		}
		q.insertCursor(position, q.buildSortKey(index))
	}
	if q.winStreak++; q.order[0].cursor != q.winner {
		q.winner, q.winStreak = q.order[0].cursor, 0
	}
}

// getKey returns the key of the cursor at position, or nil if there is none.
func (q *cursorQueue) getKey(position int) []byte {
	if position >= len(q.order) {
		return nil
	}
	return q.cursors[q.order[position].cursor].key
}
