package coordinator_test

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// Racks d, e and f have no coordinator.
var sixRacks = strings.Fields("a b c d e f")

// isolateServers cuts names off from all other nodes. The client still reaches them.
func (f *fixture) isolateServers(names ...string) {
	others := slices.Concat(slices.Collect(maps.Keys(f.Servers)), slices.Collect(maps.Keys(f.Coordinators)))
	f.Fabric.Partition(names, slices.DeleteFunc(others, func(name string) bool { return slices.Contains(names, name) }))
}

// startReads keeps the background budget of every server in force.
func (f *fixture) startReads() (stopReads func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var readers sync.WaitGroup
	readers.Go(func() {
		for index := 0; clock.Sleep(ctx, 2*time.Millisecond); index += keysPerRegion {
			readers.Go(func() {
				_, err := f.table.Get(f.t.Context(), formatKey(index%f.keyCount), nil)
				assert.NoError(f.t, err)
			})
		}
	})
	return func() {
		cancel()
		readers.Wait()
	}
}

func TestRackFailureSoonAfterAnEvictionFindsEveryStandby(t *testing.T) {
	replays := newReplayCounter()
	runCluster(t, memcluster.Options{ServerCount: 12, Racks: sixRacks, Logger: slog.New(replays)}, 12*24, func(t *testing.T, f *fixture) {
		f.Fabric.SetDelay(time.Millisecond, 1500*time.Microsecond)
		f.writeFilesAndLog()
		defer f.startWrites()()
		defer f.startReads()()
		time.Sleep(3 * time.Second)
		defer f.injectLatency(latencyFaults["throttle"], "server-3")()
		for f.getLeaderCounters().FenceCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(350 * time.Millisecond)
		f.isolateServers(f.ListRackServers("d")...)
		defer f.Fabric.Heal()
		time.Sleep(time.Second)
		f.requireRows()
		require.EqualValues(t, 3, f.getLeaderCounters().FenceCount.Load())
		require.Zero(t, replays.count.Load())
	})
}

func TestSimultaneousEvictionsReplayNoRegion(t *testing.T) {
	replays := newReplayCounter()
	runCluster(t, memcluster.Options{ServerCount: 8, Logger: slog.New(replays)}, 8*24, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		defer f.startWrites()()
		time.Sleep(3 * time.Second)
		defer f.injectLatency(latencyFaults["throttle"], "server-1")()
		time.Sleep(100 * time.Millisecond)
		defer f.injectLatency(latencyFaults["throttle"], "server-2")()
		f.waitUntil("their regions have moved", func() bool { return f.countRoutesOf("server-1")+f.countRoutesOf("server-2") == 0 })
		f.requireRows()
		require.Zero(t, replays.count.Load())
	})
}

func TestEvictionOfTheLastHealthyHolderWaitsForTheStandbys(t *testing.T) {
	var isSlow atomic.Bool
	options := memcluster.Options{ServerCount: 30, HasSupervisors: true, Interceptor: delayFlushes(&isSlow, 3*time.Second)}
	runCluster(t, options, 60, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		// The later files, which have other holders, are smaller than these.
		value := make([]byte, 4<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		f.writeRows(string(value))
		require.NoError(t, f.table.Flush(t.Context()))
		defer f.startWrites()()
		region := f.listRegions()[0]
		holders := slices.DeleteFunc(f.listFileHolders(region), func(name string) bool { return name == region.Server })
		defer f.injectLatency(latencyFaults["throttle"], holders[0])()
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf(holders[0]) == 0 })
		time.Sleep(6 * time.Second)
		isSlow.Store(true)
		f.killOwner(holders[1])
		defer f.injectLatency(latencyFaults["throttle"], region.Server)()
		f.waitUntil("it is demoted", func() bool { return slices.Contains(f.listSlowServers(), region.Server) })
		time.Sleep(time.Second)
		require.Equal(t, region.Server, f.FindOwner(tableName, region.Route.StartKey), "the flush for its standby has not ended")
		f.waitUntil("its regions have moved", func() bool { return f.countRoutesOf(region.Server) == 0 })
		f.requireRows()
	})
}

func TestRecoveryPromotesTheStandbysOfACrowdedSuccessor(t *testing.T) {
	const serverCount, regionCount = 6, 6 * 60
	replays := newReplayCounter()
	runCluster(t, memcluster.Options{ServerCount: serverCount, HasSupervisors: true, Logger: slog.New(replays)}, regionCount, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		limit := placement.ComputeSuccessorLimit(regionCount, serverCount-1)
		ownedCount := f.countRoutesOf("server-1")
		for _, region := range f.listRegions() {
			if region.Server != "server-1" && region.Server != "server-2" && ownedCount < limit {
				require.NoError(t, f.table.MoveRegion(t.Context(), region.Route.StartKey, "server-1"))
				ownedCount++
			}
		}
		f.writeFilesAndLog()
		time.Sleep(3 * time.Second)
		f.killOwner("server-2")
		require.Zero(t, replays.count.Load())
		require.Greater(t, f.countRoutesOf("server-1"), limit)
	})
}

// takeoverTimer is a log handler that keeps the longest time in which a successor has opened its regions.
type takeoverTimer struct {
	*replayCounter
	mutex       sync.Mutex
	maxDuration time.Duration
}

func (h *takeoverTimer) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h *takeoverTimer) Handle(_ context.Context, record slog.Record) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for attribute := range record.Attrs {
		if record.Message == "took over regions" && attribute.Key == "duration" {
			h.maxDuration = max(h.maxDuration, attribute.Value.Duration())
		}
	}
	return nil
}

func TestPromotionTakesOneRoundTrip(t *testing.T) {
	const roundTrip = 8 * time.Millisecond
	timer := &takeoverTimer{replayCounter: newReplayCounter()}
	runCluster(t, memcluster.Options{ServerCount: 24, HasSupervisors: true, Logger: slog.New(timer)}, 24*12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		time.Sleep(3 * time.Second)
		f.Fabric.SetDelay(roundTrip/2, roundTrip/2)
		f.writeRows("not in the standbys")
		f.killOwner("server-1")
		timer.mutex.Lock()
		defer timer.mutex.Unlock()
		require.Positive(t, timer.maxDuration)
		require.LessOrEqual(t, timer.maxDuration, roundTrip)
	})
}

func TestReturnOfARackDelaysNoRecovery(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 9, Racks: sixRacks[:3], HasSupervisors: true}, 27, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		time.Sleep(15 * time.Second)
		for _, name := range f.ListRackServers("c") {
			f.KillServer(name)
		}
		time.Sleep(5 * time.Second)
		for _, name := range f.ListRackServers("c") {
			f.SpawnServer(name)
		}
		for _, name := range f.ListRackServers("c") {
			require.NoError(t, f.AwaitServer(name))
		}
		startTime := time.Now()
		require.Positive(t, f.killOwner("server-1"))
		require.Less(t, time.Since(startTime), 700*time.Millisecond)
	})
}
