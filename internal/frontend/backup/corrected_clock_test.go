package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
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

func TestAnotherClusterRestoresTheLatestStateAfterTheClocksOfAHoldAreCorrected(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(10 * time.Minute)
		f.coverPastInstants()
		f.restartCoordinator(2 * time.Hour)
		f.coverPastInstants()
		f.restartCoordinator(0)
		f.coverPastInstants()
		expected := f.scanRows(sourceName)
		require.Len(f, expected, rowCount)
		standby := startCluster(f.T, f.store)
		require.Equal(f, expected, standby.restoreRows("accepted", RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true}))
		_, err := Restore(f.Context(), standby.client, "latest", f.store, RestoreOptions{})
		require.NoError(f, err)
		require.Equal(f, expected, standby.scanRows("latest"))
	})
}

// followUntilAfterExpiry returns a state in which a cell has expired, and a cluster whose time precedes that expiry.
func (f fixture) followUntilAfterExpiry() (expired tableState, standby fixture) {
	standby = startCluster(f.T, f.store)
	standby.stepClusterTime(-40 * time.Second)
	f.setFamily(client.Family{Name: "short", TTL: time.Minute})
	f.coverPastInstants()
	f.putCell(f.table, 1, "short", "expired")
	time.Sleep(62 * time.Second)
	expired = f.recordState()
	f.coverPastInstants()
	return expired, standby
}

func TestClusterWithAnEarlierTimeRefusesAStateWithAnExpiredCell(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		expired, standby := f.followUntilAfterExpiry()
		for _, options := range []RestoreOptions{
			{}, {ShouldRemoveTTL: true}, {At: expired.instant}, {At: expired.instant, ShouldRemoveTTL: true, MayKeepExpiredCells: true},
		} {
			_, err := Restore(f.Context(), standby.client, "refused", f.store, options)
			assert.ErrorIs(f, err, pointintime.ErrNotCovered, "%+v", options)
			_, err = standby.client.Table("refused").Describe(f.Context())
			require.ErrorIs(f, err, client.ErrTableNotFound)
		}
		restored, err := Restore(f.Context(), standby.client, "without_ttl", f.store, RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true})
		require.NoError(f, err)
		assert.True(f, restored.MayHaveExpiredCells)

		standby.restoreRows(sourceName, RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true})
		require.NoError(f, standby.client.Table(sourceName).Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "short", TTL: time.Hour}}}))
		_, err = Restore(f.Context(), standby.client, sourceName, f.store, RestoreOptions{MayReplaceRows: true})
		assert.ErrorIs(f, err, pointintime.ErrNotCovered)
		time.Sleep(40 * time.Second)
		require.Equal(f, expired.rows, standby.restoreRows(sourceName, RestoreOptions{MayReplaceRows: true}))
	})
}

// expireCellBeforeBackwardStep leaves a continuous backup with a cell that is overdue at its watermark, but not by cluster time.
func (f fixture) expireCellBeforeBackwardStep() {
	f.setFamily(client.Family{Name: "short", TTL: 5 * time.Minute})
	f.coverPastInstants()
	_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(1)).SetAt("short", "q", time.Now().UnixMicro(), nil))
	require.NoError(f, err)
	f.stepClusterTime(10 * time.Minute)
	f.coverPastInstants()
	f.stepClusterTime(0)
	f.coverPastInstants()
}

func TestExpiryBoundAfterABackwardStepIsTheTimeBeforeIt(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.stepClusterTime(10 * time.Minute)
		before, err := consumer.GetClusterTime(f.Context(), f.client, "")
		require.NoError(f, err)
		f.stepClusterTime(0)
		after, err := consumer.GetClusterTime(f.Context(), f.client, "")
		require.NoError(f, err)
		require.Less(f, after.UnixMicroseconds, before.UnixMicroseconds)
		require.GreaterOrEqual(f, after.ExpiryBound.MaxExpiryTime, before.UnixMicroseconds)
	})
}

func TestLatestStateAfterABackwardStepHasNoCellThatExpiredBeforeIt(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.expireCellBeforeBackwardStep()
		expected := f.scanRows(sourceName)
		require.Len(f, expected[1].Cells, 1)
		f.requireRestoreFailure("latest", RestoreOptions{}, "cluster time has not reached")
		f.requireRestoreFailure("latest", RestoreOptions{ShouldRemoveTTL: true}, "cluster time has not reached")
		time.Sleep(10 * time.Minute)
		require.Equal(f, expected, f.restoreRows("latest", RestoreOptions{}))
	})
}

// followBackwardStep leaves segments whose times are ahead of cluster time, and differ between regions.
func (f fixture) followBackwardStep() {
	f.coverPastInstants()
	f.stepClusterTime(10 * time.Minute)
	f.writeRows(0, rowCount, 10)
	f.stepClusterTime(0)
	f.writeRows(0, 1, 10)
	f.writeRows(0, 1, 10)
	f.coverPastInstants()
}

func (f fixture) removeRetentionAfterBackwardStep() {
	f.followBackwardStep()
	require.NoError(f, f.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Duration)}))
}

func TestPruneAfterABackwardStepDeletesTheSegmentsOfARemovedRetention(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.removeRetentionAfterBackwardStep()
		f.createBackup()
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Empty(f, f.listObjects(segmentDirectory))
	})
}

func TestPruneKeepsTheSegmentsOfABackupThatFollowsOneWithoutACursor(t *testing.T) {
	runWithRetention(t, 0, func(f fixture) {
		f.createBackup()
		require.NoError(f, f.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.coverPastInstants()
		state := f.changeRows(1)
		f.coverPastInstants()
		_, err := Prune(f.Context(), f.store, 2, false)
		require.NoError(f, err)
		f.requireStates(state)
	})
}

func TestPruneAfterABackwardStepDeletesTheSegmentsBeforeARenewedRetention(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.removeRetentionAfterBackwardStep()
		renewal := client.TableChange{ChangeRetention: new(time.Hour)}
		require.ErrorContains(f, f.table.Alter(f.Context(), renewal), "set the retention after that time")
		for f.table.Alter(f.Context(), renewal) != nil {
			time.Sleep(5 * time.Second)
		}
		f.createBackup()
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Empty(f, f.listObjects(segmentDirectory))
	})
}

func TestFollowStartsWithARetentionThatWasRenewedAfterABackwardStep(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.followBackwardStep()
		require.NoError(f, f.table.Drop(f.Context()))
		require.NoError(f, f.table.Undrop(f.Context())) // It renews the retention.
		f.createBackup()
		err := f.startFollower(f.store, time.Hour)()
		require.ErrorIs(f, err, context.Canceled)
	})
}

func TestRangeRestoreReportsNoTimeOfABackupThatIsDatedAhead(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.stepClusterTime(30 * time.Second)
		f.writeRows(0, rowCount, 10)
		f.createBackup()
		f.stepClusterTime(0)
		f.createBackup()
		time.Sleep(time.Minute)
		reportedTime := time.Now()
		f.restoreRows(sourceName, RestoreOptions{MayReplaceRows: true, BeforeReplace: func(backupTime time.Time) { reportedTime = backupTime }})
		require.Zero(f, reportedTime)
	})
}
