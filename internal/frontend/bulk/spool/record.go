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

// SplitCells yields consecutive groups of cells that each fit one mutation.
func SplitCells(cells []client.Cell) iter.Seq[[]client.Cell] {
	return func(yield func([]client.Cell) bool) {
		start, byteCount := 0, 0
		for index := range cells {
			cellBytes := len(cells[index].Family) + len(cells[index].Qualifier) + len(cells[index].Value)
			if index-start == row.MaxOperationCount || byteCount+cellBytes > row.MaxMutationBytes {
				if !yield(cells[start:index]) {
					return
				}
				start, byteCount = index, 0
			}
			byteCount += cellBytes
		}
		yield(cells[start:])
	}
}
