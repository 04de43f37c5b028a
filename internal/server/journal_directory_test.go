package server_test

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func moveJournal(t *testing.T, disk vfs.FS, source, target string) {
	names, err := disk.ListDirectory(source + "/log")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	require.NoError(t, disk.CreateDirectory(target+"/log"))
	for _, name := range names {
		require.NoError(t, disk.RenameFile(filepath.Join(source, "log", name), filepath.Join(target, "log", name)))
	}
	require.NoError(t, disk.RenameFile(source+"/identity.json", target+"/identity.json"))
	for _, directory := range []string{source, source + "/log", target, target + "/log"} {
		require.NoError(t, disk.SyncDirectory(directory))
	}
}

func TestUnflushedRowsSurviveTheMoveOfEveryJournal(t *testing.T) {
	var journalDirectory string
	configure := func(config *server.Config) { config.JournalDirectory = journalDirectory }
	runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		names := []string{"server-1", "server-2", "server-3"}
		requireRefusal := func(directory, expectedMessage string) {
			journalDirectory = directory
			f.SpawnServer(names[0])
			require.ErrorContains(t, f.AwaitServer(names[0]), expectedMessage)
			f.KillServer(names[0])
		}
		for _, move := range []struct{ source, target, flag, expectedRefusal string }{
			{memcluster.DataDirectory, "/journal", "/journal", "first move its log/"},
			{"/journal", memcluster.DataDirectory, "", "pass that as --journal-dir"},
		} {
			expectedRows := f.putRows(3, move.target)
			for _, name := range names {
				f.KillServer(name)
			}
			requireRefusal(memcluster.DataDirectory, "differ from --data-dir")
			requireRefusal(move.flag, move.expectedRefusal)
			for _, name := range names {
				moveJournal(t, f.Disks[name], move.source, move.target)
				f.StartServer(name)
			}
			require.Equal(t, expectedRows, f.scanTable())
		}
	})
}

func TestJournalDirectoryNeedsClusterVersion4(t *testing.T) {
	configure := func(config *server.Config) {
		if config.Record.Name == "added" {
			config.JournalDirectory = "/journal"
		}
	}
	runCluster(t, memcluster.Options{ClusterVersion: clusterversion.V3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.SpawnServer("added")
		require.ErrorContains(t, f.AwaitServer("added"), "upgrade finalize")
	})
}

// The recovery would flush into the empty mount points, and then delete the logs.
func TestUsedJournalRefusesAnEmptyDataDirectory(t *testing.T) {
	dataDirectory := memcluster.DataDirectory
	configure := func(config *server.Config) { config.JournalDirectory, config.DataDirectory = "/journal", dataDirectory }
	runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		names := []string{"server-1", "server-2", "server-3"}
		expectedRows := f.putRows(3, "unflushed")
		for _, name := range names {
			f.KillServer(name)
		}
		dataDirectory = "/unmounted"
		for _, name := range slices.Repeat(names, 2) {
			f.SpawnServer(name)
			require.ErrorContains(t, f.AwaitServer(name), "create /unmounted/files")
			f.KillServer(name)
		}
		require.NoError(t, f.Disks[names[0]].CreateDirectory("/unmounted/files"))
		for _, name := range names {
			f.StartServer(name)
			dataDirectory = memcluster.DataDirectory
		}
		require.Equal(t, expectedRows, f.scanTable())
	})
}

func listSentinels(t *testing.T, disk vfs.FS, directory string) []string {
	names, err := disk.ListDirectory(directory)
	require.NoError(t, err)
	return logstore.SelectSentinels(names, "log")
}

func TestSentinelsFollowEachMoveOfTheJournal(t *testing.T) {
	const name = "server-1"
	var journalDirectory string
	configure := func(config *server.Config) { config.JournalDirectory = journalDirectory }
	runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		source := memcluster.DataDirectory
		for _, journalDirectory = range []string{"/journal", "/second-journal", ""} {
			target := cmp.Or(journalDirectory, memcluster.DataDirectory)
			f.putRows(3, target)
			f.KillServer(name)
			disk := f.Disks[name]
			sentinels := listSentinels(t, disk, source)
			require.NotEmpty(t, sentinels)
			moveJournal(t, disk, source, target)
			f.StartServer(name)
			require.Subset(t, listSentinels(t, disk, target), sentinels)
			require.Empty(t, listSentinels(t, disk, source))
			source = target
		}
	})
}

func TestCopyOfADirectoryLeavesTheSentinelsOfTheOriginal(t *testing.T) {
	const name = "server-1"
	dataDirectory := memcluster.DataDirectory
	configure := func(config *server.Config) { config.DataDirectory = dataDirectory }
	runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.putRows(3, "unflushed")
		f.KillServer(name)
		disk := f.Disks[name]
		sentinels := listSentinels(t, disk, dataDirectory)
		journalNames, err := disk.ListDirectory(dataDirectory + "/log")
		require.NoError(t, err)
		moveJournal(t, disk, dataDirectory, "/copy")
		_, err = disk.CreateFile(filepath.Join(dataDirectory, "log", journalNames[0]))
		require.NoError(t, err)
		dataDirectory = "/copy"
		f.StartServer(name)
		require.Equal(t, sentinels, listSentinels(t, disk, memcluster.DataDirectory))
	})
}

func TestJournalBelowTheDataDirectorySurvivesARestart(t *testing.T) {
	for _, subdirectory := range []string{"log", "log/disk", "files", "journal"} {
		t.Run(subdirectory, func(t *testing.T) {
			configure := func(config *server.Config) {
				config.JournalDirectory = filepath.Join(config.DataDirectory, subdirectory)
			}
			runCluster(t, memcluster.Options{ServerCount: 3, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
				names, expectedRows := []string{"server-1", "server-2", "server-3"}, f.putRows(3, "unflushed")
				for _, name := range names {
					f.KillServer(name)
				}
				for _, name := range names {
					f.StartServer(name)
				}
				require.Equal(t, expectedRows, f.scanTable())
			})
		})
	}
}
