package merge

import (
	"bytes"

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
// A source is opened only when the bound in its ScanProperties comes first, so a short
// scan reads few of many files. An error from any source ends the merge.
type merger struct {
	cursorQueue
	hiddenInterval
	tombstoneSets []tombstoneSet
	sources       []Source
	request       *Request
	stats         Stats
	// opening lists the cursors for openCursors.
	opening []*cursor
	scanRules
	// suppliers are the cursors that are not passive, if there is a time range.
	suppliers       []*cursor
	narrowedRequest Request
	boundary        []byte
	// hasSkipped is set once skipKeys has moved a cursor, which then must not return to the start of the request.
	hasSkipped bool
	// pageFraction is how full the page of a Reader is.
	pageFraction float64
	// chargedBytes is the memory of the open sources.
	chargedBytes int

	// deltas are those of the current row: none if a range tombstone hides it.
	deltas []row.Delta
	// entryCount is the number of sources that deltas come from.
	entryCount int
}

// scanRules let the merger of a Reader skip and defer work. They are zero in any other merger.
type scanRules struct {
	timeRange row.TimeRange
	// blockCombiner is nil unless cursors may enter blocks.
	blockCombiner     *Combiner
	breakEvenRowCount int
	// writesTimestamps is set if the page has records with cells.
	writesTimestamps bool
}

// maxLookaheadCount covers a usual block.
const maxLookaheadCount = 64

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
		if m.winner.isPassive {
			if supplierKey := m.getSupplierKey(); !bytes.Equal(key, supplierKey) {
				if err := m.skipPassiveWinner(supplierKey); err != nil {
					return false, err
				}
				continue
			}
		}
		// A bound is not a row: a page that ended at one might barely advance.
		if !m.winner.isAtBound {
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
		case m.winner.isAtBound:
			err = m.seekWinner()
		default:
			err = m.collectWinner()
		}
	}
	return err
}

func (m *merger) collectWinner() error {
	delta, err := m.winner.decodeDelta(m.blockCombiner)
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
		case m.winner.isAtBound:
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
	if winner.isInBlock {
		return m.advanceInBlock(entryCount)
	}
	if !winner.isInBatch() {
		return m.moveWinner(winner.iterator.Next())
	}
	index := int(winner.getEntry().index) + entryCount*m.step
	if index == winner.endIndex {
		if winner.blockIterator != nil {
			switch isInBlock, err := m.tryBlock(); {
			case err != nil:
				return err
			case isInBlock:
				return m.advanceInBlock(entryCount)
			}
		}
		return m.moveWinner(winner.batchIterator.SeekIndex(index))
	}
	winner.setIndex(index, m.step, m.getLookaheadCount())
	m.restoreOrder()
	return nil
}

// getLookaheadCount returns how many entries the winner reads at once. In one loop their
// cache misses overlap, but a short scan or a run needs only the first.
func (m *merger) getLookaheadCount() int {
	if m.request.Access == AccessPoint || m.consecutiveWinCount >= minRunWinCount && m.request.Access == AccessScan {
		return 1
	}
	return maxLookaheadCount
}

// seekWinner moves the winner past the range tombstone that hides it, or else opens it.
func (m *merger) seekWinner() error {
	boundary, _ := m.orderBoundaries(m.request.Keys)
	switch {
	case m.isWinnerHidden() && len(m.hiddenUntil) == 0:
		return m.moveWinner(nil, nil)
	case m.isWinnerHidden():
		boundary = m.hiddenUntil
	case m.winner.isPassive || m.hasSkipped:
		boundary = m.getBoundaryBefore(m.winner.key)
	case m.isBacklogScan():
		return m.openRemainingCursors()
	case m.stats.SourceCount >= eagerSourceCount && m.narrowBound(m.winner, m.getBoundaryBefore(m.winner.key)):
		m.restoreOrder()
		return nil
	}
	return m.seekBoundary(boundary)
}

func (m *merger) seekBoundary(boundary []byte) error {
	if err := m.openIterator(m.winner); err != nil {
		return err
	}
	err := m.seekCursor(m.winner, boundary, m.getLookaheadCount())
	if err == nil {
		m.restoreOrder()
	}
	return err
}

// seekCursor moves an open cursor to boundary. In a columnar block it decodes only the key.
func (m *merger) seekCursor(current *cursor, boundary []byte, maxEntryCount int) (err error) {
	var delta *row.Delta
	if current.blockIterator == nil {
		delta, err = current.iterator.Seek(boundary)
	} else if delta, err = current.blockIterator.SeekBlock(boundary); delta != nil && m.enterBlock(current) {
		return nil
	}
	if err == nil {
		current.setDelta(delta, m.step, maxEntryCount)
	}
	return err
}

// moveWinner takes the results of a call that has moved the winner's iterator.
func (m *merger) moveWinner(delta *row.Delta, err error) error {
	if err != nil {
		return err
	}
	if !m.winner.isInBlock || delta == nil || !m.enterBlock(m.winner) {
		m.winner.setDelta(delta, m.step, m.getLookaheadCount())
	}
	m.restoreOrder()
	return nil
}

func endsWithComplete(deltas []row.Delta) bool {
	return len(deltas) > 0 && deltas[len(deltas)-1].Flags&row.Complete != 0
}
