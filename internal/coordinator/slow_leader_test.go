package coordinator_test

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

var allCoordinators = []string{"coordinator-1", "coordinator-2", "coordinator-3"}

func getFastCommitLatency(string) time.Duration { return time.Millisecond }

func (f *fixture) listServerNames() []string { return slices.Sorted(maps.Keys(f.Servers)) }

// countHandovers calls onLeader for the present leader and for each later one within duration.
func (f *fixture) countHandovers(duration time.Duration, onLeader func(name string)) (count int) {
	leader := f.ListLeaders()[0]
	onLeader(leader)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		if current := f.ListLeaders()[0]; current != leader {
			leader, count = current, count+1
			onLeader(leader)
		}
	}
	return count
}

// stallRepeatedly models a coordinator that is stopped for half of every 200 ms: its traffic waits for the end of the stall.
func (f *fixture) stallRepeatedly(name string, servers []string) {
	const step, stepCount = 10 * time.Millisecond, 20
	for index := 0; clock.Sleep(f.t.Context(), step); index = (index + 1) % stepCount {
		f.DelayLinks(name, servers, step*time.Duration(max(0, stepCount/2-index)))
	}
}

// requireFailoverWithin kills a server with regions.
func (f *fixture) requireFailoverWithin(owner string, timeout time.Duration) {
	startTime := time.Now()
	f.KillServer(owner)
	f.requireRows()
	require.Less(f.t, time.Since(startTime), timeout)
}

// See journal/bug-H2202-slow-links-stop-failover.md.
func TestSlowLeaderHandsOverToTheFastestCoordinator(t *testing.T) {
	for name, slowDown := range map[string]func(f *fixture, name string, hasSlowDisks *atomic.Bool){
		"links": func(f *fixture, name string, _ *atomic.Bool) {
			f.DelayLinks(name, f.listServerNames(), 1100*time.Millisecond)
		},
		"some links": func(f *fixture, name string, _ *atomic.Bool) {
			f.DelayLinks(name, f.listServerNames()[:3], 1100*time.Millisecond)
		},
		"processor": func(f *fixture, name string, _ *atomic.Bool) {
			go f.stallRepeatedly(name, f.listServerNames())
		},
		"disk": func(_ *fixture, _ string, hasSlowDisks *atomic.Bool) { hasSlowDisks.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			var hasSlowDisks atomic.Bool
			options := memcluster.Options{ServerCount: 5, GetCommitLatency: func(name string) time.Duration {
				if hasSlowDisks.Load() && name != "coordinator-3" {
					return 200 * time.Millisecond
				}
				return time.Millisecond
			}}
			runCluster(t, options, 5, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				slowDown(f, "coordinator-1", &hasSlowDisks)
				slowDown(f, "coordinator-2", &hasSlowDisks)
				require.Equal(t, 1, f.countHandovers(20*time.Second, func(string) {}))
				require.Equal(t, []string{"coordinator-3"}, f.ListLeaders())
				f.requireFailoverWithin(f.listRegions()[0].Server, 10*time.Second)
			})
		})
	}
}

func TestLeaderKeepsItsRoleUnlessAnotherIsMuchFaster(t *testing.T) {
	delayAll := func(f *fixture, servers []string, delay time.Duration) {
		for _, name := range allCoordinators {
			f.DelayLinks(name, servers, delay)
		}
	}
	for name, slowDown := range map[string]func(*fixture){
		"healthy":         func(*fixture) {},
		"all slow":        func(f *fixture) { delayAll(f, f.listServerNames(), 100*time.Millisecond) },
		"slow servers":    func(f *fixture) { delayAll(f, f.listServerNames()[:3], 100*time.Millisecond) },
		"slightly slower": func(f *fixture) { f.DelayLinks("coordinator-1", f.listServerNames(), 5*time.Millisecond) },
		"one slow link":   func(f *fixture) { f.DelayLinks("coordinator-1", []string{"server-1"}, 100*time.Millisecond) },
		"all throttled": func(f *fixture) {
			for _, name := range allCoordinators {
				go f.stallRepeatedly(name, f.listServerNames())
				time.Sleep(70 * time.Millisecond)
			}
		},
		"each slow for others": func(f *fixture) {
			for index, name := range allCoordinators {
				f.DelayLinks(name, f.listServerNames()[index:index+2], 100*time.Millisecond)
			}
		},
		"one stall": func(f *fixture) {
			names := f.listServerNames()
			f.DelayLinks("coordinator-1", names, 500*time.Millisecond)
			time.AfterFunc(1500*time.Millisecond, func() { f.DelayLinks("coordinator-1", names, 0) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 5, GetCommitLatency: getFastCommitLatency}, 0, func(t *testing.T, f *fixture) {
				slowDown(f)
				require.Zero(t, f.countHandovers(30*time.Second, func(string) {}))
			})
		})
	}
}

// A coordinator that is slow only while it leads looks fast as a follower.
func TestLoadOfTheRoleEndsInFewHandovers(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5, GetCommitLatency: getFastCommitLatency}, 0, func(t *testing.T, f *fixture) {
		delayLeader := func(delay time.Duration) func(string) {
			return func(leader string) {
				for _, name := range allCoordinators {
					f.DelayLinks(name, f.listServerNames(), 0)
				}
				f.DelayLinks(leader, f.listServerNames(), delay)
			}
		}
		require.Equal(t, len(allCoordinators)-1, f.countHandovers(time.Minute, delayLeader(50*time.Millisecond)))
		delayLeader(time.Second)(f.ListLeaders()[0])
		require.Equal(t, 1, f.countHandovers(15*time.Second, func(string) {}), "a former leader still replaces one that cannot recover a log")
	})
}

// The followers may run an earlier release, or the slow servers be too few for a handover.
func TestRecoveryOutlastsSlowLinksWithoutAHandover(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5, HasSupervisors: true}, 5, func(_ *testing.T, f *fixture) {
		f.writeFilesAndLog()
		owner := f.listRegions()[0].Server
		for _, name := range f.listServerNames() {
			f.Fabric.SetLinkDelay("coordinator-1", name, 2050*time.Millisecond, 2051*time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		f.requireFailoverWithin(owner, 30*time.Second)
	})
}
