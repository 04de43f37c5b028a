package merge

import (
	"bytes"
	"slices"
)

// cursorQueue orders cursors by key, and equal keys by age, in a tournament tree.
// Each node holds the first of its two children. With cursors 0 to 3 at the keys
// c, b, b and d:
//
//	node 1               b/1             the winner
//	nodes 2-3      b/2         b/1
//	nodes 4-7   d/3   b/2   b/1   c/0    one leaf per cursor
//
// Only the winner moves. Its new key then meets one sibling per level, as a sortKey:
// branches on the keys of interleaved sources would be mispredicted.
type cursorQueue struct {
	// cursors are ordered newest first.
	cursors []cursor
	// step is 1, or -1 in reverse.
	step   int
	tree   []sortKey
	format sortKeyFormat

	// winner is the first cursor.
	winner      *cursor
	winnerIndex int
	// consecutiveWinCount counts the consecutive moves after which the winner stayed first.
	consecutiveWinCount int
	// key is that of the current row, and isInRow is set while the winner has it.
	key     []byte
	isInRow bool
}

func (q *cursorQueue) isReverse() bool { return q.step < 0 }

// getLeaf gives the oldest cursors, which have the most entries, the shortest paths.
func (q *cursorQueue) getLeaf(cursorIndex int) uint { return uint(len(q.tree) - 1 - cursorIndex) }

// buildTree chooses the format and orders the cursors. There must be at least one.
func (q *cursorQueue) buildTree() {
	var sampleKey []byte
	for index := 0; index < len(q.cursors) && sampleKey == nil; index++ {
		sampleKey = q.cursors[index].getKey()
	}
	// The prefix is a copy, because it outlives the block of sampleKey.
	q.format = newSortKeyFormat(len(q.cursors), q.isReverse(), append(q.format.prefix[:0], sampleKey...))
	for index := range q.cursors {
		q.format.shrinkPrefix(q.cursors[index].getKey())
		q.format.shrinkPrefix(q.cursors[index].getLastKey())
	}
	q.fillTree()
}

// fillTree computes every sortKey and node.
func (q *cursorQueue) fillTree() {
	q.tree = slices.Grow(q.tree[:0], 2*len(q.cursors))[:2*len(q.cursors)]
	for index := range q.cursors {
		q.tree[q.getLeaf(index)] = q.format.buildSortKeys(&q.cursors[index], index)
	}
	for node := len(q.cursors) - 1; node > 0; node-- {
		q.tree[node] = q.selectFirst(q.tree[2*node], q.tree[2*node+1])
	}
	q.setRoot(q.tree[1])
	q.consecutiveWinCount, q.isInRow = 0, bytes.Equal(q.winner.getKey(), q.key)
}

// restoreOrder follows any move of the winner.
func (q *cursorQueue) restoreOrder() {
	prefixLength := len(q.format.prefix)
	q.format.shrinkPrefix(q.winner.getLastKey())
	if len(q.format.prefix) < prefixLength {
		q.fillTree()
	} else {
		q.updatePath(q.format.buildSortKeys(q.winner, q.winnerIndex))
	}
}

// updatePath computes the nodes above the winner, which has moved to first.
func (q *cursorQueue) updatePath(first sortKey) {
	if q.format.hasTruncatedKey {
		q.updateTruncatedPath(first)
		return
	}
	tree := q.tree
	for node := q.getLeaf(q.winnerIndex); node > 1; node /= 2 {
		tree[node] = first
		first = selectLower(first, tree[node^1])
	}
	q.isInRow = q.format.isTied(first, tree[1])
	q.setRoot(first)
}

// updateTruncatedPath is updatePath with a comparison of the keys at each tie.
func (q *cursorQueue) updateTruncatedPath(first sortKey) {
	for node := q.getLeaf(q.winnerIndex); node > 1; node /= 2 {
		q.tree[node] = first
		first = q.selectFirst(first, q.tree[node^1])
	}
	q.isInRow = q.format.isTied(first, q.tree[1]) && bytes.Equal(q.getKey(first), q.key)
	q.setRoot(first)
}

func (q *cursorQueue) setRoot(first sortKey) {
	index, consecutiveWinCount := q.format.getCursorIndex(first), q.consecutiveWinCount+1
	if index != q.winnerIndex {
		consecutiveWinCount = 0
	}
	q.tree[1], q.winner, q.winnerIndex, q.consecutiveWinCount = first, &q.cursors[index], index, consecutiveWinCount
}

// selectFirst is selectLower for keys that may be truncated.
func (q *cursorQueue) selectFirst(a, b sortKey) sortKey {
	if q.format.hasTruncatedKey && q.format.isTied(a, b) {
		switch bytes.Compare(q.getKey(a), q.getKey(b)) {
		case q.step:
			return b
		case -q.step:
			return a
		}
	}
	return selectLower(a, b)
}

// getRunnerUpKey returns the first key of the cursors other than the winner, or nil.
func (q *cursorQueue) getRunnerUpKey() []byte { return q.getKey(q.findRunnerUp()) }

func (q *cursorQueue) findRunnerUp() sortKey {
	runnerUp := maxSortKey
	for node := q.getLeaf(q.winnerIndex); node > 1; node /= 2 {
		runnerUp = q.selectFirst(runnerUp, q.tree[node^1])
	}
	return runnerUp
}

// countLeadingEntries returns how many of the winner's entries have a key that precedes those of all other cursors.
// It omits those that only a truncated part of their key would tell.
func (q *cursorQueue) countLeadingEntries() (count int) {
	runnerUp, entries := q.findRunnerUp(), q.winner.entries
	runnerUp.low &^= q.format.indexMask
	for count < len(entries) && entries[len(entries)-1-count].sortKey.isBelow(runnerUp) {
		count++
	}
	return count
}

// getKey returns the key that abbreviated stands for, or nil for an exhausted cursor.
func (q *cursorQueue) getKey(abbreviated sortKey) []byte {
	if q.format.isTied(abbreviated, maxSortKey) {
		return nil
	}
	return q.cursors[q.format.getCursorIndex(abbreviated)].getKey()
}
