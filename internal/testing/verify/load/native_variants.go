package load

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// This file sends one in variantPeriod of a nativeStore's calls through another method with the same promise.

const variantPeriod = 3

// usesVariant is false under a short timeout, whose end a method with a callback may notice late.
func usesVariant(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return rand.IntN(variantPeriod) == 0 && (!hasDeadline || time.Until(deadline) > maxShortTimeout)
}

// awaitCallback returns the arguments of the callback that it gives to start.
func awaitCallback[T any](start func(onDone func(T, error))) (result T, err error) {
	done := make(chan struct{})
	start(func(value T, callErr error) {
		result, err = value, callErr
		close(done)
	})
	<-done
	return result, err
}

func (s nativeStore) getRow(ctx context.Context, key []byte) (client.Row, error) {
	if !usesVariant(ctx) {
		return s.table.Get(ctx, key, nil)
	}
	return awaitCallback(func(onDone func(client.Row, error)) { s.table.StartGet(ctx, key, nil, onDone) })
}

func (s nativeStore) mutateRow(ctx context.Context, mutation *client.Mutation) (client.Result, error) {
	if !usesVariant(ctx) {
		return s.table.Mutate(ctx, mutation)
	}
	return awaitCallback(func(onDone func(client.Result, error)) { s.table.StartMutate(ctx, mutation, onDone) })
}

func (s nativeStore) scanRows(ctx context.Context, keys history.Range) iter.Seq2[client.Row, error] {
	options := client.ScanOptions{Reverse: keys.Reverse, Limit: keys.Limit, PageRows: keys.PageRows}
	switch {
	case keys.Limit > 1 || !usesVariant(ctx):
		return s.table.Scan(ctx, encodeRange(keys), options)
	case keys.Limit == 1:
		return func(yield func(client.Row, error) bool) {
			first, err := awaitCallback(func(onDone func(client.Row, error)) {
				s.table.StartGetFirst(ctx, encodeRange(keys), keys.Reverse, nil, onDone)
			})
			if err != nil || len(first.Cells) > 0 {
				yield(first, err)
			}
		}
	}
	return func(yield func(client.Row, error) bool) {
		for scanned, err := range s.table.MultiScan(ctx, divideRange(keys), options) {
			if !yield(scanned.Row, err) {
				return
			}
		}
	}
}

// divideRange returns the parts of keys between every tenth of the first thousand rows, in the order of its scan.
func divideRange(keys history.Range) (parts []client.Range) {
	remaining := encodeRange(keys)
	for index := 0; index < 1000; index += 10 {
		if bound := formatRowKey(index); bound > keys.Start && keys.Contains(bound) {
			parts, remaining.Start = append(parts, client.Range{Start: remaining.Start, End: []byte(bound)}), []byte(bound)
		}
	}
	parts = append(parts, remaining)
	if keys.Reverse {
		slices.Reverse(parts)
	}
	return parts
}
