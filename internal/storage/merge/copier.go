package merge

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// minRunWinCount is the number of repeated wins after which a run is likely to
	// be long enough to repay the search for its end.
	minRunWinCount = 4
	// After the winner's entries have had no short run, shortRunRetryCount rows precede the next attempt.
	shortRunRetryCount = 16
	// An entry with one of uncopyableFlags is never a row as a reader sees it.
	uncopyableFlags = byte(row.MultiVersion|row.Indirect) | EntryHasNoCells | EntryHasTombstones
)

// rowCopier is the fast path of a scan. Most rows equal their newest entry, and it
// copies those from their Batch to the page. It decides as Combiner.applyPlan does,
// but from the entries' flags, layouts and timestamps alone.
type rowCopier struct {
	merger   *merger
	combiner *Combiner
	page     *row.PageBuilder

	// layout is nil, or the layout to which the fields below apply. They are valid
	// until the next use of combiner.
	layout        []byte
	plan          *layoutPlan
	minTimestamp  int64
	excludedFlags byte
	// pageLayout is the layout of the copies, and hasPageLayout is set once page has it.
	pageLayout        []byte
	hasPageLayout     bool
	keepsWholeRecords bool

	// generation counts the changes of layout.
	generation int
	// pendingRowCount rows precede the next call of measureShortRun.
	pendingRowCount  int
	projectedData    []byte
	stored, selected row.Row

	// recordReducer is the page's reducer, or nil.
	recordReducer RecordReducer
	records       [maxUnfollowedRowCount]row.Record
	run           RecordRun
}

func (c *rowCopier) setLayout(layout []byte) {
	c.generation++
	c.layout, c.plan, c.hasPageLayout = layout, c.combiner.getPlan(layout), false
	c.minTimestamp, c.excludedFlags = c.combiner.getMinTimestamp(c.plan), uncopyableFlags
	if !c.plan.keepsAllColumns() {
		c.excludedFlags |= byte(row.MultiTimestamp)
	}
	c.pageLayout = c.plan.keptLayout
	if c.combiner.selection.KeysOnly {
		c.pageLayout = nil
	}
	c.keepsWholeRecords = c.plan.keepsAllColumns() && !c.combiner.selection.KeysOnly && !c.page.HasReducer()
}

// resetLayout must follow each other use of the combiner or the page.
func (c *rowCopier) resetLayout() {
	c.generation++
	c.layout = nil
}

// hasLayout reports whether the entry of current has c.layout. The cursor remembers the
// generation and the layout index of the last match in its batch.
func (c *rowCopier) hasLayout(current *cursor) bool {
	head := current.getEntry()
	if c.layout == nil || string(current.batch.getLayout(int(head.index))) != string(c.layout) {
		return false
	}
	current.layoutTag = c.getLayoutTag(head)
	return true
}

func (c *rowCopier) getLayoutTag(head *entry) int { return c.generation<<8 | int(head.layoutIndex) }

