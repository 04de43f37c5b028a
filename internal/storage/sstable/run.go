package sstable

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// CopyRun implements merge.RunCopier. It stops at the end of the block.
func (i *iterator) CopyRun(run *merge.Run) (*row.Delta, error) {
	rows, maxRowCount := &i.block, run.MaxRowCount
	end, notCopyable := i.prepareRun(run)
	// The caller has checked the timestamp of the current row only.
	if rows.minTimestamp < run.MinTimestamp {
		maxRowCount = 1
	}
	layoutIndex := rows.layoutIndexes[i.position]
	// The rows from pending to just before position are yet to be copied.
	pending, position := i.position, i.position+i.step
	run.SkippedCount = 0
	for rowCount := 1; position != end && rowCount < maxRowCount; position += i.step {
		flags := rows.flags[position]
		hasCells := flags&entryHasNoCells == 0
		if hasCells && (flags&notCopyable != 0 || rows.layoutIndexes[position] != layoutIndex) {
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

// CopyUndeleted implements merge.RunCopier. It stops at the end of either block.
func (i *iterator) CopyUndeleted(run *merge.Run, newer merge.Iterator) (delta, newerDelta *row.Delta, err error) {
	rows := &i.block
	deletes, isFile := newer.(*iterator)
	if !isFile || rows.minTimestamp < run.MinTimestamp {
		return nil, nil, nil
	}
	if deletes.file.isClipped {
		if run.Keys = run.Keys.Intersect(deletes.reader.bounds); !run.Keys.Contains(i.delta.Key) {
			return nil, nil, nil
		}
	}
	end, notCopyable := i.prepareRun(run)
	layoutIndex := rows.layoutIndexes[i.position]
	run.SkippedCount = 0
	for rowCount := 0; rowCount < run.MaxRowCount && i.position != end && deletes.isAtRowTombstone(); i.position += i.step {
		key := rows.getKey(i.position)
		order := bytes.Compare(key, deletes.block.getKey(deletes.position)) * i.step
		if order > 0 {
			break
		}
		if order == 0 {
			deletes.position += i.step
			run.SkippedCount += 2
		} else if rows.flags[i.position]&(notCopyable|entryHasNoCells) == 0 && rows.layoutIndexes[i.position] == layoutIndex {
			i.copyRows(run, i.position, i.position+i.step)
			rowCount++
		} else {
			break
		}
		run.LastKey = key
	}
	if delta, err = i.decodeCurrent(); err == nil {
		newerDelta, err = deletes.decodeCurrent()
	}
	return delta, newerDelta, err
}

func (i *iterator) isAtRowTombstone() bool {
	return uint(i.position) < uint(i.block.count) && i.block.flags[i.position] == byte(row.Complete)|entryHasNoCells
}

// prepareRun returns the position at which run leaves its keys, the reader's bounds
// or the block, and the flags of rows that need a merge. The current row is in the run.
func (i *iterator) prepareRun(run *merge.Run) (end int, notCopyable byte) {
	keys, notCopyable := run.Keys, byte(row.MultiVersion|row.Indirect)|entryHasTombstones
	if run.IsKept != nil {
		notCopyable |= byte(row.MultiTimestamp)
	}
	if i.file.isClipped {
		keys = keys.Intersect(i.reader.bounds)
	}
	if i.step > 0 {
		return i.position + i.countRowsBefore(keys.End, i.block.count-i.position), notCopyable
	}
	return i.position - i.countRowsBefore(keys.Start, i.position+1), notCopyable
}

// countRowsBefore returns how many of maxCount rows, from the current one on, the
// iterator passes before boundary. It searches exponentially, since most runs are short.
func (i *iterator) countRowsBefore(boundary []byte, maxCount int) int {
	if len(boundary) == 0 {
		return maxCount
	}
	low, high := 1, maxCount
	for low < high {
		distance := min(2*low-1, (low+high)/2)
		if bytes.Compare(i.block.getKey(i.position+distance*i.step), boundary) < 0 == (i.step > 0) {
			low = distance + 1
		} else {
			high = distance
		}
	}
	return low
}

// copyRows appends the rows from start to just before end in the iterator's
// direction.
func (i *iterator) copyRows(run *merge.Run, start, end int) {
	switch {
	case run.KeysOnly:
		for position := start; position != end; position += i.step {
			run.Page.AppendRecord(&row.Row{Key: i.block.getKey(position)})
		}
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
