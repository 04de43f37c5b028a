package server_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// followChanges returns the changes of the next duration.
func (c *consumer) followChanges(duration time.Duration, options client.ChangeOptions) []client.Change {
	c.f.t.Helper()
	ctx, cancel := context.WithTimeout(c.f.t.Context(), duration)
	defer cancel()
	changes, err := c.readChanges(ctx, options, nil)
	require.ErrorIs(c.f.t, err, context.DeadlineExceeded)
	return changes
}

func TestWatermarkOfAnIdleRegionFollowsTheClock(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		require.Empty(t, reader.followChanges(10*time.Second, client.ChangeOptions{Follow: true}))
		require.WithinDuration(t, time.Now(), time.UnixMicro(reader.getCursor().GetWatermark()), time.Second)
	})
}

func TestChangeWithoutThreeCopiesIsNotDelivered(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader, owner := f.startConsumer(), f.findOwner("r")
		time.Sleep(time.Second)
		var releases []func()
		for name := range f.Servers {
			releases = append(releases, f.blockDisk(name, func(operation memfs.Operation, _ string) bool {
				return name != owner && operation == memfs.OperationSync
			}))
		}
		start, written := time.Now(), make(chan error)
		go func() {
			_, err := f.table.Mutate(t.Context(), newPut("r", "pending"))
			written <- err
		}()
		time.Sleep(10 * time.Millisecond)
		require.Empty(t, reader.followChanges(500*time.Millisecond, client.ChangeOptions{Follow: true}))
		require.Less(t, reader.getCursor().GetWatermark(), start.UnixMicro())
		for _, release := range releases {
			release()
		}
		require.NoError(t, <-written)
		require.Equal(t, []string{"r=pending"}, reader.listChanges())
	})
}

func TestUndecidedTailHoldsTheWatermarkBack(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, cluster *fixture) {
		reader := cluster.startConsumer()
		f := cluster.crashDuringPut(1)
		f.requireOnlyRowsUndecided(5, 6)
		// The read does not end, because the last write may have been acknowledged.
		require.Equal(t, f.rows, formatChanges(reader.followChanges(10*time.Second, client.ChangeOptions{})))
		f.startCrashedServers()
		require.Equal(t, []string{"row005=new"}, reader.listChanges())
	})
}

func TestWatermarkBindsTheNextOwnerAfterAStepBackwards(t *testing.T) {
	for name, endOwnership := range map[string]func(*fixture){
		"failover": func(f *fixture) { f.KillServer(f.findOwner("r")) },
		"move":     func(f *fixture) { require.NoError(f.t, f.table.MoveRegion(f.t.Context(), nil, "")) },
		"merge":    func(f *fixture) { require.NoError(f.t, f.table.MergeRegion(f.t.Context(), nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				require.NoError(t, f.table.SplitRegion(t.Context(), []byte("m")))
				reader := f.startConsumer()
				reader = f.newConsumer(reader.getCursor().Clip(client.Range{Start: []byte("m")}))
				reader.followChanges(8*time.Second, client.ChangeOptions{Follow: true})
				f.stepClocks(-9*time.Second, coordinatorNames...)
				endOwnership(f)
				f.mutateRow(newPut("r", "later"))
				require.Equal(t, []string{"r=later"}, reader.listChanges())
			})
		})
	}
}

func TestClockRepairIsAChangeWithALaterTime(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		f.stepClocks(10*time.Minute, coordinatorNames...)
		f.mutateRow(newPut("r", "future"))
		f.stepClocks(0, coordinatorNames...)
		require.Equal(t, []string{"r=future"}, reader.listChanges())
		require.NoError(t, f.table.RepairClocks(t.Context()))
		f.mutateRow(newPut("r", "present"))
		changes, err := reader.readChanges(t.Context(), client.ChangeOptions{}, nil)
		require.NoError(t, err)
		require.Equal(t, []string{"delete_range [, )", "r=future", "r=present"}, formatChanges(changes))
		require.WithinDuration(t, time.Now(), time.UnixMicro(changes[1].Cells[0].Timestamp), time.Minute)
	})
}

func TestNewRetentionStartsAboveEveryEarlierCursor(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		reader.followChanges(time.Minute, client.ChangeOptions{Follow: true})
		f.setChangeRetention(0)
		f.stepClocks(-time.Minute, coordinatorNames...)
		f.mutateRow(newPut("r", "unrecorded"))
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("m")))
		require.ErrorIs(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}), client.ErrInvalid)
		// The step can also follow the leader's check, and a leader of release 0.5.0 has none.
		info, err := f.table.Describe(t.Context())
		require.NoError(t, err)
		_, err = metastore.NewStore(f.Metastore).UpdateTable(t.Context(), info.ID, func(table *pb.Table) error {
			table.Schema.Version, table.Schema.ChangeRetentionMicroseconds = table.Schema.Version+1, time.Hour.Microseconds()
			return nil
		})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			return f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}) == nil
		}, time.Second, 10*time.Millisecond)
		reader.requireError(client.ErrChangesExpired)
	})
}

// requireDiscontinuity checks the error before and after the region's log is flushed and forgotten.
func (f *fixture) requireDiscontinuity(reader *consumer) {
	f.t.Helper()
	reader.requireError(client.ErrDiscontinuity)
	expected := f.putRows(2, "after the loss")
	require.NoError(f.t, f.table.SplitRegion(f.t.Context(), []byte("row001")))
	reader.requireError(client.ErrDiscontinuity)
	require.Equal(f.t, expected, f.newConsumer(client.NewChangeCursor(client.Range{}, 0)).listChanges())
}

func TestAcceptedLossOfClosedRecordsOrFilesIsADiscontinuity(t *testing.T) {
	for name, isFlushed := range map[string]bool{"log": false, "file": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				reader, oldDisks := f.startConsumer(), map[string]*memfs.FS{}
				for name, disk := range f.Disks {
					oldDisks[name] = disk.Clone()
				}
				require.Equal(t, f.putRows(5, "lost"), reader.listChanges())
				if isFlushed {
					require.NoError(t, f.table.Flush(t.Context()))
				}
				owner := f.findOwner("row000")
				names := append(slices.DeleteFunc(slices.Sorted(maps.Keys(f.Servers)), func(name string) bool { return name == owner }), owner)
				for _, name := range names {
					require.NoError(t, f.StopServer(name))
				}
				maps.Copy(f.Disks, oldDisks)
				for _, name := range slices.Backward(names) {
					f.StartServer(name)
				}
				time.Sleep(failoverTimeout)
				require.NoError(t, f.client.AcceptDataLoss(t.Context(), owner))
				f.requireDiscontinuity(reader)
			})
		})
	}
}

func TestAcceptedLossOfOpenSegmentsIsADiscontinuity(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		require.Equal(t, f.putRows(5, "lost"), reader.listChanges())
		names := slices.Sorted(maps.Keys(f.Servers))
		for _, name := range names {
			f.KillServer(name)
		}
		for _, name := range []string{"added-1", "added-2", "added-3"} {
			f.StartServer(name)
		}
		config := f.GetClientConfig()
		config.Seeds = []string{"added-1" + memcluster.ClientPort}
		administrator, err := client.Open(config)
		require.NoError(t, err)
		defer administrator.Close()
		f.table = administrator.Table(tableName)
		time.Sleep(failoverTimeout)
		for _, name := range names {
			require.NoError(t, administrator.AcceptDataLoss(t.Context(), name))
		}
		f.requireDiscontinuity(reader)
		f.newConsumer(client.NewChangeCursor(client.Range{}, 1)).requireError(client.ErrDiscontinuity)
	})
}
