package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
)

func (f fixture) setSourceTTL(ttl time.Duration) {
	require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "m", TTL: ttl}}}))
}

// coverPastInstants takes the first backup, or stores the changes since the last call.
func (f fixture) coverPastInstants() {
	stopFollower := f.startFollower(f.store, 24*time.Hour)
	time.Sleep(coverageDelay)
	require.ErrorIs(f, stopFollower(), context.Canceled)
}

func TestRestoreAroundATTLRaiseThatOneServerDelays(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.setSourceTTL(time.Hour)
		f.coverPastInstants()
		require.NoError(f, f.table.SplitRegion(f.Context(), formatKey(15)))
		for index := 0; index < rowCount; index += 5 {
			mutation := client.NewMutation(formatKey(index))
			for offset := 200 * time.Millisecond; offset < 30*time.Second; offset += 200 * time.Millisecond {
				mutation.SetAt("m", offset.String(), time.Now().Add(offset-time.Hour).UnixMicro(), []byte("v"))
			}
			_, err := f.table.Mutate(f.Context(), mutation)
			require.NoError(f, err)
		}
		owner := f.cluster.FindOwner(sourceName, formatKey(15))
		f.cluster.DelayLinks(owner, []string{"coordinator-1"}, 300*time.Millisecond)
		time.AfterFunc(2*time.Second, func() { f.cluster.DelayLinks(owner, []string{"coordinator-1"}, 0) })
		f.setSourceTTL(24 * time.Hour)
		state := f.recordState()
		f.coverPastInstants()
		assert.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{At: state.instant}))
		assert.Equal(f, state.rows[5:25], f.restoreAndPurge(RestoreOptions{At: state.instant, Keys: client.Range{Start: formatKey(5), End: formatKey(25)}}))
		firstTime := state.instant.UnixMicro()
		for batch, err := range f.table.ReadChanges(f.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
			require.NoError(f, err)
			for _, change := range batch.Changes {
				if change.Kind == client.ChangeFamilies && change.Families[0].TTL == 24*time.Hour {
					firstTime = min(firstTime, change.Time)
				}
			}
		}
		f.requireUncovered(time.UnixMicro(firstTime), "still in progress")
	})
}

func TestRestoreRepeatsAHoldOfExpiry(t *testing.T) {
	t.Run("with a backup of the hold", func(t *testing.T) { checkRestoresOfHold(t, true) })
	t.Run("without a backup of the hold", func(t *testing.T) { checkRestoresOfHold(t, false) })
}

func checkRestoresOfHold(t *testing.T, hasBackupOfHold bool) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(10 * time.Minute)
		f.coverPastInstants()
		const outageDuration = 20 * time.Minute
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.GetClock("coordinator-1").SetOffset(outageDuration)
		f.cluster.StartCoordinator("coordinator-1")
		time.Sleep(20 * time.Second)
		beforeBackup := f.recordState()
		if hasBackupOfHold {
			f.coverPastInstants()
		}
		held := f.recordState()
		require.Len(f, held.rows, rowCount)
		f.setSourceTTL(24 * time.Hour)
		require.NoError(f, f.client.ConfirmTime(f.Context()))
		time.Sleep(3 * time.Second)
		confirmed := f.recordState()
		f.coverPastInstants()
		assert.Equal(f, held.rows, f.restoreAndPurge(RestoreOptions{At: confirmed.instant.Add(outageDuration)}))
		standby, options := startCluster(f.T, f.store), RestoreOptions{At: beforeBackup.instant.Add(outageDuration), ShouldRemoveTTL: true}
		if hasBackupOfHold {
			assert.Equal(f, held.rows, f.restoreAndPurge(RestoreOptions{At: held.instant.Add(outageDuration), ShouldRemoveTTL: true}))
			assert.Equal(f, held.rows, f.restoreAndPurge(options))
			assert.Equal(f, held.rows, standby.restoreAndPurge(options))
		} else {
			for _, cluster := range []*client.Client{f.client, standby.client} {
				_, err := Restore(f.Context(), cluster, "refused", f.store, options)
				assert.ErrorIs(f, err, pointintime.ErrNotCovered)
			}
		}
		staging, err := pointintime.Stage(f.Context(), f.client, sourceName, client.Range{}, held.instant.Add(outageDuration))
		require.NoError(f, err)
		assert.Equal(f, held.rows, f.scanRows(staging.Name))
		require.NoError(f, staging.Discard(f.Context()))
	})
}

func TestRestoresDuringAHoldHaveTheCellsThatWereAboutToExpire(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(30 * time.Second)
		defer f.startFollower(f.store, 24*time.Hour)() //nolint:errcheck // It is canceled.
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.GetClock("coordinator-1").SetOffset(time.Hour)
		f.cluster.StartCoordinator("coordinator-1")
		time.Sleep(30 * time.Second)
		expected := f.scanRows(sourceName)
		require.Len(f, expected, rowCount)
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{}))
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{ShouldRemoveTTL: true}))
		backupID := f.createBackup().ID
		assert.Equal(f, expected, f.restoreAndPurge(RestoreOptions{ID: backupID}))
		require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: "empty", Families: []client.Family{{Name: "m", TTL: 30 * time.Second}}}))
		assert.Equal(f, expected, f.restoreRows("empty", RestoreOptions{ID: backupID, MayReplaceRows: true}))
		assert.Equal(f, expected, f.restoreRows(sourceName, RestoreOptions{MayReplaceRows: true}))
	})
}

func TestLatestStateWithoutTTLNeedsNoBackupOfItsHold(t *testing.T) {
	runWithRetention(t, 24*time.Hour, func(f fixture) {
		f.setSourceTTL(10 * time.Minute)
		f.coverPastInstants()
		first := f.listObjects(completeDirectory)[0]
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.GetClock("coordinator-1").SetOffset(time.Hour)
		f.cluster.StartCoordinator("coordinator-1")
		time.Sleep(20 * time.Second)
		f.writeRows(0, 1, 10)
		f.coverPastInstants()
		for _, stored := range f.listObjects(completeDirectory) {
			if stored.Name != first.Name {
				require.NoError(f, f.store.DeleteObject(f.Context(), stored.Name))
			}
		}
		_, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{ShouldRemoveTTL: true})
		require.ErrorContains(f, err, "--accept-expired-cells")
		restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{ShouldRemoveTTL: true, MayKeepExpiredCells: true})
		require.NoError(f, err)
		require.True(f, restored.MayHaveExpiredCells)
		require.Len(f, f.scanRows("latest"), rowCount)
		require.Equal(f, f.scanRows(sourceName), f.scanRows("latest"))
	})
}
