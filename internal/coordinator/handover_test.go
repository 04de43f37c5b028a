package coordinator_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

func countRoutePuts(txn *metastore.Txn) int {
	return len(slices.DeleteFunc(slices.Clone(txn.Puts), func(put *metastore.Entry) bool { return !strings.HasPrefix(put.Key, "route/") }))
}

func TestStoppingServerStallsFewRegionsAtATime(t *testing.T) {
	var isStopping atomic.Bool
	var stalledCount, routeCount atomic.Int64
	delayRoutes := func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if count := int64(countRoutePuts(txn)); count > 0 && isStopping.Load() {
			assert.LessOrEqual(t, stalledCount.Add(count), int64(3))
			defer stalledCount.Add(-count)
			routeCount.Add(count)
			time.Sleep(100 * time.Millisecond) // The leader has time to try to return regions.
		}
		return apply()
	}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: delayRoutes}, 4*40, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		regionCount := f.countRegionsByServer()["server-2"]
		isStopping.Store(true)
		require.NoError(t, f.StopServer("server-2"))
		f.requireRows()
		require.EqualValues(t, regionCount, routeCount.Load())
		require.Zero(t, f.getLeaderCounters().RecoveredRegionCount.Load())
	})
}

func TestHandoverWithSlowMovesReplaysNoLog(t *testing.T) {
	// The moves of the second case cannot end within the timeout.
	for regionCount, isComplete := range map[int]bool{130: true, 280: false} {
		t.Run(fmt.Sprint(regionCount), func(t *testing.T) {
			var isStopping atomic.Bool
			delayRoutes := func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
				if countRoutePuts(txn) > 0 && isStopping.Load() {
					time.Sleep(300 * time.Millisecond)
				}
				return apply()
			}
			replays := newReplayCounter()
			options := memcluster.Options{ServerCount: 4, Interceptor: delayRoutes, Logger: slog.New(replays)}
			runCluster(t, options, 4*regionCount, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				isStopping.Store(true)
				require.NoError(t, f.StopServer("server-2"))
				f.requireRows()
				require.Equal(t, isComplete, f.getLeaderCounters().RecoveredRegionCount.Load() == 0)
				require.Zero(t, replays.count.Load())
			})
		})
	}
}

func TestRegionsAreRecoveredAfterAHandoverThatCannotCommit(t *testing.T) {
	var isStopping atomic.Bool
	dropRoutes := func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if countRoutePuts(txn) > 0 && isStopping.Load() {
			return nil, context.DeadlineExceeded
		}
		return apply()
	}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: dropRoutes}, 4*8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		isStopping.Store(true)
		startTime := time.Now()
		require.NoError(t, f.StopServer("server-2"))
		require.Less(t, time.Since(startTime), 11*time.Second)
		isStopping.Store(false)
		f.requireRows()
		require.Zero(t, f.countRegionsByServer()["server-2"])
	})
}

// delayFlushes returns an interceptor that delays each commit of a single manifest while isSlow is set.
func delayFlushes(isSlow *atomic.Bool, delay time.Duration) memkv.Interceptor {
	return func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if isSlow.Load() && len(txn.Puts) == 1 && strings.HasPrefix(txn.Puts[0].Key, "manifest/") {
			time.Sleep(delay)
		}
		return apply()
	}
}

func TestFlushesForStandbysPauseWhileAReplicaRestarts(t *testing.T) {
	const serverCount, valueBytes = 4, 16 << 10
	var isSlow atomic.Bool
	runCluster(t, memcluster.Options{ServerCount: serverCount, Interceptor: delayFlushes(&isSlow, 500*time.Millisecond)}, serverCount*60, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		value := make([]byte, valueBytes)
		rand.Read(value)
		f.writeRows(string(value))
		time.Sleep(10 * time.Second)
		require.NoError(t, f.StopServer("server-2"))
		// The owners flush the regions whose standbys are lost, which takes them 10 s.
		isSlow.Store(true)
		f.StartServer("server-2")
		time.Sleep(6 * time.Second)
		f.KillServer("server-3")
		time.Sleep(2 * time.Second)
		f.StartServer("server-3")
		time.Sleep(time.Minute)
		require.Zero(t, f.sumServerCounters("regiondb_file_copied_bytes_total"))
	})
}
