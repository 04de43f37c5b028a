package merge

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// blockCursor is the position of a cursor in a columnar block, of which it decodes only the
// current key. That suits long runs, and a cursor that supplies no row. Short runs are cheaper from batches, so a
// cursor enters this state at a seek or at the end of a batch, and leaves it when its runs have become short.
type blockCursor struct {
	block *columnar.Block
	// endIndex follows the index of the last row that the cursor may read of block.
	index, endIndex int
	// keys holds the current key and the previous one, which may be that of the merger's row.
	keys [2][]byte
	// credit is the number of rows by which the recent moves have exceeded the break-even length.
	credit int
	// writesTimestamps is that of scanRules.
	writesTimestamps bool

	// These describe the plannedLayoutGeneration of block, under the rules of the scan. layout names the selected columns.
	plannedLayoutGeneration uint64
	columnSet               uint64
	layout                  []byte
	minTimestamps           []int64
	correction              correctionPlan

	// The other fields describe the plannedGeneration of block.
	plannedGeneration uint64
	vectors           columnar.Vectors
	// verdicts is empty if every row has verdictSelected.
	verdicts []verdict
	scratch  []int64
	// records has the rows [recordStart, recordEnd).
	records                columnar.RowDecoder
	recordStart, recordEnd int
	// decodedCount is the number of rows that records has had in this scan.
	decodedCount int
	delta        row.Delta
	deltaBytes   []byte
}

var blockCursorPool = sync.Pool{New: func() any { return new(blockCursor) }}

const (
	// A move in a block costs as much as this many rows of a batch cost more than those of a block.
	pageBreakEvenRowCount, reducerBreakEvenRowCount = 8, 3
	initialCredit, maxCredit                        = 32, 256
	// A cursor that has left a block reads retryBatchCount batches before it enters one again.
	retryBatchCount = 8
)

// A verdict is what a scan does with a row that only one source has. It is the union of
// the verdicts of the row's selected cells, and zero for a row without any.
type verdict uint8

const (
	verdictSelected verdict = 1 << iota
	verdictOutsideTimeRange
	// verdictUndecided leaves the row to the Combiner, as the other two do together.
	verdictUndecided
)

func (b *blockCursor) setIndex(index int) []byte {
	b.index, b.keys[0], b.keys[1] = index, b.block.AppendKey(b.keys[1][:0], index), b.keys[0]
	return b.keys[0]
}

// planBlock applies the rules of combiner to the block, unless it has done so.
func (b *blockCursor) planBlock(combiner *Combiner) {
	block := b.block
	if b.vectors.Block == block && b.plannedGeneration == block.Generation {
		return
	}
	b.plannedGeneration, b.recordEnd, b.verdicts = block.Generation, 0, b.verdicts[:0]
	if b.vectors.Block != block || b.plannedLayoutGeneration != block.LayoutGeneration {
		b.selectColumns(combiner)
	}
	b.vectors.Reset(block, b.columnSet)
	selected, hasDenseColumn, minTimestamps := combiner.selection.TimeRange, false, b.minTimestamps
	isRetained := selected.Contains(block.MinTimestamp) && selected.Contains(block.MaxTimestamp)
	for position, column := range b.vectors.IterateColumns() {
		isRetained = isRetained && block.MinTimestamp >= minTimestamps[position]
		hasDenseColumn = hasDenseColumn || column.HasOnlyNumbers()
	}
	// A row that has a number in some column has HasColumnCells, and such a row has a cell.
	hasDecidedStates := block.HasUniformState() && b.judgeState(block.GetState(0)) == 0 || hasDenseColumn && b.judgeState(int64(row.MultiTimestamp)) == 0
	if !isRetained || !hasDecidedStates || !hasDenseColumn && !b.vectors.HasAllColumns() {
		b.judgeRows(combiner, minTimestamps, isRetained, hasDecidedStates)
	}
}

// selectColumns applies the rules of combiner to the names of the block's columns.
func (b *blockCursor) selectColumns(combiner *Combiner) {
	block := b.block
	b.plannedLayoutGeneration, b.columnSet, b.correction.layout = block.LayoutGeneration, 0, b.correction.layout[:0]
	b.minTimestamps = slices.Grow(b.minTimestamps[:0], len(block.Columns))[:len(block.Columns)]
	for position := range block.Columns {
		column := &block.Columns[position]
		if !combiner.hasAllColumns && !combiner.selection.HasColumn(column.Column) {
			continue
		}
		if rule := combiner.retention.getRule(column.Family); rule.maxVersions > 0 {
			b.columnSet |= 1 << position
			b.minTimestamps[position] = combiner.getExpiryTime() - rule.ttl
		}
	}
	b.layout = block.AppendLayout(b.layout[:0], b.columnSet)
}

// judgeState returns verdictUndecided for a row that is not its selected columns as they are stored.
func (b *blockCursor) judgeState(state int64) verdict {
	// The record of such a row has the lowest timestamp of all its cells, selected or not.
	hasForeignTimestamp := row.Flags(state)&row.MultiTimestamp != 0 && !b.vectors.HasAllColumns() && b.writesTimestamps
	if !columnar.HasColumnCells(state) || hasForeignTimestamp {
		return verdictUndecided
	}
	return 0
}

