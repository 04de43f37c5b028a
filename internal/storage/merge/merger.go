package merge

import (
	"errors"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// merger is the k-way merge. For each key of request.Keys, in order, it yields the
// deltas that make up the row, newest first. Take three sources:
//
//	key                a        b        c        d        e
//	source 0, newest            x=2      delete            x=5
//	source 1           delete                     [range tombstone)
//	source 2, oldest   x=1      x=1 y=1  x=1      x=1      x=1
//
// Each source has a cursor, and the first cursor by key and then by age is the
// winner. A forward merge visits the entries in this order:
//
//	entry  action                                  deltas of the row
//	a/1    collect; it is Complete
//	a/2    skip without decoding                   a: delete
//	b/0    collect
//	b/2    collect                                 b: x=2, then x=1 y=1
//	c/0    collect; it is Complete
//	c/2    skip without decoding                   c: delete
//	d/2    hidden: seek past the range tombstone   d: none
//	e/0    collect; the tombstone is older         e: x=5
//
// The Combiner then makes the rows b (x=2 y=1) and e (x=5) of them. testdata/merge
// runs this example.
//
// A source is opened only when the bound in its Outline comes first, so a short
// scan reads few of many files. An error from any source ends the merge.
type merger struct {
	cursorQueue
	hiddenInterval
	tombstoneSets []tombstoneSet
	sources       []Source
	request       *Request
	stats         Stats

	// deltas are those of the current row: none if a range tombstone hides it.
	deltas []row.Delta
	// entryCount is the number of sources that deltas come from.
	entryCount int
}

// maxLookaheadCount covers a usual block.
const maxLookaheadCount = 64

// errTailReached ends a merge that needs a row of the sources that tail outlines.
var errTailReached = errors.New("merge reached the omitted sources")

// openSources positions the merger before the first row. Call closeSources even if it fails.
// tail is nil, or outlines older sources that are omitted from sources.
func (m *merger) openSources(sources []Source, tail Outliner, request *Request) error {
	m.sources, m.request, m.step, m.stats, m.key = sources, request, 1, Stats{}, nil
	if request.Reverse {
		m.step = -1
	}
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
	m.buildTree()
	m.updateNextBoundary(m.winner.getKey())
	return nil
}

// addCursor adds the range tombstones of source and, if it may have rows in the
// request's keys, its cursor.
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
	if !hasRows || hasBound && (len(near) == 0 || m.hasReached(outline.Bound, near)) {
		return nil
	}
	delta, err := m.seekCursor(next, near)
	next.setDelta(delta, m.step, 1)
	return err
}

func (m *merger) closeSources() {
	for index := range m.cursors {
		if current := &m.cursors[index]; current.iterator != nil {
			current.iterator.Close()
			*current = cursor{sourceIndex: current.sourceIndex, outline: current.outline, entries: current.entries[:0]}
		}
	}
	m.cursors = m.cursors[:0]
}

// advanceRow moves to the next row, collects its deltas, and reports whether there is one.
func (m *merger) advanceRow() (bool, error) {
	hasRow, err := m.startRow()
	if !hasRow {
		return false, err
	}
	return true, m.collectDeltas()
}

// startRow makes the newest entry of the next row the winner, and reports whether
// there is one. The caller must move past all entries of that row.
func (m *merger) startRow() (bool, error) {
	for key := m.winner.getKey(); key != nil; key = m.winner.getKey() {
		if m.hasReached(key, m.nextBoundary) {
			if m.isAtEnd() {
				break
			}
			m.updateNextBoundary(key)
		}
		// A bound is not a row: a page that ended at one might barely advance.
		if m.winner.isOpen() {
			m.key, m.isInRow, m.entryCount = key, true, 0
			m.deltas = m.deltas[:0]
			return true, nil
		}
		if err := m.seekWinner(); err != nil {
			return false, err
		}
	}
	return false, nil
}