// copyRows appends the row that the merger has started, whose newest entry is in a
// batch, or a run of up to maxRowCount rows that begins with it. It reports false if
// the row needs the Combiner; the caller then continues with collectDeltas.
func (c *rowCopier) copyRows(maxRowCount int) (isCopied bool, err error) {
	m, winner := c.merger, c.merger.winner
	newest := winner.getEntry()
	if winner.layoutTag != c.getLayoutTag(newest) && !c.hasLayout(winner) {
		layout := winner.batch.getLayout(int(newest.index))
		if newest.flags&uncopyableFlags != 0 || len(layout) > maxPlannedLayoutBytes {
			return false, nil
		}
		c.setLayout(layout)
	}
	flags, minTimestamp := newest.flags, winner.getMinTimestamp()
	if flags&c.excludedFlags != 0 || len(c.plan.isKept) == 0 || minTimestamp < c.minTimestamp {
		return false, nil
	}
	if winner.batch.MinTimestamp >= c.minTimestamp {
		rowCount := 0
		if m.consecutiveWinCount >= minRunWinCount {
			rowCount = c.measureRun(maxRowCount)
		} else if c.pendingRowCount--; c.pendingRowCount < 0 && len(winner.entries) > 1 {
			rowCount = c.measureShortRun(maxRowCount)
		}
		if rowCount > 0 {
			return true, c.copyRun(rowCount)
		}
	}
	record, isComplete := winner.batch.Payload[newest.start:newest.end], flags&byte(row.Complete) != 0
	err = m.advanceWinner(1)
	for err == nil && m.isInRow {
		switch older := m.winner; {
		case isComplete:
			err = m.skipEntries()
		case older.isInBatch() && !m.isWinnerHidden() && c.isOverwritten(older, minTimestamp):
			isComplete = older.getEntry().flags&byte(row.Complete) != 0
			m.stats.SkippedCount++
			err = m.advanceWinner(1)
		case older.isInBlock && !m.isWinnerHidden() && older.inBlock.isOverwritten(c.combiner, minTimestamp, c.plan):
			isComplete = row.Flags(older.inBlock.block.GetState(older.inBlock.index))&row.Complete != 0
			m.stats.SkippedCount++
			err = m.advanceWinner(1)
		default:
			m.deltas, m.entryCount = append(m.deltas, row.Delta{Row: row.Row{Layout: c.layout}, Flags: row.Flags(flags)}), 1
			m.deltas[0].DecodeRecord(record)
			return false, nil
		}
	}
	c.appendRecord(record)
	return true, err
}

// isOverwritten is the Combiner's method of that name for the entry of older, and a newest
// delta that has c.layout and minTimestamp.
func (c *rowCopier) isOverwritten(older *cursor, minTimestamp int64) bool {
	switch head := older.getEntry(); head.flags &^ byte(row.Complete) {
	case EntryHasNoCells:
		return true
	case 0:
		return c.combiner.returnsOneVersion(c.plan) && older.getMinTimestamp() <= minTimestamp && (older.layoutTag == c.getLayoutTag(head) || c.hasLayout(older))
	default:
		return false
	}
}

// measureRun returns the length, up to maxRowCount, of the run at the winner: rows of
// its batch that are in no other source, and that the current plan can copy.
func (c *rowCopier) measureRun(maxRowCount int) int {
	m, winner := c.merger, c.merger.winner
	batch, start, runnerUpKey := &winner.batch, int(winner.getEntry().index), m.getRunnerUpKey()
	// The search is exponential, since most runs are short.
	low, high := 0, min((winner.endIndex-start)*m.step, maxRowCount)
	if runnerUpKey == nil && len(m.nextBoundary) == 0 {
		low = high
	}
	for low < high {
		distance := min(2*low+1, (low+high)/2)
		key := batch.GetKey(start + distance*m.step)
		if (runnerUpKey == nil || bytes.Compare(runnerUpKey, key) == m.step) && !m.hasReached(key, m.nextBoundary) {
			low = distance + 1
		} else {
			high = distance
		}
	}
	return c.countCopyableRows(low)
}

// measureShortRun is measureRun within the entries that the winner has read, whose sortKeys save the search.
func (c *rowCopier) measureShortRun(maxRowCount int) int {
	m, winner := c.merger, c.merger.winner
	rowCount := min(m.countLeadingEntries(), maxRowCount)
	if rowCount < 2 || len(m.nextBoundary) > 0 && m.hasReached(winner.batch.GetKey(int(winner.getEntry().index)+(rowCount-1)*m.step), m.nextBoundary) {
		c.pendingRowCount = shortRunRetryCount
		return 0
	}
	if rowCount == len(winner.entries) && rowCount > minRunWinCount {
		m.consecutiveWinCount = minRunWinCount
	}
	return c.countCopyableRows(rowCount)
}

// countCopyableRows returns how many of the winner's next maxRowCount entries in a row the current plan can copy.
func (c *rowCopier) countCopyableRows(maxRowCount int) int {
	batch, start, step := &c.merger.winner.batch, int(c.merger.winner.getEntry().index), c.merger.step
	for rowCount := range maxRowCount {
		index := start + rowCount*step
		if batch.Flags[index]&c.excludedFlags != 0 || batch.LayoutIndexes[index] != batch.LayoutIndexes[start] {
			return rowCount
		}
	}
	return maxRowCount
}

