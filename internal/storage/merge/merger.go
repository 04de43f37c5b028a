package merge

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// merger yields the deltas of each key of request.Keys, in order. It opens a
// source only when the bound in its outline reaches the front of the queue, and it
// moves a source past a newer source's range tombstone with one seek.
//
// A boundary is the start or end of a range; an empty one is never reached.
type merger struct {
	cursorQueue
	sources []Source
	request *Request
	stats   Stats

	// key and deltas describe the current row. deltas is newest first, and is
	// empty if a range tombstone hides the row.
	key    []byte
	deltas []row.Delta
	// entryCount is the number of sources that deltas come from.
	entryCount int
	// tombstoneCursor had the last row tombstone, and the tombstoneStreak before it.
	tombstoneCursor, tombstoneStreak int

	tombstoneSets []tombstoneSet
	// Until the merge reaches nextBoundary, the cursors from firstHidden on are hidden by
	// a range tombstone that extends to the boundary hiddenUntil.
	nextBoundary []byte
	firstHidden  int
	hiddenUntil  []byte
}

// tombstoneSet is the range tombstones of one source and the first cursor older than it.
type tombstoneSet struct {
	tombstones  []row.Range
	firstCursor int
}

// orderBoundaries returns the boundaries of keys in the order that the merge meets them.
func (m *merger) orderBoundaries(keys row.Range) (near, far []byte) {
	if m.reverse {
		return keys.End, keys.Start
	}
	return keys.Start, keys.End
}

// hasReached reports whether key lies beyond boundary in the merge's direction.
func (m *merger) hasReached(key, boundary []byte) bool {
	return len(boundary) > 0 && bytes.Compare(key, boundary) >= 0 != m.reverse
}

// errTailReached ends a merge that needs a row of the sources that tail outlines.
var errTailReached = errors.New("merge reached the omitted sources")

// openSources positions the merger before the first row. Call closeSources even if it fails.
// tail is nil, or outlines older sources that are omitted from sources.
func (m *merger) openSources(sources []Source, tail Outliner, request *Request) error {
	m.sources, m.request, m.reverse, m.stats = sources, request, request.Reverse, Stats{}
	m.cursors, m.tombstoneSets = slices.Grow(m.cursors[:0], len(sources)+1), m.tombstoneSets[:0]
	for index, source := range sources {
		if err := m.addCursor(index, source); err != nil {
			return err
		}
	}
	if tail != nil {
		if err := m.addCursor(len(sources), tail); err != nil {
			return err
		}
	}
	if len(m.cursors) == 0 {
		m.cursors = append(m.cursors, cursor{})
	}
	m.tombstoneCursor, m.tombstoneStreak = 0, 0
	m.buildOrder()
	m.updateNextBoundary(m.getNextKey())
	return nil
}

func (m *merger) addCursor(sourceIndex int, source Outliner) error {
	next := &m.cursors[:len(m.cursors)+1][len(m.cursors)]
	outline := &next.outline
	outline.RangeTombstones, outline.Bound, outline.HasNoRows = nil, outline.Bound[:0], false
	if err := source.GetOutline(m.request, outline); err != nil {
		return err
	}
	near, far := m.orderBoundaries(m.request.Keys)
	hasBound := len(outline.Bound) > 0
	hasRows := !outline.HasNoRows && (!hasBound || !m.hasReached(outline.Bound, far))
	if hasRows {
		m.cursors = m.cursors[:len(m.cursors)+1]
		next.key, next.sourceIndex = outline.Bound, sourceIndex
	}
	if len(outline.RangeTombstones) > 0 {
		m.tombstoneSets = append(m.tombstoneSets, tombstoneSet{tombstones: outline.RangeTombstones, firstCursor: len(m.cursors)})
	}
	if hasRows && (!hasBound || len(near) > 0 && !m.hasReached(outline.Bound, near)) {
		return m.seekCursor(next, near)
	}
	return nil
}

func (m *merger) closeSources() {
	for index := range m.cursors {
		current := &m.cursors[index]
		if current.iterator != nil {
			current.iterator.Close()
			current.iterator, current.delta, current.key = nil, nil, nil
		}
	}
	m.cursors = m.cursors[:0]
}

func (m *merger) seekCursor(current *cursor, boundary []byte) error {
	if current.iterator == nil {
		if current.sourceIndex == len(m.sources) {
			return errTailReached
		}
		current.iterator = m.sources[current.sourceIndex].NewIterator(m.request)
		m.stats.SourceCount++
	}
	return current.setDelta(current.iterator.Seek(boundary))
}

