package row

import (
	"slices"
	"unsafe"
)

// MaxCopyBlockBytes bounds the memory that the rows of a Copier share, and that one kept row thus retains.
const MaxCopyBlockBytes = 16 << 10

// Copier unpacks the rows of pages into memory that it never uses again. No two rows have a byte
// or a cell in common, but small ones share a block of two allocations.
type Copier struct {
	// columns describes layout.
	layout      []byte
	columns     []columnBounds
	copiedCount int
	// data and cells are the unused rests of the current block. They are replaced together, so no
	// block references another.
	data   []byte
	cells  []Cell
	bounds []recordBounds
}

// recordBounds has offsets in a Copies, except that cellEnd is an index.
type recordBounds struct{ keyStart, keyEnd, dataStart, dataEnd, cellStart, cellEnd int }

// Copies is consecutive rows of a page. It is valid until its Copier's next use, but its rows remain so.
type Copies struct {
	data   []byte
	cells  []Cell
	bounds []recordBounds
}

// GetRowCount returns the number of rows.
func (c *Copies) GetRowCount() int { return len(c.bounds) }

// GetRow returns the row at index.
func (c *Copies) GetRow(index int) (key []byte, cells []Cell) {
	bounds := &c.bounds[index]
	return c.data[bounds.keyStart:bounds.keyEnd:bounds.keyEnd], c.cells[bounds.cellStart:bounds.cellEnd:bounds.cellEnd]
}

// Reset drops the current block.
func (c *Copier) Reset() {
	c.copiedCount, c.data, c.cells = 0, nil, nil
}

// CopyRows advances reader by 1 to expectedCount rows. A new block has room for that many rows, or for
// as many as have been copied since Reset. The result is empty where reader.Next would return false.
func (c *Copier) CopyRows(reader *PageReader, expectedCount int) (Copies, error) {
	records := reader.peekRecords()
	if len(records) == 0 {
		return Copies{}, nil
	}
	first := Row{Layout: reader.Row.Layout}
	firstBytes := first.DecodeRecord(records)
	if firstBytes == 0 || records[0] == layoutSwitchTag { // A damaged series can have an empty key.
		reader.decoder.markTruncated()
		return Copies{}, nil
	}
	if err := c.setLayout(first.Layout); err != nil {
		return Copies{}, err
	}
	copies := c.copyRecords(records, expectedCount)
	if len(copies.bounds) == 0 {
		cellCount, err := countCells(first.Data, len(c.columns))
		if err != nil {
			return Copies{}, err
		}
		c.allocateBlock(firstBytes+len(first.Layout), cellCount, max(expectedCount, c.copiedCount))
		copies = c.copyRecords(records, expectedCount)
	}
	c.copiedCount += len(copies.bounds)
	reader.skipRecords(copies.bounds[len(copies.bounds)-1].dataEnd)
	return copies, nil
}

func (c *Copier) setLayout(layout []byte) error {
	if string(layout) == string(c.layout) {
		return nil
	}
	c.layout, c.columns = c.layout[:0], c.columns[:0]
	var reader ColumnReader
	var bounds columnBounds
	for reader.Reset(layout); reader.Next(); {
		bounds.qualifierStart, bounds.qualifierEnd = reader.layout.offset-len(reader.Column.Qualifier), reader.layout.offset
		if reader.IsNewFamily {
			bounds.familyStart, bounds.familyEnd = bounds.qualifierStart-len(reader.Column.Family), bounds.qualifierStart
		}
		c.columns = append(c.columns, bounds)
	}
	if err := reader.layout.Finish("row layout"); err != nil {
		c.columns = c.columns[:0]
		return err
	}
	c.layout = append(c.layout, layout...)
	return nil
}

// countCells validates data, which is a Row.Data.
func countCells(data []byte, columnCount int) (cellCount int, err error) {
	decoder := NewDecoder(data)
	for ; columnCount > 0; cellCount++ {
		if hasOlderVersion, _, _ := decoder.readCell(); !hasOlderVersion {
			columnCount--
		}
	}
	return cellCount, decoder.Finish("row data")
}

// allocateBlock takes the size of one row.
func (c *Copier) allocateBlock(byteCount, cellCount, maxRowCount int) {
	rowCount := max(1, min(maxRowCount, MaxCopyBlockBytes/(byteCount+cellCount*int(unsafe.Sizeof(Cell{})))))
	c.data, c.cells = make([]byte, rowCount*byteCount), nil // A row without cells has nil.
	if cellCount > 0 {
		c.cells = make([]Cell, rowCount*cellCount)
	}
}

// copyRecords unpacks the first records that are valid and fit the block, possibly none.
func (c *Copier) copyRecords(records []byte, maxCount int) Copies {
	layout, columns := c.layout, c.columns
	if len(columns) > 0 {
		maxCount = min(maxCount, len(c.cells)/len(columns))
	}
	bounds := locateRecords(c.bounds[:0], records, maxCount, len(c.data), len(layout))
	if c.bounds = bounds; len(bounds) == 0 {
		return Copies{}
	}
	// The records are followed by a copy of the layout for each.
	namesStart := copy(c.data, records[:bounds[len(bounds)-1].dataEnd])
	names := c.data[namesStart:][:len(bounds)*len(layout)]
	for length := copy(names, layout); length < len(names); {
		length += copy(names[length:], names[:length])
	}
	copies := Copies{c.data, c.cells, bounds[:fillCells(c.cells, c.data, names, bounds, columns)]}
	if len(copies.bounds) < len(bounds) {
		c.data, c.cells = nil, nil // The block is full.
	} else {
		c.data, c.cells = c.data[namesStart+len(names):], c.cells[bounds[len(bounds)-1].cellEnd:]
	}
	return copies
}

// locateRecords appends the bounds of up to maxCount whole records. With extraBytes for each, they have at most maxBytes.
func locateRecords(bounds []recordBounds, records []byte, maxCount, maxBytes, extraBytes int) []recordBounds {
	const minRecordBytes = 10
	maxCount = min(maxCount, maxBytes/minRecordBytes)
	bounds = slices.Grow(bounds, maxCount)[:maxCount]
	offset := 0
	for index := range bounds {
		if offset >= len(records) || records[offset] == layoutSwitchTag {
			return bounds[:index]
		}
		next := &bounds[index]
		next.keyStart, next.keyEnd = offset+1, offset+1+int(records[offset])
		// Most lengths take one byte, and this path makes no call.
		if lengthOffset := next.keyEnd + 8; lengthOffset < len(records) && records[offset]|records[lengthOffset] < 0x80 {
			next.dataStart, next.dataEnd = lengthOffset+1, lengthOffset+1+int(records[lengthOffset])
		} else if next.keyStart, next.keyEnd = locateBytes(records, offset); next.keyEnd < 0 {
			return bounds[:index]
		} else {
			next.dataStart, next.dataEnd = locateBytes(records, next.keyEnd+8)
		}
		if offset, maxBytes = next.dataEnd, maxBytes-extraBytes; offset < 0 || offset > min(len(records), maxBytes) {
			return bounds[:index]
		}
	}
	return bounds
}
