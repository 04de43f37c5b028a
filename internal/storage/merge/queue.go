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
	tree []sortKey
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
	// hasSameKey is set if the last move left the first key unchanged.
	hasSameKey bool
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
	return q.cursors[q.getCursorIndex(abbreviated)].key
}

// buildTree chooses the prefix and orders the cursors. There must be at least one.
func (q *cursorQueue) buildTree() {
	indexBits := bits.Len(uint(len(q.cursors) - 1))
	q.keyBytes, q.leafCount = (128-lengthBits-indexBits)/8, 1<<indexBits
	q.prefix, q.hasTruncatedKey = nil, false
	for index := range q.cursors {
		// A longer prefix than keys of this length need would shrink more often.
		if key := q.cursors[index].key; key != nil {
			q.prefix = key[:max(len(key)-q.keyBytes, 0)]
			break
		}
	}
	for index := range q.cursors {
		q.shrinkPrefix(q.cursors[index].key)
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
			key = q.cursors[index].key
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
	previousKey, prefixLength := q.winner.key, len(q.prefix)
	q.winner.setDelta(delta)
	q.shrinkPrefix(q.winner.getLastKey(q.step))
	if len(q.prefix) == prefixLength {
		q.restoreOrder(previousKey)
		return
	}
	q.fillTree()
	q.hasSameKey = bytes.Equal(q.winner.key, previousKey)
}

// restoreOrder computes the nodes above a winner that has left previousKey.
func (q *cursorQueue) restoreOrder(previousKey []byte) {
	tree := q.tree
	previous := tree[1]
	previousIndex := q.getCursorIndex(previous)
	first, leaf := q.buildSortKey(q.winner.key, previousIndex), len(tree)/2+previousIndex
	if q.hasTruncatedKey {
		for node := leaf; node > 1; node /= 2 {
			tree[node], first = first, q.selectFirst(first, tree[node^1])
		}
		q.hasSameKey = bytes.Equal(q.getKey(first), previousKey)
	} else {
		first = replayPath(tree, uint(leaf), first)
		q.hasSameKey = q.isTied(first, previous)
	}
	winnerIndex, winStreak := q.getCursorIndex(first), q.winStreak+1
	if winnerIndex != previousIndex {
		winStreak = 0
	}
	tree[1], q.winner, q.winStreak = first, &q.cursors[winnerIndex], winStreak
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
	var high, low uint64
	switch suffix := key[len(q.prefix):]; {
	case len(suffix) > q.keyBytes:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[q.keyBytes-8:])<<(8*uint(16-q.keyBytes))
		low |= uint64(q.keyBytes+2) * q.leafCount
		q.hasTruncatedKey = true
	case len(suffix) >= 8:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[len(suffix)-8:])<<(8*uint(16-len(suffix)))
		low |= uint64(len(suffix)+1) * q.leafCount
	default:
		for position, value := range suffix {
			high |= uint64(value) << (56 - 8*position)
		}
		low = uint64(len(suffix)+1) * q.leafCount
	}
	if q.isReverse() {
		high, low = ^high, low^-q.leafCount
	}
	return sortKey{high, low | uint64(index)}
}
