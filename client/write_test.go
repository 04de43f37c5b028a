package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func newSet(key, value string) *Mutation {
	return NewMutation([]byte(key)).Set("f", "q", []byte(value))
}

func TestIncrementAppliesOnceAcrossLostReplyAndMove(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.dropNextReply(rpc.MethodMutate, func() { cluster.assignRange("", "", 2, pb.RouteCause_ROUTE_CAUSE_MOVE) })
		sum, err := table.Increment(t.Context(), []byte("a"), "f", "q", 5)
		require.NoError(t, err)
		require.EqualValues(t, 5, sum)
		require.Equal(t, 3, cluster.getRequestCount(rpc.MethodMutate))
	})
}

func TestRetryDoesNotRestoreOverwrittenValue(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		other := cluster.openTable("other", Config{})
		cluster.dropNextReply(rpc.MethodMutate, func() {
			_, err := other.Mutate(t.Context(), newSet("x", "2"))
			assert.NoError(t, err)
		})
		_, err := table.Mutate(t.Context(), newSet("x", "1"))
		require.NoError(t, err)
		requireValue(t, table, "x", "2")
	})
}

func TestRetryDoesNotReachRecreatedTable(t *testing.T) {
	for _, testCase := range []struct {
		method rpc.Method
		write  func(context.Context, *Table) error
	}{
		{rpc.MethodMutate, func(ctx context.Context, table *Table) error {
			_, err := table.Mutate(ctx, newSet("a", "retried"))
			return err
		}},
		{rpc.MethodMutate, func(ctx context.Context, table *Table) error {
			_, err := table.MutateBatch(ctx, []*Mutation{newSet("a", "retried")})
			return err
		}},
		{rpc.MethodDeleteRange, func(ctx context.Context, table *Table) error { return table.DeleteRange(ctx, Range{}) }},
	} {
		runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
			cluster.dropNextReply(testCase.method, func() {
				cluster.createTable(nil)
				_, err := cluster.openTable("other", Config{}).Mutate(t.Context(), newSet("a", "new"))
				assert.NoError(t, err)
			})
			err := testCase.write(t.Context(), table)
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.NotErrorIs(t, err, ErrNotFound, "the table exists")
			requireValue(t, table, "a", "new")
		})
	}
}

func TestSlowClientClockCostsOneRetry(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, _ *Table) {
		cluster.setIDFloor(time.Now())
		slowClock := &clock.Offset{}
		slowClock.SetOffset(-24 * time.Hour)
		table := cluster.openTable("slow", Config{Clock: slowClock})
		for range 3 {
			_, err := table.Mutate(t.Context(), newSet("a", "1"))
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, table.client.GetCounters().RetryCount)
	})
}

func TestForgottenIDAfterLostReplyIsOutcomeUnknown(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.dropNextReply(rpc.MethodMutate, func() { cluster.setIDFloor(time.Now()) })
		_, err := table.Mutate(t.Context(), NewMutation([]byte("a")).Append("f", "q", []byte("x")))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		requireValue(t, table, "a", "x")
	})
}

func TestCallerIDAppliesOnceAndIsNeverReplaced(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		issueTime := time.Now()
		appendWithToken := func() error {
			id := NewRequestID(issueTime, []byte("token"))
			_, err := table.Mutate(t.Context(), NewMutation([]byte("a")).Append("f", "q", []byte("x")).WithRequestID(id))
			return err
		}
		require.NoError(t, appendWithToken())
		require.NoError(t, appendWithToken())
		cluster.setIDFloor(time.Now())
		require.ErrorIs(t, appendWithToken(), ErrOutcomeUnknown)
		requireValue(t, table, "a", "x")
	})
}

func TestDeadlineIsOutcomeUnknownOnlyAfterSending(t *testing.T) {
	runWithCluster(t, []string{"b"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		requireValue(t, table, "a", "")
		cluster.fabric.Isolate("server-1")
		cluster.fabric.CrashHost("server-2")
		time.Sleep(time.Second)
		for key, isUnknown := range map[string]bool{"a": true, "b": false} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err := table.Mutate(ctx, newSet(key, "1"))
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			if isUnknown {
				require.ErrorIs(t, err, ErrOutcomeUnknown)
			} else {
				require.NotErrorIs(t, err, ErrOutcomeUnknown)
			}
		}
	})
}

