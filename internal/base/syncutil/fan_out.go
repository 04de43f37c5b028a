package syncutil

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// Unlimited as a limit runs all calls at once.
const Unlimited = -1

// CallEach calls call for each of items, at most limit at a time, and returns the results and
// the errors in the order of items.
func CallEach[Item, Result any](items []Item, limit int, call func(Item) (Result, error)) ([]Result, []error) {
	results, errs := make([]Result, len(items)), make([]error, len(items))
	var group errgroup.Group
	group.SetLimit(limit)
	for index, item := range items {
		group.Go(func() error {
			results[index], errs[index] = call(item)
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	return results, errs
}

// RunEach calls run for each of items, at most limit at a time. It returns the first error,
// which also cancels the context of the other calls.
func RunEach[Key, Value any](ctx context.Context, items iter.Seq2[Key, Value], limit int, run func(context.Context, Key, Value) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for key, value := range items {
		group.Go(func() error { return run(ctx, key, value) })
	}
	return group.Wait()
}
