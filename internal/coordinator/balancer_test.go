package coordinator_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestBalancerFillsNewServerAndThenRests(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 48, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.pauseBalancer()
		f.StartServer("server-4")
		time.Sleep(20 * time.Second)
		require.Zero(t, f.getLeaderCounters().MoveCount.Load())

		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{}))
		time.Sleep(time.Minute)
		require.Equal(t, map[string]int{"server-1": 12, "server-2": 12, "server-3": 12, "server-4": 12}, f.countRegionsByServer())
		require.Equal(t, uint64(12), f.getLeaderCounters().MoveCount.Load())
		f.requireRows()
	})
}

func TestBalancerSplitsLargeRegion(t *testing.T) {
	const splitBytes = 256 << 10
	runCluster(t, memcluster.Options{ServerCount: 3, SplitBytes: splitBytes}, 1, func(t *testing.T, f *fixture) {
		value := make([]byte, 3000)
		for index := range 220 {
			rand.Read(value)
			_, err := f.table.Mutate(t.Context(), client.NewMutation(formatKey(index)).Set(family, "q", value))
			require.NoError(t, err)
		}
		require.NoError(t, f.table.Flush(t.Context()))
		time.Sleep(time.Minute)
		regions := f.requireAllOpen()
		require.Len(t, regions, 4)
		for _, region := range regions {
			require.Less(t, region.Report.FileBytes, uint64(splitBytes))
		}
		require.Len(t, f.countRegionsByServer(), 3)
	})
}

func TestBalancerMergesEmptiedRegionsButNotUnusedOnes(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
		time.Sleep(3 * time.Minute)
		require.Len(t, f.requireAllOpen(), 8)

		f.writeFilesAndLog()
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{Start: formatKey(keysPerRegion), End: formatKey(6 * keysPerRegion)}))
		time.Sleep(3 * time.Minute)
		require.Len(t, f.requireAllOpen(), 3)
		var keys [][]byte
		for stored, err := range f.table.Scan(t.Context(), client.Range{}, client.ScanOptions{}) {
			require.NoError(t, err)
			keys = append(keys, stored.Key)
		}
		require.Len(t, keys, 3*keysPerRegion)
	})
}

// requireNoMoveOfEmptiedRegions empties the table, whose regions cannot merge.
func (f *fixture) requireNoMoveOfEmptiedRegions() {
	time.Sleep(time.Minute)
	counters := f.getLeaderCounters()
	moveCount := counters.MoveCount.Load()
	require.NoError(f.t, f.table.DeleteRange(f.t.Context(), client.Range{}))
	time.Sleep(3 * time.Minute)
	require.Zero(f.t, counters.MergeCount.Load())
	require.Equal(f.t, moveCount, counters.MoveCount.Load())
}

func TestBalancerMovesNoRegionForAMergeAfterADeclaration(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 6, func(t *testing.T, f *fixture) {
		const retention = 4 * time.Minute
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(retention)}))
		for index := range 6 { // Each region has another last record.
			time.Sleep(time.Second)
			require.NoError(t, f.putValue(index*keysPerRegion, "value"))
		}
		time.Sleep(time.Second)
		f.killServers([]string{"server-1", "server-2", "server-3"})
		f.startServers([]string{"server-2", "server-3", "server-4"})
		time.Sleep(30 * time.Second)
		require.NoError(t, f.declareGone(false, "server-1"))
		f.requireNoMoveOfEmptiedRegions()
		time.Sleep(retention + 2*time.Minute)
		require.Len(t, f.requireAllOpen(), 1)
	})
}

func (f *fixture) freezeExpiryOfRows() {
	f.setLimits(1, 24*time.Hour)
	f.writeFilesAndLog()
	time.Sleep(pb.TimeCheckpointInterval)
	names := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	for _, name := range names {
		f.KillCoordinator(name)
		f.GetClock(name).SetOffset(time.Hour)
	}
	for _, name := range names {
		f.StartCoordinator(name)
	}
	time.Sleep(time.Minute)
	require.True(f.t, f.getStatus().IsExpiryFrozen)
}

func TestBalancerMergesEmptiedRegionsWhileExpiryIsFrozen(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 6, func(t *testing.T, f *fixture) {
		f.freezeExpiryOfRows()
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
		time.Sleep(3 * time.Minute)
		require.Len(t, f.requireAllOpen(), 1)
	})
}