func TestBatchKeepsRowOrderAndReportsEachRowThroughFailover(t *testing.T) {
	runWithCluster(t, formatKeys(40, 50), func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := formatKeys(2000, 1)
		mutations := []*Mutation{NewMutation(nil).DeleteRow(), NewMutation([]byte("a")).Set("missing", "q", nil)}
		for _, suffix := range []string{"1", "2", "3"} {
			for _, key := range keys {
				mutations = append(mutations, NewMutation([]byte(key)).Append("f", "q", []byte(suffix)))
			}
		}
		var recovery sync.WaitGroup
		var once sync.Once
		cluster.interceptOnce(rpc.MethodMutate, func(_ uint64, serve func() ([]byte, error)) ([]byte, error) {
			once.Do(func() {
				cluster.fabric.Isolate("server-2")
				recovery.Go(func() { cluster.recoverServer(2) })
			})
			return serve()
		})
		results, err := table.MutateBatch(t.Context(), mutations)
		recovery.Wait()
		require.ErrorContains(t, err, "2 of 6002 mutations failed")
		require.ErrorIs(t, results[0].Err, ErrInvalid)
		require.ErrorIs(t, results[1].Err, ErrNotFound)
		for index, result := range results[2:] {
			require.NoError(t, result.Err)
			require.Equal(t, "123"[:index/len(keys)+1], string(result.Cells[0].Value))
		}
		require.Less(t, cluster.getRequestCount(rpc.MethodMutateBatch), 20)
	})
}

func TestMultiGetKeepsOrderAcrossRedirectsAndReplyLimit(t *testing.T) {
	runWithCluster(t, []string{"5"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := [][]byte{[]byte("absent")}
		for index := 9; index >= 0; index-- {
			key := fmt.Append(nil, index)
			keys = append(keys, key)
			_, err := table.Mutate(t.Context(), NewMutation(key).Set("f", "q", bytes.Repeat(key, 1<<20)))
			require.NoError(t, err)
		}
		cluster.assignRange("5", "", 1, pb.RouteCause_ROUTE_CAUSE_MOVE)
		rows, err := table.MultiGet(t.Context(), keys, nil)
		require.NoError(t, err)
		require.False(t, rows[0].Exists())
		for index, key := range keys[1:] {
			require.Equal(t, 1<<20, bytes.Count(rows[index+1].GetValue("f", "q"), key))
		}
	})
}

func TestDeleteRangeRetryAfterMergeNeitherSkipsNorRepeats(t *testing.T) {
	runWithCluster(t, []string{"c", "e"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("a", "b", "c", "d", "e", "f")
		cluster.dropNextReply(rpc.MethodDeleteRange, func() {
			cluster.assignRange("", "e", 2, pb.RouteCause_ROUTE_CAUSE_MERGE)
			cluster.putRows("b2")
		})
		require.NoError(t, table.DeleteRange(t.Context(), Range{Start: []byte("b"), End: []byte("f")}))
		require.Equal(t, []string{"a", "b2", "f"}, scanKeys(t, table, Range{}, ScanOptions{}, nil))
		require.NoError(t, table.DeleteRange(t.Context(), Range{}))
		require.Empty(t, scanKeys(t, table, Range{}, ScanOptions{}, nil))
	})
}

func TestDeleteRangeVisitsRegionsConcurrently(t *testing.T) {
	const regionCount = 500
	runWithCluster(t, formatKeys(regionCount-1, 2), func(t *testing.T, cluster *fakeCluster, table *Table) {
		keys := formatKeys(2*regionCount-1, 1)
		cluster.putRows(keys...)
		start := time.Now()
		require.NoError(t, table.DeleteRange(t.Context(), Range{Start: []byte(keys[2]), End: []byte(keys[len(keys)-1])}))
		require.Less(t, time.Since(start), 10*time.Millisecond, "virtual time; a round trip takes at least 0.2 ms")
		require.Equal(t, regionCount-1, cluster.getRequestCount(rpc.MethodDeleteRange))
		require.Equal(t, []string{keys[0], keys[1], keys[len(keys)-1]}, scanKeys(t, table, Range{}, ScanOptions{}, nil))
	})
}

func TestDeleteRangeDoesNotDivideRegionAtStaleBoundary(t *testing.T) {
	runWithCluster(t, []string{"b", "c", "d", "e", "f"}, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.putRows("a", "b", "c", "d", "e", "f")
		requireValue(t, table, "a", "a")
		// Server 2 owned both "b" and "f", so it redirects neither.
		cluster.assignRange("b", "", 2, pb.RouteCause_ROUTE_CAUSE_MERGE)
		require.NoError(t, table.DeleteRange(t.Context(), Range{}))
		require.Equal(t, 2, cluster.getRequestCount(rpc.MethodDeleteRange))
		require.Empty(t, scanKeys(t, table, Range{}, ScanOptions{}, nil))
	})
}
