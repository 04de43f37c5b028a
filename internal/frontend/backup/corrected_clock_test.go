package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupsContinueAfterTheClocksOfAHoldAreCorrected(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(10 * time.Minute)
		f.coverPastInstants()
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.GetClock("coordinator-1").SetOffset(2 * time.Hour)
		f.cluster.StartCoordinator("coordinator-1")
		time.Sleep(20 * time.Second)
		f.coverPastInstants()
		require.Len(f, f.listObjects(completeDirectory), 2)
		f.cluster.GetClock("coordinator-1").SetOffset(0)
		time.Sleep(20 * time.Second)

		earlier, unchanged := f.createBackup(), f.createBackup()
		require.Greater(f, unchanged.ID, earlier.ID)
		f.writeRows(0, 1, 10)
		newest := f.createBackup()
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Len(f, f.listObjects(completeDirectory), 1)
		f.writeRows(1, 2, 10)
		f.coverPastInstants()
		restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{})
		require.NoError(f, err)
		require.Equal(f, newest.ID, restored.ID)
		require.Len(f, f.scanRows("latest"), rowCount)
		require.Equal(f, f.scanRows(sourceName), f.scanRows("latest"))
	})
}
