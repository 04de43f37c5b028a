package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func (f fixture) restartCoordinator(clockOffset time.Duration) {
	f.cluster.KillCoordinator("coordinator-1")
	f.cluster.GetClock("coordinator-1").SetOffset(clockOffset)
	f.cluster.StartCoordinator("coordinator-1")
	time.Sleep(20 * time.Second)
}

func (f fixture) rewriteManifests(rewrite func(*pb.BackupManifest)) {
	for _, stored := range f.listObjects(completeDirectory) {
		manifest, err := readManifest(f.Context(), f.store, stored)
		require.NoError(f, err)
		rewrite(manifest)
		require.NoError(f, writeManifest(f.Context(), f.store, completeDirectory, manifest))
	}
}

// removeRecordedHolds rewrites the backups and segments without the freezes, which release 0.4.0 lacks.
func (f fixture) removeRecordedHolds() {
	f.rewriteManifests(func(manifest *pb.BackupManifest) {
		for _, part := range manifest.Parts {
			part.Manifest.FreezeTime = 0
		}
	})
	f.rewriteSegmentHeaders(func(header *segmentHeader) { header.ExpiryFreezes, header.Definition = nil, nil })
}

func TestBackupOfAnEarlierReleaseDuringAHoldHasTheCellsThatWereAboutToExpire(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(30 * time.Second)
		f.restartCoordinator(time.Hour)
		backupID := f.createBackup().ID
		f.coverPastInstants()
		f.removeRecordedHolds()
		expected := f.scanRows(sourceName)
		require.Len(f, expected, rowCount)
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{ID: backupID}), "the backup")
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{}), "the latest state")
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{ShouldRemoveTTL: true}), "the latest state without TTL")
		assert.Equal(f, expected, f.restoreRows(sourceName, RestoreOptions{ID: backupID, MayReplaceRows: true}), "a key range")
	})
}

func TestSegmentsOfAnEarlierReleaseWithoutABackupOfTheirHoldAreRefused(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(30 * time.Second)
		f.coverPastInstants()
		f.restartCoordinator(time.Hour)
		f.coverPastInstants()
		require.NoError(f, f.store.DeleteObject(f.Context(), f.listObjects(completeDirectory)[1].Name))
		f.removeRecordedHolds()
		expected := f.scanRows(sourceName)
		require.Len(f, expected, rowCount)
		_, err := Restore(f.Context(), f.client, "refused", f.store, RestoreOptions{})
		assert.ErrorIs(f, err, pointintime.ErrNotCovered)
		restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true})
		require.NoError(f, err)
		assert.True(f, restored.MayHaveExpiredCells)
		assert.Equal(f, expected, f.scanRows("latest"))
	})
}

func TestBackupThatIsDatedIntoALaterHoldRevivesNoCell(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setFamily(client.Family{Name: "short", TTL: 30 * time.Second})
		f.restartCoordinator(2 * time.Hour)
		f.coverPastInstants()
		f.stepClusterTime(0)
		time.Sleep(20 * time.Second)
		_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(1)).SetAt("short", "q", time.Now().UnixMicro(), nil))
		require.NoError(f, err)
		created := f.createBackup()
		require.Greater(f, time.Until(created.Time), time.Hour)
		time.Sleep(2 * time.Minute)
		f.restartCoordinator(3 * time.Hour)
		require.Equal(f, f.scanRows(sourceName), f.restoreAndPurge(RestoreOptions{ID: created.ID}))
	})
}

// expireRowsBetweenHolds takes a backup in a freeze whose clocks are ahead, and ends in a later freeze that contains its date.
func (f fixture) expireRowsBetweenHolds() {
	f.setSourceTTL(3 * time.Minute)
	time.Sleep(10 * time.Second)
	f.restartCoordinator(2 * time.Hour)
	require.Len(f, f.scanRows(sourceName), rowCount)
	f.createBackup()
	f.removeRecordedHolds()
	f.stepClusterTime(0)
	time.Sleep(20 * time.Second)
	f.stepClusterTime(10 * time.Minute)
	time.Sleep(20 * time.Second)
	require.Empty(f, f.scanRows(sourceName))
	f.restartCoordinator(3 * time.Hour)
}

func TestBackupOfAnEarlierReleaseThatIsDatedIntoALaterHoldIsRefused(t *testing.T) {
	runWithRetention(t, 0, func(f fixture) {
		f.expireRowsBetweenHolds()
		for _, tableName := range []string{"restored", sourceName} {
			_, err := Restore(f.Context(), f.client, tableName, f.store, RestoreOptions{MayReplaceRows: true})
			require.ErrorContains(f, err, "may have expired before that freeze")
		}
		require.Empty(f, f.scanRows(sourceName))
		require.Len(f, f.restoreRows("restored", RestoreOptions{ShouldRemoveTTL: true}), rowCount)
	})
}

func TestReplayOnABackupThatIsDatedIntoALaterHoldIsRefused(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.expireRowsBetweenHolds()
		f.coverPastInstants()
		backups := f.listObjects(completeDirectory)
		require.Len(f, backups, 2)
		require.Empty(f, f.restoreRows("exact", RestoreOptions{ShouldRemoveTTL: true}))
		require.NoError(f, f.store.DeleteObject(f.Context(), backups[1].Name)) // Release 0.5.0 took no backup of the later freeze.
		for _, options := range []RestoreOptions{{}, {ShouldRemoveTTL: true}} {
			_, err := Restore(f.Context(), f.client, "restored", f.store, options)
			require.ErrorIs(f, err, pointintime.ErrNotCovered)
		}
		require.Len(f, f.restoreRows("restored", RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true}), rowCount)
	})
}

func TestBackupOfAnEarlierReleaseWithAnOldTTLClockAndNoDueCellIsRestored(t *testing.T) {
	runWithRetention(t, 0, func(f fixture) {
		f.restartCoordinator(time.Hour)
		require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: "new", Families: []client.Family{{Name: "m", TTL: time.Minute}}}))
		f.putCell(f.client.Table("new"), 1, "m", "written in the freeze")
		_, err := Create(f.Context(), f.client, "new", f.store, Options{})
		require.NoError(f, err)
		f.removeRecordedHolds()
		require.Equal(f, f.scanRows("new"), f.restoreRows("restored", RestoreOptions{}))
	})
}

func TestAnotherClusterRemovesTheTTLOfAReplayOnlyIfItsHoldsAreRecorded(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.setFamily(client.Family{Name: "short", TTL: time.Minute})
		f.putCell(f.table, 1, "short", "expires after the backup, unless a freeze keeps it")
		f.coverPastInstants()
		time.Sleep(time.Minute)
		f.coverPastInstants()
		expected, standby, withoutTTL := f.scanRows(sourceName), startCluster(f.T, f.store), RestoreOptions{ShouldRemoveTTL: true}
		f.rewriteManifests(func(manifest *pb.BackupManifest) { manifest.ClusterVersion = 0 })
		standby.requireRestoreFailure("refused", withoutTTL, "recorded no freeze")
		require.Equal(f, expected, f.restoreAndPurge(withoutTTL), "its own cluster knows its version at the backup")

		f.rewriteManifests(func(manifest *pb.BackupManifest) { manifest.ClusterVersion = 4 })
		require.Equal(f, expected, standby.restoreAndPurge(withoutTTL))
		f.removeRecordedHolds()
		standby.requireRestoreFailure("refused", withoutTTL, "recorded no freeze")
		require.Equal(f, expected, standby.restoreAndPurge(RestoreOptions{}))
		require.Len(f, standby.restoreAndPurge(RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true})[1].Cells, 2)
	})
}
