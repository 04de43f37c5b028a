package pointintime_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
)

// freezeClockOffset is the lead of cluster time after freezeExpiry.
const freezeClockOffset = time.Hour

// freezeExpiry stops the coordinators, calls runDuringOutage, and restarts them with freezeClockOffset.
func (f *fixture) freezeExpiry(runDuringOutage func()) {
	names := []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	for _, name := range names {
		f.KillCoordinator(name)
		f.GetClock(name).SetOffset(freezeClockOffset)
	}
	runDuringOutage()
	for _, name := range names {
		f.StartCoordinator(name)
	}
	time.Sleep(20 * time.Second)
}

// restoreRows returns the rows of a new table that is restored to instant.
func (f *fixture) restoreRows(instant time.Time, options client.RestoreOptions) ([]string, error) {
	staging, err := pointintime.StageRows(f.t.Context(), f.client, tableName, client.Range{}, instant)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, staging.Discard(f.t.Context())) }()
	targetName := "from-" + staging.Name
	if _, err := staging.RestoreTable(f.t.Context(), f.client.Table(targetName), options); err != nil {
		return nil, err
	}
	return f.scanRows(targetName, client.Range{}), nil
}

// putExpiringRows writes rows that expire 5 s apart, and returns their count once the first have expired.
func (f *fixture) putExpiringRows() int {
	const ttl, rowCount = 5 * time.Minute, 50
	require.NoError(f.t, f.table.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: ttl}}}))
	for index := range rowCount {
		timestamp := time.Now().Add(time.Duration(index+1)*5*time.Second - ttl).UnixMicro()
		_, err := f.table.Mutate(f.t.Context(), client.NewMutation(fmt.Append(nil, "row", index)).SetAt(family, "q", timestamp, nil))
		require.NoError(f.t, err)
	}
	time.Sleep(12 * time.Second)
	return rowCount
}

func TestInstantDuringAHoldHasTheCellsThatWereAboutToExpire(t *testing.T) {
	// The servers' TTL clocks stop before the recorded start of the freeze, or after it.
	for _, outageDuration := range []time.Duration{0, 2 * time.Minute} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
				rowCount := f.putExpiringRows()
				f.freezeExpiry(func() { time.Sleep(outageDuration) })
				instant, expected := getInstant().Add(freezeClockOffset), f.scanRows(tableName, client.Range{})
				require.NotEmpty(t, expected)
				require.Less(t, len(expected), rowCount)
				for _, shouldRemoveTTL := range []bool{false, true} {
					actual, err := f.restoreRows(instant, client.RestoreOptions{ShouldRemoveTTL: shouldRemoveTTL})
					require.NoError(t, err)
					require.Equal(t, expected, actual, "shouldRemoveTTL=%v", shouldRemoveTTL)
				}
			})
		})
	}
}

func TestSnapshotOfAnEarlierReleaseDuringAHoldHasTheCellsThatWereAboutToExpire(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.putExpiringRows()
		f.omitsFreezeTime.Store(true)
		f.freezeExpiry(func() {})
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "held"))
		f.omitsFreezeTime.Store(false)
		f.recordFinalization()
		instant, expected := getInstant().Add(freezeClockOffset), f.scanRows(tableName, client.Range{})
		actual, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		assert.Equal(t, expected, actual, "the instant")

		result, err := f.client.Table("new").Restore(t.Context(), client.RestoreOptions{Snapshot: "held"})
		require.NoError(t, err)
		assert.Equal(t, expected, f.scanRows("new", client.Range{}), "a new table")
		assert.Zero(t, result.ExpiredCellCount)

		require.NoError(t, f.table.RestoreRange(t.Context(), "held", client.Range{}))
		assert.Equal(t, expected, f.scanRows(tableName, client.Range{}), "a key range")
	})
}

