package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// errAbandoned marks a client.ErrUnresolvedRow that an unknown outcome in its batch explains.
var errAbandoned = errors.New("write is abandoned")

// nativeStore is the Store of the native client.
type nativeStore struct {
	*client.Client
	table *client.Table
}

func openNativeStore(config client.Config, tableName, _ string) (Store, error) {
	opened, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	return nativeStore{opened, opened.Table(tableName)}, nil
}

func (s nativeStore) GetRows(ctx context.Context, keys []string) (rows []history.Row, err error) {
	stored := make([]client.Row, 1)
	if len(keys) == 1 {
		stored[0], err = s.getRow(ctx, []byte(keys[0]))
	} else {
		encodedKeys := make([][]byte, len(keys))
		for index, key := range keys {
			encodedKeys[index] = []byte(key)
		}
		stored, err = s.table.MultiGet(ctx, encodedKeys, nil)
	}
	rows = make([]history.Row, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		rows[index], err = decodeReply(keys[index], stored[index])
	}
	return rows, err
}

func (s nativeStore) MutateRows(ctx context.Context, writes []Write) []Reply {
	mutations := make([]*client.Mutation, len(writes))
	for index, write := range writes {
		mutations[index] = buildMutation(write)
	}
	results := make([]client.BatchResult, 1)
	if len(writes) == 1 {
		results[0].Result, results[0].Err = s.mutateRow(ctx, mutations[0])
	} else {
		results, _ = s.table.MutateBatch(ctx, mutations) // Each result has its own error.
	}
	replies := make([]Reply, len(writes))
	unresolvedKeys := map[string]bool{}
	for index, result := range results {
		if errors.Is(result.Err, client.ErrOutcomeUnknown) {
			unresolvedKeys[writes[index].Key] = true
		}
	}
	for index, result := range results {
		if errors.Is(result.Err, client.ErrUnresolvedRow) && unresolvedKeys[writes[index].Key] {
			result.Err = fmt.Errorf("%w: %w", errAbandoned, result.Err)
		}
		replies[index] = decodeResult(writes[index], result)
		replies[index].IsOrdered = len(writes) > 1
	}
	return replies
}

func decodeResult(write Write, result client.BatchResult) Reply {
	if write.NamesUnusedFamily && errors.Is(result.Err, client.ErrNotFound) && !errors.Is(result.Err, client.ErrTableNotFound) {
		return Reply{Err: fmt.Errorf("%w: %w", errDroppedFamily, result.Err)}
	}
	if result.Err != nil {
		return Reply{Err: result.Err}
	}
	written, err := decodeRow(client.Row{Cells: result.Cells})
	isSwapped := write.Action == history.ActionCompareAndSet && result.Matched == (write.Expected != "")
	return Reply{Result: history.Result{IsSwapped: isSwapped, Counter: written.Counter, List: written.List}, Err: err}
}

func buildMutation(write Write) *client.Mutation {
	mutation, value := client.NewMutation([]byte(write.Key)).WithRequestID(write.RequestID), padValue(write.Value)
	setCell := func(family, qualifier string) {
		if write.Timestamp == 0 {
			mutation.Set(family, qualifier, value)
		} else {
			mutation.AllowExpiredCells().SetAt(family, qualifier, write.Timestamp, value)
		}
	}
	if write.NamesUnusedFamily {
		mutation.DeleteFamily(unusedFamily)
	}
	switch write.Action {
	case history.ActionReplace, history.ActionReplaceExpired:
		mutation.DeleteRow()
		setCell(stateFamily, registerQualifier)
		fallthrough
	case history.ActionPut:
		setCell(leftFamily, pairQualifier)
		setCell(rightFamily, pairQualifier)
	case history.ActionIncrement:
		mutation.Increment(stateFamily, counterQualifier, write.Delta)
	case history.ActionAppend:
		mutation.Append(stateFamily, listQualifier, []byte(write.Value))
	case history.ActionCompareAndSet:
		if write.Expected == "" {
			mutation.If(client.ColumnExists(stateFamily, registerQualifier)).Else()
		} else {
			mutation.If(client.ColumnEquals(stateFamily, registerQualifier, padValue(write.Expected)))
		}
		mutation.Set(stateFamily, registerQualifier, value)
	case history.ActionDeleteRow:
		mutation.DeleteRow()
	case history.ActionDeleteFamily:
		mutation.DeleteFamily(stateFamily)
	case history.ActionDeleteRegister:
		mutation.DeleteColumn(stateFamily, registerQualifier)
	}
	return mutation
}

func (s nativeStore) DeleteRange(ctx context.Context, keys history.Range) error {
	return s.table.DeleteRange(ctx, encodeRange(keys))
}

func (s nativeStore) Scan(ctx context.Context, keys history.Range, visit func(string, history.Row)) error {
	for stored, err := range s.scanRows(ctx, keys) {
		if err != nil {
			return err
		}
		decoded, err := decodeRow(stored)
		if err != nil {
			return err
		}
		visit(string(stored.Key), decoded)
	}
	return nil
}

func encodeRange(keys history.Range) client.Range {
	return client.Range{Start: []byte(keys.Start), End: []byte(keys.End)}
}