func TestBalancerMovesNoRegionWithRetainedChangesForAMergeDuringAFreeze(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 6, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(24 * time.Hour)}))
		f.freezeExpiryOfRows()
		f.requireNoMoveOfEmptiedRegions()
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		time.Sleep(3 * time.Minute)
		require.Len(t, f.requireAllOpen(), 1)
	})
}

func TestBalancerMergesRegionsWhoseUnflushedRowsExpired(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		keys := [][]byte{formatKey(0), formatKey(1), formatKey(2)}
		spec := client.TableSpec{Name: "expiring", Families: []client.Family{{Name: family, TTL: time.Minute}}, SplitKeys: keys[1:]}
		require.NoError(t, f.client.CreateTable(t.Context(), spec))
		for _, key := range keys {
			_, err := f.client.Table(spec.Name).Mutate(t.Context(), client.NewMutation(key).Set(family, "q", key))
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.Zero(t, f.getLeaderCounters().MergeCount.Load())
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 2, f.getLeaderCounters().MergeCount.Load())
	})
}

func TestBalancerSpreadsHotRange(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		var hotKeys [][]byte
		for index := range 600 {
			hotKeys = append(hotKeys, formatKey(index%keysPerRegion))
		}
		for range 600 {
			_, err := f.table.MultiGet(t.Context(), hotKeys, nil)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		for _, server := range f.getStatus().Servers {
			require.Less(t, server.RequestRate, 3600.0, "%s of 6,000 requests per second", server.Server.Name)
		}
		require.NotZero(t, f.getLeaderCounters().SplitCount.Load())
		f.requireRows()
	})
}

// sendGets sends 10,000 gets a second for duration.
func (f *fixture) sendGets(duration time.Duration, getKey func(number int) []byte) {
	var keys [][]byte
	for number := range 1000 {
		keys = append(keys, getKey(number))
	}
	for range duration / (100 * time.Millisecond) {
		_, err := f.table.MultiGet(f.t.Context(), keys, nil)
		require.NoError(f.t, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestOneSplitSpreadsANewTableOverAllServers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 12}, 1, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.sendGets(12*time.Second, formatKey)
		require.Len(t, f.countRegionsByServer(), 12)
		require.EqualValues(t, 1, f.getLeaderCounters().SplitCount.Load())
		f.requireRows()
	})
}

func TestMoveOfASmallPartCopiesOnlyItsRows(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{BalancerPaused: true, CompactionPaused: true}))
		value := make([]byte, 3000)
		for index := range 320 {
			rand.Read(value)
			_, err := f.table.Mutate(t.Context(), client.NewMutation(formatKey(index)).Set(family, "q", value))
			require.NoError(t, err)
		}
		for _, index := range []int{160, 80, 40} {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatKey(index)))
		}
		holders := f.listFileHolders(f.listRegions()[0])
		for name := range f.Servers {
			if !slices.Contains(holders, name) {
				require.NoError(t, f.table.MoveRegion(t.Context(), formatKey(0), name))
			}
		}
		manifests := f.listStoredManifests()
		moved := manifests[slices.IndexFunc(manifests, func(manifest *pb.Manifest) bool { return manifest.RegionId == f.listRegions()[0].Route.RegionId })]
		require.Len(t, moved.Files, 1)
		require.InEpsilon(t, 40*len(value), moved.Files[0].File.SizeBytes, 0.2)
	})
}

func TestRowThatSaturatesItsServerIsIsolatedAndNamed(t *testing.T) {
	var saturatedName atomic.Value
	reportSaturation := func(config *server.Config) {
		name, startTime := config.Record.Name, time.Now()
		config.GetCPUTime = func() time.Duration {
			if saturatedName.Load() != name {
				return 0
			}
			return time.Since(startTime) * time.Duration(processors.GetMaxCount())
		}
	}
	runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: reportSaturation}, 32, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		hotKey, owner := formatKey(1), f.listRegions()[0].Server
		saturatedName.Store(owner)
		f.sendGets(14*time.Second, func(int) []byte { return hotKey })
		require.Equal(t, 1, f.countRegionsByServer()[owner])
		isolated := f.listRegions()[1]
		require.Equal(t, []string{owner, string(hotKey), string(hotKey) + "\x00"}, []string{isolated.Server, string(isolated.Route.StartKey), string(isolated.Route.EndKey)})

		status, err := f.client.GetStatus(t.Context())
		require.NoError(t, err)
		require.Len(t, status.HotKeys, 1)
		require.InEpsilon(t, 10_000, status.HotKeys[0].RequestRate, 0.2)
		require.Equal(t, client.HotKey{Table: tableName, Key: hotKey, Server: owner, RequestRate: status.HotKeys[0].RequestRate}, status.HotKeys[0])
		f.requireRows()
	})
}

