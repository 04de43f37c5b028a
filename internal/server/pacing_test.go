package server_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	pacedRowCount, pacedValueBytes = 64, 16 << 10
	pacedBytes                     = pacedRowCount * pacedValueBytes
	// pacedStepBytes is the charge of background.Budget.AcquireStep.
	pacedStepBytes = 256 << 10
	grantedMetric  = "background_bytes_total"
)

// startReads returns once the owner of key has noticed the gets, which last until the test ends.
func (f *fixture) startReads(key string) {
	var reads sync.WaitGroup
	f.t.Cleanup(reads.Wait)
	reads.Go(func() {
		for ctx := f.t.Context(); clock.Sleep(ctx, 100*time.Millisecond); {
			_, _ = f.table.Get(ctx, []byte(key), nil) // The last one is canceled.
		}
	})
	time.Sleep(time.Second)
}

// measureGrantedBytes returns what the background budget of a server has granted during run.
func (f *fixture) measureGrantedBytes(serverName string, run func()) int {
	initialBytes := f.getMetric(serverName, grantedMetric)
	run()
	return f.getMetric(serverName, grantedMetric) - initialBytes
}

func TestJobsArePacedOnlyBesideReads(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		owner, value := f.findOwner("row000"), strings.Repeat("v", pacedValueBytes)
		var mutations []*client.Mutation
		for index := range pacedRowCount {
			mutations = append(mutations, newPut(fmt.Sprintf("row%03d", index), value))
		}
		ingestRows := func() { f.ingestMutations(nil, mutations...) }
		require.Less(t, f.measureGrantedBytes(owner, ingestRows), pacedBytes/10)
		f.startReads("row000")
		require.Greater(t, f.measureGrantedBytes(owner, ingestRows), pacedBytes*9/10, "ingestion")
		f.putRows(pacedRowCount, value)
		require.Greater(t, f.measureGrantedBytes(owner, func() { require.NoError(t, f.table.Flush(t.Context())) }), pacedBytes*9/10, "flush")
		require.Greater(t, f.measureGrantedBytes(owner, func() { require.NoError(t, f.table.Compact(t.Context())) }), pacedBytes*9/10, "compaction")
	})
}

func TestUploadNeedsASlotOnlyBesideReads(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const limiterDelay = 3 * time.Second
		limiter, startTime := f.Servers[f.findOwner("a")].GetUploadLimiter(), time.Now()
		for limiter.TryAcquire() {
			time.AfterFunc(limiterDelay, limiter.Release)
		}
		f.ingestMutations(nil, newPut("a", "1"))
		require.Less(t, time.Since(startTime), time.Second)
		f.startReads("a")
		f.ingestMutations(nil, newPut("a", "2"))
		require.GreaterOrEqual(t, time.Since(startTime), limiterDelay)
	})
}

func TestBackupIsPaced(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.flushRandomRows("", pacedRowCount)
		initialBytes := f.sumMetric(grantedMetric)
		_, err := backup.Create(t.Context(), f.client, tableName, objectstore.Directory(t.TempDir()), backup.Options{})
		require.NoError(t, err)
		require.Greater(t, f.sumMetric(grantedMetric)-initialBytes, pacedBytes/2)
	})
}

func TestPreloadIsPaced(t *testing.T) {
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.BypassPageCache = true }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		mutations := make([]*client.Mutation, pacedBytes>>10)
		for index := range mutations {
			mutations[index] = newPut(formatFillKey(index), newRandomValue(1<<10))
		}
		require.Greater(t, f.measureGrantedBytes(f.findOwner("a"), func() {
			f.ingestMutations(nil, mutations...)
			time.Sleep(time.Second)
		}), pacedBytes/2)
	})
}

func TestScrubIsPaced(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.ingestMutations(nil, newPut("a", newRandomValue(pacedBytes)))
		require.Greater(t, f.measureGrantedBytes(f.findOwner("a"), func() { time.Sleep(time.Minute) }), pacedBytes/2)
	})
}

func TestFlushAfterAFailoverIsPaced(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		owner := f.findOwner("a")
		for _, name := range f.listServerNames() {
			if name != owner {
				require.NoError(t, f.table.SplitRegion(t.Context(), []byte(name)))
				require.NoError(t, f.table.MoveRegion(t.Context(), []byte(name), name))
				f.startReads(name)
			}
		}
		f.mutateRow(newPut("a", "v"))
		f.KillServer(owner)
		initialBytes := f.sumMetric(grantedMetric)
		f.waitUntil("the flush is charged", func() bool { return f.sumMetric(grantedMetric)-initialBytes >= pacedStepBytes })
	})
}
