package oracle

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// The kinds of wrong replies.
var (
	ErrWrongValue    = errors.New("value that no write produced")
	ErrStaleRow      = errors.New("stale row")
	ErrExpiredRow    = errors.New("expired row")
	ErrPartialRow    = errors.New("partial row")
	ErrMissingRow    = errors.New("missing row")
	ErrUnexpectedRow = errors.New("unexpected row")
	ErrDuplicateRow  = errors.New("duplicate row")
	ErrOutOfOrder    = errors.New("row out of order")
)

// Checker checks one read at a time, without allocating. It is not safe for
// concurrent use.
type Checker struct {
	oracle    *Oracle
	startedAt time.Duration
	selected  Columns
	// expiredCount readings of each meter had expired when the read started.
	expiredCount int

	// The row being checked: its value in each column, nil where absent.
	cells  [][]byte
	values dataset.Values
	// isPending marks the selected columns that no version explains yet.
	isPending []bool
	floors    floors
}

// NewChecker returns a checker for the reads of one goroutine.
func (o *Oracle) NewChecker() *Checker {
	columnCount := o.dataset.Columns
	return &Checker{oracle: o, cells: make([][]byte, columnCount), isPending: make([]bool, columnCount), floors: make(floors, columnCount)}
}

// BeginRead starts a read of the selected columns. Call it before sending.
func (c *Checker) BeginRead(selected Columns) {
	c.startedAt, c.selected = c.oracle.GetTime(), selected
	c.expiredCount = c.oracle.countExpiredReadings(c.startedAt - expiryTolerance)
}

// CheckRow checks a row that the store returned.
func (c *Checker) CheckRow(row dataset.Row, cells []driver.Cell) error {
	if len(cells) == 0 {
		return fmt.Errorf("%v has no cells: %w", row, ErrPartialRow)
	}
	if c.isUnchangedRow(row, cells) {
		return nil
	}
	return c.checkCells(row, cells)
}

// isUnchangedRow recognizes the common case in one pass: a complete, correct
// first version of a row that has no other.
func (c *Checker) isUnchangedRow(row dataset.Row, cells []driver.Cell) bool {
	if int(c.selected.Count) != len(cells) || c.hasExpired(row) || !c.oracle.dataset.IsFirstVersion(row, cells) {
		return false
	}
	if !c.oracle.partition.Contains(row.Meter) {
		return true
	}
	m := c.oracle.lockMeter(row.Meter)
	start, end := m.findVersions(row.Reading)
	isUnchanged := start == end && m.isImplicit(row.Reading)
	m.mutex.Unlock()
	return isUnchanged
}

// CheckAbsent checks a row that the store did not return.
func (c *Checker) CheckAbsent(row dataset.Row) error {
	return c.checkCells(row, nil)
}

func (c *Checker) checkCells(row dataset.Row, cells []driver.Cell) error {
	err := c.loadCells(row, cells)
	switch {
	case err != nil:
	case c.oracle.partition.Contains(row.Meter):
		err = c.checkOwnRow(row, len(cells))
	default:
		err = c.checkForeignRow(row, len(cells))
	}
	if err != nil {
		return fmt.Errorf("%v, cells=%s: %w", row, formatCells(cells), err)
	}
	return nil
}

func (c *Checker) loadCells(row dataset.Row, cells []driver.Cell) error {
	c.values = c.oracle.dataset.GetValues(row)
	for column, qualifier := range c.oracle.dataset.Qualifiers {
		c.cells[column] = nil
		if len(cells) > 0 && c.selected.Contains(column, len(c.cells)) && bytes.Equal(cells[0].Qualifier, qualifier) {
			if len(cells[0].Value) == 0 {
				return ErrWrongValue
			}
			c.cells[column], cells = cells[0].Value, cells[1:]
		}
	}
	if len(cells) > 0 {
		return fmt.Errorf("column %q is not selected, repeated or out of order: %w", cells[0].Qualifier, ErrWrongValue)
	}
	return nil
}

