package server_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// requireOrderedAppends appends to an absent row, or one with an empty value, in
// one batch. Each append follows a put of fillerBytes to another row.
func (f *fixture) requireOrderedAppends(key string, appendCount, fillerBytes int) {
	var mutations []*client.Mutation
	var expected []byte
	filler := strings.Repeat("x", fillerBytes)
	for index := range appendCount {
		suffix := fmt.Appendf(nil, "%d;", index)
		expected = append(expected, suffix...)
		mutations = append(mutations, newPut(fmt.Sprint("filler", index), filler), client.NewMutation([]byte(key)).Append(family, qualifier, suffix))
	}
	_, err := f.table.MutateBatch(f.t.Context(), mutations)
	require.NoError(f.t, err)
	require.Equal(f.t, string(expected), f.getValue(key))
}

func TestRepeatedRowSharesLogSyncs(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		// The first append is deferred, because it reads a file.
		f.mutateRow(newPut("a", ""))
		require.NoError(t, f.table.Flush(t.Context()))
		f.Fabric.SetDelay(time.Millisecond, time.Millisecond)
		start := time.Now()
		f.requireOrderedAppends("a", 1000, 0)
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}

// Each append is deferred, because its row is too large for a read under the region's mutex.
func TestRepeatedLargeRowSharesLogSyncs(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		large := newPut("a", "")
		for index := range 30_000 {
			large.Set(family, fmt.Sprint("column", index), []byte("12345678"))
		}
		f.mutateRow(large)
		f.Fabric.SetDelay(time.Millisecond, time.Millisecond)
		start := time.Now()
		f.requireOrderedAppends("a", 200, 0)
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}

func TestRepeatedRowKeepsOrderWhenWritesAreRefused(t *testing.T) {
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 2 << 20 }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.requireOrderedAppends("a", 500, 8<<10)
		require.NotZero(t, f.client.GetCounters().RetryCount)
	})
}

func TestRefusalsDoNotTimeOutBatchThatProgresses(t *testing.T) {
	const mutationCount = 10000
	for name, rowCount := range map[string]int{"one row": 1, "distinct rows": mutationCount} {
		t.Run(name, func(t *testing.T) {
			options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 2 << 20 }}
			runCluster(t, options, func(t *testing.T, f *fixture) {
				var mutations []*client.Mutation
				for index := range mutationCount {
					mutations = append(mutations, newPut(fmt.Sprint("row", index%rowCount), strings.Repeat("x", 4<<10)))
				}
				_, err := f.table.MutateBatch(t.Context(), mutations)
				require.NoError(t, err)
				require.NotZero(t, f.client.GetCounters().RetryCount)
			})
		})
	}
}

// A write that follows one with an unknown outcome could apply before it.
func TestDefaultTimeoutEndsUnsentWritesOfBatch(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		config := f.GetClientConfig()
		config.Timeout = time.Second
		writer, err := client.Open(config)
		require.NoError(t, err)
		defer writer.Close()
		_, err = writer.Table(tableName).Mutate(t.Context(), newPut("a", "1"))
		require.NoError(t, err)

		f.Fabric.Isolate(memcluster.ClientHost)
		defer time.AfterFunc(config.Timeout*3/2, f.Fabric.Heal).Stop()
		results, _ := writer.Table(tableName).MutateBatch(t.Context(), slices.Repeat([]*client.Mutation{newPut("a", "2")}, clientrpc.MaxBatchSize+1))
		require.ErrorIs(t, results[0].Err, client.ErrOutcomeUnknown)
		require.ErrorIs(t, results[clientrpc.MaxBatchSize].Err, context.DeadlineExceeded)
		require.NotErrorIs(t, results[clientrpc.MaxBatchSize].Err, client.ErrOutcomeUnknown)
	})
}

