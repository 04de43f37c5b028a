package replicate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
)

func TestPromotedCopyAcceptsWritesAfterFutureServerTimestamps(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.runOnce())
		f.source.GetClock("coordinator-1").SetOffset(30 * time.Second)
		time.Sleep(3 * time.Second)
		f.putRow(f.source.table, "7", "ahead")
		require.NoError(f, f.runOnce())
		_, err := Promote(f.Context(), f.destination.client, tableName)
		require.NoError(f, err)
		f.putRow(f.destination.table, "7", "later")
		require.Equal(f, "later", string(f.scanRows(f.destination.table)[1].GetValue("a", "q")))
	})
}

func TestRestoredSnapshotOfACopyAcceptsWritesAfterFutureServerTimestamps(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.setTTL(2 * time.Minute)
		_, err := f.source.table.Mutate(f.Context(), client.NewMutation([]byte("7")).Set("b", "q", []byte("unexpired")))
		require.NoError(f, err)
		require.NoError(f, f.runOnce())
		require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.source.GetClock("coordinator-1").SetOffset(10 * time.Minute)
		time.Sleep(3 * time.Second)
		f.putRow(f.source.table, "7", "ahead")
		require.NoError(f, f.runOnce())

		time.Sleep(time.Second)
		staging, err := pointintime.Stage(f.Context(), f.destination.client, tableName, client.Range{}, time.Now())
		require.NoError(f, err)
		defer func() { require.NoError(f, staging.Discard(f.Context())) }()
		require.NoError(f, f.destination.table.CreateSnapshot(f.Context(), "saved"))
		for _, snapshotName := range []string{"saved", staging.Name} {
			restored := f.destination.client.Table("from-" + snapshotName)
			require.NoError(f, restored.RestoreSnapshot(f.Context(), snapshotName))
			f.putRow(restored, "7", "later")
			stored := f.scanRows(restored)[1]
			require.Equal(f, "later", string(stored.GetValue("a", "q")), snapshotName)
			require.Equal(f, "unexpired", string(stored.GetValue("b", "q")), snapshotName)
		}

		time.Sleep(2 * time.Minute)
		require.Empty(f, f.scanRows(f.destination.table)[1].GetValue("b", "q"), "the copy holds no expiry")
	})
}

func (f *fixture) setTTL(ttl time.Duration) {
	require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "b", TTL: ttl}}, ChangeRetention: new(24 * time.Hour)}))
}

func TestRaisedTTLRevivesNoCellInACopyWithAnEarlierTTLClock(t *testing.T) {
	for name, delayExpiry := range map[string]func(site){
		"frozen expiry": func(destination site) {
			destination.KillCoordinator("coordinator-1")
			destination.GetClock("coordinator-1").SetOffset(time.Hour)
			destination.StartCoordinator("coordinator-1")
		},
		"late cluster time": func(destination site) { destination.GetClock("coordinator-1").SetOffset(-2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				f.setTTL(time.Minute)
				_, err := f.source.table.Mutate(f.Context(), newLargeMutation("7", "expired", 1, 1))
				require.NoError(t, err)
				require.NoError(t, f.runOnce())
				delayExpiry(f.destination)
				time.Sleep(70 * time.Second)
				_, err = f.source.table.Mutate(f.Context(), newLargeMutation("8", "kept", 1, 1))
				require.NoError(t, err)
				f.setTTL(24 * time.Hour)
				require.NoError(t, f.runOnce())
				f.requireEqualTables()
			})
		})
	}
}

func TestProtectedCopyCatchesUpAfterABackwardStep(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.protectCopy()
		f.startProcess()
		f.source.stepClusterTime(-10 * time.Minute)
		for index := range 12 {
			f.putRow(f.source.table, fmt.Sprint("2-", index), "marker")
			for range 3 { // These exceed one page of the feed.
				f.putRow(f.source.table, "1", string(make([]byte, 800<<10)))
			}
			f.deleteRange("3", "6")
			time.Sleep(5 * time.Second)
		}
		copied, err := f.destination.table.Get(f.Context(), []byte("2-6"), nil)
		require.NoError(f, err)
		require.NotEmpty(f, copied.Cells, "the copy lags by over 30 s")
	})
}

func TestCopyOutlastsAMergeOfATableThatWasUndroppedAfterABackwardStep(t *testing.T) {
	runSites(t, func(f *fixture) {
		f.source.GetClock("coordinator-1").SetOffset(10 * time.Minute)
		for _, key := range []string{"0", "4", "7"} { // Each region's change time stops at another time.
			time.Sleep(3 * time.Second)
			f.putRow(f.source.table, key, "ahead")
		}
		f.source.GetClock("coordinator-1").SetOffset(0)
		time.Sleep(3 * time.Second)
		require.NoError(f, f.source.table.Drop(f.Context()))
		require.NoError(f, f.source.table.Undrop(f.Context()))
		require.NoError(f, f.source.table.RepairClocks(f.Context()))
		require.NoError(f, f.runOnce())
		require.NoError(f, f.source.table.MergeRegion(f.Context(), []byte("0")))
		f.putRow(f.source.table, "0", "merged")
		require.NoError(f, f.runOnce())
		require.Equal(f, "merged", string(f.scanRows(f.destination.table)[0].GetValue("a", "q")))
	})
}
