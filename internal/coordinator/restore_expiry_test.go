package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func (f *fixture) setLimits(maxVersions int, ttl time.Duration) {
	limits := client.Family{Name: family, MaxVersions: maxVersions, TTL: ttl}
	require.NoError(f.t, f.table.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{limits}}))
}

// createExpiredSnapshot drops the table. In both snapshots, one row expired before the cut,
// and every other but one has expired since. It returns the rows at the cut, and now.
func (f *fixture) createExpiredSnapshot() (cutValues, liveValues map[string]string) {
	f.setLimits(1, time.Minute)
	require.NoError(f.t, f.putValue(f.keyCount, "expired before the cut"))
	require.NoError(f.t, f.table.Flush(f.t.Context()))
	time.Sleep(55 * time.Second)
	f.writeRows("expired after the cut")
	_, err := f.table.Mutate(f.t.Context(), client.NewMutation([]byte("live")).SetAt(family, "q", time.Now().Add(time.Hour).UnixMicro(), []byte("v")))
	require.NoError(f.t, err)
	time.Sleep(7 * time.Second)
	require.NoError(f.t, f.table.CreateSnapshot(f.t.Context(), snapshotName))
	cutValues = f.scanValues(f.table)
	require.Len(f.t, cutValues, f.keyCount+1)
	require.NoError(f.t, f.table.Drop(f.t.Context()))
	time.Sleep(time.Minute)
	return cutValues, map[string]string{"live": "v"}
}

func TestRestoreShowsNoExpiredCell(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		_, liveValues := f.createExpiredSnapshot()
		require.Equal(t, liveValues, f.scanSnapshot(snapshotName))
		require.NoError(t, f.table.Undrop(t.Context()))
		require.Equal(t, liveValues, f.scanValues(f.table))
		require.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}))
		require.Equal(t, liveValues, f.scanValues(f.table))
		require.Len(t, f.listSnapshots(), 2, "the undrop keeps the only copy of the expired cells")
	})
}

func TestRangeRestoresUnderRaisedLimits(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.setLimits(1, time.Minute)
		for _, value := range []string{"replaced", "newest"} {
			f.writeRows(value)
			require.NoError(t, f.table.Flush(t.Context()))
		}
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		cutValues := f.scanValues(f.table)
		time.Sleep(2 * time.Minute)
		require.Empty(t, f.scanValues(f.table))
		f.setLimits(3, time.Hour)
		require.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}))
		require.Equal(t, cutValues, f.scanValues(f.table))
	})
}

func TestRestoreCountsExpiredCellsOrKeepsThem(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		cutValues, _ := f.createExpiredSnapshot()
		ctx, expiring, kept := t.Context(), f.client.Table("expiring"), f.client.Table("kept")
		result, err := expiring.Restore(ctx, client.RestoreOptions{Snapshot: snapshotName})
		require.NoError(t, err)
		require.Equal(t, client.RestoreResult{Snapshot: snapshotName, ExpiredCellCount: uint64(f.keyCount)}, result)
		keys := &client.Range{Start: formatKey(5), End: formatKey(12)}
		result, err = expiring.Restore(ctx, client.RestoreOptions{Snapshot: snapshotName, Keys: keys})
		require.NoError(t, err)
		require.EqualValues(t, 7, result.ExpiredCellCount)
		_, err = expiring.Restore(ctx, client.RestoreOptions{Snapshot: snapshotName, Keys: keys, ShouldRemoveTTL: true})
		require.ErrorContains(t, err, "has a TTL")

		for _, table := range []*client.Table{kept, f.table} {
			result, err = table.Restore(ctx, client.RestoreOptions{Snapshot: snapshotName, IsUndrop: table == f.table, ShouldRemoveTTL: true})
			require.NoError(t, err)
			require.Zero(t, result)
			time.Sleep(time.Minute)
			require.Equal(t, cutValues, f.scanValues(table))
		}
		require.Len(t, f.listSnapshots(), 1)
	})
}
