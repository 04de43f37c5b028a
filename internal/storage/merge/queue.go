package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// sortKey is a cursor and its key as a 128-bit integer that ascends in the merge's
// order. From the highest bit down it has:
//
//	the key's bytes after the queue's prefix, truncated or padded with zeros
//	lengthBits for one more than their count, or two more if truncated
//	the cursor's index
//
// The first two fields are inverted in reverse, and all ones for an exhausted cursor.
type sortKey struct{ high, low uint64 }

const lengthBits = 5

// cursorQueue orders cursors by key, and equal keys by age, in a tournament tree.
// Each node holds the first of its two children. With cursors 0 to 2 at the keys c, b and b:
//
//	node 1               b/1              the winner
//	nodes 2-3      b/1         b/2
//	nodes 4-7   c/0   b/1   b/2   none    one leaf per cursor
//
// Only the winner moves. Its new key then meets one sibling per level, in integer
// arithmetic: branches on the keys of interleaved sources would be mispredicted.
type cursorQueue struct {
	// cursors are ordered newest first.
	cursors []cursor
	// step is 1, or -1 in reverse.
	step int
	// lookaheadCount limits the sortKeys that a cursor computes at once.
	lookaheadCount int
	tree           []sortKey
	// A sortKey has keyBytes of its key. leafCount is a power of two, and the
	// unit of the length field.
	keyBytes  int
	leafCount uint64
	// prefix is common to the keys of all cursors, up to the ends of their batches.
	// It only shrinks.
	prefix []byte
	// hasTruncatedKey is set once equal sortKeys may stand for different keys.
	hasTruncatedKey bool

	// winner is the first cursor.
	winner *cursor
	// winStreak counts the consecutive moves after which the winner stayed first.
	winStreak int
	// key is that of the current row, and isInRow is set while the winner has it.
	key     []byte
	isInRow bool
}

func (q *cursorQueue) isReverse() bool { return q.step < 0 }

func (q *cursorQueue) getWinnerIndex() int { return q.getCursorIndex(q.tree[1]) }

func (q *cursorQueue) getCursorIndex(key sortKey) int { return int(key.low & (q.leafCount - 1)) }

// isTied reports whether a and b differ only in their cursors.
func (q *cursorQueue) isTied(a, b sortKey) bool {
	return (a.high^b.high)|(a.low^b.low)&-q.leafCount == 0
}

// getRunnerUpKey returns the first key of the cursors other than the winner, or nil.
func (q *cursorQueue) getRunnerUpKey() []byte {
	runnerUp := sortKey{math.MaxUint64, math.MaxUint64}
	for node := len(q.tree)/2 + q.getWinnerIndex(); node > 1; node /= 2 {
		runnerUp = q.selectFirst(runnerUp, q.tree[node^1])
	}
	return q.getKey(runnerUp)
}

// getKey returns the key that abbreviated stands for, or nil for an exhausted cursor.
func (q *cursorQueue) getKey(abbreviated sortKey) []byte {
	if q.isTied(abbreviated, sortKey{math.MaxUint64, math.MaxUint64}) {
		return nil
	}
	return q.cursors[q.getCursorIndex(abbreviated)].getKey()
}

// buildTree chooses the prefix and orders the cursors. There must be at least one.
func (q *cursorQueue) buildTree() {
	indexBits := bits.Len(uint(len(q.cursors) - 1))
	q.keyBytes, q.leafCount = (128-lengthBits-indexBits)/8, 1<<indexBits
	q.prefix, q.hasTruncatedKey = nil, false
	for index := range q.cursors {
		// A longer prefix than keys of this length need would shrink more often.
		if key := q.cursors[index].getKey(); key != nil {
			q.prefix = key[:max(len(key)-q.keyBytes, 0)]
			break
		}
	}
	for index := range q.cursors {
		q.shrinkPrefix(q.cursors[index].getKey())
		q.shrinkPrefix(q.cursors[index].getLastKey(q.step))
	}
	q.fillTree()
}

// shrinkPrefix makes prefix a prefix of key, unless that is nil.
func (q *cursorQueue) shrinkPrefix(key []byte) {
	if key != nil && !bytes.HasPrefix(key, q.prefix) {
		q.prefix = q.prefix[:row.GetCommonPrefixLength(q.prefix, key)]
	}
}

// fillTree computes every node.
func (q *cursorQueue) fillTree() {
	leafCount := int(q.leafCount)
	q.tree = slices.Grow(q.tree[:0], 2*leafCount)[:2*leafCount]
	for index := range leafCount {
		var key []byte
		if index < len(q.cursors) {
			key, q.cursors[index].lookahead = q.cursors[index].getKey(), q.cursors[index].lookahead[:0]
		}
		q.tree[leafCount+index] = q.buildSortKey(key, index)
	}
	for node := leafCount - 1; node > 0; node-- {
		q.tree[node] = q.selectFirst(q.tree[2*node], q.tree[2*node+1])
	}
	q.winner, q.winStreak = &q.cursors[q.getWinnerIndex()], 0
}

