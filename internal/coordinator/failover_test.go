package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestBriefSilenceOfManyServersStartsFewTakeovers(t *testing.T) {
	for name, testCase := range map[string]struct {
		durationAfterFirstFence time.Duration
		expectedFenceCount      uint64
	}{"brief": {300 * time.Millisecond, 3}, "lasting": {2 * time.Second, 5}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 12}, 24, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				for index := range 5 {
					f.Fabric.Isolate(fmt.Sprint("server-", index+1))
				}
				f.waitUntil("a server is fenced", func() bool { return f.getLeaderCounters().FenceCount > 0 })
				time.Sleep(testCase.durationAfterFirstFence)
				f.Fabric.Heal()
				time.Sleep(10 * time.Second)
				require.Equal(t, testCase.expectedFenceCount, f.getLeaderCounters().FenceCount)
				f.requireRows()
			})
		})
	}
}
