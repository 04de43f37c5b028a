package coordinator_test

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const mountedPath = "/var/lib/regiondb"

var (
	diskMount = procfs.MountInfo{MountPoint: mountedPath, Root: "/"}
	noMount   = procfs.MountInfo{MountPoint: "/other", Root: "/"}
)

// runMountedCluster gives each server the value of *mount at its start, for its data or its journal.
func runMountedCluster(t *testing.T, serverCount int, isJournal bool, mount *procfs.MountInfo, test func(*testing.T, *fixture)) {
	configure := func(config *server.Config) {
		mounts := []*procfs.MountInfo{{MountPoint: "/", Root: "/"}, new(*mount)}
		config.ListMounts = func() ([]*procfs.MountInfo, error) { return mounts, nil }
		if isJournal {
			config.JournalDirectory = mountedPath
		} else {
			config.DataDirectory = mountedPath
		}
	}
	runCluster(t, memcluster.Options{ServerCount: serverCount, ConfigureServer: configure}, 12, test)
}

func TestCopyBelowAMountIsAnotherDisk(t *testing.T) {
	for _, isJournal := range []bool{false, true} {
		t.Run(fmt.Sprintf("isJournal=%t", isJournal), func(t *testing.T) {
			mount := diskMount
			runMountedCluster(t, 4, isJournal, &mount, func(t *testing.T, f *fixture) {
				names := slices.Sorted(maps.Keys(f.Servers))
				f.writeRows("before the copy")
				copies := f.CopyDisks()
				f.writeFilesAndLog()
				mount = noMount
				disks := f.restartOnDisks(names, copies)
				for range 2 { // The second start finds the ids that the first has written.
					time.Sleep(20 * time.Second)
					require.ErrorContains(t, f.Servers[names[0]].CheckHealth(), mountedPath+" is no longer on a mount")
					require.Empty(t, f.writeProbeRows())
					f.restartOnDisks(names, f.Disks)
				}
				mount = diskMount
				f.restartOnDisks(names, disks)
				f.waitUntilHealthy()
				f.requireRows()
			})
		})
	}
}

func TestDirectoriesThatLeaveTheirMountsKeepEveryRow(t *testing.T) {
	for name, test := range map[string]struct {
		former procfs.MountInfo
		isCopy bool
	}{
		"copied to the root file system": {diskMount, true},
		"mounted on themselves before":   {procfs.MountInfo{MountPoint: mountedPath, Root: mountedPath}, false},
	} {
		t.Run(name, func(t *testing.T) {
			mount := test.former
			runMountedCluster(t, 4, false, &mount, func(t *testing.T, f *fixture) {
				names := slices.Sorted(maps.Keys(f.Servers))
				f.writeFilesAndLog()
				mount = noMount
				f.restartOnDisks(names, f.Disks)
				if time.Sleep(20 * time.Second); test.isCopy {
					require.NoError(t, f.declareGone(f.getStatus().GetProposal().GetDeclaration().GetAcceptDataLoss(), names...))
				}
				f.waitUntilHealthy()
				f.requireRows()
			})
		})
	}
}

