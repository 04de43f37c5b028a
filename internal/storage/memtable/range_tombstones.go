package memtable

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const rangeBytes = int(unsafe.Sizeof(row.Range{}))

// rangeTombstones is the immutable state after one range deletion: disjoint ranges, each with the
// timestamp of its latest deletion. It shares all but about one path of its tree with the previous
// state. The nil pointer is the state before any.
type rangeTombstones struct {
	timestamp     int64
	deletionCount int
	root          *rangeNode
	previous      *rangeTombstones
}

// rangeNode is the root of an immutable treap: a search tree by start key, and a heap by priority.
type rangeNode struct {
	*deletedRange
	left, right *rangeNode
}

type deletedRange struct {
	keys      row.Range
	timestamp int64
	priority  uint32
}

// rangeList is the sorted ranges of state.
type rangeList struct {
	state  *rangeTombstones
	ranges []row.Range
}

// addRange returns the state after the deletion of keys at timestamp.
func (t *rangeTombstones) addRange(keys row.Range, timestamp int64) *rangeTombstones {
	next := &rangeTombstones{timestamp: timestamp, deletionCount: 1, previous: t}
	var root *rangeNode
	if t != nil {
		root, next.deletionCount = t.root, t.deletionCount+1
	}
	before := root.selectBefore(keys.Start)
	if cut := root.findRange(keys.Start); cut != nil && bytes.Compare(cut.keys.Start, keys.Start) < 0 {
		before = joinRanges(root.selectBefore(cut.keys.Start), newRangeNode(row.Range{Start: cut.keys.Start, End: keys.Start}, cut.timestamp))
	}
	next.root = joinRanges(before, newRangeNode(keys, timestamp))
	if len(keys.End) == 0 {
		return next
	}
	if cut := root.findRange(keys.End); cut != nil && bytes.Compare(cut.keys.Start, keys.End) < 0 {
		next.root = joinRanges(next.root, newRangeNode(row.Range{Start: keys.End, End: cut.keys.End}, cut.timestamp))
	}
	next.root = joinRanges(next.root, root.selectFrom(keys.End))
	return next
}

// estimateAddedBytes returns the memory that t has beyond the previous state, without keys, but with its part of a rangeList.
func (t *rangeTombstones) estimateAddedBytes() int {
	pathBytes := 2 * bits.Len(uint(t.deletionCount)) * int(unsafe.Sizeof(rangeNode{}))
	return pathBytes + int(unsafe.Sizeof(*t)) + 2*(int(unsafe.Sizeof(deletedRange{}))+rangeBytes)
}

func newRangeNode(keys row.Range, timestamp int64) *rangeNode {
	return &rangeNode{deletedRange: &deletedRange{keys, timestamp, rand.Uint32()}}
}

// withChildren returns n itself if it has these children.
func (n *rangeNode) withChildren(left, right *rangeNode) *rangeNode {
	if left == n.left && right == n.right {
		return n
	}
	return &rangeNode{n.deletedRange, left, right}
}

// selectBefore returns the ranges that start below key.
func (n *rangeNode) selectBefore(key []byte) *rangeNode {
	switch {
	case n == nil:
		return nil
	case bytes.Compare(n.keys.Start, key) >= 0:
		return n.left.selectBefore(key)
	default:
		return n.withChildren(n.left, n.right.selectBefore(key))
	}
}

// selectFrom returns the ranges that start at or above key.
func (n *rangeNode) selectFrom(key []byte) *rangeNode {
	switch {
	case n == nil:
		return nil
	case bytes.Compare(n.keys.Start, key) < 0:
		return n.right.selectFrom(key)
	default:
		return n.withChildren(n.left.selectFrom(key), n.right)
	}
}

// joinRanges requires that all ranges of lower precede those of upper.
func joinRanges(lower, upper *rangeNode) *rangeNode {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		return lower.withChildren(lower.left, joinRanges(lower.right, upper))
	default:
		return upper.withChildren(joinRanges(lower, upper.left), upper.right)
	}
}

// findRange returns the range that contains key, or nil.
func (n *rangeNode) findRange(key []byte) *deletedRange {
	for n != nil {
		switch {
		case bytes.Compare(key, n.keys.Start) < 0:
			n = n.left
		case n.keys.EndsAfter(key):
			return n.deletedRange
		default:
			n = n.right
		}
	}
	return nil
}

func (n *rangeNode) appendRanges(ranges []row.Range) []row.Range {
	for ; n != nil; n = n.right {
		ranges = append(n.left.appendRanges(ranges), n.keys)
	}
	return ranges
}

// findVisible returns the state at readPoint.
func (t *rangeTombstones) findVisible(readPoint int64) *rangeTombstones {
	for t != nil && t.timestamp > readPoint {
		t = t.previous
	}
	return t
}

// isHidden reports whether key was deleted after timestamp.
func (t *rangeTombstones) isHidden(key []byte, timestamp int64) bool {
	if t == nil {
		return false
	}
	covering := t.root.findRange(key)
	return covering != nil && covering.timestamp > timestamp
}
