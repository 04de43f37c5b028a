package coordinator_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSilentMinorityIsFencedAtOnceAndAMajorityOnlyIfItLasts(t *testing.T) {
	for _, testCase := range []struct {
		silentCount        int
		duration           time.Duration
		expectedFenceCount uint64
	}{{5, 700 * time.Millisecond, 5}, {8, 700 * time.Millisecond, 0}, {8, 4 * time.Second, 8}} {
		t.Run(fmt.Sprint(testCase.silentCount, " for ", testCase.duration), func(t *testing.T) {
			// Racks keep the replicas of each log, which notice its owner's silence, outside the first five servers.
			racks := strings.Split("aaaaabbbcccc", "")
			runCluster(t, memcluster.Options{ServerCount: 12, Racks: racks}, 24, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				time.Sleep(5 * time.Second) // A new incarnation has the longest timeout.
				for index := range testCase.silentCount {
					f.Fabric.Isolate(fmt.Sprint("server-", index+1))
				}
				time.Sleep(testCase.duration)
				f.Fabric.Heal()
				time.Sleep(10 * time.Second)
				require.Equal(t, testCase.expectedFenceCount, f.getLeaderCounters().FenceCount.Load())
				f.requireRows()
			})
		})
	}
}

func TestTwoFailuresAtOnceEndWithinTheirBudget(t *testing.T) {
	// The metastore's election takes between 300 and 600 ms.
	const electionDuration, maxOutage = 600 * time.Millisecond, 1200 * time.Millisecond
	faults := map[string]func(*fixture, string){
		"silent": func(f *fixture, name string) { f.Fabric.Isolate(name) },
		"killed": func(f *fixture, name string) {
			if f.Servers[name] != nil {
				f.KillServer(name)
			} else {
				f.KillCoordinator(name)
			}
		},
	}
	for description, injectFault := range faults {
		for _, secondNode := range []string{"server-2", "server-3", "server-4", "coordinator-1"} {
			t.Run(description+" "+secondNode, func(t *testing.T) {
				runCluster(t, memcluster.Options{ServerCount: 6}, 36, func(t *testing.T, f *fixture) {
					f.writeFilesAndLog()
					time.Sleep(7 * time.Second)
					f.writeRows("before")
					start := time.Now()
					injectFault(f, secondNode)
					injectFault(f, "server-1")
					if secondNode == "coordinator-1" {
						f.SetLeader("")
						time.AfterFunc(electionDuration, func() { f.SetLeader("coordinator-2") })
					}
					f.requireRows()
					f.writeRows("after")
					t.Log("simulated outage:", time.Since(start))
					require.Less(t, time.Since(start), maxOutage)
				})
			})
		}
	}
}
