package logstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// cachedFS has no direct I/O, and ignores DropCache.
type cachedFS struct{ vfs.FS }

type cachedFile struct{ vfs.File }

func (cachedFile) DropCache(_, _ int64) {}

func (cachedFS) OpenUncachedFile(string) (vfs.Reader, error) { return nil, syscall.EINVAL }

func (c cachedFS) OpenReadOnlyFile(path string) (vfs.File, error) {
	file, err := c.FS.OpenReadOnlyFile(path)
	return cachedFile{file}, err
}

func TestRecordOfAFailedSyncCountsOnlyIfItIsDurableWithoutDirectIO(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(0, 10, 1000)
	s.disk.SetFault(failOperation(memfs.OperationSync))
	require.True(t, IsDiskFailure(<-s.startAppend(s.newRequest(0, 1000))))

	disk := s.disk.Kill()
	restarted, err := Open(newTestConfig(cachedFS{disk}))
	require.NoError(t, err)
	reported := restarted.inspectLog(0, false).Synced
	require.NoError(t, restarted.Close())
	s.reopenStore(disk.Crash(nil))
	require.Equal(t, reported, s.inspectLog(0, false).Synced)
}

type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) OpenFile(string) (vfs.File, error) { return nil, syscall.EROFS }

func TestRecordsOnAReadOnlyFileSystemAreReadable(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(0, 10, 1000)
	s.config.FS = readOnlyFS{s.disk}
	s.requireReadable(0, Range{0, s.getEnd(0)})
	require.Zero(t, s.GetCounters().DamagedExtentCount)
}

func TestFailedDiskAccumulatesNoFilesOrErrors(t *testing.T) {
	s := newTestStore(t)
	s.disk.SetFault(failOperation(memfs.OperationSync))
	failAppends := func(firstIncarnation, count uint64) {
		for index := range count {
			require.True(t, IsDiskFailure(<-s.startAppend(s.newRequest(firstIncarnation+index, 10))))
		}
	}
	failAppends(1, 5)
	s.disk.SetFault(func(memfs.Operation, string) error { return syscall.EIO })
	failAppends(10, 100)
	err := s.ReclaimSpace(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	require.Less(t, len(s.removingFiles), 10)
	require.Less(t, len(err.Error()), 200)

	s.disk.SetFault(nil)
	s.appendRecords(0, 1, 10)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Empty(t, s.removingFiles)
	s.reopenStore(s.disk.Crash(nil))
	s.requireReadable(0, Range{0, s.getEnd(0)})
}

type unremovableFS struct{ vfs.FS }

func (unremovableFS) RemoveFile(string) error { return syscall.EIO }

func TestFailedSyncsAndRemovalsAccumulateNoFiles(t *testing.T) {
	for _, failsDirectory := range []bool{false, true} {
		s := newTestStore(t)
		s.config.FS = unremovableFS{s.disk}
		s.disk.SetFault(func(operation memfs.Operation, path string) error {
			if (path == testDirectory) != failsDirectory {
				return nil
			}
			return failOperation(memfs.OperationSync)(operation, path)
		})
		for range 100 {
			require.True(t, IsDiskFailure(<-s.startAppend(s.newRequest(1, 10))))
		}
		names, err := s.disk.ListDirectory(testDirectory)
		require.NoError(t, err)
		require.Len(t, names, 2)

		s.config.FS = s.disk
		s.disk.SetFault(nil)
		s.appendRecords(2, 1, 10)
		for range 3 {
			require.NoError(t, s.ExpireFiles(t.Context()))
		}
		s.requireReadable(2, Range{0, s.getEnd(2)})
	}
}
