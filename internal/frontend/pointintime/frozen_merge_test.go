package pointintime_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestMergeDuringAFreezeMakesNoReplayReviveACell(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		const ttl = 10 * time.Minute
		ctx, emptiedKey := t.Context(), []byte("row1")
		require.NoError(t, f.client.SetSettings(ctx, client.Settings{BalancerPaused: true}))
		require.NoError(t, f.table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: ttl}}}))
		time.Sleep(10 * time.Second)
		f.rejectsNewBases.Store(true)
		f.putRow("row5", "kept")
		_, err := f.table.Mutate(ctx, client.NewMutation(emptiedKey).SetAt(family, "q", time.Now().Add(70*time.Second-ttl).UnixMicro(), nil))
		require.NoError(t, err)
		// Only the TTL clock of emptiedKey's region advances during the outage.
		stoppedServer := f.FindOwner(tableName, []byte("row5"))
		f.freezeExpiry(func() {
			f.KillServer(stoppedServer)
			time.Sleep(2 * time.Minute)
			f.SpawnServer(stoppedServer)
		})
		require.NoError(t, f.AwaitServer(stoppedServer))
		require.NoError(t, f.table.CompactRegion(ctx, emptiedKey))

		mergeErr := f.table.MergeRegion(ctx, emptiedKey)
		instant, expected := getInstant().Add(freezeClockOffset), f.scanRows(tableName, client.Range{})
		require.Len(t, expected, 1)
		require.NoError(t, f.table.CreateSnapshot(ctx, "later"))
		actual, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		require.ErrorContains(t, mergeErr, "regiondb clock confirm")
		require.NoError(t, f.client.ConfirmTime(ctx))
		time.Sleep(time.Second)
		require.NoError(t, f.table.MergeRegion(ctx, emptiedKey))
	})
}
