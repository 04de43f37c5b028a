package coordinator_test

import (
	"context"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestRangeRestoreOutlastsTheRetryWindowAndItsLeader(t *testing.T) {
	hook := &txnHook{prefix: "manifest/"}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		expectedValues := f.createPinningSnapshot()
		for _, index := range []int{3, 6} { // One part is restored region by region.
			require.NoError(t, f.table.SplitRegion(t.Context(), formatKey(index)))
		}
		require.NoError(t, f.table.Compact(t.Context()))
		time.Sleep(10 * time.Second)
		// The second region's commit ends the leader's term.
		hook.setAction(func() {
			hook.setAction(func() {
				f.SetLeader()
				time.Sleep(500 * time.Millisecond)
			})
		})
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			time.Sleep(time.Second)
			assert.NoError(t, f.putValue(1, "after its region's restore"))
			assert.NoError(t, f.putValue(7, "before its region's restore"))
			time.Sleep(100 * time.Second)
			f.SetLeader("coordinator-2")
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		require.NoError(t, f.table.RestoreRange(ctx, snapshotName, client.Range{}))
		expectedValues[string(formatKey(1))] = "after its region's restore"
		require.Equal(t, expectedValues, f.scanValues(f.table))
	})
}

func TestRangeRestoresOfATableRunOneAtATimeAcrossLeaders(t *testing.T) {
	hook := &txnHook{prefix: "manifest/"}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		expectedValues := f.createPinningSnapshot()
		for _, index := range []int{3, 6} {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatKey(index)))
		}
		require.NoError(t, f.table.Compact(t.Context()))
		time.Sleep(10 * time.Second)
		const laterCount = 40
		var later sync.WaitGroup
		hook.setAction(func() { // The first region's commit waits while the later restores begin and the leader changes.
			for range laterCount {
				later.Go(func() {
					assert.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{Start: formatKey(7), End: formatKey(8)}))
					assert.Equal(t, expectedValues, f.scanValues(f.table), "the first restore is incomplete")
				})
			}
			time.Sleep(3 * time.Second)
			f.SetLeader("coordinator-2")
			time.Sleep(time.Second)
		})
		require.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}))
		later.Wait()
	})
}

func TestAbandonedRangeRestoreDelaysTheNextForABoundedTime(t *testing.T) {
	hook := &txnHook{prefix: "manifest/"}
	runCluster(t, memcluster.Options{ServerCount: 3, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		expectedValues := f.createPinningSnapshot()
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		hook.setAction(func() {
			cancel()
			f.SetLeader("coordinator-2")
			time.Sleep(time.Second)
		})
		require.Error(t, f.table.RestoreRange(ctx, snapshotName, client.Range{}))
		start := time.Now()
		require.NoError(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}))
		require.Less(t, time.Since(start), 15*time.Second)
		require.Equal(t, expectedValues, f.scanValues(f.table))
	})
}

func TestRangeRestoreFromADamagedSnapshotChangesNothing(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		const directory = memcluster.DataDirectory + "/files"
		f.writeRows("restored")
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		names, err := f.Disks["server-1"].ListDirectory(directory)
		require.NoError(t, err)
		require.Len(t, names, 1)
		f.writeRows("live")
		require.NoError(t, f.table.Compact(t.Context()))
		for _, server := range []string{"server-1", "server-2", "server-3"} {
			file, err := f.Disks[server].OpenFile(path.Join(directory, names[0]))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		expectedValues := f.scanValues(f.table)
		require.ErrorContains(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}), "damaged")
		require.Equal(t, expectedValues, f.scanValues(f.table))
	})
}

func TestRefusedRetryOfARangeRestoreReportsAnUnknownOutcome(t *testing.T) {
	hook := &txnHook{prefix: "manifest/"}
	runCluster(t, memcluster.Options{ServerCount: 3, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		restoredValues := f.createPinningSnapshot()
		for _, index := range []int{3, 6} {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatKey(index)))
		}
		require.NoError(t, f.table.Compact(t.Context()))
		time.Sleep(10 * time.Second)
		hook.setAction(func() {
			hook.setAction(func() { // The first region is restored, and the next leader's attempt finds no snapshot.
				assert.NoError(t, f.client.DropSnapshot(t.Context(), snapshotName))
				f.SetLeader("coordinator-2")
				time.Sleep(500 * time.Millisecond)
			})
		})
		err := f.table.RestoreRange(t.Context(), snapshotName, client.Range{})
		require.Equal(t, restoredValues[string(formatKey(1))], f.scanValues(f.table)[string(formatKey(1))])
		require.ErrorContains(t, err, "was dropped")
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	})
}

func TestChangeRetentionBelowAMicrosecondChangesNothing(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		for _, retention := range []time.Duration{1, -1} {
			err := f.table.Alter(t.Context(), client.TableChange{ChangeRetention: &retention})
			require.ErrorIs(t, err, client.ErrInvalid)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
			require.ErrorIs(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: "other", Families: []client.Family{{Name: "a"}}, ChangeRetention: retention}), client.ErrInvalid)
			tables, err := f.client.ListTables(t.Context())
			require.NoError(t, err)
			require.Len(t, tables, 1)
			require.Equal(t, time.Hour, tables[0].ChangeRetention)
		}
	})
}
