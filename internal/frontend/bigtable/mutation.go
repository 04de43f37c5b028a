package bigtable

import (
	"encoding/binary"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// serverTimestamp asks for the time of the region's clock.
	serverTimestamp            = -1
	microsecondsPerMillisecond = 1000
	minTokenBytes              = 8
)

// rowWrite is a MutateRowRequest or an entry of a MutateRowsRequest.
type rowWrite interface {
	GetRowKey() []byte
	GetMutations() []*bigtablepb.Mutation
	GetIdempotency() *bigtablepb.Idempotency
}

func hasToken(write rowWrite) bool { return len(write.GetIdempotency().GetToken()) > 0 }

func (t openedTable) convertWrite(write rowWrite) (*client.Mutation, error) {
	if len(write.GetMutations()) == 0 {
		return nil, newInvalidError("row %.64q has no mutations", write.GetRowKey())
	}
	mutation := client.NewMutation(write.GetRowKey())
	if hasToken(write) {
		id, err := deriveRequestID(write.GetRowKey(), write.GetIdempotency())
		if err != nil {
			return nil, err
		}
		mutation.WithRequestID(id)
	}
	return mutation, t.addOperations(mutation, write.GetMutations())
}

// deriveRequestID includes the key, because a token's scope is a row and an id's
// is a region. Without a start time, a duplicate that the region has forgotten would look new.
func deriveRequestID(key []byte, idempotency *bigtablepb.Idempotency) (client.RequestID, error) {
	startTime := idempotency.StartTime.AsTime()
	switch {
	case len(idempotency.Token) < minTokenBytes:
		return client.RequestID{}, newInvalidError("idempotency token has %d bytes, expected at least %d", len(idempotency.Token), minTokenBytes)
	case startTime.Unix() <= 0:
		return client.RequestID{}, newInvalidError("idempotency start_time is unset or before 1970, expected the time of the first attempt")
	}
	return client.NewRequestID(startTime, slices.Concat(binary.AppendUvarint(nil, uint64(len(key))), key, idempotency.Token)), nil
}

// hasCoarseUnit reports whether the timestamp of operation, a time in 1970, would be one since 2001 in seconds or milliseconds.
func hasCoarseUnit(operation *bigtablepb.Mutation) bool {
	const minSeconds = 1_000_000_000
	timestamp := max(operation.GetSetCell().GetTimestampMicros(),
		operation.GetAddToCell().GetTimestamp().GetRawTimestampMicros(), operation.GetMergeToCell().GetTimestamp().GetRawTimestampMicros())
	return timestamp >= minSeconds && timestamp < row.YearMicroseconds
}

// addOperations takes the other branch of a conditional mutation too, because AllowExpiredCells cannot be undone.
func (t openedTable) addOperations(mutation *client.Mutation, operations []*bigtablepb.Mutation, otherBranch ...*bigtablepb.Mutation) error {
	if !slices.ContainsFunc(operations, hasCoarseUnit) && !slices.ContainsFunc(otherBranch, hasCoarseUnit) {
		mutation.AllowExpiredCells() // Bigtable accepts them.
	}
	for _, source := range operations {
		switch operation := source.GetMutation().(type) {
		case *bigtablepb.Mutation_SetCell_:
			cell := operation.SetCell
			timestamp, err := t.convertTimestamp(cell.TimestampMicros, source.TimestampOrigin)
			if err != nil {
				return err
			}
			mutation.SetAt(cell.FamilyName, string(cell.ColumnQualifier), timestamp, cell.Value)
		case *bigtablepb.Mutation_DeleteFromColumn_:
			column, times := operation.DeleteFromColumn, operation.DeleteFromColumn.TimeRange
			mutation.DeleteVersions(column.FamilyName, string(column.ColumnQualifier), times.GetStartTimestampMicros(), times.GetEndTimestampMicros())
		case *bigtablepb.Mutation_DeleteFromFamily_:
			mutation.DeleteFamily(operation.DeleteFromFamily.FamilyName)
		case *bigtablepb.Mutation_DeleteFromRow_:
			mutation.DeleteRow()
		case *bigtablepb.Mutation_AddToCell_:
			if err := t.addAggregateWrite(mutation, operation.AddToCell, source.TimestampOrigin); err != nil {
				return err
			}
		case *bigtablepb.Mutation_MergeToCell_:
			if operation.MergeToCell.GetInput().GetKind() == nil {
				// Merging NULL has no effect. Nor has deleting an empty time range, which the owner still checks.
				mutation.DeleteVersions(operation.MergeToCell.GetFamilyName(), "", 1, 1)
			} else if err := t.addAggregateWrite(mutation, operation.MergeToCell, source.TimestampOrigin); err != nil {
				return err
			}
		default:
			return newInvalidError("a mutation has no operation")
		}
	}
	if t.hasHBaseCaller {
		extension.ReplaceFinerVersions(mutation)
	}
	extension.RoundToMilliseconds(mutation) // as Google's clients round their clocks
	return nil
}

// convertTimestamp applies the table's granularity to a caller's timestamp. The
// region applies it to those of the server.
func (t openedTable) convertTimestamp(timestamp int64, origin bigtablepb.Mutation_TimestampOrigin) (int64, error) {
	if timestamp < serverTimestamp {
		return 0, newInvalidError("timestamp_micros is %d, expected at least %d", timestamp, serverTimestamp)
	}
	fraction := timestamp % microsecondsPerMillisecond
	if timestamp == serverTimestamp || fraction == 0 {
		return timestamp, nil
	}
	switch hasMilliseconds, err := t.hasMilliseconds(); {
	case err != nil || !hasMilliseconds:
		return timestamp, err
	case origin == bigtablepb.Mutation_CLIENT_AUTO_GENERATED:
		return timestamp - fraction, nil
	default:
		return 0, newInvalidError("timestamp_micros is %d, expected a multiple of 1000 in a table of granularity MILLIS", timestamp)
	}
}
