package coordinator_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

const (
	largeValueBytes = 1200 << 10
	// mergeDuration suffices for the balancer to merge all emptied regions of these tests.
	mergeDuration = 4 * time.Minute
)

// writeLargeRows writes an incompressible value of largeValueBytes to each initial region of table.
func (f *fixture) writeLargeRows(table *client.Table) {
	value := make([]byte, largeValueBytes)
	for index := 0; index < f.keyCount; index += keysPerRegion {
		_, _ = rand.Read(value)
		_, err := table.Mutate(f.t.Context(), client.NewMutation(formatKey(index)).Set(family, "q", value))
		require.NoError(f.t, err)
	}
}

func (f *fixture) deleteRowsAndWaitForMerges() {
	require.NoError(f.t, f.table.DeleteRange(f.t.Context(), client.Range{}))
	time.Sleep(mergeDuration)
}

func TestBalancerKeepsTheBoundariesOfASnapshotUntilItsDrop(t *testing.T) {
	const regionCount = 3
	for name, afterSnapshot := range map[string]func(*fixture){
		"unchanged": func(*fixture) {},
		"split": func(f *fixture) {
			for index := range regionCount {
				require.NoError(f.t, f.table.SplitRegion(f.t.Context(), formatKey(index*keysPerRegion+5)))
			}
			f.writeRows("later")
		},
		"undropped": func(f *fixture) {
			require.NoError(f.t, f.table.Drop(f.t.Context()))
			require.NoError(f.t, f.table.Undrop(f.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4}, regionCount, func(t *testing.T, f *fixture) {
				f.writeLargeRows(f.table)
				require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
				afterSnapshot(f)
				f.deleteRowsAndWaitForMerges()
				var startKeys [][]byte
				for _, region := range f.requireAllOpen() {
					startKeys = append(startKeys, region.Route.StartKey)
				}
				require.Subset(t, startKeys, [][]byte{formatKey(keysPerRegion), formatKey(2 * keysPerRegion)})

				require.NoError(t, f.client.DropSnapshot(t.Context(), snapshotName))
				time.Sleep(mergeDuration)
				require.Len(t, f.requireAllOpen(), 1)
			})
		})
	}
}

func TestBalancerMergesDespiteSmallSnapshotsAndThoseOfOtherTables(t *testing.T) {
	const regionCount = 3
	runCluster(t, memcluster.Options{ServerCount: 3}, regionCount, func(t *testing.T, f *fixture) {
		f.writeRows("small")
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		other := f.client.Table("other")
		require.NoError(t, other.RestoreSnapshot(t.Context(), snapshotName))
		f.writeLargeRows(other)
		require.NoError(t, other.CreateSnapshot(t.Context(), "large"))
		f.deleteRowsAndWaitForMerges()
		require.Len(t, f.requireAllOpen(), 1)
	})
}

func TestRangeRestoreIntoFewerRegionsGathersNoParts(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	const regionCount = 4
	runCluster(t, memcluster.Options{ServerCount: 4, SplitBytes: 2 * largeValueBytes}, regionCount, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		f.writeLargeRows(f.table)
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
		for range regionCount - 1 {
			require.NoError(t, f.table.MergeRegion(t.Context(), formatKey(0)))
		}
		require.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}))
		require.Len(t, f.scanValues(f.table), regionCount)
		restoredCount := len(f.requireAllOpen())
		openbug.RequireCorrect(t, restoredCount > 1, "one region has all %d parts, twice the split limit", regionCount)
	})
}