func TestRepeatedRowKeepsOrderThroughSplitAndFailover(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.Fabric.SetDelay(time.Millisecond, 2*time.Millisecond)
		var faults sync.WaitGroup
		faults.Go(func() {
			assert.NoError(t, f.table.SplitRegion(t.Context(), []byte("b")))
			f.KillServer(f.findOwner("a"))
		})
		for index := range 30 {
			f.requireOrderedAppends(fmt.Sprint("a", index), 200, 0)
		}
		faults.Wait()
		require.NotZero(t, f.client.GetCounters().RetryCount)
	})
}

func TestBatchSkipsOnlyTheRowOfARefusedEntry(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		encodeEntry := func(distance int, key, familyName, value string) []byte {
			return encodeBatch(append(clientrpc.AppendPredecessorDistance(nil, distance), encodePut(f.newTarget(key), familyName, []byte(value))...), 1)
		}
		reply, err := f.connectToServer(f.findOwner("a")).Call(t.Context(), rpc.MethodMutateBatch, slices.Concat(
			encodeEntry(0, "a", family, "1"), encodeEntry(1, "a", "missing", "2"), encodeEntry(1, "a", family, "3"), encodeEntry(0, "b", family, "4"),
			encodeEntry(2, "a", family, "5"), encodeEntry(2, "b", family, "6"), encodeEntry(7, "c", family, "7")))
		require.NoError(t, err)
		outcomes, err := clientrpc.DecodeBatch(nil, reply)
		require.NoError(t, err)
		_, err = clientrpc.DecodeOutcome(outcomes[1])
		require.Equal(t, rpc.CodeNotFound, rpc.GetCode(err))
		require.True(t, clientrpc.IsSkippedOutcome(outcomes[2]) && clientrpc.IsSkippedOutcome(outcomes[4]))
		_, err = clientrpc.DecodeOutcome(outcomes[6])
		require.ErrorContains(t, err, "predecessor distance of at most 6")
		require.Equal(t, []string{"a=1", "b=6"}, f.scanTable())

		results, _ := f.table.MutateBatch(t.Context(), []*client.Mutation{newPut("a", "7").Set("missing", qualifier, nil), newPut("a", "8")})
		require.ErrorIs(t, results[0].Err, client.ErrNotFound)
		require.NoError(t, results[1].Err)
		require.Equal(t, "8", f.getValue("a"))
	})
}

func TestUncachedMultiGetKeepsOrderAcrossReplyLimit(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const rowCount, copyCount = 3 * clientrpc.MaxBatchReplyBytes / (100 << 10), 100 << 10 / len("row000")
		var keys [][]byte
		for index := range rowCount {
			key := fmt.Sprintf("row%03d", rowCount-index)
			f.mutateRow(newPut(key, strings.Repeat(key, copyCount)))
			keys = append(keys, []byte(key), []byte(key+"absent"))
		}
		require.NoError(t, f.table.Flush(t.Context()))
		rows, err := f.table.MultiGet(t.Context(), keys, nil)
		require.NoError(t, err)
		for index := 0; index < len(keys); index += 2 {
			require.Equal(t, copyCount, bytes.Count(rows[index].GetValue(family, qualifier), keys[index]))
			require.False(t, rows[index+1].Exists())
		}
	})
}

func TestMultiGetReadsEachWideRowOnce(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const rowCount = 16
		value := make([]byte, clientrpc.MaxBatchReplyBytes/2)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // A small file would be resident.
		var keys [][]byte
		for index := range rowCount {
			keys = append(keys, fmt.Append(nil, "row", index))
			f.mutateRow(newPut(string(keys[index]), string(value)))
		}
		require.NoError(t, f.table.Compact(t.Context()))
		var readCount atomic.Int64
		f.Disks[f.findOwner("row")].SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				readCount.Add(1)
			}
			return nil
		})
		rows, err := f.table.MultiGet(t.Context(), keys, nil)
		require.NoError(t, err)
		for _, stored := range rows {
			require.Len(t, stored.GetValue(family, qualifier), len(value))
		}
		fragmentReadCount := len(value)/(128<<10) + 1 // The file store reads 128 KiB at a time.
		require.LessOrEqual(t, readCount.Load(), int64((2+fragmentReadCount)*rowCount), "a row has an entry, a directory and one fragment")
	})
}