// copyRun appends the winner's next rowCount entries to the page, and moves past them.
func (c *rowCopier) copyRun(rowCount int) error {
	m, winner := c.merger, c.merger.winner
	start := int(winner.getEntry().index)
	end := start + rowCount*m.step
	if !m.isReverse() && c.keepsWholeRecords {
		c.setPageLayout()
		c.page.AppendRecords(winner.batch.GetEntries(start, end), rowCount)
	} else if c.takesRecords() {
		c.reduceEntries(&winner.batch, start, end)
	} else {
		for index := start; index != end; index += m.step {
			c.appendRecord(winner.batch.GetEntries(index, index+1))
		}
	}
	m.key = winner.batch.GetKey(end - m.step)
	return m.advanceWinner(rowCount)
}

// appendRecord appends the selected part of a record that has c.layout.
func (c *rowCopier) appendRecord(record []byte) {
	if c.keepsWholeRecords {
		c.setPageLayout()
		c.page.AppendRecords(record, 1)
		return
	}
	if c.combiner.selection.KeysOnly {
		c.stored.Key = row.GetRecordKey(record)
	} else {
		c.stored.DecodeRecord(record)
	}
	c.appendRow(&c.stored)
}

// appendRow appends the selected part of a row that has c.layout.
func (c *rowCopier) appendRow(stored *row.Row) {
	selected := &c.selected
	selected.Key, selected.Layout, selected.MinTimestamp, selected.Data = stored.Key, c.pageLayout, stored.MinTimestamp, stored.Data
	if c.combiner.selection.KeysOnly {
		selected.MinTimestamp, selected.Data = 0, nil
	} else if !c.plan.keepsAllColumns() {
		c.projectedData = stored.AppendProjectedData(c.projectedData[:0], c.plan.isKept)
		selected.Data = c.projectedData
	}
	if c.page.HasReducer() {
		c.page.AppendRow(selected)
		return
	}
	c.setPageLayout()
	c.page.AppendRecord(selected)
}

// copyDeltas is copyRows for a winner that is at a delta, as that of a memtable is. It copies
// only rows that no other source has.
func (c *rowCopier) copyDeltas(maxRowCount, maxBytes int) (isCopied bool, err error) {
	m, delta := c.merger, c.merger.winner.delta
	iterator, boundary := m.winner.iterator, m.getRunBoundary()
	records, _ := iterator.(RecordIterator)
	endRowCount, endSize := c.page.GetRowCount()+maxRowCount, c.page.GetSize()+min(maxBytes, maxRunBytes)
	for delta != nil && c.page.GetRowCount() < endRowCount && c.page.GetSize() < endSize && !m.hasReached(delta.Key, boundary) && c.isCopyable(delta) {
		if c.takesRecords() && records != nil {
			return true, c.reduceDeltas(records, boundary, endRowCount-c.page.GetRowCount(), endSize-c.page.GetSize())
		}
		c.appendRow(&delta.Row)
		m.key, isCopied = delta.Key, true
		if delta, err = iterator.Next(); err != nil {
			return true, err
		}
	}
	if isCopied {
		err = m.moveWinner(delta, nil)
	}
	return isCopied, err
}

// isCopyable may set the layout to that of delta.
func (c *rowCopier) isCopyable(delta *row.Delta) bool {
	if len(delta.Data) == 0 || len(delta.Tombstones) > 0 || len(delta.Data) > maxRunBytes || len(delta.Layout) > maxPlannedLayoutBytes || byte(delta.Flags)&uncopyableFlags != 0 {
		return false
	}
	if string(delta.Layout) != string(c.layout) {
		c.setLayout(delta.Layout)
	}
	return byte(delta.Flags)&c.excludedFlags == 0 && len(c.plan.isKept) > 0 && delta.MinTimestamp >= c.minTimestamp
}

func (c *rowCopier) setPageLayout() {
	if !c.hasPageLayout {
		c.page.SetLayout(c.pageLayout)
		c.hasPageLayout = true
	}
}
