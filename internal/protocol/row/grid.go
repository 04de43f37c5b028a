package row

import (
	"fmt"
	"slices"
	"unsafe"
)

// ShortCell is a cell of Row.Data without flags, followed by arbitrary bytes.
type ShortCell [16]byte

// Grid is the rows of a series in ascending order, each with one ShortCell for each column of its layout.
// Unlike in records, no cell's position depends on the length of another.
type Grid struct {
	// The key of row i is Keys[KeyOffsets[i]:KeyOffsets[i+1]].
	Keys       []byte
	KeyOffsets []int
	Timestamps []int64
	// Cells has one row after another.
	Cells     []ShortCell
	IsReverse bool
}

// GridDecoder is a SeriesDecoder that has a faster form for most series.
type GridDecoder interface {
	SeriesDecoder
	// DecodeGrid returns at least one row, valid until the next call of either method. It returns
	// nil if only DecodeSeries can decode series or report its error.
	DecodeGrid(series []byte) *Grid
}

// selectGridRows returns the indexes of the next count rows of the current grid.
func (r *PageReader) selectGridRows(count int) (start, end int) {
	if r.grid.IsReverse {
		return r.gridEnd - count, r.gridEnd
	}
	return r.gridStart, r.gridStart + count
}

// copyGridRows is CopyRows for a reader that IsAtGrid.
func (c *Copier) copyGridRows(reader *PageReader, expectedCount int) (Copies, error) {
	if err := c.setLayout(reader.Row.Layout); err != nil {
		return Copies{}, err
	}
	grid, layout, columnCount := reader.grid, c.layout, len(c.columns)
	if columnCount == 0 || len(grid.Cells) != columnCount*len(grid.Timestamps) {
		return Copies{}, fmt.Errorf("series has %d cells in %d rows, but its layout has %d columns: %w", len(grid.Cells), len(grid.Timestamps), columnCount, ErrMalformed)
	}
	measureRows := func(count int) int {
		start, end := reader.selectGridRows(count)
		return count*(columnCount*len(ShortCell{})+len(layout)) + grid.KeyOffsets[end] - grid.KeyOffsets[start]
	}
	if columnCount > len(c.cells) || measureRows(1) > len(c.data) {
		c.allocateBlock(measureRows(1), columnCount, max(expectedCount, c.copiedCount))
	}
	count := min(expectedCount, reader.gridEnd-reader.gridStart, len(c.cells)/columnCount)
	for measureRows(count) > len(c.data) {
		count--
	}
	start, end := reader.selectGridRows(count)
	if grid.IsReverse {
		reader.gridEnd = start
	} else {
		reader.gridStart = end
	}

	// The short cells are followed by the keys, and by a copy of the layout for each row.
	keysStart := copy(c.data, unsafe.Slice(&grid.Cells[start*columnCount][0], count*columnCount*len(ShortCell{})))
	namesStart := keysStart + copy(c.data[keysStart:], grid.Keys[grid.KeyOffsets[start]:grid.KeyOffsets[end]])
	namesEnd := namesStart + repeatBytes(c.data[namesStart:], layout, count)
	fillGridCells(c.cells[:count*columnCount], c.data, c.data[namesStart:namesEnd], grid.Timestamps[start:end], c.columns)
	c.bounds = slices.Grow(c.bounds[:0], count)[:count]
	setGridBounds(c.bounds, grid.KeyOffsets[start:end+1], keysStart, columnCount)
	if grid.IsReverse {
		slices.Reverse(c.bounds)
	}
	copies := Copies{c.data, c.cells, c.bounds}
	c.data, c.cells, c.copiedCount = c.data[namesEnd:], c.cells[count*columnCount:], c.copiedCount+count
	return copies, nil
}

func setGridBounds(bounds []recordBounds, keyOffsets []int, keysStart, columnCount int) {
	keyDistance, keyEnds, cellStart := keysStart-keyOffsets[0], keyOffsets[1:][:len(bounds)], 0
	for index := range bounds {
		next := &bounds[index]
		next.keyStart, next.keyEnd, next.cellStart, next.cellEnd = keysStart, keyEnds[index]+keyDistance, cellStart, cellStart+columnCount
		keysStart, cellStart = next.keyEnd, next.cellEnd
	}
}