func TestUnmountedServersReceiveNoRegionAndNoFile(t *testing.T) {
	mount := diskMount
	runMountedCluster(t, 6, false, &mount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names, disks := f.listFileHolders(f.listRegions()[0]), map[string]*memfs.FS{}
		mount = noMount
		for index, name := range names {
			_ = f.StopServer(name) // A stop without a successor reports an error.
			maps.Copy(disks, f.restartOnDisks([]string{name}, nil))
			time.Sleep(3 * time.Second)
			f.writeRows("after the restart of " + name)
			require.NoError(t, f.table.Flush(t.Context()))
			time.Sleep(time.Minute)
			for _, unmountedName := range names[:index+1] {
				require.Zero(t, f.countRegionsByServer()[unmountedName], unmountedName)
				fileNames, err := f.Disks[unmountedName].ListDirectory(mountedPath + "/files")
				require.NoError(t, err)
				require.Empty(t, fileNames, unmountedName)
			}
		}
		mount = diskMount
		f.restartOnDisks(names, disks)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestServerStopsWhenItsDiskIsMountedLate(t *testing.T) {
	for fileName, isJournal := range map[string]bool{"data_disk.json": false, "identity.json": true} {
		t.Run(fileName, func(t *testing.T) {
			mount := diskMount
			runMountedCluster(t, 4, isJournal, &mount, func(t *testing.T, f *fixture) {
				const name = "server-1"
				path := mountedPath + "/" + fileName
				original, err := f.Disks[name].Clone().OpenReadOnlyFile(path)
				require.NoError(t, err)
				mount = noMount
				f.restartOnDisks([]string{name}, nil)
				time.Sleep(10 * time.Second)
				require.ErrorContains(t, f.Servers[name].CheckHealth(), "is no longer on a mount")
				mounted, err := f.Disks[name].CreateFile(path + ".mounted")
				require.NoError(t, err)
				_, err = io.Copy(mounted, io.NewSectionReader(original, 0, 1<<20))
				require.NoError(t, err)
				require.NoError(t, f.Disks[name].RenameFile(path+".mounted", path))
				time.Sleep(10 * time.Second)
				require.ErrorContains(t, f.StopServer(name), mountedPath+" is on another disk than at the start")
			})
		})
	}
}

func TestMountThatALaterOneHidesIsMissing(t *testing.T) {
	const path = "/data/journal/regiondb"
	root := &procfs.MountInfo{MountID: 1, ParentID: 1, MountPoint: "/", Root: "/"}
	data := &procfs.MountInfo{MountID: 2, ParentID: 1, MountPoint: "/data", Root: "/"}
	newJournalMounts := func(parentID int) []*procfs.MountInfo {
		return []*procfs.MountInfo{
			root, data, {MountID: 3, ParentID: parentID, MountPoint: "/data/journal", Root: "/"}, {MountID: 4, ParentID: 3, MountPoint: path, Root: "/"},
		}
	}
	mounts := newJournalMounts(data.MountID)
	configure := func(config *server.Config) {
		current := mounts
		config.JournalDirectory, config.ListMounts = path, func() ([]*procfs.MountInfo, error) { return current, nil }
	}
	runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: configure}, 4, func(_ *testing.T, f *fixture) {
		f.writeFilesAndLog()
		mounts = newJournalMounts(root.MountID)
		f.restartOnDisks([]string{"server-1"}, nil)
		f.requireUnmounted("server-1", path)
	})
}

func TestPurgeNamesAnUnmountedServer(t *testing.T) {
	mount := diskMount
	runMountedCluster(t, 4, false, &mount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		mount = noMount
		f.restartOnDisks([]string{"server-1"}, nil)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, f.table.PurgeDeleted(t.Context(), client.Range{}), "on other disks or down (server-1)")
	})
}

func TestServersCanStopBesideAnUnmountedOne(t *testing.T) {
	mount := diskMount
	runMountedCluster(t, 6, false, &mount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := f.listFileHolders(f.listRegions()[0])
		mount = noMount
		f.restartOnDisks(names[1:2], nil)
		mount = diskMount
		f.restartOnDisks(names[:1], f.Disks)
		time.Sleep(3 * time.Minute)
		for name := range f.Servers {
			require.NoError(t, health.CheckStop(f.getStatus(), name), name)
		}
		f.requireRows()
	})
}

func TestCleanStopHandsNoRegionToAnUnmountedServer(t *testing.T) {
	mount := diskMount
	runMountedCluster(t, 5, false, &mount, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := f.listFileHolders(f.listRegions()[0])
		mount = noMount
		f.restartOnDisks(names[1:2], nil)
		time.Sleep(2 * time.Second) // Repair has yet to replace it.
		require.NoError(t, f.StopServer(names[0]))
		time.Sleep(2 * time.Second)
		require.Zero(t, f.countRegionsByServer()[names[1]])
		f.requireRows()
	})
}
