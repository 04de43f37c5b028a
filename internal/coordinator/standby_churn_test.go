package coordinator_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// replayCounter is a log handler that counts the regions that were recovered without a standby.
type replayCounter struct {
	slog.Handler
	count atomic.Int64
}

func newReplayCounter() *replayCounter { return &replayCounter{Handler: slog.DiscardHandler} }

func (c *replayCounter) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (c *replayCounter) WithAttrs([]slog.Attr) slog.Handler { return c }

func (c *replayCounter) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "recovered region" {
		c.count.Add(1)
	}
	return nil
}

// startWrites writes to each region twice a second, so that a new feed needs a flush.
func (f *fixture) startWrites() (stopWrites func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	writers.Go(func() {
		for clock.Sleep(ctx, 500*time.Millisecond) {
			var mutations []*client.Mutation
			for index := 0; index < f.keyCount; index += keysPerRegion {
				mutations = append(mutations, client.NewMutation(formatKey(index)).Set(family, "counter", []byte("value")))
			}
			writers.Go(func() {
				_, err := f.table.MutateBatch(f.t.Context(), mutations)
				assert.NoError(f.t, err)
			})
		}
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

// killOwner kills name, and returns the number of its regions when they are open again.
func (f *fixture) killOwner(name string) (regionCount int) {
	regionCount = f.countRoutesOf(name)
	f.KillServer(name)
	f.requireRows()
	return regionCount
}

func TestChangeOfHoldersLeavesEveryRegionAStandby(t *testing.T) {
	changes := map[string]func(*fixture){
		"readmission": func(f *fixture) {
			removeLatency := f.injectLatency(latencyFaults["throttle"], "server-2")
			f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-2") == 0 })
			removeLatency()
			f.waitUntil("it is healthy", func() bool { return len(f.listSlowServers()) == 0 })
		},
		"return": func(f *fixture) {
			f.killOwner("server-2")
			time.Sleep(10 * time.Second)
			f.StartServer("server-2")
		},
	}
	for name, changeHolders := range changes {
		for _, delay := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 11 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(name, " ", delay, " before a crash"), func(t *testing.T) {
				replays := newReplayCounter()
				runCluster(t, memcluster.Options{ServerCount: 6, HasSupervisors: true, Logger: slog.New(replays)}, 60, func(t *testing.T, f *fixture) {
					f.writeFilesAndLog()
					defer f.startWrites()()
					changeHolders(f)
					time.Sleep(delay)
					replays.count.Store(0)
					require.GreaterOrEqual(t, f.killOwner("server-3"), 10)
					require.Zero(t, replays.count.Load())
				})
			})
		}
	}
}

// The flushes for the new feeds take longer than a standby outlives its feed.
func TestStandbysStayUntilTheirRegionsAreFlushed(t *testing.T) {
	var isSlow atomic.Bool
	replays := newReplayCounter()
	options := memcluster.Options{ServerCount: 6, HasSupervisors: true, Logger: slog.New(replays), Interceptor: delayFlushes(&isSlow, 2*time.Second)}
	runCluster(t, options, 6*40, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		// The files that server-2 misses are smaller than these, so it becomes a successor again.
		value := make([]byte, 4<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		f.writeRows(string(value))
		require.NoError(t, f.table.Flush(t.Context()))
		defer f.startWrites()()
		f.killOwner("server-2")
		time.Sleep(10 * time.Second)
		isSlow.Store(true)
		f.StartServer("server-2")
		time.Sleep(11 * time.Second)
		replays.count.Store(0)
		f.killOwner("server-3")
		require.Zero(t, replays.count.Load())
	})
}

// evictHolders makes both other holders of the first region slow, and returns its owner.
func (f *fixture) evictHolders() (owner string) {
	region := f.listRegions()[0]
	for _, name := range f.listFileHolders(region) {
		if name != region.Server {
			f.t.Cleanup(f.injectLatency(latencyFaults["throttle"], name))
			f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf(name) == 0 })
		}
	}
	return region.Server
}

