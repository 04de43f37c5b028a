package resolve

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// MayBeHidden reports whether operation sets a cell at an explicit timestamp within checkedTimes. Those
// are the current times below the highest server timestamp. The zero range has none.
func MayBeHidden(operation *row.Operation, checkedTimes row.TimeRange) bool {
	return operation.Kind == row.SetCell && operation.HasExplicitTimestamp() && operation.Timestamp >= checkedTimes.Start && operation.Timestamp < checkedTimes.End
}

// findHiddenSet rejects an operation with MayBeHidden if the server has dated its column's newest version, and that is later.
// The caller's clock may be behind, or it may have chosen the lower timestamp, so no other outcome suits both.
func findHiddenSet(operations []row.Operation, checkedTimes row.TimeRange, readers Readers) (rejection, err error) {
	if checkedTimes.End == 0 {
		return nil, nil
	}
	type columnWrite struct {
		maxTimestamp int64
		isChecked    bool
		deletedTimes []row.TimeRange
	}
	var columns []row.Column
	writes, deletedFamilies := map[[2]string]columnWrite{}, map[string]bool{}
	for index := range operations {
		operation := &operations[index]
		name := [2]string{string(operation.Family), string(operation.Qualifier)}
		written := writes[name]
		switch operation.Kind {
		case row.DeleteRow:
			return nil, nil
		case row.DeleteFamily:
			deletedFamilies[name[0]] = true
		case row.DeleteColumn:
			written.deletedTimes = append(written.deletedTimes, operation.TimeRange)
		case row.SetCell:
			written.maxTimestamp = max(written.maxTimestamp, operation.GetTimestamp(checkedTimes.End))
			if !written.isChecked && MayBeHidden(operation, checkedTimes) {
				columns, written.isChecked = append(columns, operation.GetColumn()), true
			}
		}
		writes[name] = written
	}
	err = visitNewestCells(columns, readers.ReadCheckedCells, func(cell row.Cell) {
		written := writes[[2]string{string(cell.Family), string(cell.Qualifier)}]
		if cell.Timestamp <= written.maxTimestamp || deletedFamilies[string(cell.Family)] {
			return
		}
		isAccepted := cell.Timestamp > checkedTimes.End || readers.HasClientTimestamp(&cell)
		for _, deleted := range written.deletedTimes {
			if deleted.Contains(cell.Timestamp) {
				if deleted.Start-1 <= written.maxTimestamp {
					return
				}
				isAccepted = false // An older version, which was not read, becomes the newest.
			}
		}
		if isAccepted {
			return
		}
		rejection = fmt.Errorf("a cell of column %s:%q with timestamp=%d would be hidden by a version that the server may have dated, which is later by %v; "+
			"write it again with the current time or a server timestamp, and check the clocks of the caller and of `regiondb status`",
			cell.Family, cell.Qualifier, written.maxTimestamp, time.Duration(cell.Timestamp-written.maxTimestamp)*time.Microsecond)
	})
	return rejection, err
}
