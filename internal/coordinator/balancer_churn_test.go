package coordinator_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestBalancerWorksBesideACrashLoop(t *testing.T) {
	for _, uptime := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(uptime.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4, HasSupervisors: true}, 40, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				restartServer := func(uptime time.Duration) {
					f.StartServer("server-6")
					time.Sleep(uptime)
					require.Zero(t, f.countRoutesOf("server-6"))
					f.KillServer("server-6")
					time.Sleep(500 * time.Millisecond)
				}
				for range 7 {
					restartServer(time.Second)
				}
				f.StartServer("server-5")
				for range 8 {
					restartServer(uptime)
				}
				require.GreaterOrEqual(t, f.countRoutesOf("server-5"), 6)
				f.requireRows()
			})
		})
	}
}

// countRangeOwners returns the number of servers that own a part of the keyCount keys from firstIndex.
func (f *fixture) countRangeOwners(firstIndex, keyCount int) int {
	isOwner := map[string]bool{}
	for _, region := range f.listRegions() {
		if route := region.Route; bytes.Compare(route.StartKey, formatKey(firstIndex+keyCount)) < 0 &&
			(len(route.EndKey) == 0 || bytes.Compare(route.EndKey, formatKey(firstIndex)) > 0) {
			isOwner[region.Server] = true
		}
	}
	return len(isOwner)
}

func TestEachHotRangeOfARegionIsSpread(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4}, 1, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				for _, firstIndex := range []int{10_000, 30_000, 50_000} {
					f.sendGets(22*time.Second, func(number int) []byte { return formatKey(firstIndex + number) })
					require.Equal(t, 4, f.countRangeOwners(firstIndex, 1000), "firstIndex=%d", firstIndex)
					time.Sleep(pause)
				}
			})
		})
	}
}

// The keys of 4 s overlap, so their owner does not report them as sequential.
func TestLoadThatMovesThroughTheKeysIsSplitRarely(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 1, func(t *testing.T, f *fixture) {
		for stepIndex := range 400 {
			f.sendGets(100*time.Millisecond, func(number int) []byte { return formatKey(100*stepIndex + 10*number) })
			time.Sleep(200 * time.Millisecond)
		}
		require.Contains(t, []uint64{1, 2, 3}, f.getLeaderCounters().SplitCount.Load())
	})
}

func TestOverfullSuccessorShedsRegionsUntilTheEvictedServersReturn(t *testing.T) {
	const serverCount, meanCount = 24, 48
	runCluster(t, memcluster.Options{ServerCount: serverCount, HasSupervisors: true}, serverCount*meanCount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		holders := f.listFileHolders(f.listRegions()[0])
		for _, region := range f.listRegions()[1:6] { // The counts are still even enough.
			require.NoError(t, f.table.MoveRegion(t.Context(), region.Route.StartKey, holders[0]))
		}
		expectedOwners, expectedSets := f.listOwners(), f.listReplicaSets()
		removeLatency := f.injectLatency(latencyFaults["throttle"], holders[1:]...)
		f.waitUntil("both are evicted", func() bool { return f.countRoutesOf(holders[1])+f.countRoutesOf(holders[2]) == 0 })
		crashedName := f.listFileHolders(f.listRegions()[2*serverCount])[1] // That is another copyset of the same owner.
		f.KillServer(crashedName)
		time.Sleep(6 * time.Second)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(f.countRegionsByServer()))), meanCount*147/100)
		moveCount := f.getLeaderCounters().MoveCount.Load()
		require.Greater(t, moveCount, uint64(5))
		time.Sleep(10 * time.Second)
		require.Equal(t, moveCount, f.getLeaderCounters().MoveCount.Load())
		for _, server := range f.getStatus().Servers {
			require.Zero(t, server.DisplacedRegionCount, "a stop would wait for the regions of %s", server.Server.Name)
		}
		removeLatency()
		f.StartServer(crashedName)
		f.waitForOwners(expectedOwners)
		require.Equal(t, expectedSets, f.listReplicaSets())
		f.requireRows()
	})
}

func TestHotServerIsRelievedWithoutCopiesWhileAHolderIsDown(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5, HasSupervisors: true}, 100, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		expectedSets, holders := f.listReplicaSets(), f.listFileHolders(f.listRegions()[0])
		var hotKeys [][]byte
		for index, region := range f.listRegions() {
			if region.Server == holders[0] {
				hotKeys = append(hotKeys, formatKey(index*keysPerRegion))
			}
		}
		f.KillServer(holders[1])
		f.sendGets(15*time.Second, func(number int) []byte { return hotKeys[number%len(hotKeys)] })
		keptCount, replicaSets := 0, f.listReplicaSets()
		for index, region := range f.listRegions() {
			if region.Server == holders[0] && region.RequestRate > 0 {
				keptCount++
			} else if slices.Contains(expectedSets[index], region.Route.ServerId) {
				require.Equal(t, expectedSets[index], replicaSets[index])
			}
		}
		require.Less(t, keptCount, len(hotKeys)/2)
		f.requireRows()
	})
}
