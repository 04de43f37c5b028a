package columnar

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// validator has an element of each vector for each row.
type validator struct {
	*Block
	states, codes, numbers [MaxRowCount]int64
	// variableBytes counts the qualifiers and the strings of the cells so far, and one for each cell.
	variableBytes [MaxRowCount]int
}

// Validate checks everything that Reset does not, in a time that follows the number of cells. Call
// it for a block that no Writer is known to have written.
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
	v := validator{Block: b}
	b.DecodeStates(0, v.states[:b.count])
	for index := range b.Columns {
		if err := v.checkColumn(&b.Columns[index]); err != nil {
			return err
		}
	}
	for index := range b.count {
		if err := v.checkRow(index); err != nil {
			return err
		}
	}
	return nil
}

func (b *Block) newRowError(index int, field string, value int64) error {
	return fmt.Errorf("row %.64q of a columnar block has the invalid %s %d: %w", b.AppendKey(nil, index), field, value, row.ErrMalformed)
}

func (b *Block) isWithinBounds(timestamp int64) bool {
	return timestamp >= b.MinTimestamp && timestamp <= b.MaxTimestamp
}

func (v *validator) checkColumn(column *Column) error {
	codes, numbers := v.codes[:v.count], v.numbers[:v.count]
	column.DecodeCodes(0, codes)
	column.DecodeNumbers(0, numbers)
	for index, code := range codes {
		switch {
		case code == CodeAbsent:
			continue
		case !HasColumnCells(v.states[index]) || uint64(code) >= CodeFirstString+uint64(column.stringCount) || code == CodeNumber && column.Kind == KindBytes:
			return v.newRowError(index, "code", code)
		case code != CodeNumber:
			v.variableBytes[index] += len(column.GetString(code))
		case column.Kind == KindInteger && uint64(numbers[index])>>(8*column.Length) != 0:
			return v.newRowError(index, "number", numbers[index])
		}
		v.variableBytes[index] += 1 + len(column.Qualifier)
	}
	column.DecodeTimestamps(0, numbers)
	for index, timestamp := range numbers {
		if codes[index] != CodeAbsent && !v.isWithinBounds(timestamp) {
			return v.newRowError(index, "timestamp", timestamp)
		}
	}
	return nil
}

// checkRow follows checkColumn for every column.
func (v *validator) checkRow(index int) error {
	state := v.states[index]
	if kind := state &^ int64(storedFlags); kind != 0 && kind != StateOpaque && kind != StateEmpty && kind != StateHasTombstones ||
		HasColumnCells(state) && (v.variableBytes[index] == 0 || row.Flags(state)&row.MultiVersion != 0) {
		return v.newRowError(index, "state", state)
	}
	if state&StateHasTombstones != 0 {
		_, tombstones, _ := v.getOpaqueRow(index)
		v.variableBytes[index] += len(tombstones)
	}
	if state&StateOpaque != 0 {
		layout, tombstones, data := v.getOpaqueRow(index)
		v.variableBytes[index] = len(layout) + len(tombstones) + len(data)
		var cells row.CellReader
		for cells.Reset(&row.Row{Layout: layout, Data: data, MinTimestamp: v.timestamps.getElement(v.data, index, v.getTick(index))}); cells.Next(); {
			if !v.isWithinBounds(cells.Cell.Timestamp) {
				return v.newRowError(index, "timestamp", cells.Cell.Timestamp)
			}
		}
	}
	if v.variableBytes[index] > MaxDeltaBytes {
		return v.newRowError(index, "size", int64(v.variableBytes[index]))
	}
	return nil
}
