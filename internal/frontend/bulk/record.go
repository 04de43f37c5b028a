package bulk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// appendRecord appends the encoding of a row in a spool or a batch.
// cells is one result of splitCells. A timestamp is stored plus one, which makes
// row.ServerTimestamp one byte.
func appendRecord(buffer, key []byte, cells []client.Cell) []byte {
	buffer = binary.AppendUvarint(row.AppendBytes(buffer, key), uint64(len(cells)))
	for index := range cells {
		cell := &cells[index]
		buffer = row.AppendBytes(row.AppendBytes(buffer, cell.Family), cell.Qualifier)
		buffer = row.AppendBytes(binary.AppendUvarint(buffer, uint64(cell.Timestamp)+1), cell.Value)
	}
	return buffer
}

// decodeRecord sets result to the first record of input, and returns the rest.
// result aliases input and reuses its cell slice.
func decodeRecord(input []byte, result *client.Row) ([]byte, error) {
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

// splitCells yields consecutive groups of cells that each fit one mutation.
func splitCells(cells []client.Cell) iter.Seq[[]client.Cell] {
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

// compareCells gives the order of a row. row.ServerTimestamp counts as the newest.
func compareCells(a, b client.Cell) int {
	if order := a.GetColumn().Compare(b.GetColumn()); order != 0 {
		return order
	}
	return cmp.Compare(uint64(b.Timestamp), uint64(a.Timestamp))
}

// sortCells puts cells in the order of a row, which a server encodes fastest, and keeps
// the last of equal ones.
func sortCells(cells []client.Cell) []client.Cell {
	for index := 1; index < len(cells); index++ {
		if compareCells(cells[index-1], cells[index]) >= 0 {
			slices.Reverse(cells)
			slices.SortStableFunc(cells, compareCells)
			return slices.CompactFunc(cells, func(a, b client.Cell) bool { return compareCells(a, b) == 0 })
		}
	}
	return cells
}

func setCells(mutation *client.Mutation, cells []client.Cell) {
	for index := range cells {
		cell := &cells[index]
		mutation.SetAt(string(cell.Family), string(cell.Qualifier), cell.Timestamp, cell.Value)
	}
}
