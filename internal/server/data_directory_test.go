package server_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestUnusableDataDirectoryIsRefused(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(3, "v")
		require.NoError(t, f.table.Flush(t.Context()))
		f.KillServer("server-1")
		ownDisk := f.Disks["server-1"]

		damagedDisk := ownDisk.Clone()
		_, err := damagedDisk.CreateFile(filepath.Join(memcluster.DataDirectory, "identity.json"))
		require.NoError(t, err)
		for expectedMessage, disk := range map[string]*memfs.FS{
			`holds format 1 of server "server-2"`: f.Disks["server-2"].Clone(),
			`holds format 1 of server "server-1"`: memcluster.Start(t, memcluster.Options{ServerCount: 1}).Disks["server-1"].Clone(),
			"parse /data/identity.json":           damagedDisk,
		} {
			f.Disks["server-1"] = disk
			f.SpawnServer("server-1")
			require.ErrorContains(t, f.AwaitServer("server-1"), expectedMessage)
			f.KillServer("server-1")
		}

		f.Disks["server-1"] = ownDisk
		lock, err := ownDisk.LockDirectory(memcluster.DataDirectory)
		require.NoError(t, err)
		f.SpawnServer("server-1")
		require.ErrorIs(t, f.AwaitServer("server-1"), vfs.ErrLocked)
		require.NoError(t, lock.Close())
		f.StartServer("server-1")
		require.Equal(t, expectedRows, f.scanTable())
	})
}

func TestNewServerRefusesAUsedDirectoryWhoseIdentitiesWereDeleted(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(3, "v")
		require.NoError(t, f.table.Flush(t.Context()))
		f.KillServer("server-1")
		disk := f.Disks["server-1"]
		for _, step := range []struct{ expectedMessage, deletedName string }{
			{"pass --name server-1", "identity.json"}, {"pass --name server-1", "data_disk.json"}, {"pass the --name that they last had", ""},
		} {
			f.Disks["renamed"] = disk
			f.SpawnServer("renamed")
			require.ErrorContains(t, f.AwaitServer("renamed"), step.expectedMessage)
			f.KillServer("renamed")
			if disk = f.Disks["renamed"]; step.deletedName != "" {
				require.NoError(t, disk.RemoveFile(filepath.Join(memcluster.DataDirectory, step.deletedName)))
			}
		}
		f.Disks["server-1"] = disk
		f.StartServer("server-1")
		require.Equal(t, expectedRows, f.scanTable())
	})
}

type bufferedOnlyFS struct{ vfs.FS }

func (bufferedOnlyFS) OpenUncachedFile(string) (vfs.Reader, error) { return nil, syscall.EINVAL }

func TestBypassOfPageCacheNeedsDirectIO(t *testing.T) {
	configure := func(config *server.Config) {
		config.BypassPageCache = true
		if config.Record.Name == "added" {
			config.FS = bufferedOnlyFS{config.FS}
		}
	}
	runCluster(t, memcluster.Options{ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.SpawnServer("added")
		require.ErrorContains(t, f.AwaitServer("added"), "--bypass-page-cache needs direct I/O")
	})
}
