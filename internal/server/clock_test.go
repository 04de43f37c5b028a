package server_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const year = 365 * 24 * time.Hour

// putExpiringRows gives the table a TTL of five minutes.
func (f *fixture) putExpiringRows() []string {
	change := client.TableChange{SetFamilies: []client.Family{{Name: family, MaxVersions: 1, TTL: 5 * time.Minute}}}
	require.NoError(f.t, f.table.Alter(f.t.Context(), change))
	return f.putRows(3, "v")
}

func (f *fixture) stepClocks(offset time.Duration, names ...string) {
	for _, name := range names {
		f.GetClock(name).SetOffset(offset)
	}
	time.Sleep(3 * time.Second)
}

// restartWithCoordinators kills every node, and then starts the servers and names.
func (f *fixture) restartWithCoordinators(names ...string) {
	serverNames := slices.Sorted(maps.Keys(f.Servers))
	for name := range f.Coordinators {
		f.KillCoordinator(name)
	}
	for _, name := range serverNames {
		f.KillServer(name)
	}
	for _, name := range names {
		f.StartCoordinator(name)
	}
	for _, name := range serverNames {
		f.StartServer(name)
	}
	time.Sleep(10 * time.Second)
}

func (f *fixture) getClockWarnings() string {
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return strings.Join(status.ClockWarnings, "\n")
}

// requireClusterTime overwrites the first of putExpiringRows with a server timestamp,
// and then restores it with a client timestamp.
func (f *fixture) requireClusterTime(offset time.Duration) {
	f.t.Helper()
	result, err := f.table.Mutate(f.t.Context(), client.NewMutation([]byte("row000")).Append(family, qualifier, []byte("x")))
	require.NoError(f.t, err)
	require.WithinDuration(f.t, time.Now().Add(offset), time.UnixMicro(result.Cells[0].Timestamp), 10*time.Millisecond)
	f.mutateRow(client.NewMutation([]byte("row000")).SetAt(family, qualifier, time.Now().Add(offset).UnixMicro(), []byte("v")))
	require.Equal(f.t, "v", f.getValue("row000"))
}

func TestOneMachinesClockChangesNoAnswer(t *testing.T) {
	for _, offset := range []time.Duration{year, -year, 10 * time.Minute, -10 * time.Minute} {
		for _, liveCount := range []int{3, 2} {
			t.Run(fmt.Sprintf("offset=%v,coordinators=%d", offset, liveCount), func(t *testing.T) {
				runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
					rows, owner := f.putExpiringRows(), f.findOwner("row000")
					for _, name := range coordinatorNames[liveCount:] {
						f.KillCoordinator(name)
					}
					f.stepClocks(offset, "coordinator-1", owner)
					for range 2 {
						f.requireClusterTime(0)
						require.Equal(t, rows, f.scanTable())
						require.Regexp(t, "^the clock of coordinator-1 .*\nthe clock of "+owner+" .*$", f.getClockWarnings())
						f.restartWithCoordinators(coordinatorNames[:liveCount]...)
					}
					f.stepClocks(0, "coordinator-1", owner)
					require.Empty(t, f.getClockWarnings())
				})
			})
		}
	}
}

func TestMajorityStepIsFollowedIfSmallAndOtherwiseNeedsConfirmation(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putExpiringRows()
		f.stepClocks(time.Minute, coordinatorNames[1:]...)
		f.requireClusterTime(time.Minute)

		f.stepClocks(year, coordinatorNames...)
		f.KillCoordinator("coordinator-2")
		f.StartCoordinator("coordinator-2")
		time.Sleep(3 * time.Second)
		f.requireClusterTime(time.Minute)
		require.Equal(t, rows, f.scanTable())
		require.Contains(t, f.getClockWarnings(), "regiondb clock confirm")
		require.NoError(t, extension.RecordRangeDeletion(f.table, t.Context(), client.Range{}))
		status, err := f.client.GetStatus(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, status.Time, status.Events[len(status.Events)-1].Time, time.Second)

		require.NoError(t, f.client.ConfirmTime(t.Context()))
		f.waitUntil("the rows expire", func() bool { return len(f.scanTable()) == 0 })
		f.requireClusterTime(year)
	})
}

func TestFarStepAcrossFullRestartHoldsExpiry(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putExpiringRows()
		f.stepClocks(year, coordinatorNames...)
		for range 2 {
			f.restartWithCoordinators(coordinatorNames...)
			f.requireClusterTime(year)
			require.NoError(t, f.table.Compact(t.Context()))
			require.Equal(t, rows, f.scanTable())
			require.Contains(t, f.getClockWarnings(), "expiry is frozen")
		}
		require.NoError(t, f.client.ConfirmTime(t.Context()))
		f.waitUntil("the old rows expire", func() bool { return slices.Equal(rows[:1], f.scanTable()) })
	})
}

func TestRegionThatWroteUnderWrongClocksIsReportedAndRepaired(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		rows := f.putExpiringRows()
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row002")))
		f.stepClocks(year, coordinatorNames...)
		f.restartWithCoordinators(coordinatorNames...)
		f.requireClusterTime(year)
		f.stepClocks(0, coordinatorNames...)
		require.Regexp(t, "^table meters .* regiondb clock repair meters$", f.getClockWarnings())
		require.ErrorContains(t, f.table.MergeRegion(t.Context(), []byte("row000")), "clock repair")

		require.NoError(t, f.table.RepairClocks(t.Context()))
		f.requireClusterTime(0)
		require.Equal(t, rows, f.scanTable())
		f.waitUntil("the warning ends", func() bool { return f.getClockWarnings() == "" })
	})
}

func TestCallerRequestIDFromTheFutureAffectsNoOtherWrite(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		for _, issueTime := range []time.Time{time.UnixMicro(1 << 62), time.Now().Add(24 * time.Hour)} {
			future := newPut("a", "old").WithRequestID(client.NewRequestID(issueTime, nil))
			_, err := f.table.Mutate(t.Context(), future)
			require.ErrorContains(t, err, "too far ahead")
			require.NotEqual(t, "old", f.getValue("a"))
			time.Sleep(90 * time.Second)
			f.mutateRow(newPut("a", "new").WithRequestID(client.NewRequestID(time.Now(), nil)))
			_, err = f.table.Mutate(t.Context(), future)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			f.mutateRow(newPut("b", "v"))
			require.Equal(t, "new", f.getValue("a"))
		}
	})
}

func TestNativeWritesKeepMillisecondGranularity(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{
			Name: "millis", Families: []client.Family{{Name: family}}, Attributes: map[string][]byte{row.MillisecondsAttribute: []byte("true")},
		}))
		f.table = f.client.Table("millis")
		for _, key := range []string{"a", "b", "c"} {
			result, err := f.table.Mutate(t.Context(), client.NewMutation([]byte(key)).Increment(family, qualifier, 1))
			require.NoError(t, err)
			require.Zero(t, result.Cells[0].Timestamp%1000)
			f.mutateRow(client.NewMutation([]byte(key)).SetAt(family, qualifier, result.Cells[0].Timestamp, []byte("later")))
			require.Equal(t, "later", f.getValue(key))
			require.NoError(t, f.table.SplitRegion(t.Context(), []byte(key)))
		}
	})
}
