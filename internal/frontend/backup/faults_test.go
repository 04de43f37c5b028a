package backup

import (
	"context"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const fileDirectory = memcluster.DataDirectory + "/files"

// slowOptions copy the rows of writeLargeRows in about six seconds, one file at a time.
var slowOptions = Options{BytesPerSecond: 256 << 10}

func (f fixture) writeLargeRows() { f.writeRows(0, rowCount, 48<<10) }

func TestBackupAndRestoreSurviveFailures(t *testing.T) {
	for name, failServer := range map[string]func(f fixture, name string){
		"kill": func(f fixture, name string) {
			f.cluster.KillServer(name)
			f.cluster.StartServer(name)
		},
		"silence": func(f fixture, name string) {
			f.cluster.Fabric.Isolate(name)
			time.Sleep(4 * time.Second)
			f.cluster.Fabric.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTable(t, func(f fixture) {
				f.writeLargeRows()
				options := Options{BytesPerSecond: MinBytesPerSecond}
				var command errgroup.Group
				failEachServer := func() {
					for _, name := range []string{"server-1", "server-2", "server-3", "server-4"} {
						time.Sleep(2 * time.Second)
						failServer(f, name)
					}
					require.NoError(f, command.Wait())
				}
				command.Go(func() error {
					_, err := Create(f.Context(), f.client, sourceName, f.store, options)
					return err
				})
				failEachServer()
				command.Go(func() error {
					_, err := Restore(f.Context(), f.client, "copy", f.store, RestoreOptions{Options: options})
					return err
				})
				failEachServer()
				require.Equal(f, f.scanRows(sourceName), f.scanRows("copy"))
				require.Empty(f, f.listSnapshots())
			})
		})
	}
}

func TestKilledCommandsLeaveNothingAndTheBackupResumes(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.writeLargeRows()
		killed := f.cluster.OpenClient()
		time.AfterFunc(4*time.Second, func() { _ = killed.Close() })
		_, err := Create(f.Context(), killed, sourceName, f.store, slowOptions)
		require.Error(f, err)
		f.requireRestoreFailure("copy", RestoreOptions{}, "has no complete backup")
		require.Equal(f, 2, f.createBackup().CopiedFileCount)

		copyCount := f.cluster.CountFileCopies()
		killed = f.cluster.OpenClient()
		time.AfterFunc(4*time.Second, func() { _ = killed.Close() })
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		_, err = Restore(ctx, killed, "copy", f.store, RestoreOptions{Options: slowOptions})
		require.ErrorContains(f, err, "no table was changed")
		require.NotEmpty(f, f.listSnapshots())
		require.Greater(f, f.cluster.CountFileCopies(), copyCount)
		time.Sleep(100 * time.Second)
		require.Empty(f, f.listSnapshots())
		require.Equal(f, copyCount, f.cluster.CountFileCopies())
	})
}

func TestSlowBackupKeepsItsSnapshot(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.writeRows(0, rowCount, 200<<10)
		expectedRows, startTime := f.scanRows(sourceName), time.Now()
		var purge errgroup.Group
		purge.Go(func() error {
			time.Sleep(time.Second)
			return f.table.Purge(f.Context())
		})
		created, err := Create(f.Context(), f.client, sourceName, f.store, Options{BytesPerSecond: MinBytesPerSecond})
		require.NoError(f, err)
		require.NoError(f, purge.Wait())
		require.InEpsilon(f, created.SizeBytes/MinBytesPerSecond, time.Since(startTime).Seconds(), 0.05)
		require.Equal(f, expectedRows, f.restoreRows(sourceName, RestoreOptions{}))
	})
}

func TestBackupCopiesOnlyAnIntactReplica(t *testing.T) {
	runWithTable(t, func(f fixture) {
		require.NoError(f, f.table.Flush(f.Context()))
		expectedRows, damagedCounts := f.scanRows(sourceName), map[string]int{}
		for _, server := range []string{"server-1", "server-2", "server-3", "server-4"} {
			names, err := f.cluster.Disks[server].ListDirectory(fileDirectory)
			require.NoError(f, err)
			for _, name := range names {
				damagedCounts[name]++
				if damagedCounts[name] <= 2 {
					file, err := f.cluster.Disks[server].OpenFile(path.Join(fileDirectory, name))
					require.NoError(f, err)
					_, err = file.WriteAt([]byte("damage"), 20)
					require.NoError(f, err)
					require.NoError(f, file.Close())
				}
			}
		}
		f.createBackup()
		require.Equal(f, expectedRows, f.restoreRows("copy", RestoreOptions{}))
	})
}
