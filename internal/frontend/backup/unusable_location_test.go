package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestPruneFreesFullLocation(t *testing.T) {
	runWithTable(t, func(f fixture) {
		for range 3 {
			f.writeRows(0, rowCount, 10)
			require.NoError(t, f.table.Compact(f.Context()))
			f.createBackup()
		}
		var isFull atomic.Bool
		isFull.Store(true)
		fullStore := faultyStore{f.store, func(operation, _ string) error {
			if operation == "delete" {
				isFull.Store(false)
			} else if operation == "put" && isFull.Load() {
				return rpc.Errorf(rpc.CodeUnavailable, "no space left on device")
			}
			return nil
		}}
		pruned, err := Prune(f.Context(), fullStore, 1, false)
		require.NoError(t, err)
		require.Len(t, pruned.BackupIDs, 2)
		require.Positive(t, pruned.FileCount)
		require.Equal(t, f.scanRows(sourceName), f.restoreRows("restored", RestoreOptions{}))
	})
}

func TestDamagedLastSegmentsBlockOnlyTheirInstants(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		stopFollower := f.startFollower(f.store, time.Hour)
		state := f.changeRows(0)
		time.Sleep(coverageDelay + 4*segmentInterval)
		require.ErrorIs(t, stopFollower(), context.Canceled)
		tree, err := listSegments(f.Context(), f.store)
		require.NoError(t, err)
		for _, stored := range tree[len(tree)-2:] {
			f.damageObject(stored.Object)
		}
		f.requireStates(state, tableState{time.UnixMicro(tree[len(tree)-3].watermark), state.rows})
		for _, options := range []RestoreOptions{{}, {At: time.UnixMicro(tree[len(tree)-2].watermark)}} {
			f.requireRestoreFailure("refused", options, "does not match its checksum")
		}
	})
}
