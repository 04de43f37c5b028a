package columnar

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Validate checks everything that Reset does not, by decoding every row. Call it for a block
// that no Writer is known to have written.
func (b *Block) Validate() error {
	if err := b.Keys.Validate(); err != nil {
		return err
	}
	isOrdered := b.states.hasOrderedPatches(b.data) && b.timestamps.hasOrderedPatches(b.data)
	for index := range b.Columns {
		column := &b.Columns[index]
		isOrdered = isOrdered && column.hasOrderedPatches(b.data) && column.offsets.hasOrderedPatches(b.data) &&
			len(column.Family) > 0 && (index == 0 || b.Columns[index-1].Compare(column.Column) < 0)
	}
	if !isOrdered || string(b.layout) != string(b.appendColumnNames(nil, 1<<len(b.Columns)-1)) {
		return fmt.Errorf("columnar block has columns or patches out of order: %w", row.ErrMalformed)
	}
	var buffer []byte
	var delta row.Delta
	for index := range b.count {
		buffer = b.DecodeDelta(buffer[:0], index, &delta)
		if problem := b.findProblem(index, &delta); problem != "" {
			return fmt.Errorf("row %.64q of a columnar block has %s: %w", delta.Key, problem, row.ErrMalformed)
		}
	}
	return nil
}

// findProblem returns how the vectors of the row at index disagree with its delta, or "".
func (b *Block) findProblem(index int, delta *row.Delta) string {
	state := b.GetState(index)
	isPlain := IsPlainState(state)
	switch {
	case state&^(StateOpaque|StateEmpty|int64(storedFlags)) != 0 || state&StateOpaque != 0 && state&StateEmpty != 0,
		isPlain && (len(delta.Data) == 0 || delta.Flags&row.MultiVersion != 0):
		return fmt.Sprintf("the invalid state %#x", state)
	case delta.GetSize() > MaxDeltaBytes:
		return fmt.Sprintf("%d bytes, expected at most %d", delta.GetSize(), MaxDeltaBytes)
	}
	for position := range b.Columns {
		column := &b.Columns[position]
		code := column.codes.get(b.data, index)
		if code != CodeAbsent && (!isPlain || code >= CodeFirstString+uint64(column.stringCount) || code == CodeNumber && column.Kind == KindBytes) {
			return fmt.Sprintf("the invalid code %d in column %d", code, position)
		}
		if column.Kind == KindInteger && code == CodeNumber && uint64(column.numbers.getElement(b.data, index, b.getTick(index)))>>(8*column.Length) != 0 {
			return fmt.Sprintf("a number of over %d bytes in column %d", column.Length, position)
		}
	}
	var cells row.CellReader
	for cells.Reset(&delta.Row); cells.Next(); {
		if timestamp := cells.Cell.Timestamp; timestamp < b.MinTimestamp || timestamp > b.MaxTimestamp {
			return fmt.Sprintf("timestamp %d, expected %d to %d", timestamp, b.MinTimestamp, b.MaxTimestamp)
		}
	}
	return ""
}