// setWinnerDelta moves the winner to the delta that its iterator has returned.
func (q *cursorQueue) setWinnerDelta(delta *row.Delta) {
	prefixLength := len(q.prefix)
	q.winner.setDelta(delta)
	q.shrinkPrefix(q.winner.getLastKey(q.step))
	if len(q.prefix) == prefixLength {
		q.restoreOrder(q.buildSortKey(q.winner.getKey(), q.getWinnerIndex()))
		return
	}
	q.fillTree()
	q.isInRow = bytes.Equal(q.winner.getKey(), q.key)
}

// fillLookahead computes the sortKeys of the winner's next entries. In this loop their
// cache misses overlap, whereas each move would wait for its own.
func (q *cursorQueue) fillLookahead() {
	winner, cursorIndex := q.winner, q.getWinnerIndex()
	count := min(winner.remainingCount-1, q.lookaheadCount)
	lookahead, index := slices.Grow(winner.lookahead, count)[:count], winner.index+count*q.step
	for position := range lookahead {
		key := winner.batch.GetKey(index)
		if suffix := key[len(q.prefix):]; len(suffix) >= 8 && len(suffix) <= q.keyBytes {
			lookahead[position] = q.completeSortKey(packBytes(suffix), len(suffix), cursorIndex) // The usual case, inlined.
		} else {
			lookahead[position] = q.buildSortKey(key, cursorIndex)
		}
		index -= q.step
	}
	winner.lookahead = lookahead
}

// restoreOrder computes the nodes above the winner, which has moved to first.
func (q *cursorQueue) restoreOrder(first sortKey) {
	previous := q.tree[1]
	leaf := uint(q.leafCount) + uint(q.getCursorIndex(previous))
	if q.hasTruncatedKey {
		for node := leaf; node > 1; node /= 2 {
			q.tree[node], first = first, q.selectFirst(first, q.tree[node^1])
		}
		q.isInRow = q.isTied(first, previous) && bytes.Equal(q.getKey(first), q.key)
	} else {
		first = replayPath(q.tree, leaf, first)
		q.isInRow = q.isTied(first, previous)
	}
	winner, winStreak := &q.cursors[q.getCursorIndex(first)], q.winStreak+1
	if winner != q.winner {
		winStreak = 0
	}
	q.tree[1], q.winner, q.winStreak = first, winner, winStreak
}

// replayPath stores first in node, updates the ancestors below the root, and returns
// the root's value. Inlined, it would get branches in place of conditional moves.
//
//go:noinline
func replayPath(tree []sortKey, node uint, first sortKey) sortKey {
	for ; node > 1; node /= 2 {
		tree[node] = first
		first = selectLower(first, tree[node^1])
	}
	return first
}

// selectFirst is selectLower for keys that may be truncated.
func (q *cursorQueue) selectFirst(a, b sortKey) sortKey {
	if q.hasTruncatedKey && q.isTied(a, b) {
		switch bytes.Compare(q.getKey(a), q.getKey(b)) {
		case q.step:
			return b
		case -q.step:
			return a
		}
	}
	return selectLower(a, b)
}

func selectLower(a, b sortKey) sortKey {
	_, borrow := bits.Sub64(b.low, a.low, 0)
	_, borrow = bits.Sub64(b.high, a.high, borrow)
	high, low := a.high, a.low
	if borrow != 0 {
		high, low = b.high, b.low
	}
	return sortKey{high, low}
}

// buildSortKey returns the sortKey of the cursor at index. key is nil or has the prefix.
func (q *cursorQueue) buildSortKey(key []byte, index int) sortKey {
	if key == nil {
		return sortKey{math.MaxUint64, -q.leafCount | uint64(index)}
	}
	suffix := key[len(q.prefix):]
	if len(suffix) < 8 {
		var padded [8]byte
		copy(padded[:], suffix)
		return q.completeSortKey(packBytes(padded[:]), len(suffix), index)
	}
	q.hasTruncatedKey = q.hasTruncatedKey || len(suffix) > q.keyBytes
	return q.completeSortKey(packBytes(suffix[:min(len(suffix), q.keyBytes)]), min(len(suffix), q.keyBytes+1), index)
}

// packBytes returns the first field of a sortKey for 8 to 15 bytes.
func packBytes(suffix []byte) sortKey {
	return sortKey{binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[len(suffix)-8:]) << (8 * uint(16-len(suffix)))}
}

// completeSortKey adds the other fields to the result of packBytes.
func (q *cursorQueue) completeSortKey(packed sortKey, length, index int) sortKey {
	inversion := uint64(q.step >> 1)
	return sortKey{packed.high ^ inversion, ((packed.low|uint64(length+1)*q.leafCount)^inversion)&-q.leafCount | uint64(index)}
}
