package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// DecodeGrid implements row.GridDecoder.
func (d *SeriesDecoder) DecodeGrid(data []byte) *row.Grid {
	grid := &d.grid
	grid.Keys, grid.KeyOffsets = grid.Keys[:0], append(grid.KeyOffsets[:0], 0)
	if isStoredSeries(data) {
		if !d.stored.fillGrid(grid, data) {
			return nil
		}
		return grid
	}
	s := &d.series
	if d.readSeries(data) != nil || !s.formatShortCells(0, len(s.suffixes)) {
		return nil
	}
	s.appendGridKeys(grid)
	grid.Timestamps, grid.Cells, grid.IsReverse = s.timestamps, s.shortCells, s.isReverse
	return grid
}

// fillGrid takes a grid without keys, and reports whether the rows of the block in data have that form.
func (d *storedSeriesDecoder) fillGrid(grid *row.Grid, data []byte) bool {
	block, rows, s := &d.block, &d.rows, &d.rows.series
	if block.Reset(data[2:]) != nil || !block.isOneSeries() || block.count*len(block.Columns)*len(row.ShortCell{}) > maxSeriesBytes {
		return false
	}
	if rows.Reset(block, AllColumns, 0, block.count); len(rows.offsetVectors) > 0 {
		return false
	}
	s.cells = s.cells[:0]
	for position := range rows.columns {
		s.cells = append(s.cells, seriesCell{Format: rows.columns[position].column.Format, numbers: rows.columns[position].numbers})
	}
	if !s.formatShortCells(0, block.count) {
		return false
	}
	for start := 0; start < block.count; start += len(s.suffixes) {
		run := block.GetRunAt(start)
		s.prefix, s.format, s.suffixes = block.prefix, run.Format, resizeSlice(s.suffixes, rows.countSeriesRows(start, 1, block.count))
		if keyBytes := len(s.prefix) + s.format.GetLength(); len(s.suffixes)*keyBytes == 0 || len(grid.Keys)+len(s.suffixes)*keyBytes > maxSeriesBytes {
			return false
		}
		if start+len(s.suffixes) <= run.End {
			fillVector(s.suffixes, int64(run.GetSuffix(start)), int64(run.Step))
		} else {
			block.DecodeSuffixes(start, s.suffixes)
		}
		s.appendGridKeys(grid)
	}
	grid.Timestamps, grid.Cells, grid.IsReverse = rows.timestamps, s.shortCells, data[1] != 0
	return true
}

// appendGridKeys appends the keys of all rows to grid.
func (s *rowSeries) appendGridKeys(grid *row.Grid) {
	count, keyBytes, wordOffset := len(s.suffixes), len(s.prefix)+s.format.GetLength(), len(s.prefix)+s.format.getWordOffset()
	s.suffixWords = resizeSlice(s.suffixWords, count)
	s.format.putWords(s.suffixWords, s.suffixes)
	s.head = slices.Grow(append(s.head[:0], s.prefix...), 2*maxNumberBytes)
	length := len(grid.Keys)
	keys := slices.Grow(grid.Keys, count*keyBytes+maxNumberBytes)[:length+count*keyBytes+maxNumberBytes]
	grid.KeyOffsets = slices.Grow(grid.KeyOffsets, count)[:len(grid.KeyOffsets)+count]
	keyEnds := grid.KeyOffsets[len(grid.KeyOffsets)-count:]
	for start := 0; start < count; {
		end := start + s.format.countWordRun(s.suffixes, start, 1, count-start)
		putKeys(keys, length, keyEnds[start:end], s.format.AppendSuffix(s.head, uint64(s.suffixes[start])), wordOffset, s.suffixWords[start:end])
		start, length = end, keyEnds[end-1]
	}
	grid.Keys = keys[:length]
}

// putKeys stores from offset on a copy of head for each of words, and sets the end of each.
func putKeys(keys []byte, offset int, keyEnds []int, head []byte, wordOffset int, words []uint64) {
	keyEnds = keyEnds[:len(words)]
	for index, word := range words {
		putChunks(keys[offset:], head)
		binary.LittleEndian.PutUint64(keys[offset+wordOffset:offset+wordOffset+8], word)
		offset += len(head)
		keyEnds[index] = offset
	}
}
