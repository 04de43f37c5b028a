package coordinator_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func makeDiskReadOnly(disk *memfs.FS) {
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			return nil
		}
		return syscall.EROFS
	})
}

func fillDiskToItsReserve(disk *memfs.FS) {
	disk.SetCapacity(1 << 30)
	disk.SetForeignBytes(900 << 20)
}

func TestRemovalOfAServerThatWritesNeedIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		options     memcluster.Options
		injectFault func(*memfs.FS)
	}{
		"full":        {memcluster.Options{ServerCount: 4}, fillDiskToItsReserve},
		"read-only":   {memcluster.Options{ServerCount: 4}, makeDiskReadOnly},
		"second rack": {memcluster.Options{ServerCount: 5, Racks: []string{"b", "b", "a", "a", "a"}}, fillDiskToItsReserve},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, test.options, 4, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				test.injectFault(f.Disks["server-1"])
				time.Sleep(20 * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				err := f.client.RemoveServer(ctx, "server-2")
				require.ErrorIs(t, err, client.ErrInvalid)
				require.ErrorContains(t, err, "server-1")
				f.writeRows("after the refusal")
				require.NoError(t, f.client.RemoveServer(ctx, "server-1"))
				f.requireRows()
			})
		})
	}
}

func TestPurgeNamesAServerWithAFailedDisk(t *testing.T) {
	for name, serverCount := range map[string]int{"compaction waits": 3, "compaction succeeds": 4} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: serverCount}, 4, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				makeDiskReadOnly(f.Disks["server-1"])
				if serverCount == 3 {
					time.Sleep(20 * time.Second)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				err := f.table.PurgeDeleted(ctx, client.Range{})
				require.ErrorIs(t, err, client.ErrConflict)
				require.ErrorContains(t, err, "server-1")
				f.Disks["server-1"].SetFault(nil)
				time.Sleep(20 * time.Second)
				require.NoError(t, f.table.PurgeDeleted(ctx, client.Range{}))
			})
		})
	}
}

func TestAlterationNamesTheFullDiskAtItsDeadline(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4, Racks: []string{"b", "a", "a", "a"}}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		disk, retention := f.Disks["server-1"], time.Hour
		disk.SetCapacity(1 << 30)
		disk.SetForeignBytes(1 << 30)
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		err := f.table.Alter(ctx, client.TableChange{ChangeRetention: &retention})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorContains(t, err, "the disk is full on server-1")

		time.AfterFunc(10*time.Second, func() { disk.SetForeignBytes(0) })
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "added"}}}))
		f.requireRows()
	})
}
