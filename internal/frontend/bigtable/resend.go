package bigtable

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// attemptHeader is the number of earlier attempts of a call. It does not identify
// the call, so a resend can only be matched by its content, and an equal write
// that applied may be its own first attempt or another call. Such a resend is
// therefore neither applied, nor acknowledged unless the row shows its effect.
const attemptHeader = "bigtable-attempt"

// attemptKind is what a call's attemptHeader says.
type attemptKind int

const (
	unmarkedAttempt attemptKind = iota
	firstAttempt
	resentAttempt
)

func classifyAttempt(ctx context.Context) attemptKind {
	switch values := metadata.ValueFromIncomingContext(ctx, attemptHeader); {
	case len(values) == 0:
		return unmarkedAttempt
	case values[0] == "0":
		return firstAttempt
	default:
		return resentAttempt
	}
}

// markMutation lets the region remember the content of write, and makes a resend
// conditional on that content being new.
func (k attemptKind) markMutation(mutation *client.Mutation, write rowWrite) {
	if k == unmarkedAttempt {
		return
	}
	encoded := row.AppendBytes(nil, write.GetRowKey())
	fingerprint := crc32.ChecksumIEEE(encoded)
	for _, operation := range write.GetMutations() {
		encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded[:0], operation) // It was decoded, so it is valid.
		fingerprint = crc32.Update(fingerprint, crc32.IEEETable, encoded)
	}
	extension.SetFingerprint(mutation, max(fingerprint, 1))
	if k == resentAttempt {
		mutation.If(extension.FingerprintIsNew)
	}
}

// checkOutcome returns the error of write, whose mutation had result.
func (k attemptKind) checkOutcome(ctx context.Context, table openedTable, write rowWrite, result client.BatchResult) error {
	if result.Err != nil || k != resentAttempt || result.Matched || hasToken(write) {
		return result.Err
	}
	// An aggregate does not show which inputs it holds.
	if !slices.ContainsFunc(write.GetMutations(), isAggregateWrite) {
		current, err := table.Get(ctx, write.GetRowKey(), selectWrittenColumns(write.GetMutations()))
		if err == nil && table.hasEffect(current, write.GetMutations()) {
			return nil
		}
	}
	return fmt.Errorf("resend for row %.64q was not applied, because an equal write was, which may be its first attempt: %w",
		write.GetRowKey(), client.ErrOutcomeUnknown)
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
// each cell that they set, and no other cell that they delete. It returns false
// for a deletion that follows a SetCell, and for a server timestamp.
func (t openedTable) hasEffect(current client.Row, operations []*bigtablepb.Mutation) bool {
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
		if err != nil || index < 0 || precedesDeletion {
			return false
		}
		otherCells = slices.Delete(otherCells, index, index+1)
	}
	return true
}

func deletesCell(deletion *bigtablepb.Mutation, cell client.Cell) bool {
	if column := deletion.GetDeleteFromColumn(); column != nil {
		times := client.TimeRange{Start: column.TimeRange.GetStartTimestampMicros(), End: column.TimeRange.GetEndTimestampMicros()}
		return string(cell.Family) == column.FamilyName && bytes.Equal(cell.Qualifier, column.ColumnQualifier) && times.Contains(cell.Timestamp)
	}
	return deletion.GetDeleteFromRow() != nil || string(cell.Family) == deletion.GetDeleteFromFamily().GetFamilyName()
}
