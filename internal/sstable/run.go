package sstable

import (
	"github.com/kobalt-grid/regiondb/internal/merge"
	"github.com/kobalt-grid/regiondb/internal/row"
)

// CopyRun implements merge.RunCopier. It stops at the end of the block.
func (i *iterator) CopyRun(run *merge.Run) (*row.Delta, error) {
	rows, keys, maxRowCount := &i.block, run.Keys, run.MaxRowCount
	notCopyable := byte(row.MultiVersion|row.Indirect) | entryHasTombstones
	if run.IsKept != nil {
		notCopyable |= byte(row.MultiTimestamp)
	}
	// The caller has checked the timestamp of the current row only.
	if rows.minTimestamp < run.MinTimestamp {
		maxRowCount = 1
	}
	if i.file.isClipped {
		keys = keys.Intersect(i.reader.bounds)
	}
	isBlockInRange := keys.Contains(rows.getKey(rows.count - 1 - i.getFirstPosition(rows.count)))
	layoutIndex := rows.layoutIndexes[i.position]
	// The rows from pending to just before position are yet to be copied.
	pending, position := i.position, i.position+i.step
	run.SkippedCount = 0
	for rowCount := 1; uint(position) < uint(rows.count) && rowCount < maxRowCount; position += i.step {
		flags := rows.flags[position]
		hasCells := flags&entryHasNoCells == 0
		if hasCells && (flags&notCopyable != 0 || rows.layoutIndexes[position] != layoutIndex) ||
			!isBlockInRange && !keys.Contains(rows.getKey(position)) {
			break
		}
		if hasCells {
			rowCount++
			continue
		}
		i.copyRows(run, pending, position)
		pending = position + i.step
		run.SkippedCount++
	}
	i.copyRows(run, pending, position)
	run.LastKey, i.position = rows.getKey(position-i.step), position
	return i.decodeCurrent()
}

// copyRows appends the rows from start to just before end in the iterator's
// direction.
func (i *iterator) copyRows(run *merge.Run, start, end int) {
	switch {
	case run.IsKept != nil:
		for position := start; position != end; position += i.step {
			var projected row.Row
			projected.DecodeRecord(i.block.getEntries(position, position+1))
			i.projectedData = projected.AppendProjectedData(i.projectedData[:0], run.IsKept)
			projected.Data = i.projectedData
			run.Page.AppendRecord(&projected)
		}
	case i.step > 0:
		run.Page.AppendRecords(i.block.getEntries(start, end), end-start)
	default:
		for position := start; position > end; position-- {
			run.Page.AppendRecords(i.block.getEntries(position, position+1), 1)
		}
	}
}
