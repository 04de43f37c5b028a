package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestOnlyAMissingMountKeepsAnEmptyDirectoryProvisional(t *testing.T) {
	const path = "/mnt/a disk/regiondb"
	ownDisk := procfs.MountInfo{MountPoint: `/mnt/a\040disk`, Root: "/"}
	for name, test := range map[string]struct {
		former, present procfs.MountInfo
		isUnmounted     bool
	}{
		"unmounted":                {ownDisk, procfs.MountInfo{MountPoint: `/mnt/a\040disk2`, Root: "/"}, true},
		"unmounted bind mount":     {procfs.MountInfo{MountPoint: path, Root: "/disks/1"}, procfs.MountInfo{MountPoint: "/mnt", Root: "/"}, true},
		"unmounted below a volume": {procfs.MountInfo{MountPoint: path, Root: "/regiondb"}, procfs.MountInfo{MountPoint: path, Root: "/host/disk/regiondb"}, true},
		"replaced":                 {ownDisk, ownDisk, false},
		"replaced volume":          {procfs.MountInfo{MountPoint: path, Root: "/volumes/1"}, procfs.MountInfo{MountPoint: path, Root: "/volumes/2"}, false},
		"unmounted subvolume":      {newSubvolumeMount(path, "/@data", "/regiondb"), newSubvolumeMount(path, "/@", "/host/disk/regiondb"), true},
		"replaced subvolume":       {newSubvolumeMount(path, "/@data", "/regiondb"), newSubvolumeMount(path, "/new/@data", "/regiondb"), false},
		"replaced subpath":         {procfs.MountInfo{MountPoint: path, Root: "/volumes/1/regiondb"}, procfs.MountInfo{MountPoint: path, Root: "/volumes/2/regiondb"}, false},
		"first volume":             {procfs.MountInfo{MountPoint: "/other", Root: "/"}, procfs.MountInfo{MountPoint: path, Root: "/host" + path}, false},
		"first disk of its own":    {procfs.MountInfo{MountPoint: "/other", Root: "/"}, ownDisk, false},
	} {
		for _, journalDirectory := range []string{"", path} {
			t.Run(fmt.Sprintf("%s,isJournal=%t", name, journalDirectory != ""), func(t *testing.T) {
				mount := &test.former
				configure := func(config *server.Config) {
					mounts := []*procfs.MountInfo{{MountPoint: "/", Root: "/"}, mount}
					config.ListMounts = func() ([]*procfs.MountInfo, error) { return mounts, nil }
					if config.JournalDirectory = journalDirectory; journalDirectory == "" {
						config.DataDirectory = path
					}
				}
				runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: configure}, 4, func(t *testing.T, f *fixture) {
					const name = "server-1"
					f.writeFilesAndLog()
					require.NoError(t, f.StopServer(name))
					mount = &test.present
					originalDisks := f.restartOnDisks([]string{name}, map[string]*memfs.FS{})
					if test.isUnmounted {
						f.requireUnmounted(name, path)
						if journalDirectory == "" {
							require.NoError(t, f.declareGone(false, name))
						} else {
							mount = &test.former
							f.restartOnDisks([]string{name}, originalDisks)
						}
					}
					f.waitUntilHealthy()
					require.NoError(t, f.Servers[name].CheckHealth())
					f.requireRows()
				})
			})
		}
	}
}

// newSubvolumeMount returns a bind mount of a directory in a subvolume of btrfs.
func newSubvolumeMount(mountPoint, subvolume, directory string) procfs.MountInfo {
	return procfs.MountInfo{MountPoint: mountPoint, Root: subvolume + directory, SuperOptions: map[string]string{"subvol": subvolume}}
}

// requireUnmounted checks that the cluster serves without the server, and that a rolling restart ends there.
func (f *fixture) requireUnmounted(name, path string) {
	time.Sleep(time.Minute)
	require.ErrorContains(f.t, f.Servers[name].CheckHealth(), path+" is no longer on a mount")
	require.Contains(f.t, health.ShortenText(f.getStatus().Blockers[0]), "mount its disk, and declare it gone only if that was replaced: "+name+" has "+path)
	require.ErrorContains(f.t, health.CheckStop(f.getStatus(), "server-2"), "live servers would remain on 2 machines")
	f.requireProposal(false, name)
	f.requireRows()
	require.Len(f.t, f.writeProbeRows(), 2)
}

