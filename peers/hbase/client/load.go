package client

import (
	"bytes"
	"context"
	"iter"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

const (
	durabilitySkipLog  = 1
	durabilityAsyncLog = 2
	ingestBatchSize    = 1000
)

// Ingest implements driver.Ingester. It bypasses the log, because a flush follows.
func (s *Store) Ingest(ctx context.Context, opened driver.Client, mutations iter.Seq[driver.Mutation]) error {
	c := opened.(*client)
	var actions []*action
	for mutation := range mutations {
		mutation.Key = bytes.Clone(mutation.Key)
		unlogged := newMutationAction(mutation)
		unlogged.mutation.Durability = new(int32(durabilitySkipLog))
		actions = append(actions, unlogged)
		if len(actions) < ingestBatchSize {
			continue
		}
		if err := c.executeBatch(ctx, actions); err != nil {
			return err
		}
		actions = actions[:0]
	}
	return c.executeBatch(ctx, actions)
}

// WriteUnsynced implements driver.UnsyncedWriter. It syncs only the first mutation,
// because a server checks whether to roll its log only after a sync.
func (c *client) WriteUnsynced(ctx context.Context, mutations []driver.Mutation) error {
	actions := newMutationActions(mutations)
	for _, unsynced := range actions[1:] {
		unsynced.mutation.Durability = new(int32(durabilityAsyncLog))
	}
	return c.executeBatch(ctx, actions)
}
