package coordinator_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// latencyFault makes the server name slow toward hosts, and returns when ctx has ended.
type latencyFault func(ctx context.Context, f *fixture, name string, hosts []string)

var latencyFaults = map[string]latencyFault{
	"throttle": func(ctx context.Context, f *fixture, name string, hosts []string) { f.ThrottleLinks(ctx, name, hosts) },
	// A loss delays the stream by a retransmission timeout.
	"delay and loss": func(ctx context.Context, f *fixture, name string, hosts []string) {
		defer f.DelayLinks(name, hosts, 0)
		for clock.Sleep(ctx, 5*time.Millisecond) {
			delay := 30 * time.Millisecond
			if rand.IntN(100) < 3 {
				delay += 200 * time.Millisecond
			}
			f.DelayLinks(name, hosts, delay)
		}
	},
	"slow disk": func(ctx context.Context, f *fixture, name string, _ []string) {
		defer f.Disks[name].SetFault(nil)
		f.Disks[name].SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				clock.Sleep(ctx, 35*time.Millisecond)
			}
			return nil
		})
		<-ctx.Done()
	},
}

func runWithEachLatencyFault(t *testing.T, options memcluster.Options, test func(*testing.T, *fixture, latencyFault)) {
	for name, fault := range latencyFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options, 2*options.ServerCount, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				test(t, f, fault)
			})
		})
	}
}

func (f *fixture) injectLatency(fault latencyFault, names ...string) (removeLatency func()) {
	hosts := slices.Concat(slices.Collect(maps.Keys(f.Servers)), slices.Collect(maps.Keys(f.Coordinators)), []string{memcluster.ClientHost})
	ctx, cancel := context.WithCancel(f.t.Context())
	var faults sync.WaitGroup
	for _, name := range names {
		faults.Go(func() { fault(ctx, f, name, hosts) })
		time.Sleep(13 * time.Millisecond) // The servers stop at different times.
	}
	return func() {
		cancel()
		faults.Wait()
	}
}

func (f *fixture) listSlowServers() (names []string) {
	for _, status := range f.getStatus().Servers {
		if strings.HasPrefix(status.Impairment, "it is slow") {
			names = append(names, status.Server.Name)
		}
	}
	return names
}

func (f *fixture) countStoredFiles(name string) int {
	names, err := f.Disks[name].ListDirectory(memcluster.DataDirectory + "/files")
	require.NoError(f.t, err)
	return len(names)
}

func TestSlowServerLosesItsDutiesUntilItIsHealthy(t *testing.T) {
	runWithEachLatencyFault(t, memcluster.Options{ServerCount: 6}, func(t *testing.T, f *fixture, fault latencyFault) {
		removeLatency, start := f.injectLatency(fault, "server-2"), time.Now()
		f.waitUntil("its regions are reassigned", func() bool { return f.getLeaderCounters().RecoveredRegionCount.Load() == 2 })
		t.Log("simulated time to the reassignment:", time.Since(start))
		require.Less(t, time.Since(start), 5*time.Second)
		f.requireRows()

		time.Sleep(2 * time.Second)
		fileCount := f.countStoredFiles("server-2")
		for round := range 8 {
			start = time.Now()
			f.writeRows(fmt.Sprint("round ", round))
			require.Less(t, time.Since(start), 15*time.Millisecond, "a log has a replica on the slow server")
			require.NoError(t, f.table.Flush(t.Context()))
			time.Sleep(6010 * time.Millisecond)
			require.LessOrEqual(t, f.countStoredFiles("server-2"), fileCount)
			require.Equal(t, []string{"server-2"}, f.listSlowServers())
			require.Zero(t, f.countRegionsByServer()["server-2"])
		}

		f.SetLeader("coordinator-2")
		removeLatency()
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"server-2"}, f.listSlowServers())
		f.waitUntil("it has regions again", func() bool { return f.countRegionsByServer()["server-2"] > 0 })
		require.Empty(t, f.listSlowServers())
		f.requireRows()
	})
}

// Until an owner's first inventory, its reports count the files of a new region as under-replicated.
func TestStaleReportDelaysNoEviction(t *testing.T) {
	for runIndex := range 5 { // The time of the next report is random.
		t.Run(fmt.Sprint(runIndex), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				f.getStatus() // It fetches the reports.
				f.DelayLinks("server-2", slices.Collect(maps.Keys(f.Coordinators)), 10*time.Millisecond)
				time.Sleep(2 * time.Second) // Two comparisons take longer.
				require.Equal(t, []string{"server-2"}, f.listSlowServers())
			})
		})
	}
}

func (f *fixture) requireNoEviction(fault latencyFault, names ...string) {
	defer f.injectLatency(fault, names...)()
	time.Sleep(30 * time.Second)
	require.Empty(f.t, f.listSlowServers())
	f.requireRows()
}

func TestClusterThatIsSlowEverywhereEvictsNobody(t *testing.T) {
	runWithEachLatencyFault(t, memcluster.Options{ServerCount: 6}, func(_ *testing.T, f *fixture, fault latencyFault) {
		f.requireNoEviction(fault, slices.Collect(maps.Keys(f.Servers))...)
	})
}

