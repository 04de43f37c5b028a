package row

import (
	"encoding/binary"
	"unsafe"
)

// cellWords is a Cell whose stores have no write barrier.
type cellWords struct {
	family, qualifier sliceWords
	timestamp         int64
	value             sliceWords
}

type sliceWords struct {
	address          uintptr
	length, capacity int
}

// These compile only while cellWords has the size and the offsets of Cell.
var (
	_ [unsafe.Sizeof(Cell{})]byte             = [unsafe.Sizeof(cellWords{})]byte{}
	_ [unsafe.Offsetof(Cell{}.Qualifier)]byte = [unsafe.Offsetof(cellWords{}.qualifier)]byte{}
	_ [unsafe.Offsetof(Cell{}.Timestamp)]byte = [unsafe.Offsetof(cellWords{}.timestamp)]byte{}
)

func getAddress(bytes []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(bytes))) }

func (w *sliceWords) setWords(address uintptr, length int) {
	w.address, w.length, w.capacity = address, length, length
}

// setCell takes the distance from the bytes of column to their copy.
func (w *cellWords) setCell(column *Column, namesDistance uintptr, timestamp int64, valueAddress uintptr, valueLength int) {
	w.family.setWords(getAddress(column.Family)+namesDistance, len(column.Family))
	w.qualifier.setWords(getAddress(column.Qualifier)+namesDistance, len(column.Qualifier))
	w.timestamp = timestamp
	w.value.setWords(valueAddress, valueLength)
}

// fillCells writes the cells of the records in data, and sets their indexes in bounds. It returns the number
// of records, which ends before one that is malformed or does not fit. cells must be zero. From namesStart
// on, data must have a copy of the unpacker's layout for each record, and one more byte.
//
// During a garbage collection, three write barriers would be most of a cell's cost. These stores need none: they
// replace no pointer into another allocation, and add only pointers into data, which one store with a barrier precedes.
func fillCells(cells []Cell, data []byte, namesStart int, bounds []recordBounds, unpacker *Unpacker) (recordCount int) {
	if len(cells) > 0 {
		cells[0].Value = data
	}
	words := unsafe.Slice((*cellWords)(unsafe.Pointer(unsafe.SliceData(cells))), len(cells))
	columns, namesDistance, cellEnd := unpacker.columns, getAddress(data[namesStart:])-getAddress(unpacker.layout), 0
	for index := range bounds {
		record, count := &bounds[index], len(columns)
		timestamp, rowData := int64(binary.LittleEndian.Uint64(data[record.keyEnd:])), data[record.dataStart:record.dataEnd]
		if count > len(words)-cellEnd {
			return index
		}
		if !fillShortCells(words[cellEnd:], columns, namesDistance, timestamp, rowData) {
			if count = fillAnyCells(words[cellEnd:], columns, namesDistance, timestamp, rowData); count < 0 {
				return index
			}
		}
		record.cellStart, record.cellEnd = cellEnd, cellEnd+count
		cellEnd, namesDistance = cellEnd+count, namesDistance+uintptr(len(unpacker.layout))
	}
	return len(bounds)
}

// fillShortCells reports false unless the row has only headers of one or two bytes without flags: a single write.
func fillShortCells(cells []cellWords, columns []Column, namesDistance uintptr, timestamp int64, data []byte) bool {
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
		if header&(cellHasTimestamp|cellHasOlderVersion) != 0 || header>>cellFlagBits > len(data)-offset {
			return false
		}
		cells[index].setCell(&columns[index], namesDistance, timestamp, getAddress(data)+uintptr(offset), header>>cellFlagBits)
		offset += header >> cellFlagBits
	}
	return offset == len(data)
}

// fillAnyCells returns the number of cells, or -1 if data is malformed or has too many.
func fillAnyCells(cells []cellWords, columns []Column, namesDistance uintptr, minTimestamp int64, data []byte) (cellCount int) {
	decoder := NewDecoder(data)
	for index := 0; index < len(columns); cellCount++ {
		hasOlderVersion, offset, value := decoder.readCell()
		if decoder.isTruncated || cellCount == len(cells) {
			return -1
		}
		cells[cellCount].setCell(&columns[index], namesDistance, minTimestamp+offset, getAddress(value), len(value))
		if !hasOlderVersion {
			index++
		}
	}
	if !decoder.IsEmpty() {
		return -1
	}
	return cellCount
}
