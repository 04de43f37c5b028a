package coordinator_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// newPauseFault pauses a server for pauseDuration after each runDuration. It affects only the
// coordinators' links, because a real server's silence timeout grows beyond its pauses.
func newPauseFault(pauseDuration, runDuration time.Duration) latencyFault {
	const step = 5 * time.Millisecond
	return func(ctx context.Context, f *fixture, name string, _ []string) {
		for coordinators := slices.Collect(maps.Keys(f.Coordinators)); ctx.Err() == nil; clock.Sleep(ctx, runDuration) {
			for delay := pauseDuration; delay > 0; delay -= step {
				f.DelayLinks(name, coordinators, delay)
				clock.Sleep(ctx, step)
			}
			f.DelayLinks(name, coordinators, 0)
		}
	}
}

func newLinkFault(delay time.Duration) latencyFault {
	return func(ctx context.Context, f *fixture, name string, _ []string) {
		coordinators := slices.Collect(maps.Keys(f.Coordinators))
		defer f.DelayLinks(name, coordinators, 0)
		f.DelayLinks(name, coordinators, delay)
		<-ctx.Done()
	}
}

func newDiskFault(delayedOperation memfs.Operation, pathPart string, delay time.Duration) latencyFault {
	return func(ctx context.Context, f *fixture, name string, _ []string) {
		defer f.Disks[name].SetFault(nil)
		f.Disks[name].SetFault(func(operation memfs.Operation, path string) error {
			if operation == delayedOperation && strings.Contains(path, pathPart) {
				clock.Sleep(ctx, delay)
			}
			return nil
		})
		<-ctx.Done()
	}
}

// isEvicted needs no report, so a slow server does not delay it.
func (f *fixture) isEvicted(name string) bool {
	for _, server := range f.getCoordinator().GetCatalog().ListServers() {
		if server.Name == name {
			return server.IsDemoted()
		}
	}
	return false
}

// stallServer returns when the server has lost its regions and has registered again.
func (f *fixture) stallServer(name string) {
	fenceCount := f.getLeaderCounters().FenceCount.Load()
	f.Fabric.Isolate(name)
	f.waitUntil("it is fenced", func() bool { return f.getLeaderCounters().FenceCount.Load() > fenceCount })
	f.Fabric.Heal()
	time.Sleep(1500 * time.Millisecond)
}

func TestServerIsEvictedWhateverTheLengthOfItsDelays(t *testing.T) {
	const millisecond = time.Millisecond
	for name, testCase := range map[string]struct {
		fault       latencyFault
		maxDuration time.Duration
	}{
		"pauses of 150 of 300 ms":   {newPauseFault(150*millisecond, 150*millisecond), 3 * time.Second},
		"pauses of 400 of 600 ms":   {newPauseFault(400*millisecond, 200*millisecond), 3 * time.Second},
		"pauses of 400 of 900 ms":   {newPauseFault(400*millisecond, 500*millisecond), 5 * time.Second},
		"pauses of 800 of 1,200 ms": {newPauseFault(800*millisecond, 400*millisecond), 5 * time.Second},
		"pauses of 600 of 1,400 ms": {newPauseFault(600*millisecond, 800*millisecond), 8 * time.Second},
		"pauses of 1 of 2.2 s":      {newPauseFault(time.Second, 1200*millisecond), 9 * time.Second},
		"responses after 120 ms":    {newLinkFault(60 * millisecond), 900 * millisecond},
		"syncs of 2.5 s":            {newDiskFault(memfs.OperationSync, "", 2500*millisecond), 20 * time.Second},
		"reads of files of 0.5 s":   {newDiskFault(memfs.OperationRead, "/files/", 500*millisecond), 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				time.Sleep(12 * time.Second) // The servers list their copies.
				defer f.injectLatency(testCase.fault, "server-2")()
				time.Sleep(testCase.maxDuration)
				require.True(t, f.isEvicted("server-2"))
				f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
				f.requireRows()
			})
		})
	}
}

func TestRareDelaysEvictNoServer(t *testing.T) {
	for name, fault := range map[string]latencyFault{
		"pauses of 30 of 200 ms": newPauseFault(30*time.Millisecond, 170*time.Millisecond),
		"pauses of 0.4 of 3 s":   newPauseFault(400*time.Millisecond, 2600*time.Millisecond),
		"lost packets": func(ctx context.Context, f *fixture, name string, _ []string) {
			for coordinators := slices.Collect(maps.Keys(f.Coordinators)); clock.Sleep(ctx, 245*time.Millisecond); {
				f.DelayLinks(name, coordinators, 200*time.Millisecond)
				time.Sleep(7 * time.Millisecond)
				f.DelayLinks(name, coordinators, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				defer f.injectLatency(fault, "server-2")()
				time.Sleep(time.Minute)
				require.Zero(t, f.getLeaderCounters().FenceCount.Load())
			})
		})
	}
}

