package integration

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// This file writes and checks what the samples hold since release 0.3.0.

const (
	sampleSnapshotName, ingestedTableName, aggregateTableName = "sample", "ingested", "totals"
	// ingestedRowCount gives the file Ribbon filters.
	ingestedRowCount = 132_000
)

// buildFragmentedValue returns a value whose log record the journal stores in fragments.
func buildFragmentedValue() []byte { return bytes.Repeat([]byte("0123456789abc"), 180_000) }

func requireSampleSnapshots(f *fixture) {
	t, restored := f.t, f.client.Table("from_snapshot")
	require.NoError(t, restored.RestoreSnapshot(t.Context(), sampleSnapshotName))
	requireSampleTable(t, restored)
	require.NoError(t, f.table.Purge(t.Context()))
	require.NoError(t, f.table.Undrop(t.Context()))
	requireSampleTable(t, f.table)
}

func writeIngestedSample(f *fixture) {
	t, ctx, table := f.t, f.t.Context(), f.client.Table(ingestedTableName)
	require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: ingestedTableName, Families: []client.Family{{Name: family}}}))
	require.NoError(t, table.Ingest(ctx, client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
		return func(yield func(*client.Mutation, error) bool) {
			for index := range ingestedRowCount {
				key := formatKey(0, index)
				if !yield(client.NewMutation(key).SetAt(family, "v", 1, key[:6]), nil) {
					return
				}
			}
		}
	}}))
	_, err := table.Mutate(ctx, client.NewMutation(formatKey(1, 0)).SetAt(family, "v", 1, buildFragmentedValue()))
	require.NoError(t, err)
}

func requireIngestedSample(f *fixture) {
	t, ctx, table := f.t, f.t.Context(), f.client.Table(ingestedTableName)
	var keys [][]byte
	for row, err := range table.Scan(ctx, client.Range{End: formatKey(1, 0)}, client.ScanOptions{}) {
		require.NoError(t, err)
		key := formatKey(0, len(keys))
		require.Equal(t, key, row.Key)
		require.Equal(t, key[:6], row.GetValue(family, "v"))
		keys = append(keys, key)
	}
	require.Len(t, keys, ingestedRowCount)
	rows, err := table.MultiGet(ctx, keys, nil)
	require.NoError(t, err)
	for index, key := range keys {
		require.Equal(t, key[:6], rows[index].GetValue(family, "v"))
	}
	row, err := table.Get(ctx, formatKey(1, 0), nil)
	require.NoError(t, err)
	require.Equal(t, buildFragmentedValue(), row.GetValue(family, "v"))
}

// writeAggregateSample adds 7 in a file and -2 in the log, under each aggregator.
func writeAggregateSample(f *fixture) {
	require.NoError(f.t, f.client.CreateTable(f.t.Context(), client.TableSpec{Name: aggregateTableName, Families: []client.Family{
		{Name: "sum", Aggregator: client.AggregatorSum}, {Name: "min", Aggregator: client.AggregatorMin}, {Name: "max", Aggregator: client.AggregatorMax},
	}}))
	addToAggregateSample(f, 7)
	require.NoError(f.t, f.client.Table(aggregateTableName).Flush(f.t.Context()))
	addToAggregateSample(f, -2)
}

func addToAggregateSample(f *fixture, input int64) {
	mutation := client.NewMutation(formatKey(0, 0)).AddToCell("sum", "v", 1, input).AddToCell("min", "v", 1, input).AddToCell("max", "v", 1, input)
	_, err := f.client.Table(aggregateTableName).Mutate(f.t.Context(), mutation)
	require.NoError(f.t, err)
}

func requireAggregateSample(f *fixture) {
	addToAggregateSample(f, 3)
	row, err := f.client.Table(aggregateTableName).Get(f.t.Context(), formatKey(0, 0), nil)
	require.NoError(f.t, err)
	totals := map[string]int64{}
	for _, cell := range row.Cells {
		totals[string(cell.Family)] = int64(binary.BigEndian.Uint64(cell.Value))
	}
	require.Equal(f.t, map[string]int64{"sum": 8, "min": -2, "max": 7}, totals)
}
