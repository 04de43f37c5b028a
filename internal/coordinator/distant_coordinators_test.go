package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// See journal/bug-B2803-distant-coordinators-get-no-accusation.md.
func TestDistantCoordinatorsLearnOfASilentMachineFromItsReplicas(t *testing.T) {
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 5}, 5, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				owner := f.listRegions()[0].Server
				for _, name := range allCoordinators {
					f.DelayLinks(name, f.listServerNames(), roundTrip/2)
				}
				time.Sleep(20 * time.Second)
				require.Zero(t, f.getLeaderCounters().FenceCount.Load())
				f.Fabric.Isolate(owner)
				defer f.Fabric.Heal()
				time.Sleep(1500 * time.Millisecond)
				require.EqualValues(t, 1, f.getLeaderCounters().FenceCount.Load())
			})
		})
	}
}
