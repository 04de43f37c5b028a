package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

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

// abbreviatedBytes is the number of key bytes in a contender.
const abbreviatedBytes = 15

// contender is a cursor with its key as a 128-bit integer that ascends in the
// merge's direction: the bytes after the tree's prefix, padded with zeros, and
// then one more than their count. Only longer keys need a byte comparison.
type contender struct {
	high, low uint64
	cursor    int
}

// loserTree orders cursors by key, and equal keys by age. Restoring the order
// after the winner moves takes one integer comparison per level.
type loserTree struct {
	// cursors are ordered newest first.
	cursors []cursor
	reverse bool
	// prefix is common to the keys of all cursors. It only shrinks.
	prefix []byte
	// hasLongKey is set once a contender could not hold the rest of its key.
	hasLongKey bool
	// losers[node] lost the match at that node; cursor i is leaf len(cursors)+i.
	losers []contender
	winner int
	// winStreak counts the consecutive replays that kept the winner.
	winStreak int
}

// abbreviate returns the contender of a cursor whose key is nil or has the prefix.
func (t *loserTree) abbreviate(index int) contender {
	key := t.cursors[index].key
	if key == nil {
		return contender{high: math.MaxUint64, low: math.MaxUint64, cursor: index}
	}
	var high, low uint64
	switch suffix := key[len(t.prefix):]; {
	case len(suffix) > abbreviatedBytes:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[8:])&^0xff
		low |= abbreviatedBytes + 2
		t.hasLongKey = true
	case len(suffix) >= 8:
		high, low = binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[len(suffix)-8:])<<(8*(16-len(suffix)))
		low |= uint64(len(suffix) + 1)
	default:
		for position, value := range suffix {
			high |= uint64(value) << (56 - 8*position)
		}
		low = uint64(len(suffix) + 1)
	}
	if t.reverse {
		high, low = ^high, ^low
	}
	return contender{high: high, low: low, cursor: index}
}

// precedes reports whether left comes first.
func (t *loserTree) precedes(left, right contender) bool {
	if left.high != right.high {
		return left.high < right.high
	}
	if left.low != right.low {
		return left.low < right.low
	}
	return t.breakTie(left.cursor, right.cursor)
}

func (t *loserTree) breakTie(leftIndex, rightIndex int) bool {
	left, right := t.cursors[leftIndex].key, t.cursors[rightIndex].key
	if len(left)-len(t.prefix) > abbreviatedBytes {
		if order := bytes.Compare(left, right); order != 0 {
			return order < 0 != t.reverse
		}
	}
	return leftIndex < rightIndex
}

// build plays every match. There must be at least one cursor.
func (t *loserTree) build() {
	t.prefix, t.hasLongKey = nil, false
	hasKey := false
	for index := range t.cursors {
		switch key := t.cursors[index].key; {
		case key == nil:
		case hasKey:
			t.shrinkPrefix(key)
		default:
			// A longer prefix than keys of this length need would shrink more often.
			t.prefix, hasKey = key[:max(len(key)-abbreviatedBytes, 0)], true
		}
	}
	t.losers = append(t.losers[:0], make([]contender, len(t.cursors))...)
	t.winner, t.winStreak = t.playSubtree(1).cursor, 0
}

func (t *loserTree) shrinkPrefix(key []byte) {
	if !bytes.HasPrefix(key, t.prefix) {
		t.prefix = t.prefix[:row.GetCommonPrefixLength(t.prefix, key)]
	}
}

func (t *loserTree) playSubtree(node int) contender {
	if node >= len(t.cursors) {
		return t.abbreviate(node - len(t.cursors))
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
	if len(t.cursors) == 1 {
		t.winStreak++
		return
	}
	key := t.cursors[t.winner].key
	if key != nil && !bytes.HasPrefix(key, t.prefix) {
		t.shrinkPrefix(key)
		t.winner, t.winStreak = t.playSubtree(1).cursor, 0
		return
	}
	winner := t.abbreviate(t.winner)
	if !t.hasLongKey {
		winner = replayExact(t.losers, winner)
	} else {
		for node := (len(t.losers) + t.winner) / 2; node > 0; node /= 2 {
			if t.precedes(t.losers[node], winner) {
				t.losers[node], winner = winner, t.losers[node]
			}
		}
	}
	if t.winStreak++; winner.cursor != t.winner {
		t.winner, t.winStreak = winner.cursor, 0
	}
}

// replayExact plays the matches on winner's path when no key is long. It has no
// branch on the keys, which interleaved sources would mispredict.
func replayExact(losers []contender, winner contender) contender {
	for node := uint(len(losers)+winner.cursor) / 2; node > 0; node /= 2 {
		loser := losers[node]
		_, borrow := bits.Sub64(uint64(loser.cursor), uint64(winner.cursor), 0)
		_, borrow = bits.Sub64(loser.low, winner.low, borrow)
		_, borrow = bits.Sub64(loser.high, winner.high, borrow)
		high, low, index := (loser.high^winner.high)&-borrow, (loser.low^winner.low)&-borrow, (loser.cursor^winner.cursor)&-int(borrow)
		losers[node] = contender{high: loser.high ^ high, low: loser.low ^ low, cursor: loser.cursor ^ index}
		winner = contender{high: winner.high ^ high, low: winner.low ^ low, cursor: winner.cursor ^ index}
	}
	return winner
}

// getRunnerUpKey returns the key that follows the winner's in another cursor, or
// nil. That cursor lost to the winner directly, so it is on the winner's path.
func (t *loserTree) getRunnerUpKey() []byte {
	if len(t.cursors) == 1 {
		return nil
	}
	runnerUp := t.losers[1]
	for node := (len(t.cursors) + t.winner) / 2; node > 1; node /= 2 {
		if t.precedes(t.losers[node], runnerUp) {
			runnerUp = t.losers[node]
		}
	}
	return t.cursors[runnerUp.cursor].key
}
