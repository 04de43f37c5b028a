package merge

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A newer row that only replaces numbers need not end a forward run: they are written into the block's
// vectors. That takes a fifth of the time of a patch that divides the run. A page has one timestamp for each
// row of a run, so there a correction must replace every selected cell.

// correctionPlan is what the rules of a scan and the winner's block mean for the layout of a correction.
type correctionPlan struct {
	// layout is empty if the other fields are not set.
	layout []byte
	// positions is the argument of columnar.Vectors.CorrectRow, and columnSet has its columns.
	positions    []int
	columnSet    uint64
	minTimestamp int64
	// isUsable is set if the block has each selected column, and a result only its newest version.
	isUsable bool
}

func (r *Reader) planCorrection(layout []byte) {
	plan, block := &r.merger.winner.inBlock.correction, r.merger.winner.inBlock.block
	if len(layout) > 0 && string(layout) == string(plan.layout) {
		return
	}
	if plan.layout, plan.isUsable = plan.layout[:0], len(layout) > 0 && len(layout) <= maxPlannedLayoutBytes; !plan.isUsable {
		return
	}
	plan.layout = append(plan.layout, layout...)
	r.copier.resetLayout()
	rules, position := r.combiner.getPlan(layout), 0
	plan.positions, plan.columnSet, plan.minTimestamp, plan.isUsable = plan.positions[:0], 0, r.combiner.getMinTimestamp(rules), r.combiner.returnsOneVersion(rules)
	var names row.ColumnReader
	names.Reset(layout)
	for _, isKept := range rules.isKept {
		if names.Next(); !isKept {
			plan.positions = append(plan.positions, -1)
			continue
		}
		for position < len(block.Columns) && block.Columns[position].Compare(names.Column) != 0 {
			position++
		}
		if position == len(block.Columns) {
			plan.isUsable = false
			return
		}
		plan.positions, plan.columnSet = append(plan.positions, position), plan.columnSet|1<<position
	}
}

// extendRun takes the result of measureBlockRun. It applies the corrections with which the runner-up continues,
// and returns the length of the run then, at most maxRowCount. After the winner has passed some of
// correctedIndexes, the runner-up is the winner, and must pass as many entries.
func (r *Reader) extendRun(rowCount, maxRowCount int) int {
	m, current := &r.merger, r.merger.winner.inBlock
	r.correctedIndexes = r.correctedIndexes[:0]
	index, end := current.index+rowCount, min(current.endIndex, current.index+maxRowCount)
	if m.isReverse() || rowCount == 0 || index >= end || len(current.verdicts) > 0 || r.combiner.selection.TimeRange.End != 0 {
		return rowCount
	}
	newerIndex := m.format.getCursorIndex(m.findRunnerUp())
	if newerIndex >= m.winnerIndex || !m.cursors[newerIndex].isInBatch() {
		return rowCount
	}
	newer := &m.cursors[newerIndex]
	for entryIndex := int(newer.getEntry().index); index < end; entryIndex++ {
		if r.lastKey = current.block.AppendKey(r.lastKey[:0], index); !bytes.Equal(r.lastKey, newer.batch.GetKey(entryIndex)) {
			break
		}
		if len(r.correctedIndexes) == 0 {
			end = min(end, m.findEndBeforeOthers(newer))
		}
		r.planCorrection(newer.batch.getLayout(entryIndex))
		if index >= end || !r.applyCorrection(&newer.batch, entryIndex, index) {
			break
		}
		if r.correctedIndexes = append(r.correctedIndexes, index); entryIndex+1 == newer.endIndex {
			index++
			break
		}
		index = current.block.SearchForward(index, newer.batch.GetKey(entryIndex+1))
	}
	return min(index, end) - current.index
}

// findEndBeforeOthers returns an index of the winner's block before which no cursor but newer has a key, and no boundary lies.
func (m *merger) findEndBeforeOthers(newer *cursor) int {
	boundary, current := m.nextBoundary, m.winner.inBlock
	for index := range m.cursors {
		if other := &m.cursors[index]; other != newer && other != m.winner && other.getKey() != nil && !m.hasReached(other.getKey(), boundary) {
			boundary = other.getKey()
		}
	}
	if len(boundary) == 0 {
		return current.endIndex
	}
	position, _ := current.block.Search(boundary)
	return position
}

// applyCorrection reports whether the vectors now have the combination of the entry and the block's row at index.
func (r *Reader) applyCorrection(batch *Batch, entryIndex, index int) bool {
	current, flags := r.merger.winner.inBlock, batch.Flags[entryIndex]
	plan := &current.correction
	if !plan.isUsable || flags&^byte(row.Complete) != 0 || flags != 0 && plan.columnSet != current.vectors.ColumnSet {
		return false
	}
	if current.writesTimestamps && (plan.columnSet != current.vectors.ColumnSet || current.hasSeveralTimestamps(index)) {
		return false
	}
	var newer row.Row
	newer.DecodeRecord(batch.GetEntries(entryIndex, entryIndex+1))
	// Most corrections are above every cell of the block.
	if newer.MinTimestamp < plan.minTimestamp || newer.MinTimestamp < current.block.MaxTimestamp &&
		(current.hasSeveralTimestamps(index) || newer.MinTimestamp < current.block.GetRowTimestamp(index)) {
		return false
	}
	return r.combiner.selection.KeysOnly || current.vectors.CorrectRow(index, &newer, plan.positions)
}

func (b *blockCursor) hasSeveralTimestamps(index int) bool {
	return row.Flags(b.block.GetState(index))&row.MultiTimestamp != 0
}
