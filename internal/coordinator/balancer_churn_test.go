package coordinator_test

import (
	"bytes"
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
