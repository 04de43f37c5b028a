package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
)

func TestBackupReplacesADamagedFileForEarlierBackupsToo(t *testing.T) {
	runWithTable(t, func(f fixture) {
		first, firstRows := f.createBackup(), f.scanRows(sourceName)
		damaged := f.listObjects(backupfile.Directory)[1]
		f.damageObject(damaged)
		f.writeRows(0, 1, 10)
		progress := &Progress{}
		time.Sleep(time.Millisecond)
		second, err := Create(f.Context(), f.client, sourceName, f.store, Options{Progress: progress})
		require.NoError(f, err)
		require.Equal(f, 2, second.CopiedFileCount)
		require.Equal(f, first.SizeBytes+second.CopiedBytes, progress.TotalBytes.Load(), "no new copy is read")
		require.Equal(f, firstRows, f.restoreAndPurge(RestoreOptions{ID: first.ID}))
		_, err = Prune(f.Context(), f.store, 2, false)
		require.NoError(f, err)
		require.Len(f, f.listObjects(backupfile.Directory), second.FileCount, "the damaged copy is deleted")
		require.Equal(f, f.scanRows(sourceName), f.restoreAndPurge(RestoreOptions{}))
		require.Equal(f, firstRows, f.restoreAndPurge(RestoreOptions{ID: first.ID}))
	})
}

func TestBackupDeletesAnUnreadableFileOnlyAfterItsReplacement(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		files, refusesUploads := f.listObjects(backupfile.Directory), true
		f.store = faultyStore{f.store, func(operation, name string) error {
			if operation == "open" && name == files[0].Name {
				return rpc.Errorf(rpc.CodeUnavailable, "input/output error")
			} else if operation == "put" && refusesUploads && strings.HasPrefix(name, backupfile.Directory) {
				return rpc.Errorf(rpc.CodeInvalid, "quota exceeded")
			}
			return nil
		}}
		time.Sleep(time.Millisecond)
		_, err := Create(f.Context(), f.client, sourceName, f.store, Options{})
		require.ErrorContains(f, err, "quota exceeded")
		require.Equal(f, files, f.listObjects(backupfile.Directory))
		refusesUploads = false
		require.Equal(f, 1, f.createBackup().CopiedFileCount)
		require.Equal(f, f.scanRows(sourceName), f.restoreAndPurge(RestoreOptions{}))
	})
}

func TestBackupRestoresBesideEarlierSegmentsThatAreDamaged(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.coverPastInstants()
		for _, object := range f.listObjects(segmentDirectory) {
			f.damageObject(object)
		}
		f.writeRows(0, 1, 10)
		f.createBackup()
		require.Equal(f, f.scanRows(sourceName), f.restoreAndPurge(RestoreOptions{}))
	})
}

func TestFollowerRepairsTheNewestBackupAndItsSegments(t *testing.T) {
	for _, testCase := range []struct {
		name, directory string
		// index counts from the end if it is negative.
		index       int
		isFollowing bool
	}{
		{"file at the start", backupfile.Directory, 0, false},
		{"first segment at the start", segmentDirectory, 0, false},
		{"inner segment at the start", segmentDirectory, 1, false},
		{"last segment at the start", segmentDirectory, -1, false},
		{"segment while following", segmentDirectory, 1, true},
		{"manifest while following", completeDirectory, 0, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithRetention(t, time.Hour, func(f fixture) {
				stopFollower := f.startFollower(f.store, time.Hour)
				state := f.changeRows(0)
				time.Sleep(2 * coverageDelay)
				if !testCase.isFollowing {
					require.ErrorIs(f, stopFollower(), context.Canceled)
				}
				objects := f.listObjects(testCase.directory)
				f.damageObject(objects[(testCase.index+len(objects))%len(objects)])
				f.requireRestoreFailure("refused", RestoreOptions{IsDryRun: true}, "does not match its checksum")
				if testCase.isFollowing {
					time.Sleep(gapCheckInterval)
				} else {
					stopFollower = f.startFollower(f.store, time.Hour)
				}
				time.Sleep(2 * coverageDelay)
				require.ErrorIs(f, stopFollower(), context.Canceled)
				require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{}))
				if testCase.directory != completeDirectory {
					f.requireStates(state)
				}
			})
		})
	}
}