func (c *cursor) setDelta(delta *row.Delta, err error) error {
	if c.delta, c.key = delta, nil; delta != nil {
		c.key = delta.Key
	}
	return err
}

// updateNextBoundary finds the range tombstones at key and the nearest boundary ahead.
func (m *merger) updateNextBoundary(key []byte) {
	_, m.nextBoundary = m.orderBoundaries(m.request.Keys)
	m.firstHidden = math.MaxInt
	for _, candidate := range m.tombstoneSets {
		index, isCovered := SearchRanges(candidate.tombstones, key)
		if m.reverse && !isCovered {
			index--
		}
		if index < 0 || index == len(candidate.tombstones) {
			continue
		}
		boundary, far := m.orderBoundaries(candidate.tombstones[index])
		if isCovered {
			boundary = far
		}
		if len(boundary) > 0 && !m.hasReached(boundary, m.nextBoundary) {
			m.nextBoundary = boundary
		}
		if isCovered {
			// Older sources are hidden here, so their tombstones do not matter.
			m.firstHidden, m.hiddenUntil = candidate.firstCursor, far
			return
		}
	}
}

// getNextKey returns a key that no remaining row precedes, or nil at the end.
func (m *merger) getNextKey() []byte { return m.cursors[m.winner].key }

// isAtEnd reports whether no row remains. If it returns false, nextBoundary is
// ahead of the winner.
func (m *merger) isAtEnd() bool {
	key := m.getNextKey()
	if key == nil {
		return true
	}
	if !m.hasReached(key, m.nextBoundary) {
		return false
	}
	if _, far := m.orderBoundaries(m.request.Keys); m.hasReached(key, far) {
		return true
	}
	m.updateNextBoundary(key)
	return false
}

// advanceRow moves to the next row and reports whether there is one.
func (m *merger) advanceRow() (bool, error) {
	for !m.isAtEnd() {
		// A bound is not a row: a page that ended at one might barely advance.
		if m.cursors[m.winner].iterator != nil {
			return true, m.collectDeltas()
		}
		if err := m.seekWinner(); err != nil {
			return false, err
		}
		m.restoreOrder(1)
	}
	return false, nil
}

// seekWinner moves the winner past the range tombstone that hides it, or else
// opens it.
func (m *merger) seekWinner() error {
	winner := &m.cursors[m.winner]
	boundary, _ := m.orderBoundaries(m.request.Keys)
	if m.winner >= m.firstHidden {
		if boundary = m.hiddenUntil; len(boundary) == 0 {
			return winner.setDelta(nil, nil)
		}
	}
	return m.seekCursor(winner, boundary)
}

// collectDeltas moves every cursor past the winner's key.
func (m *merger) collectDeltas() error {
	m.key, m.deltas, m.entryCount = m.getNextKey(), m.deltas[:0], 0
	isComplete := false
	for {
		var err error
		switch winner := &m.cursors[m.winner]; {
		case winner.iterator == nil:
			err = m.seekWinner()
		case m.winner >= m.firstHidden:
			m.stats.SkippedCount++
			err = m.seekWinner()
		case isComplete:
			m.stats.SkippedCount++
			err = winner.setDelta(winner.iterator.Next())
		default:
			if winner.delta.Flags&row.Indirect == 0 {
				m.deltas = append(m.deltas, *winner.delta)
			} else if m.deltas, err = winner.iterator.Expand(m.deltas); err != nil {
				return err
			}
			if m.entryCount++; isRowTombstone(winner.delta) {
				if m.tombstoneStreak++; m.tombstoneCursor != m.winner {
					m.tombstoneCursor, m.tombstoneStreak = m.winner, 0
				}
			}
			isComplete = endsWithComplete(m.deltas)
			err = winner.setDelta(winner.iterator.Next())
		}
		if err != nil {
			return err
		}
		if m.restoreOrder(1); string(m.getNextKey()) != string(m.key) {
			return nil
		}
	}
}

func isRowTombstone(delta *row.Delta) bool {
	return delta.Flags == row.Complete && len(delta.Data) == 0
}

func endsWithComplete(deltas []row.Delta) bool {
	return len(deltas) > 0 && deltas[len(deltas)-1].Flags&row.Complete != 0
}
