package coordinator_test

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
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
	identityFileNames = []string{"/data_disk.json", "/identity.json"}
	diskMount         = procfs.MountInfo{MountPoint: mountedPath, Root: "/"}
	noMount           = procfs.MountInfo{MountPoint: "/other", Root: "/"}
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

// memfs has no mounts. The test stands in for one by writing the mounted identity files into the running
// server's directory, and afterwards carrying their absence over to the mounted disk.
// watchMountCount makes each increase of mountCount a mount over the directories of all running servers.
func watchMountCount(mountCount *atomic.Int64) func(*server.Config) {
	return func(config *server.Config) {
		config.DataDirectory = mountedPath
		config.WatchDirectory = func(string) func() bool {
			startCount := mountCount.Load()
			return func() bool { return mountCount.Load() != startCount }
		}
	}
}

func TestDirectoriesBelowALateMountKeepEveryWrite(t *testing.T) {
	var mountCount atomic.Int64
	runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: watchMountCount(&mountCount)}, 4, func(t *testing.T, f *fixture) {
		names := slices.Sorted(maps.Keys(f.Servers))
		f.writeFilesAndLog()
		time.Sleep(time.Second)
		hidden := f.CopyDisks()
		mountCount.Add(1)
		time.Sleep(time.Minute)
		for _, name := range names {
			require.ErrorContains(t, f.StopServer(name), mountedPath+" is on another disk than at the start")
		}
		f.restartOnDisks(names, hidden)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestStopRightAfterALateMountTrustsNoCopy(t *testing.T) {
	var mountCount atomic.Int64
	runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: watchMountCount(&mountCount)}, 4, func(t *testing.T, f *fixture) {
		f.StartServer("server-5") // It has no region, so it stops before its first periodic check.
		mountCount.Add(1)
		require.NoError(t, f.StopServer("server-5"))
		for _, fileName := range identityFileNames {
			_, err := f.Disks["server-5"].OpenReadOnlyFile(mountedPath + fileName)
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
	})
}

func TestLateMountStopsTheServersAndTrustsNoCopy(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isCopy=%t", isCopy), func(t *testing.T) {
			var mountCount atomic.Int64
			configure := watchMountCount(&mountCount)
			runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: configure}, 4, func(t *testing.T, f *fixture) {
				names := slices.Sorted(maps.Keys(f.Servers))
				f.writeRows("on the mounted disks")
				mounted := f.CopyDisks()
				if isCopy {
					f.writeFilesAndLog()
				} else {
					mounted = f.restartOnDisks(names, nil)
				}
				for _, name := range names {
					for _, fileName := range identityFileNames {
						source, err := mounted[name].OpenReadOnlyFile(mountedPath + fileName)
						require.NoError(t, err)
						target, err := f.Disks[name].CreateFile(mountedPath + fileName)
						require.NoError(t, err)
						_, err = io.Copy(target, io.NewSectionReader(source, 0, 1<<20))
						require.NoError(t, err)
					}
				}
				mountCount.Add(1)
				time.Sleep(time.Minute)
				for _, name := range names {
					require.ErrorContains(t, f.StopServer(name), mountedPath+" is on another disk than at the start")
					for _, fileName := range identityFileNames {
						if _, err := f.Disks[name].OpenReadOnlyFile(mountedPath + fileName); err != nil {
							require.NoError(t, mounted[name].RemoveFile(mountedPath+fileName))
						}
					}
				}
				if f.restartOnDisks(names, mounted); isCopy {
					time.Sleep(20 * time.Second)
					require.Contains(t, strings.Join(f.getStatus().Blockers, "\n"), "whose disks differ from the former ones")
					require.Empty(t, f.writeProbeRows())
					return
				}
				f.waitUntilHealthy()
				f.requireRows()
			})
		})
	}
}

func TestMountDuringTheStartKeepsTheIdentityOfTheDisk(t *testing.T) {
	for _, isBeforeClaim := range []bool{true, false} {
		t.Run(fmt.Sprintf("isBeforeClaim=%t", isBeforeClaim), func(t *testing.T) {
			const name, newName = "server-1", "server-4"
			var hasLateMount atomic.Bool
			configure := func(config *server.Config) {
				config.DataDirectory = mountedPath
				isLate := hasLateMount.Load()
				config.WatchDirectory = func(string) func() bool {
					checkCount := 0
					return func() bool {
						checkCount++
						return isLate && (isBeforeClaim || checkCount > 1)
					}
				}
			}
			runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, 3, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				f.KillServer(name)
				hasLateMount.Store(true)
				f.SpawnServer(name)
				require.ErrorContains(t, f.AwaitServer(name), mountedPath+" is on another disk than at the start")
				if isBeforeClaim {
					f.SpawnServer(newName)
					require.Error(t, f.AwaitServer(newName))
				}
				for _, fileName := range identityFileNames {
					_, err := f.Disks[name].OpenReadOnlyFile(mountedPath + fileName)
					require.NoError(t, err)
					if isBeforeClaim {
						_, err := f.Disks[newName].OpenReadOnlyFile(mountedPath + fileName)
						require.Error(t, err, "a directory without a lock was claimed")
					}
				}
				hasLateMount.Store(false)
				f.StartServer(name)
				f.waitUntilHealthy()
				f.requireRows()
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
