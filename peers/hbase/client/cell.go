package client

import (
	"encoding/binary"
	"math"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// Types of a KeyValue, and the timestamp that the server replaces by its time.
const (
	cellTypePut          = 4
	cellTypeDeleteFamily = 14
	latestTimestamp      = math.MaxInt64

	timestampAndTypeBytes = 9
)

// cellBlock is a sequence of KeyValues, each with big-endian integers:
//
//	u32 length of the remainder, u32 key length, u32 value length,
//	key: u16 row length, row, u8 family length, family, qualifier, u64 timestamp, u8 type,
//	value
type cellBlock []byte

func appendCell(block, row []byte, cell driver.Cell, cellType byte) []byte {
	keyBytes := 2 + len(row) + 1 + len(family) + len(cell.Qualifier) + timestampAndTypeBytes
	block = binary.BigEndian.AppendUint32(block, uint32(8+keyBytes+len(cell.Value)))
	block = binary.BigEndian.AppendUint32(block, uint32(keyBytes))
	block = binary.BigEndian.AppendUint32(block, uint32(len(cell.Value)))
	block = append(binary.BigEndian.AppendUint16(block, uint16(len(row))), row...)
	block = append(append(block, byte(len(family))), family...)
	block = binary.BigEndian.AppendUint64(append(block, cell.Qualifier...), latestTimestamp)
	return append(append(block, cellType), cell.Value...)
}

// row aliases the cell block that it was taken from.
type row struct {
	key   []byte
	cells []driver.Cell
}

// takeRow removes cellCount cells from the block and decodes them into
// destination. It panics if the block is malformed.
func (b *cellBlock) takeRow(cellCount int, destination *row) {
	destination.cells = destination.cells[:0]
	for range cellCount {
		end := 4 + binary.BigEndian.Uint32(*b)
		keyEnd := 12 + binary.BigEndian.Uint32((*b)[4:])
		key, value := (*b)[12:keyEnd], (*b)[keyEnd:end]
		rowEnd := 2 + int(binary.BigEndian.Uint16(key))
		qualifier := key[rowEnd+1+int(key[rowEnd]) : len(key)-timestampAndTypeBytes]
		destination.key = key[2:rowEnd]
		destination.cells = append(destination.cells, driver.Cell{Qualifier: qualifier, Value: value})
		*b = (*b)[end:]
	}
}

// visitIfPresent skips a row without cells.
func (r *row) visitIfPresent(visit driver.RowVisitor) {
	if len(r.cells) > 0 {
		visit(r.key, r.cells)
	}
}
