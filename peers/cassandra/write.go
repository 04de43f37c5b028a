package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// bindMutation copies the mutation into the arguments of its statement.
func (c *client) bindMutation(mutation driver.Mutation) (meter int, statement string, arguments []any) {
	meter, clusteringKey := splitKey(mutation.Key)
	arguments = append(make([]any, 0, 2+len(mutation.Cells)), meter, clusteringKey)
	if len(mutation.Cells) == 0 {
		return meter, "DELETE FROM bench.readings WHERE meter=? AND suffix=?", arguments
	}
	columns := make([][]byte, len(mutation.Cells))
	for index, cell := range mutation.Cells {
		columns[index], arguments = cell.Qualifier, append(arguments, bytes.Clone(cell.Value))
	}
	return meter, c.getStatement("INSERT INTO bench.readings (meter,suffix,%s) VALUES (?,?...)", columns), arguments
}

func (c *client) executeWrite(ctx context.Context, meter int, statement string, arguments ...any) error {
	query := c.session.Query(statement, arguments...).RoutingKey(encodeRoutingKey(meter)).
		WithTimestamp(c.allocateTimestamp()).SetSpeculativeExecutionPolicy(c.writes)
	return c.writes.executeRequest(ctx, func() error { return query.ExecContext(ctx) })
}

func (c *client) Write(ctx context.Context, mutations []driver.Mutation) error {
	if len(mutations) == 1 {
		meter, statement, arguments := c.bindMutation(mutations[0])
		return c.executeWrite(ctx, meter, statement, arguments...)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writeConcurrency)
	for mutation := range slices.Chunk(mutations, 1) {
		group.Go(func() error { return c.Write(ctx, mutation) })
	}
	return group.Wait()
}

// WriteUnsynced ingests the complete rows, and sends deletions and partial rows through CQL.
func (c *client) WriteUnsynced(ctx context.Context, mutations []driver.Mutation) error {
	var completeRows, otherMutations []driver.Mutation
	for _, mutation := range mutations {
		if len(mutation.Cells) == len(c.qualifiers) {
			completeRows = append(completeRows, mutation)
		} else {
			otherMutations = append(otherMutations, mutation)
		}
	}
	if err := c.Ingest(ctx, c, slices.Values(completeRows)); err != nil {
		return err
	}
	return c.Write(ctx, otherMutations)
}

// Ingest sends complete rows to every node, which applies those it replicates without
// CQL or the commit log. CassandraNode.ingestRows decodes the body.
func (s *store) Ingest(ctx context.Context, _ driver.Client, mutations iter.Seq[driver.Mutation]) error {
	var body []byte
	appendField := func(field []byte) { body = append(binary.BigEndian.AppendUint32(body, uint32(len(field))), field...) }
	for mutation := range mutations {
		meter, clusteringKey := splitKey(mutation.Key)
		body = binary.BigEndian.AppendUint32(body, uint32(meter))
		body = binary.BigEndian.AppendUint64(body, uint64(s.allocateTimestamp()))
		appendField(clusteringKey)
		for _, cell := range mutation.Cells {
			appendField(cell.Value)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range s.workload.Cluster.Servers {
		group.Go(func() error {
			_, err := callAdmin(ctx, formatAddress(index), "ingestRows", body)
			return err
		})
	}
	return group.Wait()
}

func (c *client) DeleteRange(ctx context.Context, start, end []byte) error {
	meter, lowerBound := splitKey(start)
	endMeter, upperBound := splitKey(end)
	if endMeter != meter {
		return fmt.Errorf("delete from start=%q to end=%q, in different partitions: %w", start, end, errors.ErrUnsupported)
	}
	return c.executeWrite(ctx, meter, "DELETE FROM bench.readings WHERE meter=? AND suffix>=? AND suffix<?", meter, lowerBound, upperBound)
}