func TestRegionWithTwoSlowHoldersHasAStandbyOnAnotherServer(t *testing.T) {
	for name, isClean := range map[string]bool{"crash": false, "clean stop": true} {
		t.Run(name, func(t *testing.T) {
			replays := newReplayCounter()
			runCluster(t, memcluster.Options{ServerCount: 8, HasSupervisors: true, Logger: slog.New(replays)}, 48, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				defer f.startWrites()()
				owner := f.evictHolders()
				time.Sleep(4 * time.Second) // A report follows the new standbys, within the grace period of repair.
				replays.count.Store(0)
				recoveredCount := f.getLeaderCounters().RecoveredRegionCount.Load()
				if isClean {
					require.NoError(t, f.StopServer(owner))
					f.requireRows()
					require.Equal(t, recoveredCount, f.getLeaderCounters().RecoveredRegionCount.Load())
				} else {
					f.killOwner(owner)
				}
				require.Zero(t, replays.count.Load())
			})
		})
	}
}

func TestSecondFailureRebuildsStandbysWithoutAwaitingARestart(t *testing.T) {
	replays := newReplayCounter()
	runCluster(t, memcluster.Options{ServerCount: 8, HasSupervisors: true, Logger: slog.New(replays)}, 48, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.startWrites()()
		defer f.injectLatency(latencyFaults["throttle"], "server-1")()
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf("server-1") == 0 })
		time.Sleep(2 * time.Second)
		inheritedKey := f.listRegions()[slices.Index(f.listOwners(), "server-2")].Route.StartKey
		f.killOwner("server-2")
		time.Sleep(4 * time.Second)
		replays.count.Store(0)
		f.killOwner(f.FindOwner(tableName, inheritedKey))
		require.Zero(t, replays.count.Load())
	})
}

// Every 1 to 5 s a machine becomes slow or a server crashes, and recovers three such steps later.
func TestRegionsKeepStandbysUnderChurn(t *testing.T) {
	const serverCount, regionCount, stepCount, faultStepCount = 20, 240, 40, 3
	replays := newReplayCounter()
	runCluster(t, memcluster.Options{ServerCount: serverCount, HasSupervisors: true, Logger: slog.New(replays)}, regionCount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.startWrites()()
		random := rand.New(rand.NewPCG(1, 1))
		healthyNames := slices.Sorted(maps.Keys(f.Servers))
		var endFaults []func()
		var sampleCount, followedCount int
		for step := range stepCount + faultStepCount {
			if step >= faultStepCount {
				endFaults[step-faultStepCount]()
			}
			for range 2 + random.IntN(9) {
				time.Sleep(500 * time.Millisecond)
				sampleCount += regionCount
				for name := range f.Servers {
					counters, err := f.client.GetServerCounters(t.Context(), name+memcluster.ClientPort)
					require.NoError(t, err)
					followedCount += int(counters["regiondb_regions_with_standby"])
				}
			}
			if step >= stepCount {
				continue
			}
			index := random.IntN(len(healthyNames))
			name := healthyNames[index]
			healthyNames = slices.Delete(healthyNames, index, index+1)
			endFault := func() { f.StartServer(name) }
			if step%2 == 0 {
				endFault = f.injectLatency(latencyFaults["throttle"], name)
			} else {
				f.KillServer(name)
			}
			endFaults = append(endFaults, func() { endFault(); healthyNames = append(healthyNames, name) })
		}
		f.requireRows()
		recoveredCount := f.getLeaderCounters().RecoveredRegionCount.Load()
		followedShare, replayedShare := float64(followedCount)/float64(sampleCount), float64(replays.count.Load())/float64(recoveredCount)
		t.Logf("followedShare=%.3f; %d of %d recovered regions had no standby", followedShare, replays.count.Load(), recoveredCount)
		require.Greater(t, followedShare, 0.96)
		require.Less(t, replayedShare, 0.1)
	})
}

func TestCleanStopRespectsTheLimitOfASuccessor(t *testing.T) {
	const serverCount, regionCount = 6, 6 * 60
	runCluster(t, memcluster.Options{ServerCount: serverCount}, regionCount, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		limit := placement.ComputeSuccessorLimit(regionCount, serverCount-1)
		for _, region := range f.listRegions() {
			if region.Server != "server-1" && region.Server != "server-2" && f.countRoutesOf("server-1") < limit-2 {
				require.NoError(t, f.table.MoveRegion(t.Context(), region.Route.StartKey, "server-1"))
			}
		}
		require.NoError(t, f.StopServer("server-2"))
		require.Equal(t, limit, f.countRoutesOf("server-1"))
		require.Zero(t, f.getLeaderCounters().RecoveredRegionCount.Load())
	})
}
