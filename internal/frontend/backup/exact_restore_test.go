package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func (f fixture) putCell(table *client.Table, index int, family, value string) {
	_, err := table.Mutate(f.Context(), client.NewMutation(formatKey(index)).Set(family, "q", []byte(value)))
	require.NoError(f, err)
}

// stepClusterTime returns when the servers have followed the step.
func (f fixture) stepClusterTime(offset time.Duration) {
	f.cluster.GetClock("coordinator-1").SetOffset(offset)
	time.Sleep(3 * time.Second)
}

func TestRangeRestoreRevivesNoCellOfADroppedFamily(t *testing.T) {
	runWithTable(t, func(f fixture) {
		require.NoError(f, f.client.SetSettings(f.Context(), client.Settings{CompactionPaused: true}))
		f.setFamily(client.Family{Name: "customer"})
		f.putCell(f.table, 1, "customer", "deleted")
		f.putCell(f.table, rowCount+1, "customer", "deleted")
		require.NoError(f, f.table.Alter(f.Context(), client.TableChange{DropFamilies: []string{"customer"}}))
		expected := f.scanRows(sourceName)
		f.createBackup()
		f.setFamily(client.Family{Name: "customer"})
		require.Equal(f, expected, f.restoreRows(sourceName, RestoreOptions{MayReplaceRows: true}))
	})
}

func TestReplayExpiresCellsByTheRestoredInstant(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.setFamily(client.Family{Name: "short", TTL: time.Minute})
		f.putCell(f.table, 1, "short", "in the backup, expired at the instant")
		time.Sleep(50 * time.Second)
		f.putCell(f.table, 2, "short", "in the backup")
		stopFollower := f.startFollower(f.store, time.Hour)
		_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(3)).SetAt("short", "q", time.Now().Add(-50*time.Second).UnixMicro(), []byte("replayed, expired at the instant")))
		require.NoError(f, err)
		time.Sleep(20 * time.Second)
		f.putCell(f.table, 4, "short", "replayed")
		state := f.recordState()
		time.Sleep(coverageDelay)
		require.ErrorIs(f, stopFollower(), context.Canceled)
		f.setFamily(client.Family{Name: "short", TTL: time.Hour})
		time.Sleep(5 * time.Minute)

		restored, err := Restore(f.Context(), f.client, "expired", f.store, RestoreOptions{At: state.instant})
		require.NoError(f, err)
		require.EqualValues(f, 2, restored.ExpiredCellCount)
		require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{At: state.instant, ShouldRemoveTTL: true}))
		require.Equal(f, state.rows, f.restoreRows(sourceName, RestoreOptions{At: state.instant, MayReplaceRows: true}))
	})
}

func TestLatestStateHasTheWritesOfAnExcursionOfClusterTime(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		require.ErrorIs(f, f.startFollower(f.store, time.Hour)(), context.Canceled)
		f.stepClusterTime(10 * time.Minute)
		f.putCell(f.table, 1, "m", "ahead")
		f.stepClusterTime(0)
		f.putCell(f.table, 11, "m", "later")
		state := f.recordState()
		stopFollower := f.startFollower(f.store, time.Hour)
		time.Sleep(coverageDelay)
		require.ErrorIs(f, stopFollower(), context.Canceled)
		require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{}))
		f.requireUncovered(state.instant, "twice")
	})
}

func TestLatestStateHasTheLastWritesBeforeABackwardStep(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		require.ErrorIs(f, f.startFollower(f.store, time.Hour)(), context.Canceled)
		time.Sleep(time.Second)
		f.putCell(f.table, 1, "m", "later than the last record of every other region")
		f.stepClusterTime(-10 * time.Minute)
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		time.Sleep(coverageDelay)
		require.Equal(f, f.scanRows(sourceName), f.restoreAndPurge(RestoreOptions{}))
	})
}

func TestInstantThatClusterTimeSkippedIsRefused(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		f.stepClusterTime(5 * time.Minute)
		time.Sleep(5 * time.Second)
		state := f.changeRows(0)
		time.Sleep(2 * coverageDelay)
		f.requireUncovered(state.instant, "skipped")
		f.requireStates(tableState{state.instant.Add(5 * time.Minute), state.rows})
	})
}

func TestReplayedFutureTimestampHidesNoLaterWrite(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		stopFollower := f.startFollower(f.store, time.Hour)
		f.stepClusterTime(10 * time.Minute)
		f.putCell(f.table, 1, "m", "ahead")
		time.Sleep(coverageDelay)
		require.ErrorIs(f, stopFollower(), context.Canceled)
		f.stepClusterTime(0)
		f.requireRestoreFailure(sourceName, RestoreOptions{MayReplaceRows: true}, "ahead of cluster time")
		f.restoreRows("restored", RestoreOptions{})
		f.putCell(f.client.Table("restored"), 1, "m", "later")
		require.Equal(f, "later", string(f.scanRows("restored")[1].GetValue("m", "q")))
	})
}

func TestReplayAcceptsTimestampsThatItsSourceHasStored(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		setMilliseconds := func(value string) {
			require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{row.MillisecondsAttribute: []byte(value)}}))
		}
		setMilliseconds("true")
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		setMilliseconds("")
		_, err := f.table.Mutate(f.Context(), client.NewMutation(formatKey(1)).SetAt("m", "fine", 1001, []byte("v")))
		require.NoError(f, err)
		state := f.recordState()
		time.Sleep(coverageDelay)
		f.requireStates(state)
	})
}