// judgeRows fills verdicts. A cell of a column has expired if it is below that column's element of minTimestamps.
func (b *blockCursor) judgeRows(combiner *Combiner, minTimestamps []int64, isRetained, hasDecidedStates bool) {
	block, count, selected := b.block, b.block.GetCount(), combiner.selection.TimeRange
	b.verdicts, b.scratch = slices.Grow(b.verdicts, count)[:count], slices.Grow(b.scratch[:0], 2*count)[:2*count]
	verdicts, scratch, codes := b.verdicts, b.scratch[:count], b.scratch[count:]
	clear(verdicts)
	if !hasDecidedStates {
		block.DecodeStates(0, scratch)
		for index, state := range scratch {
			verdicts[index] = b.judgeState(state)
		}
	}
	firstPosition := bits.TrailingZeros64(b.vectors.ColumnSet)
	for position, column := range b.vectors.IterateColumns() {
		// A cell with the timestamp and the TTL of its row's first cell has the verdict of that.
		first := &block.Columns[firstPosition]
		if column != first && (first.HasOnlyNumbers() || column.HasCodesOf(first)) && first.HasRowTimestamps() && column.HasRowTimestamps() &&
			minTimestamps[position] == minTimestamps[firstPosition] {
			continue
		}
		column.DecodeCodes(0, codes)
		if isRetained {
			for index, code := range codes {
				if code != columnar.CodeAbsent {
					verdicts[index] |= verdictSelected
				}
			}
			continue
		}
		column.DecodeTimestamps(0, scratch)
		for index, timestamp := range scratch {
			switch {
			case codes[index] == columnar.CodeAbsent:
			case !selected.Contains(timestamp):
				verdicts[index] |= verdictOutsideTimeRange
			case timestamp < minTimestamps[position]:
				verdicts[index] |= verdictUndecided
			default:
				verdicts[index] |= verdictSelected
			}
		}
	}
}

// measureVerdict returns the verdict of the row at index, and how many rows from it on have that, up to maxRowCount.
func (b *blockCursor) measureVerdict(index, step, maxRowCount int) (_ verdict, rowCount int) {
	if len(b.verdicts) == 0 {
		return verdictSelected, maxRowCount
	}
	first := b.verdicts[index]
	for rowCount < maxRowCount && b.verdicts[index+rowCount*step] == first {
		rowCount++
	}
	return first, rowCount
}

// enterBlock makes c a blockCursor if the current entry of its iterator is in a columnar block.
func (m *merger) enterBlock(c *cursor) bool {
	block, index, entryCount := c.blockIterator.GetBlock()
	if block == nil {
		return false
	}
	if c.inBlock == nil {
		c.inBlock = blockCursorPool.Get().(*blockCursor)
	}
	current := c.inBlock
	if !c.isInBlock {
		current.credit, current.writesTimestamps = initialCredit, m.writesTimestamps
	}
	current.block, current.endIndex = block, index+entryCount*m.step
	c.isInBlock, c.isAtBound, c.entries, c.key = true, false, c.entries[:0], current.setIndex(index)
	return true
}

// tryBlock is called before the winner passes the end of its batch. It reports whether the winner is now in a block.
func (m *merger) tryBlock() (bool, error) {
	winner := m.winner
	if winner.pendingBatchCount > 0 {
		winner.pendingBatchCount--
		return false, nil
	}
	if block, _, _ := winner.blockIterator.GetBlock(); block == nil {
		return false, nil
	}
	_, err := winner.decodeDelta(nil)
	return err == nil && m.enterBlock(winner), err
}

// advanceInBlock is advanceWinner for a winner that is in a block.
func (m *merger) advanceInBlock(rowCount int) error {
	winner, current := m.winner, m.winner.inBlock
	index := current.index + rowCount*m.step
	current.credit = min(current.credit+rowCount-m.breakEvenRowCount, maxCredit)
	if current.credit < 0 {
		winner.isInBlock, winner.pendingBatchCount = false, retryBatchCount
		return m.moveWinner(winner.blockIterator.SeekRow(index))
	}
	if index == current.endIndex {
		return m.moveWinner(winner.blockIterator.LeaveBlock())
	}
	winner.key = current.setIndex(index)
	m.restoreOrder()
	return nil
}

// decodeDelta returns the current row, which is valid until the next call.
func (b *blockCursor) decodeDelta(combiner *Combiner) *row.Delta {
	if combiner.hasAllColumns {
		b.deltaBytes = b.block.DecodeDelta(b.deltaBytes[:0], b.index, &b.delta)
		return &b.delta
	}
	b.planBlock(combiner)
	b.deltaBytes = b.vectors.DecodeDelta(b.deltaBytes[:0], b.index, &b.delta)
	return &b.delta
}

// isOverwritten is the Combiner's method of that name for the current row.
func (b *blockCursor) isOverwritten(combiner *Combiner, minTimestamp int64, plan *layoutPlan) bool {
	b.planBlock(combiner)
	state := b.block.GetState(b.index)
	return columnar.IsPlainState(state) && row.Flags(state)&row.MultiTimestamp == 0 && combiner.returnsOneVersion(plan) &&
		string(b.layout) == string(plan.keptLayout) && b.block.GetRowTimestamp(b.index) <= minTimestamp
}

// releaseCursor returns b to the pool.
func (b *blockCursor) releaseCursor() {
	b.block, b.vectors.Block, b.decodedCount = nil, nil, 0
	blockCursorPool.Put(b)
}
