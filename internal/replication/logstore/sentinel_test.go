package logstore

import (
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestMissingFileCountsOnlyForTheSegmentsOfEarlierProcesses(t *testing.T) {
	for fileIndex := range 2 {
		s := newTestStore(t)
		s.config.FileBytes = testEntryBytes
		s.openSegments(1, 2)
		s.appendRecords(1, 1, 100)
		s.appendRecords(2, 1, 100)
		missing, disk := s.files[fileIndex], s.disk.Crash(nil)
		require.NoError(t, disk.RemoveFile(s.getPath(missing)))
		s.reopenStore(disk)
		s.openSegments(3)
		require.Equal(t, []uint64{1, 2}, s.restartAndListUnverifiedLogs())

		require.NoError(t, s.ReclaimSpace(t.Context()))
		_, err := s.disk.OpenFile(s.getSentinelPath(missing.marker))
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Equal(t, []uint64{1, 2}, s.restartAndListUnverifiedLogs())
	}
}

func TestPowerLossLeavesNoSentinelWithoutItsFile(t *testing.T) {
	s := newTestStore(t)
	var disks []*memfs.FS
	s.disk.SetFault(func(memfs.Operation, string) error {
		disks = append(disks, s.disk.CloneSynced(), s.disk.Clone().Crash(rand.New(rand.NewPCG(uint64(len(disks)), 0))))
		return nil
	})
	for range 3 { // Each round creates, recycles and removes files.
		s.config.FileBytes = 4096
		s.appendRecords(1, 10, 2100)
		s.config.FileBytes = 8192 // The size of each file with its padding.
		s.TruncateLog(1, s.getEnd(1))
		require.NoError(t, s.ReclaimSpace(t.Context()))
		require.Len(t, s.spareFiles, maxSpareFiles)
	}
	s.disk.SetFault(nil)
	for index, disk := range disks {
		s.reopenStore(disk)
		for _, file := range s.files {
			if _, err := disk.OpenFile(s.getSentinelPath(file.marker)); err == nil {
				data, err := s.syncAndReadFile(file, nil)
				require.NoError(t, err, "index=%d", index)
				require.Positive(t, listVerifiedEntries(data, file.marker)[0].span.GetSize(), "index=%d", index)
			}
		}
	}
}