// isAtEnd reports whether every cursor is beyond the request's keys.
func (m *merger) isAtEnd() bool {
	_, far := m.orderBoundaries(m.request.Keys)
	key := m.winner.getKey()
	return key == nil || m.hasReached(key, far)
}

// collectDeltas appends the remaining deltas of the current row, down to the first
// Complete one, and skips the older ones.
func (m *merger) collectDeltas() (err error) {
	for err == nil && m.isInRow {
		switch {
		case m.isWinnerHidden() || endsWithComplete(m.deltas):
			err = m.skipEntries()
		case !m.winner.isOpen():
			err = m.seekWinner()
		default:
			err = m.collectWinner()
		}
	}
	return err
}

func (m *merger) collectWinner() error {
	delta, err := m.winner.decodeDelta()
	switch {
	case err != nil:
	case delta.Flags&row.Indirect != 0:
		m.deltas, err = m.winner.iterator.Expand(m.deltas)
	default:
		m.deltas = append(m.deltas, *delta)
	}
	if err != nil {
		return err
	}
	m.entryCount++
	return m.advanceWinner(1)
}

// skipEntries moves past the remaining entries of the current row.
func (m *merger) skipEntries() (err error) {
	for err == nil && m.isInRow {
		switch {
		case !m.winner.isOpen():
			err = m.seekWinner()
		case m.isWinnerHidden():
			m.stats.SkippedCount++
			err = m.seekWinner()
		default:
			m.stats.SkippedCount++
			err = m.advanceWinner(1)
		}
	}
	return err
}

// advanceWinner moves the winner by entryCount entries: one, or at most the rest of its batch.
func (m *merger) advanceWinner(entryCount int) error {
	winner := m.winner
	if entryCount < len(winner.entries) {
		winner.entries = winner.entries[:len(winner.entries)-entryCount]
		m.updatePath(winner.getEntry().sortKey)
		return nil
	}
	if !winner.isInBatch() {
		return m.moveWinner(winner.iterator.Next())
	}
	index := int(winner.getEntry().index) + entryCount*m.step
	if index == winner.endIndex {
		return m.moveWinner(winner.batchIterator.SeekIndex(index))
	}
	winner.setIndex(index, m.step, m.getLookaheadCount())
	m.restoreOrder()
	return nil
}

// getLookaheadCount returns how many entries the winner reads at once. In one loop their
// cache misses overlap, but a short scan or a run needs only the first.
func (m *merger) getLookaheadCount() int {
	if m.request.Access == AccessPoint || m.winStreak >= minRunStreak && m.request.Access == AccessScan {
		return 1
	}
	return maxLookaheadCount
}

// seekWinner moves the winner past the range tombstone that hides it, or else opens it.
func (m *merger) seekWinner() error {
	switch near, _ := m.orderBoundaries(m.request.Keys); {
	case !m.isWinnerHidden():
		return m.moveWinner(m.seekCursor(m.winner, near))
	case len(m.hiddenUntil) > 0:
		return m.moveWinner(m.seekCursor(m.winner, m.hiddenUntil))
	default:
		return m.moveWinner(nil, nil)
	}
}

// moveWinner takes the results of a call that has moved the winner's iterator.
func (m *merger) moveWinner(delta *row.Delta, err error) error {
	if err == nil {
		m.winner.setDelta(delta, m.step, m.getLookaheadCount())
		m.restoreOrder()
	}
	return err
}

// seekCursor opens the iterator of current, if necessary, and seeks it to boundary.
func (m *merger) seekCursor(current *cursor, boundary []byte) (*row.Delta, error) {
	if current.iterator == nil {
		if current.sourceIndex == len(m.sources) {
			return nil, errTailReached
		}
		current.iterator = m.sources[current.sourceIndex].NewIterator(m.request)
		current.batchIterator, _ = current.iterator.(BatchIterator)
		m.stats.SourceCount++
	}
	return current.iterator.Seek(boundary)
}

func endsWithComplete(deltas []row.Delta) bool {
	return len(deltas) > 0 && deltas[len(deltas)-1].Flags&row.Complete != 0
}
