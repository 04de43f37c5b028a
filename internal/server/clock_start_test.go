package server_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func (f *fixture) requireStatusTime(offset time.Duration) {
	f.t.Helper()
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.WithinDuration(f.t, time.Now().Add(offset), status.Time, time.Second)
}

func TestServersBreakATieOfClocksAfterALongStop(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const stopDuration = 72 * time.Hour
		rows := f.putExpiringRows()
		f.KillCoordinator("coordinator-3")
		f.stepClocks(stopDuration, append(slices.Collect(maps.Keys(f.Servers)), "coordinator-1", "coordinator-3")...)
		f.restartWithCoordinators(coordinatorNames[:2]...)
		f.requireClusterTime(stopDuration)
		require.Equal(t, rows, f.scanTable())
		require.Contains(t, f.getClockWarnings(), "expiry is frozen")
	})
}

func TestWritesWaitWhileNoClockBreaksATie(t *testing.T) {
	for _, stopDuration := range []time.Duration{72 * time.Hour, 4 * time.Minute} {
		t.Run(stopDuration.String(), func(t *testing.T) { checkTiedStart(t, stopDuration) })
	}
}

func checkTiedStart(t *testing.T, stopDuration time.Duration) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putExpiringRows()
		f.KillCoordinator("coordinator-3")
		for index, name := range slices.Sorted(maps.Keys(f.Servers)) {
			f.GetClock(name).SetOffset(time.Duration(index+1) * time.Hour)
		}
		f.stepClocks(stopDuration, "coordinator-1", "coordinator-3")
		f.restartWithCoordinators(coordinatorNames[:2]...)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := f.table.Mutate(ctx, newPut("late", "v"))
		require.ErrorContains(t, err, "cluster time")
		require.Contains(t, f.getClockWarnings(), "start the absent coordinator")

		f.StartCoordinator("coordinator-3")
		f.mutateRow(newPut("late", "v"))
		f.requireStatusTime(stopDuration)
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		time.Sleep(2 * time.Minute)
		require.Equal(t, "v", f.getValue("late"))
	})
}

func TestTableDroppedUnderALateTimeOutlastsTheConfirmation(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putRows(3, "v")
		f.stepClocks(72*time.Hour, coordinatorNames[1:]...)
		require.NoError(t, f.table.Drop(t.Context()))
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		time.Sleep(10 * time.Second)
		require.NoError(t, f.table.Undrop(t.Context()))
		require.Equal(t, rows, f.scanTable())
	})
}

func TestConfirmationNeedsAMajorityOfClocksThatAgree(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.stepClocks(year, "coordinator-1")
		f.stepClocks(2*year, "coordinator-2")
		require.NotContains(t, f.getClockWarnings(), "clock confirm")
		require.ErrorIs(t, f.client.ConfirmTime(t.Context()), client.ErrInvalid)
		f.requireStatusTime(0)

		f.stepClocks(year, "coordinator-2")
		require.Contains(t, f.getClockWarnings(), "if it is now "+time.Now().Add(year).UTC().Format(time.DateOnly))
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		f.requireStatusTime(year)
	})
}

func TestOrdinaryCheckpointConfirmsNoBackwardStep(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const step = -915 * time.Second
		time.Sleep(25 * time.Second)
		f.stepClocks(step, coordinatorNames...)
		f.requireStatusTime(0)
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		f.requireStatusTime(step)
	})
}

func TestMergeFinishesTheRewriteOfASchemaChange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{CompactionPaused: true}))
		f.putRows(3, "old")
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row002")))
		rows := f.putExpiringRows()
		require.NoError(t, f.table.MergeRegion(t.Context(), []byte("row000")))
		require.Equal(t, rows, f.scanTable())
	})
}