func (c *Checker) checkOwnRow(row dataset.Row, cellCount int) error {
	m := c.oracle.lockMeter(row.Meter)
	defer m.mutex.Unlock()
	initial := version{startedAt: beforeRun, acknowledgedAt: beforeRun}
	if m.isImplicit(row.Reading) && !c.hasExpired(row) {
		initial.columns.Count = int32(len(c.cells))
	}
	start, end := m.findVersions(row.Reading)
	if c.explainRow(&initial, m.versions[start:end]) {
		return nil
	}
	if initial.columns.Count = 0; c.mayHaveExpired(row) && c.explainRow(&initial, m.versions[start:end]) {
		return nil
	}
	switch {
	case cellCount == 0:
		return ErrMissingRow
	case c.hasExpiredCell(row):
		return ErrExpiredRow
	case row.Reading != dataset.Status && row.Reading >= int(m.appendedCount):
		return ErrUnexpectedRow
	default:
		return c.classifyMismatch(m.lastCounter, cellCount)
	}
}

// explainRow reports whether applying some of the versions, each atomically,
// yields the row without hiding a write that preceded the read.
//
// It works backwards. The last version applied must match in all the columns
// it covers; the one before it in those of its columns that remain; and so on.
// Accepting a match only removes constraints, so no backtracking is needed.
func (c *Checker) explainRow(initial *version, versions []version) bool {
	for column := range c.isPending {
		c.isPending[column] = c.selected.Contains(column, len(c.cells))
	}
	pendingCount := int(c.selected.Count)
	for {
		previousCount := pendingCount
		c.floors.reset()
		for index := len(versions) - 1; index >= 0; index-- {
			pendingCount -= c.explainColumns(&versions[index])
			if pendingCount == 0 {
				return true
			}
			c.floors.raiseToVersion(&versions[index], c.startedAt)
		}
		if c.explainColumns(initial) == pendingCount {
			return true
		}
		if pendingCount == previousCount {
			return false
		}
	}
}

// explainColumns clears and counts the pending columns that v covers, if v is
// visible and matches in all of them.
func (c *Checker) explainColumns(v *version) (explainedCount int) {
	for column, cell := range c.cells {
		if !c.isPending[column] || !v.containsColumn(column, len(c.cells)) {
			continue
		}
		isMatch := cell == nil
		if !v.isDelete() {
			isMatch = c.values.Match(cell, column, v.counter)
		}
		if !isMatch || v.acknowledgedAt < c.floors[column] {
			return 0
		}
	}
	for column, isPending := range c.isPending {
		if isPending && v.containsColumn(column, len(c.cells)) {
			c.isPending[column] = false
			explainedCount++
		}
	}
	return explainedCount
}

// classifyMismatch names the most probable defect of a row that is wrong.
func (c *Checker) classifyMismatch(lastCounter uint32, cellCount int) error {
	lowest, highest, isValid := c.findWriteCounters()
	switch {
	case !isValid || highest > lastCounter:
		return ErrWrongValue
	case cellCount < int(c.selected.Count):
		return ErrPartialRow
	case lowest != highest:
		return fmt.Errorf("writeCounter=%d to %d: %w or %w", lowest, highest, ErrPartialRow, ErrStaleRow)
	default:
		return fmt.Errorf("writeCounter=%d, the meter's latest is %d: %w", highest, lastCounter, ErrStaleRow)
	}
}

// findWriteCounters returns the range of the write counters in the row's cells.
func (c *Checker) findWriteCounters() (lowest, highest uint32, isValid bool) {
	lowest = ^uint32(0)
	for column, cell := range c.cells {
		if cell != nil {
			counter, isValid := c.values.FindWriteCounter(cell, column)
			if !isValid {
				return 0, 0, false
			}
			lowest, highest = min(lowest, counter), max(highest, counter)
		}
	}
	return lowest, highest, true
}

func formatCells(cells []driver.Cell) string {
	const maxCellCount = 8
	var text []byte
	for _, cell := range cells[:min(len(cells), maxCellCount)] {
		text = fmt.Appendf(text, " %s:%.16x", cell.Qualifier, cell.Value)
	}
	return fmt.Sprintf("[%s]", bytes.TrimSpace(text))
}
