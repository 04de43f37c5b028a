package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Result is the outcome of a mutation.
type Result struct {
	// Matched is set if the mutation had a condition and it held.
	Matched bool
	// Cells has the cell that each Increment and Append wrote, in order.
	Cells []Cell
}

// Mutate applies mutation at most once. It returns nil when the change is
// durable on three machines.
func (t *Table) Mutate(ctx context.Context, mutation *Mutation) (Result, error) {
	request := clientrpc.MutateRequest{Target: clientrpc.Target{Key: mutation.key}, ID: mutation.id, Mutation: mutation.mutation}
	if err := request.Validate(); err != nil {
		return Result{}, t.wrapError("mutate row", mutation.key, err)
	}
	write := mutation.newWriteState()
	reply, _, err := t.sendRouted(ctx, rpc.MethodMutate, request.Target, &write, nil,
		func(payload []byte, target clientrpc.Target) []byte {
			request.Target, request.ID = target, write.getID(&t.client.requestIDs)
			return request.Append(payload)
		})
	return t.decodeResult(mutation.key, reply, err)
}

func (m *Mutation) newWriteState() writeState {
	return writeState{id: m.id, observeID: m.observeID, isCallerID: !m.id.IsZero(), isSharedID: m.hasSharedID, sharedTableID: m.sharedTableID}
}

// decodeResult converts the reply or the error of a mutation of key.
func (t *Table) decodeResult(key, reply []byte, err error) (Result, error) {
	var result row.Result
	if err == nil {
		_, err = result.Decode(reply)
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
	}
	return Result{result.Matched, castSlice[Cell](result.Cells)}, t.wrapError("mutate row", key, err)
}

// BatchResult is the outcome of one mutation of a batch.
type BatchResult struct {
	Result
	Err error
}

// MutateBatch applies mutations with few requests, and returns their outcomes in
// the same order. Each mutation is atomic and succeeds or fails by itself. Those
// of one row apply in order, so once one fails with [ErrOutcomeUnknown], the unfinished
// ones of its row fail too. The error wraps that of the first failed mutation, and matches
// ErrOutcomeUnknown unless none of the mutations can have applied.
func (t *Table) MutateBatch(ctx context.Context, mutations []*Mutation) ([]BatchResult, error) {
	b := t.newBatch(ctx, rpc.MethodMutateBatch)
	defer b.releaseBatch()
	if err := b.waitForTurns(len(mutations), func(index int) clientrpc.Target { return clientrpc.Target{Key: mutations[index].key} }); err != nil {
		err = fmt.Errorf("mutate %d rows in table %q: %w", len(mutations), t.name, err)
		return slices.Repeat([]BatchResult{{Err: err}}, len(mutations)), err
	}
	entries, writes := make([]batchEntry, len(mutations)), make([]writeState, len(mutations))
	for index, mutation := range mutations {
		writes[index] = mutation.newWriteState()
		entries[index] = batchEntry{key: mutation.key, write: &writes[index]}
		request := clientrpc.MutateRequest{Target: clientrpc.Target{Key: mutation.key}, ID: mutation.id, Mutation: mutation.mutation}
		if err := request.Validate(); err != nil {
			entries[index].finishEntry(nil, err)
		}
	}
	b.sendEntries(entries, math.MaxInt, func(payload []byte, index int, target clientrpc.Target) []byte {
		request := clientrpc.MutateRequest{Target: target, ID: writes[index].id, Mutation: mutations[index].mutation, WriterToken: t.writerToken}
		return request.Append(payload)
	})
	results := make([]BatchResult, len(mutations))
	var firstErr error
	var progress writeState
	failedCount := 0
	for index := range entries {
		entry, result := &entries[index], &results[index]
		result.Result, result.Err = t.decodeResult(entry.key, entry.reply, entry.err)
		progress.recordPart(result.Err)
		if result.Err != nil {
			failedCount++
			if firstErr == nil {
				firstErr = result.Err
			}
		}
	}
	if firstErr != nil {
		return results, fmt.Errorf("%d of %d mutations failed; the first: %w", failedCount, len(mutations), progress.markOutcome(firstErr))
	}
	return results, nil
}

// Increment adds delta to a column that holds a 64-bit big-endian integer, and
// returns the sum.
func (t *Table) Increment(ctx context.Context, key []byte, family, qualifier string, delta int64) (int64, error) {
	result, err := t.Mutate(ctx, NewMutation(key).Increment(family, qualifier, delta))
	if err != nil {
		return 0, err
	}
	if len(result.Cells) != 1 || len(result.Cells[0].Value) != 8 {
		return 0, t.wrapError("increment row", key, fmt.Errorf("%w: the reply holds no 64-bit integer", ErrOutcomeUnknown))
	}
	return int64(binary.BigEndian.Uint64(result.Cells[0].Value)), nil
}