func TestInstantInAHoldThatAnEarlierReleaseEndedIsRefusedIfACellWasDue(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 5 * time.Minute}}}))
		f.putRow("unexpired", "v")
		instantWithoutDueCell, expected := getInstant(), f.scanRows(tableName, client.Range{})
		f.putExpiringRows()
		f.freezeExpiry(func() {})
		instant := getInstant().Add(freezeClockOffset)
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		// A leader of release 0.4.0 does not store this record.
		_, err := f.Metastore.Txn(t.Context(), &metastore.Txn{Deletes: []string{"cluster/expiry-holds"}})
		require.NoError(t, err)
		f.recordFinalization()
		_, err = f.restoreRows(instant, client.RestoreOptions{ShouldRemoveTTL: true})
		require.ErrorIs(t, err, pointintime.ErrNotCovered)
		require.ErrorContains(t, err, "recorded no freeze of expiry")

		actual, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		require.Empty(t, actual)
		actual, err = f.restoreRows(instantWithoutDueCell, client.RestoreOptions{ShouldRemoveTTL: true})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// restoreUnrecordedRaise replays a raised TTL at times.Instant onto the snapshot "base".
// A server of release 0.4.0 records no TTL clock with a change of families.
func (f *fixture) restoreUnrecordedRaise(times pointintime.ReplayTimes) (rowCount int, _ error) {
	raise := client.Change{Kind: client.ChangeFamilies, Time: times.Instant, Families: []client.Family{{Name: family}}}
	staging, err := pointintime.Replay(f.t.Context(), f.client, "base", client.Range{}, times,
		func(yield func([]client.Change, error) bool) { yield([]client.Change{raise}, nil) })
	if err != nil {
		return 0, err
	}
	defer func() { require.NoError(f.t, staging.Discard(f.t.Context())) }()
	return len(f.scanRows(staging.Name, client.Range{})), nil
}

func TestRaiseByAnEarlierReleaseIsRefusedIfACellWasDue(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.putExpiringRows()
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "base"))
		baseTime, baseRowCount := getInstant().UnixMicro(), len(f.scanRows(tableName, client.Range{}))
		f.freezeExpiry(func() {})
		times := pointintime.ReplayTimes{BaseTime: baseTime, Instant: getInstant().Add(freezeClockOffset).UnixMicro(), MayLackFreezes: true, IsLocal: true}
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		_, err := f.restoreUnrecordedRaise(times)
		require.ErrorIs(t, err, pointintime.ErrNotCovered)
		require.ErrorContains(t, err, "a TTL was raised")

		isAccepted := false
		times.OnUnknownExpiry = func() { isAccepted = true }
		rowCount, err := f.restoreUnrecordedRaise(times)
		require.NoError(t, err)
		require.Equal(t, baseRowCount, rowCount)
		require.True(t, isAccepted)

		times.Instant, times.OnUnknownExpiry = baseTime, nil
		rowCount, err = f.restoreUnrecordedRaise(times)
		require.NoError(t, err)
		require.Equal(t, baseRowCount, rowCount)
	})
}

func TestInstantOfAFreezeWithoutABaseIsExactOrRefused(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 80 * time.Second}}}))
		f.putRow("row1", "v")
		expected := f.scanRows(tableName, client.Range{})
		beforeExpiry, afterExpiry := time.Now().Add(70*time.Second), time.Now().Add(90*time.Second)
		time.Sleep(5 * time.Second)
		f.rejectsNewBases.Store(true)
		f.freezeExpiry(func() { time.Sleep(95 * time.Second) })
		actual, err := f.restoreRows(beforeExpiry, client.RestoreOptions{ShouldRemoveTTL: true})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = f.restoreRows(afterExpiry, client.RestoreOptions{})
		require.ErrorIs(t, err, pointintime.ErrNotCovered)

		require.NoError(t, f.client.ConfirmTime(t.Context()))
		time.Sleep(5 * time.Second)
		_, err = f.restoreRows(afterExpiry, client.RestoreOptions{ShouldRemoveTTL: true})
		require.ErrorContains(t, err, `whether a cell of row "row1" had expired`)
		actual, err = f.restoreRows(afterExpiry, client.RestoreOptions{})
		require.NoError(t, err)
		require.Empty(t, actual)
	})
}

