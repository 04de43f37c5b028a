package bigtable

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// checkEffect returns the outcome of a matched write. A success is subject to the limits that it adds.
func (t openedTable) checkEffect(ctx context.Context, write rowWrite, limits versionLimits) error {
	// An aggregate does not show which inputs it holds.
	if !slices.ContainsFunc(write.GetMutations(), isAggregateWrite) {
		current, err := t.Get(ctx, write.GetRowKey(), selectWrittenColumns(write.GetMutations()))
		if err == nil && t.hasEffect(current, write.GetMutations(), limits) {
			return nil
		}
	}
	return fmt.Errorf("row %.64q: %w", write.GetRowKey(), errEqualWrite)
}

func isAggregateWrite(operation *bigtablepb.Mutation) bool {
	return operation.GetAddToCell() != nil || operation.GetMergeToCell() != nil
}

// selectWrittenColumns returns nil if operations may change any column.
func selectWrittenColumns(operations []*bigtablepb.Mutation) *client.Selection {
	var selection client.Selection
	for _, operation := range operations {
		switch cell, column := operation.GetSetCell(), operation.GetDeleteFromColumn(); {
		case operation.GetDeleteFromRow() != nil || len(operations) > row.MaxSelectorCount:
			return nil
		case cell != nil:
			selection.Columns = append(selection.Columns, client.Column{Family: []byte(cell.FamilyName), Qualifier: cell.ColumnQualifier})
		case column != nil:
			selection.Columns = append(selection.Columns, client.Column{Family: []byte(column.FamilyName), Qualifier: column.ColumnQualifier})
		default:
			selection.Families = append(selection.Families, []byte(operation.GetDeleteFromFamily().GetFamilyName()))
		}
	}
	return &selection
}

// hasEffect returns true only if operations would leave current as it is: it has
// each cell that they set within its version limit, and no other cell that they delete. It returns false
// for a deletion that follows a SetCell, and for a server timestamp.
func (t openedTable) hasEffect(current client.Row, operations []*bigtablepb.Mutation, limits versionLimits) bool {
	const maxComparisonCount = 1 << 20
	if len(current.Cells)*len(operations) > maxComparisonCount {
		return false
	}
	otherCells, precedesDeletion := slices.Clone(current.Cells), false
	for _, operation := range slices.Backward(operations) {
		written := operation.GetSetCell()
		if written == nil {
			if slices.ContainsFunc(otherCells, func(cell client.Cell) bool { return deletesCell(operation, cell) }) {
				return false
			}
			precedesDeletion = true
			continue
		}
		timestamp, err := t.convertTimestamp(written.TimestampMicros, operation.TimestampOrigin)
		index := slices.IndexFunc(otherCells, func(cell client.Cell) bool {
			return cell.Timestamp == timestamp && string(cell.Family) == written.FamilyName &&
				bytes.Equal(cell.Qualifier, written.ColumnQualifier) && bytes.Equal(cell.Value, written.Value)
		})
		if err != nil || precedesDeletion || index < 0 && !limits.addDisplacedCell(current, written, timestamp) {
			return false
		}
		if index >= 0 {
			otherCells = slices.Delete(otherCells, index, index+1)
		}
	}
	return true
}

// versionLimits maps a family to the highest MaxVersions at which newer versions displace the absent cells of a write.
type versionLimits map[string]int

// addDisplacedCell returns false if the column of written has no version above timestamp.
func (l versionLimits) addDisplacedCell(current client.Row, written *bigtablepb.Mutation_SetCell, timestamp int64) bool {
	newerCount := 0
	for _, cell := range current.Cells {
		if cell.Timestamp > timestamp && string(cell.Family) == written.FamilyName && bytes.Equal(cell.Qualifier, written.ColumnQualifier) {
			newerCount++
		}
	}
	if newerCount == 0 || written.TimestampMicros == serverTimestamp {
		return false
	}
	l[written.FamilyName] = min(cmp.Or(l[written.FamilyName], newerCount), newerCount)
	return true
}

// checkVersionLimits fails each write whose limits the schema exceeds. It reads the current schema
// after the rows, because an older one may have a lower limit than they had.
func (t openedTable) checkVersionLimits(ctx context.Context, requiredLimits map[*entryWrite]versionLimits) {
	listFamilies := sync.OnceValue(func() []client.Family {
		ctx, cancel := context.WithTimeout(ctx, schemaTimeout)
		defer cancel()
		info, _ := t.Describe(ctx) // After an error, no family satisfies a limit.
		return info.Families
	})
	for write, limits := range requiredLimits {
		for name, limit := range limits {
			isWithinLimit := func(family client.Family) bool {
				return family.Name == name && family.MaxVersions > 0 && family.MaxVersions <= limit
			}
			if write.Err == nil && !slices.ContainsFunc(listFamilies(), isWithinLimit) {
				write.Err = errEqualWrite
			}
		}
	}
}

func deletesCell(deletion *bigtablepb.Mutation, cell client.Cell) bool {
	if column := deletion.GetDeleteFromColumn(); column != nil {
		times := client.TimeRange{Start: column.TimeRange.GetStartTimestampMicros(), End: column.TimeRange.GetEndTimestampMicros()}
		return string(cell.Family) == column.FamilyName && bytes.Equal(cell.Qualifier, column.ColumnQualifier) && times.Contains(cell.Timestamp)
	}
	return deletion.GetDeleteFromRow() != nil || string(cell.Family) == deletion.GetDeleteFromFamily().GetFamilyName()
}
