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
		actions = append(actions, newMutationAction(mutation))
		if len(actions) < ingestBatchSize {
			continue
		}
		if err := c.executeWithDurability(ctx, actions, durabilitySkipLog); err != nil {
			return err
		}
		actions = actions[:0]
	}
	return c.executeWithDurability(ctx, actions, durabilitySkipLog)
}

// WriteUnsynced implements driver.UnsyncedWriter.
func (c *client) WriteUnsynced(ctx context.Context, mutations []driver.Mutation) error {
	return c.executeWithDurability(ctx, newMutationActions(mutations), durabilityAsyncLog)
}

func (c *client) executeWithDurability(ctx context.Context, actions []*action, durability int32) error {
	for _, a := range actions {
		a.mutation.Durability = &durability
	}
	return c.executeBatch(ctx, actions)
}