func TestBalancerIgnoresBurstThatHasEnded(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.pauseBalancer()
		time.Sleep(10 * time.Second)
		var hotKeys [][]byte
		for index := range 1000 {
			hotKeys = append(hotKeys, formatKey(index%keysPerRegion))
		}
		for range 100 {
			_, err := f.table.MultiGet(t.Context(), hotKeys, nil)
			require.NoError(t, err)
		}
		time.Sleep(4 * time.Second)
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{}))
		time.Sleep(time.Minute)
		counters := f.getLeaderCounters()
		require.Zero(t, counters.MoveCount.Load()+counters.SplitCount.Load())
	})
}

func TestBalancerDoesNotSplitAscendingKeys(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 1, func(t *testing.T, f *fixture) {
		for batchIndex := range 200 {
			var keys [][]byte
			for index := range 1000 {
				keys = append(keys, formatKey(batchIndex*1000+index))
			}
			_, err := f.table.MultiGet(t.Context(), keys, nil)
			require.NoError(t, err)
			time.Sleep(250 * time.Millisecond)
		}
		require.Zero(t, f.getLeaderCounters().SplitCount.Load())
	})
}

func TestDisksOfUnequalSizeFillEvenly(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 60, func(t *testing.T, f *fixture) {
		// An even share of the files and logs would fill the small disk.
		for _, disk := range f.Disks {
			disk.SetCapacity(240 << 20)
		}
		f.Disks["server-1"].SetCapacity(80 << 20)
		value := make([]byte, 12<<10)
		for round := range 10 {
			var mutations []*client.Mutation
			for index := range f.keyCount {
				rand.Read(value)
				mutations = append(mutations, client.NewMutation(formatKey(index)).Set(family, fmt.Sprint(round), bytes.Clone(value)))
			}
			_, err := f.table.MutateBatch(t.Context(), mutations)
			require.NoError(t, err)
			require.NoError(t, f.table.Flush(t.Context()))
			time.Sleep(20 * time.Second)
		}
		for _, server := range f.getStatus().Servers {
			require.Equal(t, pb.DiskState_DISK_STATE_NORMAL, server.Server.DiskState, "%s has %d bytes free", server.Server.Name, server.DiskFreeBytes)
		}
	})
}

func TestRestoredTableIsEvenOnAllServers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 12, func(t *testing.T, f *fixture) {
		f.createPinningSnapshot()
		f.startServers([]string{"server-4", "server-5", "server-6"})
		time.Sleep(30 * time.Second)
		require.NoError(t, f.client.Table("restored").RestoreSnapshot(t.Context(), snapshotName))
		time.Sleep(30 * time.Second)
		for _, name := range []string{tableName, "restored"} {
			regions, err := f.client.Table(name).ListRegions(t.Context())
			require.NoError(t, err)
			counts := map[string]int{}
			for _, region := range regions {
				counts[region.Server]++
			}
			require.Equal(t, slices.Repeat([]int{2}, 6), slices.Collect(maps.Values(counts)), name)
		}
	})
}

func TestRegionsOfTheFirstServersSpreadOverTheLaterOnes(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 160, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.startServers([]string{"server-4", "server-5", "server-6", "server-7", "server-8"})
		time.Sleep(2 * time.Minute)
		moveCount := f.getLeaderCounters().MoveCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, moveCount, f.getLeaderCounters().MoveCount.Load())

		// Its regions had only server-2 and server-3 as successors.
		previousCounts, successorCount := f.countRegionsByServer(), 0
		f.KillServer("server-1")
		time.Sleep(3 * time.Second)
		for name, count := range f.countRegionsByServer() {
			if count > previousCounts[name] {
				successorCount++
			}
		}
		require.GreaterOrEqual(t, successorCount, 4)
		f.requireRows()
	})
}