var laterDirectories = directories{"/data", "/empty-journal"}

// writeRowsOnLaterDirectories moves one server at a time, and kills all after the writes.
// The servers know no mounts here, as after an upgrade from release 0.6.0, or with another --journal-dir.
func (d *directoryFixture) writeRowsOnLaterDirectories() {
	d.next = laterDirectories
	for _, name := range d.names {
		require.NoError(d.t, d.StopServer(name))
		d.StartServer(name)
		d.waitUntilHealthy()
	}
	d.writeRows("in the mount points")
	d.stopServers(false)
}

func TestNoLossIsAcceptedWhileALastCopyMayBeInALaterDirectory(t *testing.T) {
	emptyDirectories := directories{"/other-data", "/other-journal"}
	// The servers after those of starts are absent.
	for name, starts := range map[string][]directories{
		"two returned, one absent": {originalDirectories, originalDirectories, laterDirectories},
		"two returned, two absent": {originalDirectories, originalDirectories},
		"two returned, two empty":  {originalDirectories, originalDirectories, emptyDirectories, emptyDirectories},
		"one returned, two absent": {originalDirectories, laterDirectories},
	} {
		t.Run(name, func(t *testing.T) {
			runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
				d.writeRowsOnLaterDirectories()
				for index, next := range starts {
					d.next = next
					d.StartServer(d.names[index])
				}
				time.Sleep(10 * time.Second)
				require.False(t, d.getStatus().GetProposal().GetDeclaration().GetAcceptDataLoss())
				require.ErrorContains(t, d.declareGone(true, d.names...), "have returned to earlier directories")
				d.stopServers(false)
				require.Zero(t, d.startServers(len(d.names), laterDirectories))
				d.waitUntilHealthy()
				d.requireRows()
			})
		})
	}
}

func TestReturnToEarlierDirectoriesAcceptsNoLossOfTheLaterOnes(t *testing.T) {
	for _, areLaterLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("areLaterLost=%t", areLaterLost), func(t *testing.T) {
			runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
				d.writeRowsOnLaterDirectories()
				require.Zero(t, d.startServers(0, originalDirectories))
				time.Sleep(10 * time.Second)
				require.Nil(t, d.getStatus().Proposal)
				require.Contains(t, health.ShortenText(d.getStatus().Blockers[0]), "have returned to earlier directories")
				require.Contains(t, health.ShortenText(d.getStatus().Blockers[1]), "delete the identity.json beside each log/ and restart them")
				require.ErrorContains(t, d.declareGone(true, d.names...), "have returned to earlier directories")
				d.stopServers(false)
				if !areLaterLost {
					require.Zero(t, d.startServers(len(d.names), laterDirectories))
					d.waitUntilHealthy()
					d.requireRows()
					return
				}
				for _, disk := range d.Disks {
					require.NoError(t, disk.RemoveFile("/journal/identity.json"))
				}
				require.Zero(t, d.startServers(0, originalDirectories))
				d.requireProposal(true, d.names...)
				require.NoError(t, d.declareGone(true, d.names...))
				d.waitUntilHealthy()
			})
		})
	}
}

// An accepted loss covers the directories that the other servers had at that time, also those of stopped servers.
func TestAcceptedLossCoversNoStoppedServerWithEarlierDirectories(t *testing.T) {
	for _, areLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("areLost=%t", areLost), func(t *testing.T) {
			runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
				d.writeRowsOnLaterDirectories()
				returnedNames, absentNames := d.names[:2], d.names[2:]
				d.next = originalDirectories
				d.restartOnDisks(returnedNames, d.Disks)
				d.stopServers(false)
				time.Sleep(10 * time.Second)
				if areLost {
					require.NoError(t, d.declareGone(true, d.names...))
					return
				}
				err := d.declareGone(true, absentNames...)
				d.restartOnDisks(returnedNames, d.Disks)
				time.Sleep(10 * time.Second)
				d.stopServers(false)
				require.Zero(t, d.startServers(len(d.names), laterDirectories))
				d.waitUntilHealthy()
				d.requireRows()
				require.ErrorContains(t, err, "have returned to earlier directories")
			})
		})
	}
}
