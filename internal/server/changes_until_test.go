package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// alterWithDelayedRegion adds a family, and returns a time at which only the keys below m have it.
// If writesBeforeReport is set, it writes the row z after that time, under the former families.
func (f *fixture) alterWithDelayedRegion(writesBeforeReport bool) (changeTime int64) {
	// None of three servers is evicted. An eviction would end the delay before the change of families.
	require.NoError(f.t, f.StopServer("server-4"))
	owner, coordinators := f.findOwner("z"), []string{"coordinator-1"}
	f.DelayLinks(owner, coordinators, 400*time.Millisecond)
	reader := f.newConsumer(client.NewChangeCursor(client.Range{End: []byte("m")}, 0))
	result := make(chan error, 1)
	go func() {
		result <- f.table.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "added"}}})
	}()
	_, err := reader.readChanges(f.t.Context(), client.ChangeOptions{Follow: true}, func(batch *client.ChangeBatch) bool { return len(batch.Changes) > 0 })
	require.NoError(f.t, err)
	changeTime = time.Now().UnixMicro()
	time.Sleep(10 * time.Millisecond)
	if writesBeforeReport {
		f.mutateRow(newPut("z", "before"))
	}
	f.DelayLinks(owner, coordinators, 0)
	require.NoError(f.t, <-result)
	return changeTime
}

func TestUntilDuringChangeOfFamiliesKeepsTheOrder(t *testing.T) {
	for _, writesBeforeReport := range []bool{false, true} {
		t.Run(fmt.Sprint("writesBeforeReport=", writesBeforeReport), func(t *testing.T) {
			runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
				f.splitAcrossTwoServers()
				reader := f.startConsumer()
				unorderedReader := f.newConsumer(reader.getCursor())
				options := client.ChangeOptions{Until: f.alterWithDelayedRegion(writesBeforeReport)}
				endTime := time.Now().Add(time.Second).UnixMicro()
				time.Sleep(2 * time.Second)
				f.mutateRow(newPut("a", "after"))
				listChanges := func(source *consumer, options client.ChangeOptions) []string {
					changes, err := source.readChanges(t.Context(), options, nil)
					require.NoError(t, err)
					return formatChanges(changes)
				}

				if writesBeforeReport {
					changes, err := reader.readChanges(t.Context(), options, nil)
					require.ErrorIs(t, err, client.ErrInvalid)
					require.Empty(t, changes)
					require.Equal(t, []string{"z=before", "families [, m)", "families [m, )"}, listChanges(reader, client.ChangeOptions{Until: endTime}))
					options.IgnoresFamilyOrder = true
					require.Equal(t, []string{"families [, m)"}, listChanges(unorderedReader, options))
				} else {
					require.Equal(t, []string{"families [, m)"}, listChanges(reader, options))
					// The first range has passed its report, so its write after endTime is no conflict.
					require.Equal(t, []string{"families [m, )"}, listChanges(reader, client.ChangeOptions{Until: endTime}))
				}
			})
		})
	}
}

func (f *fixture) splitAcrossTwoServers() {
	require.NoError(f.t, f.table.SplitRegion(f.t.Context(), []byte("m")))
	require.NoError(f.t, f.table.MoveRegion(f.t.Context(), []byte("a"), "server-1"))
	require.NoError(f.t, f.table.MoveRegion(f.t.Context(), []byte("z"), "server-2"))
}

func TestUntilDuringAChangeOfFamiliesIsRefusedAndALaterOneIsNot(t *testing.T) {
	runCluster(t, memcluster.Options{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		f.splitAcrossTwoServers()
		reader := f.startConsumer()
		_, err := reader.readChanges(t.Context(), client.ChangeOptions{Until: f.alterWithDelayedRegion(true)}, nil)
		require.ErrorIs(t, err, client.ErrInvalid)

		// Alter has returned, so the current time is after the change in every region.
		changes, err := reader.readChanges(t.Context(), client.ChangeOptions{Until: time.Now().UnixMicro()}, nil)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"z=before", "families [, m)", "families [m, )"}, formatChanges(changes))
	})
}