func TestOneOfThreeMachinesIsNotEvicted(t *testing.T) {
	runWithEachLatencyFault(t, memcluster.Options{ServerCount: 3}, func(_ *testing.T, f *fixture, fault latencyFault) {
		f.requireNoEviction(fault, "server-2")
	})
}

func TestBusyServerIsNotSlow(t *testing.T) {
	useOneCore := func(config *server.Config) {
		if start := time.Now(); config.Record.Name == "server-2" {
			config.GetCPUTime = func() time.Duration { return time.Since(start) }
		}
	}
	runWithEachLatencyFault(t, memcluster.Options{ServerCount: 6, ConfigureServer: useOneCore}, func(_ *testing.T, f *fixture, fault latencyFault) {
		f.requireNoEviction(fault, "server-2")
	})
}

func TestBriefHighLatencyEvictsNoServer(t *testing.T) {
	runWithEachLatencyFault(t, memcluster.Options{ServerCount: 6}, func(t *testing.T, f *fixture, fault latencyFault) {
		for range 10 {
			removeLatency := f.injectLatency(fault, "server-2")
			time.Sleep(600 * time.Millisecond)
			removeLatency()
			time.Sleep(time.Second)
		}
		require.Empty(t, f.listSlowServers())
	})
}

func TestAtMostTwoOfFewMachinesAreEvicted(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 10}, 10, func(t *testing.T, f *fixture) {
		defer f.injectLatency(latencyFaults["slow disk"], "server-1", "server-2", "server-3", "server-4")()
		time.Sleep(time.Minute)
		require.Len(t, f.listSlowServers(), 2)
	})
}

func TestReplicasAvoidARelayedPeer(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		holders := f.listFileHolders(f.listRegions()[0])
		owner, peer := holders[0], holders[1]
		f.Fabric.Partition([]string{owner}, []string{peer})
		time.Sleep(time.Minute) // The calls that failed before the relay are forgotten.
		f.writeFilesAndLog()
		require.NoError(t, f.table.Compact(t.Context()))
		region := f.listRegions()[0]
		require.Equal(t, owner, region.Server)
		require.NotContains(t, f.listFileHolders(region), peer)

		state := &pb.LogState{}
		entry, err := metastore.GetEntry(t.Context(), f.Metastore, metastore.FormatKey("log/", region.Route.Incarnation))
		require.NoError(t, err)
		require.NoError(t, metastore.DecodeValue(entry, state))
		require.NotEmpty(t, state.OpenSegments)
		for _, segment := range state.OpenSegments {
			for _, replica := range segment.Replicas {
				require.NotEqual(t, peer, f.getCoordinator().GetCatalog().GetServer(replica.ServerId).Name)
			}
		}
	})
}

func TestSlowServerGivesUpItsRegionsWhileItHasTheLastCopies(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 7}, 14, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		holders := f.listFileHolders(f.listRegions()[0])
		f.KillServer(holders[0])
		f.KillServer(holders[1])
		time.Sleep(time.Second)
		defer f.injectLatency(latencyFaults["slow disk"], holders[2])()
		time.Sleep(10 * time.Second)
		require.Equal(t, holders[2:], f.listSlowServers())
		require.Zero(t, f.countRegionsByServer()[holders[2]])
		f.requireRows()

		f.waitUntil("the files are repaired", func() bool {
			current := f.listFileHolders(f.listRegions()[0])
			return len(current) == 3 && !slices.Contains(current, holders[0]) && !slices.Contains(current, holders[1]) && f.getStatus().UnderReplicatedCount == 0
		})
		f.KillServer(holders[2])
		f.requireRows()
	})
}

func TestServerThatIsSlowOnlyUnderLoadStaysEvicted(t *testing.T) {
	var cluster atomic.Pointer[fixture]
	var isShortOfCycles atomic.Bool
	coordinators := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	configureLoad := func(config *server.Config) {
		startTime := time.Now()
		config.GetCPUTime = func() time.Duration { return time.Since(startTime) / 4 }
		config.GenerateLoad = func(_ float64, duration time.Duration) {
			if isShortOfCycles.Load() {
				cluster.Load().DelayLinks(config.Record.Name, coordinators, 15*time.Millisecond)
				time.Sleep(duration)
				cluster.Load().DelayLinks(config.Record.Name, coordinators, 0)
			}
		}
	}
	runCluster(t, memcluster.Options{ServerCount: 6, ConfigureServer: configureLoad}, 12, func(t *testing.T, f *fixture) {
		cluster.Store(f)
		evictServer := func() {
			defer f.injectLatency(latencyFaults["slow disk"], "server-2")()
			f.waitUntil("it is evicted", func() bool { return len(f.listSlowServers()) > 0 })
		}
		isShortOfCycles.Store(true)
		evictServer()
		time.Sleep(time.Minute)
		require.Equal(t, []string{"server-2"}, f.listSlowServers())
		isShortOfCycles.Store(false)
		time.Sleep(25 * time.Second)
		require.Empty(t, f.listSlowServers())

		evictServer()
		time.Sleep(70 * time.Second)
		require.Equal(t, []string{"server-2"}, f.listSlowServers(), "a relapse")
		time.Sleep(20 * time.Second)
		require.Empty(t, f.listSlowServers())
	})
}