func TestStallsOfTheLeaderEvictNoServer(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for name := range f.Servers {
			go newPauseFault(150*time.Millisecond, 100*time.Millisecond)(ctx, f, name, nil)
		}
		time.Sleep(31 * time.Second)
		require.Zero(t, f.getLeaderCounters().FenceCount.Load())
	})
}

func TestMuchSlowerServerDisplacesTheFastestEvictedOne(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 10}, 20, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.injectLatency(newLinkFault(10*time.Millisecond), "server-1")()
		defer f.injectLatency(newLinkFault(13*time.Millisecond), "server-2")()
		time.Sleep(10 * time.Second)
		require.ElementsMatch(t, []string{"server-1", "server-2"}, f.listSlowServers())

		defer f.injectLatency(newLinkFault(140*time.Millisecond), "server-3")()
		time.Sleep(2500 * time.Millisecond)
		require.Zero(t, f.countRoutesOf("server-3"))
		time.Sleep(20 * time.Second)
		require.ElementsMatch(t, []string{"server-2", "server-3"}, f.listSlowServers())
		require.Zero(t, f.getLeaderCounters().MoveCount.Load(), "server-1 is still slow")
		f.requireRows()
	})
}

func TestServerThatStaysSlowAfterASilenceIsEvictedBeforeItsRegionsReturn(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.injectLatency(newPauseFault(400*time.Millisecond, 200*time.Millisecond), "server-2")()
		f.stallServer("server-2")
		time.Sleep(70 * time.Second)
		require.True(t, f.isEvicted("server-2"))
		require.EqualValues(t, 1, f.getLeaderCounters().FenceCount.Load())
	})
}

func TestServerThatIsFencedRepeatedlyGetsNoRegionsOfOthers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 60, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		owners := f.listOwners()
		f.stallServer("server-2")
		f.stallServer("server-2")
		removeLatency := f.injectLatency(newLinkFault(10*time.Millisecond), "server-2")
		f.KillServer("server-3")
		f.waitUntil("its regions are reassigned", func() bool { return f.countRoutesOf("server-3") == 0 })
		require.Zero(t, f.countRoutesOf("server-2"))
		removeLatency()
		time.Sleep(10 * time.Second)
		require.Equal(t, "server-2", f.listOwners()[slices.Index(owners, "server-2")])
		f.requireRows()
	})
}

func TestServerThatHasJustStalledIsEvictedAtOnceWithRegionsOfOthers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 60, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.injectLatency(newLinkFault(60*time.Millisecond), "server-2")()
		f.stallServer("server-2")
		time.Sleep(5 * time.Second)
		f.KillServer("server-3")
		f.waitUntil("it has regions", func() bool { return f.countRoutesOf("server-2") > 0 })
		time.Sleep(900 * time.Millisecond)
		require.True(t, f.isEvicted("server-2"))
	})
}

func TestDisplacedServerReplaysNoLog(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 7}, 140, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.injectLatency(newLinkFault(10*time.Millisecond), "server-1")()
		defer f.injectLatency(newLinkFault(13*time.Millisecond), "server-2")()
		time.Sleep(20 * time.Second) // The owners move their standbys to other servers.
		defer f.injectLatency(newLinkFault(140*time.Millisecond), "server-3")()
		f.waitUntil("it is evicted", func() bool { return f.countRoutesOf("server-3") == 0 })
		require.False(t, f.isEvicted("server-1"))
		f.KillServer("server-4") // It has reported no standbys of the regions that it has just received.
		f.waitUntil("its regions are reassigned", func() bool { return f.countRoutesOf("server-4") == 0 })
		require.Zero(t, f.countRoutesOf("server-1"))
		f.requireRows()
	})
}

func TestRegionsReturnWithinAMinuteAfterAnyNumberOfStalls(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 8, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		owners := f.listOwners()
		for range 12 {
			f.stallServer("server-2")
		}
		time.Sleep(time.Minute)
		require.Equal(t, owners, f.listOwners())
	})
}

func TestMoveToAnEvictedServerIsRefused(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
		removeLatency()
		time.Sleep(3 * time.Second)
		require.ErrorContains(t, f.table.MoveRegion(t.Context(), formatKey(0), "server-2"), `target server "server-2" is evicted: it is slow`)
	})
}