func TestInstantDuringAHoldOutlastsLaterAlterations(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 20 * time.Minute}}}))
		f.putRow("row1", "v")
		f.freezeExpiry(func() {})
		instant, expected := getInstant().Add(freezeClockOffset), f.scanRows(tableName, client.Range{})
		f.setOwnerAttributes([]string{"a", "b", "c", "d", "e", "f", "g", "h"})
		actual, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestInstantBeforeTheFirstBaseOfAFreezeIsRestored(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.putExpiringRows()
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row2")))
		// The TTL clocks stop before the recorded start of the freeze, which the restored table must not take.
		time.Sleep(5 * time.Second)
		f.rejectsNewBases.Store(true)
		f.freezeExpiry(func() {})
		instant, expected := getInstant().Add(freezeClockOffset), f.scanRows(tableName, client.Range{})
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "later"))
		actual, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// expireRowsBetweenHolds cuts the snapshot "held" in a freeze whose clocks are ahead, and ends in a later freeze that contains its time.
func (f *fixture) expireRowsBetweenHolds() {
	f.putExpiringRows()
	f.omitsFreezeTime.Store(true)
	f.freezeExpiry(func() {})
	require.NoError(f.t, f.table.CreateSnapshot(f.t.Context(), "held"))
	f.omitsFreezeTime.Store(false)
	f.rejectsNewBases.Store(true) // Releases up to 0.5.0 took none in the later freeze.
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
		f.GetClock(name).SetOffset(0)
	}
	time.Sleep(5 * time.Minute)
	require.Empty(f.t, f.scanRows(tableName, client.Range{}))
	f.freezeExpiry(func() {})
}

func TestSnapshotOfAnEarlierReleaseThatIsDatedIntoALaterHoldRevivesNoCell(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.expireRowsBetweenHolds()
		result, err := f.client.Table("new").Restore(t.Context(), client.RestoreOptions{Snapshot: "held"})
		require.NoError(t, err)
		assert.Empty(t, f.scanRows("new", client.Range{}), "a new table")
		assert.Positive(t, result.ExpiredCellCount)

		require.NoError(t, f.table.RestoreRange(t.Context(), "held", client.Range{}))
		assert.Empty(t, f.scanRows(tableName, client.Range{}), "a key range")
	})
}

func TestInstantAfterASnapshotThatIsDatedIntoALaterHoldHasNoExpiredCell(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.expireRowsBetweenHolds()
		f.recordFinalization()
		instant := getInstant().Add(freezeClockOffset)
		_, err := f.restoreRows(instant, client.RestoreOptions{ShouldRemoveTTL: true})
		require.ErrorIs(t, err, pointintime.ErrNotCovered)
		require.ErrorContains(t, err, "recorded no freeze of expiry")
		rows, err := f.restoreRows(instant, client.RestoreOptions{})
		require.NoError(t, err)
		require.Empty(t, rows)
	})
}

func TestSnapshotThatIsDatedIntoALaterHoldIsRefusedAfterItsRecordsHaveChanged(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.expireRowsBetweenHolds()
		for _, prefix := range []string{"snapshot/", "snapshot-part/"} { // A new expiry and a repair rewrite them.
			page, err := f.Metastore.ListPage(t.Context(), &metastore.PageRequest{Prefix: prefix})
			require.NoError(t, err)
			require.NotEmpty(t, page.Entries)
			for _, entry := range page.Entries {
				_, err = f.Metastore.Txn(t.Context(), &metastore.Txn{Puts: []*metastore.Entry{{Key: entry.Key, Value: entry.Value}}})
				require.NoError(t, err)
			}
		}
		require.ErrorContains(t, f.client.Table("new").RestoreSnapshot(t.Context(), "held"), "clock confirm")
		require.ErrorContains(t, f.table.RestoreRange(t.Context(), "held", client.Range{}), "clock confirm")
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		require.NoError(t, f.client.Table("new").RestoreSnapshot(t.Context(), "held"))
		require.Empty(t, f.scanRows("new", client.Range{}))
	})
}
