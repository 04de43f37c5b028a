package coordinator_test

import (
	"context"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSnapshotsAndTheirRegionShareEachRepairedCopy(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 9}, 6, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		f.writeRows("value")
		for index := range 6 {
			require.NoError(t, f.table.CreateSnapshot(t.Context(), fmt.Sprint("snapshot-", index)))
		}
		time.Sleep(time.Minute)
		copyCount, lostName := f.CountFileCopies(), f.listFileHolders(f.listRegions()[0])[1]
		f.KillServer(lostName)
		delete(f.Disks, lostName)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		require.NoError(t, f.client.RemoveServer(ctx, lostName))
		time.Sleep(time.Minute)
		require.Equal(t, copyCount, f.CountFileCopies())
	})
}

func TestSnapshotWithoutIntactCopyIsNamedAndRestoresNoNewTable(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 1, func(t *testing.T, f *fixture) {
		const directory = memcluster.DataDirectory + "/files"
		f.writeRows("restored")
		require.NoError(t, f.table.CreateSnapshot(t.Context(), snapshotName))
		holders := f.listFileHolders(f.listRegions()[0])
		names, err := f.Disks[holders[0]].ListDirectory(directory)
		require.NoError(t, err)
		f.writeRows("live")
		require.NoError(t, f.table.Compact(t.Context()))
		for _, holder := range holders {
			file, err := f.Disks[holder].OpenFile(path.Join(directory, names[0]))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		require.ErrorContains(t, f.table.RestoreRange(t.Context(), snapshotName, client.Range{}), "damaged")
		time.Sleep(time.Second)
		require.ErrorContains(t, f.client.Table("restored").RestoreSnapshot(t.Context(), snapshotName), "are damaged")

		time.Sleep(30 * time.Second) // The scrubbers of the other holders read their copies.
		status := f.getStatus()
		require.Len(t, status.Retention.Warnings, 1)
		require.Contains(t, status.Retention.Warnings[0], "restore what you need of it, and then run: regiondb snapshot drop "+snapshotName)
		require.NoError(t, health.CheckStop(status, holders[0]))
		require.NoError(t, f.client.DropSnapshot(t.Context(), snapshotName))
		f.waitUntil("the warning ends", func() bool { return len(f.getStatus().Retention.Warnings) == 0 })
	})
}

func TestDamagedBlockPreventsNoUndrop(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		const directory = memcluster.DataDirectory + "/files"
		f.writeRows("value")
		require.NoError(t, f.table.Drop(t.Context()))
		for _, holder := range []string{"server-1", "server-2", "server-3"} {
			names, err := f.Disks[holder].ListDirectory(directory)
			require.NoError(t, err)
			require.Len(t, names, 1)
			file, err := f.Disks[holder].OpenFile(path.Join(directory, names[0]))
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 20)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		f.waitUntil("the scrubbers have found the damage", func() bool { return len(f.getStatus().Retention.Warnings) > 0 })
		require.NoError(t, f.table.Undrop(t.Context()))
	})
}
