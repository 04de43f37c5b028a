package row

import "encoding/binary"

// columnBounds locates the names of a column in its layout.
type columnBounds struct{ familyStart, familyEnd, qualifierStart, qualifierEnd int }

// setCell takes the names from layout. Assigning fields in place avoids copying a Cell that was just written.
func (b *columnBounds) setCell(cell *Cell, layout []byte, timestamp int64, value []byte) {
	cell.Family, cell.Qualifier = layout[b.familyStart:b.familyEnd:b.familyEnd], layout[b.qualifierStart:b.qualifierEnd:b.qualifierEnd]
	cell.Timestamp, cell.Value = timestamp, value
}

// fillCells writes the cells of records, and sets their indexes in bounds. layouts has a copy of the layout for
// each. It returns the number of records, which ends before one that is malformed or does not fit.
func fillCells(cells []Cell, records, layouts []byte, bounds []recordBounds, columns []columnBounds) (recordCount int) {
	layoutBytes, cellEnd := len(layouts)/len(bounds), 0
	for index := range bounds {
		record, layout, count := &bounds[index], layouts[index*layoutBytes:], len(columns)
		timestamp, data := int64(binary.LittleEndian.Uint64(records[record.keyEnd:])), records[record.dataStart:record.dataEnd]
		if count > len(cells)-cellEnd {
			return index
		}
		if !fillShortCells(cells[cellEnd:], columns, layout, timestamp, data) {
			if count = fillAnyCells(cells[cellEnd:], columns, layout, timestamp, data); count < 0 {
				return index
			}
		}
		record.cellStart, record.cellEnd = cellEnd, cellEnd+count
		cellEnd += count
	}
	return len(bounds)
}

// fillShortCells reports false unless the row has only headers of one or two bytes without flags: a single write.
func fillShortCells(cells []Cell, columns []columnBounds, layout []byte, timestamp int64, data []byte) bool {
	cells, offset := cells[:len(columns)], 0
	for index := range columns {
		if offset >= len(data) {
			return false
		}
		header := int(data[offset])
		if offset++; header >= longHeaderBit {
			if offset >= len(data) || data[offset] >= longHeaderBit {
				return false
			}
			header, offset = header-longHeaderBit+int(data[offset])<<7, offset+1
		}
		end := offset + header>>cellFlagBits
		if header&(cellHasTimestamp|cellHasOlderVersion) != 0 || end > len(data) {
			return false
		}
		columns[index].setCell(&cells[index], layout, timestamp, data[offset:end:end])
		offset = end
	}
	return offset == len(data)
}

// fillAnyCells returns the number of cells, or -1 if data is malformed or has too many.
func fillAnyCells(cells []Cell, columns []columnBounds, layout []byte, minTimestamp int64, data []byte) (cellCount int) {
	decoder := NewDecoder(data)
	for index := 0; index < len(columns); cellCount++ {
		hasOlderVersion, offset, value := decoder.readCell()
		if decoder.isTruncated || cellCount == len(cells) {
			return -1
		}
		columns[index].setCell(&cells[cellCount], layout, minTimestamp+offset, value)
		if !hasOlderVersion {
			index++
		}
	}
	if !decoder.IsEmpty() {
		return -1
	}
	return cellCount
}
