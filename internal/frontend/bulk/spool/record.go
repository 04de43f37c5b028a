package spool

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// AppendRecord appends the encoding of a row in a spool or a batch.
// cells is one result of SplitCells. A timestamp is stored plus one, which makes
// row.ServerTimestamp one byte.
func AppendRecord(buffer, key []byte, cells []client.Cell) []byte {
	buffer = binary.AppendUvarint(row.AppendBytes(buffer, key), uint64(len(cells)))
	for index := range cells {
		cell := &cells[index]
		buffer = row.AppendBytes(row.AppendBytes(buffer, cell.Family), cell.Qualifier)
		buffer = row.AppendBytes(binary.AppendUvarint(buffer, uint64(cell.Timestamp)+1), cell.Value)
	}
	return buffer
}

// DecodeRecord sets result to the first record of input, and returns the rest.
// result aliases input and reuses its cell slice.
func DecodeRecord(input []byte, result *client.Row) ([]byte, error) {
	decoder := row.NewDecoder(input)
	result.Key, result.Cells = decoder.ReadBytes(), result.Cells[:0]
	cellCount := decoder.ReadCount()
	if cellCount > row.MaxOperationCount {
		return nil, fmt.Errorf("record has %d cells, expected at most %d", cellCount, row.MaxOperationCount)
	}
	for range cellCount {
		result.Cells = append(result.Cells, client.Cell{
			Family: decoder.ReadBytes(), Qualifier: decoder.ReadBytes(), Timestamp: int64(decoder.ReadUvarint() - 1), Value: decoder.ReadBytes(),
		})
	}
	return decoder.GetRest("record")
}

// MutationSize divides consecutive cells into mutations. The zero MutationSize precedes the first cell.
type MutationSize struct{ cellCount, byteCount int }

// AddCell reports whether cell begins a further mutation, because it does not fit the current one.
func (s *MutationSize) AddCell(cell *client.Cell) (beginsMutation bool) {
	cellBytes := len(cell.Family) + len(cell.Qualifier) + len(cell.Value)
	if beginsMutation = s.cellCount == row.MaxOperationCount || s.byteCount+cellBytes > row.MaxMutationBytes; beginsMutation {
		*s = MutationSize{}
	}
	s.cellCount, s.byteCount = s.cellCount+1, s.byteCount+cellBytes
	return beginsMutation
}

// SplitCells yields consecutive groups of cells that each fit one mutation.
func SplitCells(cells []client.Cell) iter.Seq[[]client.Cell] {
	return func(yield func([]client.Cell) bool) {
		start, size := 0, MutationSize{}
		for index := range cells {
			if size.AddCell(&cells[index]) {
				if !yield(cells[start:index]) {
					return
				}
				start = index
			}
		}
		yield(cells[start:])
	}
}
