package coordinator_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func (f *fixture) listOwners() (names []string) {
	for _, region := range f.listRegions() {
		names = append(names, region.Server)
	}
	return names
}

// waitForOwners returns the time until each region has its expected owner.
func (f *fixture) waitForOwners(expectedOwners []string) time.Duration {
	f.t.Helper()
	startTime := time.Now()
	f.waitUntil("the regions have returned", func() bool { return slices.Equal(expectedOwners, f.listOwners()) })
	return time.Since(startTime)
}

// listReplicaSets returns the sorted replica set of each region.
func (f *fixture) listReplicaSets() (sets [][]uint64) {
	for _, manifest := range f.listStoredManifests() {
		sets = append(sets, slices.Sorted(slices.Values(manifest.ReplicaServerIds)))
	}
	return sets
}

func TestRollingRestartKeepsOwnersAndReplicaSets(t *testing.T) {
	const serverCount, meanCount = 12, 24
	options := memcluster.Options{ServerCount: serverCount, Racks: []string{"a", "b", "c"}}
	runCluster(t, options, serverCount*meanCount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedOwners, expectedSets := f.listOwners(), f.listReplicaSets()
		for _, name := range slices.Sorted(maps.Keys(f.Disks))[:4] {
			require.NoError(t, f.StopServer(name))
			f.writeRows("without " + name)
			require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(f.countRegionsByServer()))), meanCount*3/2)
			f.StartServer(name)
			require.ErrorContains(t, f.client.CheckStop(t.Context(), "server-9"), " regions have yet to return to "+name)
			require.Less(t, f.waitForOwners(expectedOwners), 3*time.Second)
			require.NoError(t, f.client.WaitUntilStoppable(t.Context(), "server-9"))
		}
		f.requireRows()
		require.Equal(t, expectedSets, f.listReplicaSets())
	})
}

func TestNothingMovesWhileARackIsExpectedBack(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 8, Racks: []string{"a", "b", "c", "d"}}, 64, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedOwners, expectedSets, rack := f.listOwners(), f.listReplicaSets(), f.ListRackServers("b")
		f.killServers(rack)
		f.writeRows("during the outage")
		time.Sleep(25 * time.Second)
		require.Zero(t, f.getLeaderCounters().MoveCount.Load())
		f.startServers(rack)
		require.Less(t, f.waitForOwners(expectedOwners), 3*time.Second)
		time.Sleep(time.Minute)
		require.EqualValues(t, 16, f.getLeaderCounters().MoveCount.Load())
		require.Equal(t, expectedSets, f.listReplicaSets())
		f.requireRows()
	})
}

func TestReturnHasOneStreamForEachOwnerWithinItsLimits(t *testing.T) {
	for serverCount, expectedStreamCount := range map[int]int64{4: 3, 6: 5, 16: 8} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			var isHeld atomic.Bool
			var heldCount atomic.Int64
			holdMoves := func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
				if isHeld.Load() && slices.ContainsFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, "route/") }) {
					heldCount.Add(1)
					time.Sleep(200 * time.Millisecond)
				}
				return apply()
			}
			runCluster(t, memcluster.Options{ServerCount: serverCount, Interceptor: holdMoves}, 768, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				expectedOwners := f.listOwners()
				require.NoError(t, f.StopServer("server-2"))
				time.Sleep(2 * time.Second)
				isHeld.Store(true)
				f.StartServer("server-2")
				for heldCount.Load() == 0 {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
				isHeld.Store(false)
				require.Equal(t, expectedStreamCount, heldCount.Load())
				require.Less(t, f.waitForOwners(expectedOwners), 3*time.Second)
				f.requireRows()
			})
		})
	}
}

func TestFlappingServerWaitsLongerEachTime(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedOwners := f.listOwners()
		interruptServer := func() time.Duration {
			f.Fabric.Isolate("server-2")
			f.waitUntil("its regions have other owners", func() bool { return !slices.Contains(f.listOwners(), "server-2") })
			f.Fabric.Heal()
			return f.waitForOwners(expectedOwners)
		}
		var delays []time.Duration
		for range 8 {
			delays = append(delays, interruptServer())
		}
		require.Less(t, delays[0], 4*time.Second, "%v", delays)
		require.Greater(t, delays[6], 16*time.Second, "%v", delays)
		require.Greater(t, delays[7], 32*time.Second, "%v", delays)
		f.Fabric.Isolate("server-2")
		time.Sleep(10 * time.Second)
		f.Fabric.Heal()
		time.Sleep(30 * time.Second)
		require.ErrorContains(t, f.client.CheckStop(t.Context(), "server-1"), " regions have yet to return to server-2")
		time.Sleep(11 * time.Minute)
		require.Less(t, interruptServer(), 4*time.Second)
		f.requireRows()
	})
}