func TestRestoresUnderHeldExpiryShowNoCellThatExpiredBeforeTheHold(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.setFamily(client.Family{Name: "short", TTL: time.Minute})
		f.setFamily(client.Family{Name: "long", TTL: 10 * time.Minute})
		f.putCell(f.table, 1, "long", "expires during the stop")
		expected := f.scanRows(sourceName)
		f.putCell(f.table, 2, "short", "expired before the stop")
		f.createBackup()
		require.NoError(f, f.table.CreateSnapshot(f.Context(), "monday"))
		require.NoError(f, f.table.Drop(f.Context()))
		time.Sleep(65 * time.Second)
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.GetClock("coordinator-1").SetOffset(time.Hour)
		f.cluster.StartCoordinator("coordinator-1")
		time.Sleep(10 * time.Second)
		status, err := f.client.GetStatus(f.Context())
		require.NoError(f, err)
		require.True(f, status.ExpiryHeld)

		restored, err := Restore(f.Context(), f.client, "from-backup", f.store, RestoreOptions{})
		require.NoError(f, err)
		require.EqualValues(f, 1, restored.ExpiredCellCount)
		require.NoError(f, f.client.Table("from-snapshot").RestoreSnapshot(f.Context(), "monday"))
		result, err := f.table.Restore(f.Context(), client.RestoreOptions{IsUndrop: true})
		require.NoError(f, err)
		require.EqualValues(f, 1, result.ExpiredCellCount)
		info, err := f.table.Describe(f.Context())
		require.NoError(f, err)
		require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: "range", Families: info.Families}))
		require.NoError(f, f.client.Table("range").RestoreRange(f.Context(), "monday", client.Range{}))
		for _, name := range []string{"from-backup", "from-snapshot", sourceName, "range"} {
			require.Equal(f, expected, f.scanRows(name), name)
		}
		_, err = f.client.Table("without-ttl").Restore(f.Context(), client.RestoreOptions{Snapshot: "monday", ShouldRemoveTTL: true})
		require.NoError(f, err)
		require.Len(f, f.scanRows("without-ttl")[2].Cells, 2)
	})
}

// freezeExpiry restarts the coordinator with its clock at offset.
func (f fixture) freezeExpiry(offset time.Duration) {
	f.cluster.KillCoordinator("coordinator-1")
	f.cluster.GetClock("coordinator-1").SetOffset(offset)
	f.cluster.StartCoordinator("coordinator-1")
	time.Sleep(20 * time.Second)
	status, err := f.client.GetStatus(f.Context())
	require.NoError(f, err)
	require.True(f, status.ExpiryHeld)
}

func TestReplayInAnotherClusterThatHoldsExpiryRevivesNoCell(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		standby := startCluster(f.T, f.store)
		time.Sleep(5 * time.Second) // The leader stores a checkpoint of cluster time.
		standby.freezeExpiry(time.Hour)
		f.setFamily(client.Family{Name: "short", TTL: 2 * time.Minute})
		f.putCell(f.table, 1, "short", "expires after the start of the other cluster's hold")
		f.coverPastInstants()
		time.Sleep(125 * time.Second)
		expired := f.recordState()
		require.Len(f, expired.rows[1].Cells, 1)
		f.setFamily(client.Family{Name: "short", TTL: 24 * time.Hour})
		raised := f.recordState()
		f.coverPastInstants()

		require.Equal(f, expired.rows, standby.restoreAndPurge(RestoreOptions{At: expired.instant}))
		require.Equal(f, expired.rows, standby.restoreAndPurge(RestoreOptions{At: expired.instant, ShouldRemoveTTL: true}))
		require.Equal(f, raised.rows, standby.restoreAndPurge(RestoreOptions{At: raised.instant}))
	})
}

func TestReplayKeepsTheCellsOfALocalHoldThatItsSegmentsLack(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(10 * time.Minute)
		f.coverPastInstants()
		f.freezeExpiry(time.Hour)
		stopFollower := f.startFollower(f.store, 24*time.Hour)
		state := f.recordState()
		require.Len(f, state.rows, rowCount)
		time.Sleep(coverageDelay)
		require.ErrorIs(f, stopFollower(), context.Canceled)
		f.rewriteSegmentHeaders(func(header *segmentHeader) { header.ExpiryFreezes = nil })
		require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{}))
	})
}

func TestReplayInAClusterWithAnEarlierTimeRevivesNoCell(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		standby := startCluster(f.T, f.store)
		standby.stepClusterTime(-5 * time.Minute)
		f.setFamily(client.Family{Name: "short", TTL: time.Minute})
		f.coverPastInstants()
		f.putCell(f.table, 1, "short", "expires before the raise")
		unexpired := f.recordState()
		time.Sleep(62 * time.Second)
		expired := f.recordState()
		f.setFamily(client.Family{Name: "short", TTL: 24 * time.Hour})
		raised := f.recordState()
		f.coverPastInstants()

		require.Equal(f, unexpired.rows, standby.restoreAndPurge(RestoreOptions{At: unexpired.instant, ShouldRemoveTTL: true}))
		for _, options := range []RestoreOptions{{At: expired.instant, ShouldRemoveTTL: true}, {At: raised.instant}} {
			_, err := Restore(f.Context(), standby.client, "refused", f.store, options)
			require.ErrorIs(f, err, pointintime.ErrNotCovered)
		}
		time.Sleep(time.Until(expired.instant.Add(5*time.Minute - 8*time.Second)))
		require.Equal(f, raised.rows, standby.restoreAndPurge(RestoreOptions{At: raised.instant}))
		require.Equal(f, expired.rows, standby.restoreAndPurge(RestoreOptions{At: expired.instant, ShouldRemoveTTL: true}))
	})
}
