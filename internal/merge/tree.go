package merge

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/row"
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

// loserTree orders cursors by key, and equal keys by age. Restoring the order
// after the winner moves takes one comparison per level. When one cursor wins
// twice in a row the tree finds the runner-up, and from then on the winner is
// compared with that cursor alone until it loses.
type loserTree struct {
	// cursors are ordered newest first.
	cursors []cursor
	reverse bool
	// losers[node] lost the match at that node; cursor i is leaf len(cursors)+i.
	losers []int
	winner int
	// isInRun is set while runnerUp is valid. It is negative for a single cursor.
	isInRun  bool
	runnerUp int
}

// precedes reports whether the cursor at leftIndex comes first.
func (t *loserTree) precedes(leftIndex, rightIndex int) bool {
	left, right := t.cursors[leftIndex].key, t.cursors[rightIndex].key
	if left == nil || right == nil {
		return right == nil && left != nil
	}
	if order := bytes.Compare(left, right); order != 0 {
		return order < 0 != t.reverse
	}
	return leftIndex < rightIndex
}

// build plays every match. There must be at least one cursor.
func (t *loserTree) build() {
	t.losers = append(t.losers[:0], make([]int, len(t.cursors))...)
	t.winner = t.playSubtree(1)
	t.isInRun, t.runnerUp = len(t.cursors) == 1, -1
}

func (t *loserTree) playSubtree(node int) int {
	if node >= len(t.cursors) {
		return node - len(t.cursors)
	}
	winner, loser := t.playSubtree(2*node), t.playSubtree(2*node+1)
	if t.precedes(loser, winner) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// replay restores the order after the winner's key has changed.
func (t *loserTree) replay() {
	if t.isInRun && (t.runnerUp < 0 || t.precedes(t.winner, t.runnerUp)) {
		return
	}
	previous, winner := t.winner, t.winner
	for node := (len(t.cursors) + winner) / 2; node > 0; node /= 2 {
		if loser := t.losers[node]; t.precedes(loser, winner) {
			t.losers[node], winner = winner, loser
		}
	}
	t.winner, t.isInRun = winner, winner == previous
	if !t.isInRun {
		return
	}
	// The runner-up lost to the winner directly, so it is on the winner's path.
	t.runnerUp = -1
	for node := (len(t.cursors) + winner) / 2; node > 0; node /= 2 {
		if loser := t.losers[node]; t.runnerUp < 0 || t.precedes(loser, t.runnerUp) {
			t.runnerUp = loser
		}
	}
}