func TestMoveChangesThePreferredOwner(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedOwners := f.listOwners()
		formerOwner := expectedOwners[0]
		expectedOwners[0] = expectedOwners[1]
		require.NoError(t, f.table.MoveRegion(t.Context(), formatKey(0), expectedOwners[0]))
		// The next leader does not know of the operator's move.
		f.SetLeader("coordinator-2")
		for _, name := range []string{formerOwner, expectedOwners[0]} {
			require.NoError(t, f.StopServer(name))
			f.StartServer(name)
			time.Sleep(3 * time.Second)
			require.Equal(t, expectedOwners, f.listOwners())
		}
	})
}

func TestRegionReturnsPromptlyAfterARequestedMove(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		require.NoError(t, f.table.MoveRegion(t.Context(), formatKey(0), ""))
		expectedOwners := f.listOwners()
		require.NoError(t, f.StopServer(expectedOwners[0]))
		f.StartServer(expectedOwners[0])
		require.Less(t, f.waitForOwners(expectedOwners), 3*time.Second)
	})
}

// flushRandomValues adds fileCount files to each region, and returns the size of their values.
func (f *fixture) flushRandomValues(fileCount, valueBytes int) (tableBytes int) {
	for round := range fileCount {
		for index := range f.keyCount {
			value := make([]byte, valueBytes)
			rand.Read(value)
			_, err := f.table.Mutate(f.t.Context(), client.NewMutation(fmt.Appendf(formatKey(index), "-%d", round)).Set(family, "q", value))
			require.NoError(f.t, err)
		}
		require.NoError(f.t, f.table.Flush(f.t.Context()))
	}
	return fileCount * f.keyCount * valueBytes
}

func (f *fixture) sumServerCounters(counterName string) (sum float64) {
	for name := range f.Disks {
		counters, err := f.client.GetServerCounters(f.t.Context(), name+memcluster.ClientPort)
		require.NoError(f.t, err)
		sum += counters[counterName]
	}
	return sum
}

func TestReturningServerReceivesOnlyTheFlushesThatItMissed(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		tableBytes := f.flushRandomValues(3, 8<<10) // One more file makes a compaction of each whole region due.
		expectedOwners := f.listOwners()
		require.NoError(t, f.StopServer("server-2"))
		f.writeRows("missed")
		require.NoError(t, f.table.Flush(t.Context()))
		time.Sleep(15 * time.Second)
		f.StartServer("server-2")
		f.waitForOwners(expectedOwners)
		time.Sleep(10 * time.Second)
		copiedBytes := f.sumServerCounters("regiondb_file_copied_bytes_total")
		require.Positive(t, copiedBytes)
		require.Less(t, copiedBytes, float64(tableBytes/100))
		require.GreaterOrEqual(t, f.sumServerCounters("regiondb_compactions_total"), 8.0)
	})
}

func TestRestartCopiesNoOutputOfARunningCompaction(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{CompactionPaused: true}))
		f.flushRandomValues(4, 2<<20*4/f.keyCount)
		// Reads make the servers pace the compactions, which then take a second each.
		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		reader.Go(func() {
			for index := 0; clock.Sleep(ctx, 5*time.Millisecond); index++ {
				_, _ = f.table.Get(ctx, formatKey(index%f.keyCount), nil)
			}
		})
		time.Sleep(time.Second)
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{}))
		require.NoError(t, f.StopServer("server-2"))
		f.StartServer("server-2")
		time.Sleep(20 * time.Second)
		cancel()
		reader.Wait()
		require.Zero(t, f.sumServerCounters("regiondb_file_copied_bytes_total"))
		require.GreaterOrEqual(t, f.sumServerCounters("regiondb_compactions_total"), 4.0)
	})
}
