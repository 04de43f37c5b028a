package coordinator_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// txnHook runs an action before the next transaction that writes a key with a prefix.
type txnHook struct {
	prefix string
	action atomic.Pointer[func()]
}

func (h *txnHook) setAction(action func()) { h.action.Store(&action) }

func (h *txnHook) interceptTxn(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
	if slices.ContainsFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, h.prefix) }) {
		if action := h.action.Swap(nil); action != nil {
			(*action)()
		}
	}
	return next()
}

func TestSnapshotSurvivesTheLossOfEveryDiskInTurn(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		expectedValues := f.createPinningSnapshot()
		require.NoError(t, f.table.Purge(t.Context()))
		for _, name := range []string{"server-1", "server-2", "server-3", "server-4"} {
			f.KillServer(name)
			f.waitUntilFenced(name)
			require.Positive(t, f.getStatus().UnderReplicatedCount)
			delete(f.Disks, name)
			f.StartServer(name)
			f.waitUntilHealthy()
		}
		require.Equal(t, expectedValues, f.scanSnapshot(snapshotName))
	})
}

func TestSnapshotSurvivesTheRemovalOfEveryServer(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 4, func(t *testing.T, f *fixture) {
		expectedValues := f.createPinningSnapshot()
		require.NoError(t, f.table.Purge(t.Context()))
		for _, name := range []string{"server-1", "server-2", "server-3"} {
			f.StartServer("new-" + name)
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			require.NoError(t, f.client.RemoveServer(ctx, name))
			cancel()
			f.KillServer(name)
			f.client = f.OpenClient() // An idle client knows only its seeds.
		}
		require.Equal(t, expectedValues, f.scanSnapshot(snapshotName))
	})
}

// The removal of a live server also waits for the repair's uncommitted copies.
func TestRemovalWaitsForTheRepairOfSnapshots(t *testing.T) {
	t.Run("live", func(t *testing.T) { checkRemovalAwaitsSnapshotRepair(t, false) })
	t.Run("down", func(t *testing.T) { checkRemovalAwaitsSnapshotRepair(t, true) })
}

func checkRemovalAwaitsSnapshotRepair(t *testing.T, isServerDown bool) {
	hook := &txnHook{prefix: "snapshot-part/"}
	runCluster(t, memcluster.Options{ServerCount: 3, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		f.createPinningSnapshot()
		require.NoError(t, f.table.Purge(t.Context()))
		f.StartServer("server-4")
		repairTime := time.Now().Add(20 * time.Second)
		var delayRepair func()
		delayRepair = func() {
			hook.setAction(delayRepair)
			time.Sleep(time.Until(repairTime))
		}
		hook.setAction(delayRepair)
		if isServerDown {
			f.KillServer("server-1")
		}
		require.NoError(t, f.client.RemoveServer(t.Context(), "server-1"))
		assert.False(t, time.Now().Before(repairTime))
		time.Sleep(time.Until(repairTime))
	})
}

func TestPartIsNotCreatedFromAnOutdatedManifest(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		store, regionIDs := metastore.NewStore(f.Metastore), []uint64{f.listRegions()[0].Route.RegionId}
		outdated, err := store.GetRegions(t.Context(), regionIDs)
		require.NoError(t, err)
		require.NoError(t, f.table.Compact(t.Context()))
		current, err := store.GetRegions(t.Context(), regionIDs)
		require.NoError(t, err)
		snapshot := metastore.Snapshot{Snapshot: &pb.Snapshot{Id: 1}}
		require.ErrorIs(t, store.CreateParts(t.Context(), snapshot, outdated, 100), metastore.ErrConflict)
		require.NoError(t, store.CreateParts(t.Context(), snapshot, current, 100))
	})
}

func TestRestoreFailsIfItsSnapshotIsDroppedFirst(t *testing.T) {
	hook := &txnHook{prefix: "manifest/"}
	runCluster(t, memcluster.Options{ServerCount: 3, Interceptor: hook.interceptTxn}, 1, func(t *testing.T, f *fixture) {
		dropSnapshot := func() { assert.NoError(t, f.client.DropSnapshot(t.Context(), snapshotName)) }
		f.createPinningSnapshot()
		epoch := f.listRegions()[0].Route.Epoch
		hook.setAction(dropSnapshot)
		require.ErrorIs(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}), client.ErrOutcomeUnknown)
		f.requireRows()
		require.Equal(t, epoch, f.listRegions()[0].Route.Epoch)

		f.createPinningSnapshot()
		hook.setAction(dropSnapshot)
		require.ErrorIs(t, f.client.Table("restored").RestoreSnapshot(t.Context(), snapshotName), client.ErrNotFound)
	})
}

func TestNextLeaderRepeatsAnInterruptedCut(t *testing.T) {
	hook := &txnHook{prefix: "snapshot-part/"}
	runCluster(t, memcluster.Options{ServerCount: 4, Interceptor: hook.interceptTxn}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		hook.setAction(func() {
			time.Sleep(100 * time.Millisecond)
			f.SetLeader("coordinator-2")
			time.Sleep(5 * time.Second)
		})
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		time.Sleep(10 * time.Second)
		require.Equal(t, 4, f.countKeys("snapshot-part/"))
		require.Equal(t, f.scanValues(f.table), f.scanSnapshot(snapshotName))
	})
}

func TestCutThatCannotCompleteIsDiscardedAndDelaysWritesBriefly(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeRows("first")
		for name := range f.Servers {
			f.Fabric.SetLinkDelay(name, "coordinator-1", 200*time.Millisecond, 200*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		created := make(chan error, 1)
		go func() { created <- f.table.CreateSnapshot(ctx, snapshotName) }()
		for ; len(created) == 0; time.Sleep(50 * time.Millisecond) {
			startTime := time.Now()
			_, err := f.table.Get(ctx, formatKey(0), nil)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 5*time.Millisecond)
			require.NoError(t, f.putValue(0, "second"))
			require.Less(t, time.Since(startTime), 100*time.Millisecond)
		}
		require.ErrorContains(t, <-created, "STEP_PAUSE")
		f.waitUntil("the snapshot is deleted", func() bool { return len(f.listSnapshots()) == 0 })
	})
}

func TestRestoreRefusesLostFiles(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 1, func(t *testing.T, f *fixture) {
		f.createPinningSnapshot()
		holders := f.listFileHolders(f.listRegions()[0])
		require.NoError(t, f.table.Purge(t.Context()))
		for _, name := range holders {
			f.KillServer(name)
		}
		for _, name := range holders {
			f.waitUntilFenced(name)
			require.NoError(t, f.client.AcceptDataLoss(t.Context(), name))
		}
		require.Positive(t, f.listSnapshots()[0].LostFileCount)
		require.ErrorContains(t, f.table.RestoreSnapshot(t.Context(), snapshotName), "declared lost")
	})
}

func TestRestoreKeepsTheRowsIfEveryDiskOfTheSnapshotWasEmptied(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		f.createPinningSnapshot()
		require.NoError(t, f.table.Purge(t.Context()))
		names := []string{"server-1", "server-2", "server-3"}
		for _, name := range names {
			require.NoError(t, f.StopServer(name))
			delete(f.Disks, name)
		}
		for _, name := range names {
			f.StartServer(name)
		}
		require.NoError(t, f.declareGone(true, names...))
		_, err := f.callAdmin(newCreateRequest(1))
		require.NoError(t, err)
		f.writeRows("new")
		require.ErrorContains(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}), "is missing")
		f.requireRows()
	})
}
