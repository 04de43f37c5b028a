package logstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// testEntryBytes is the size of an entry with one record of 100 payload bytes.
const testEntryBytes = entryHeaderBytes + RecordHeaderBytes + 100

// openSegments makes the current process a member of an open segment of each log.
func (s *testStore) openSegments(incarnations ...uint64) {
	for _, incarnation := range incarnations {
		s.openReplicas = append(s.openReplicas, OpenReplica{incarnation, s.config.ProcessID, s.getEnd(incarnation)})
	}
}

// removeEndMark rewrites the active file as release 0.4.0 would have written it.
func (s *testStore) removeEndMark() {
	data, err := s.syncAndReadFile(s.activeFile, nil)
	require.NoError(s.t, err)
	marker := binary.LittleEndian.AppendUint64(nil, s.activeFile.marker)
	clear(data[bytes.LastIndex(data, marker):])
	path := s.getPath(s.activeFile)
	require.NoError(s.t, s.removeSentinel(s.activeFile))
	s.activeFile.marker ^= 1
	require.NoError(s.t, s.disk.RenameFile(path, s.getPath(s.activeFile)))
	s.overwriteActiveFile(0, bytes.ReplaceAll(data, marker, binary.LittleEndian.AppendUint64(nil, s.activeFile.marker)))
}

// restartAndListUnverifiedLogs returns the logs whose unverified end exceeds their synced records.
func (s *testStore) restartAndListUnverifiedLogs() (incarnations []uint64) {
	s.reopenStore(s.disk.Kill())
	for _, replica := range s.openReplicas {
		if inventory := s.inspectLog(replica.Incarnation, false); inventory.UnverifiedEndPosition > inventory.Synced.FindGap(replica.ClosedPosition) {
			incarnations = append(incarnations, replica.Incarnation)
		}
	}
	return slices.Compact(incarnations)
}

func TestDamagedHeaderHidesNoLastEntry(t *testing.T) {
	for _, hasEndMark := range []bool{false, true} {
		checkDamagedHeaders(t, hasEndMark)
	}
}

func checkDamagedHeaders(t *testing.T, hasEndMark bool) {
	const incarnation, recordBytes = 5, 64
	checkDamage := func(earlierCount int, damageHeader func(header []byte)) {
		s := newTestStore(t)
		s.config.FileBytes = 4096
		s.openSegments(incarnation)
		s.appendRecords(incarnation, earlierCount, recordBytes-RecordHeaderBytes)
		request := s.newRequest(incarnation, recordBytes-RecordHeaderBytes)
		for range 2 { // With three records, a flipped bit of the length can select a record boundary.
			s.newRequest(incarnation, recordBytes-RecordHeaderBytes)
		}
		request.Records = s.logs[incarnation][request.Position:]
		require.NoError(t, <-s.startAppend(request))
		if !hasEndMark {
			s.removeEndMark()
		}
		header, offset := make([]byte, entryHeaderBytes), int64(earlierCount*(entryHeaderBytes+recordBytes))
		file, err := s.disk.OpenFile(s.getPath(s.activeFile))
		require.NoError(t, err)
		_, err = file.ReadAt(header, offset)
		require.NoError(t, err)
		damageHeader(header)
		s.overwriteActiveFile(offset, header)

		s.reopenStore(s.disk.Kill())
		inventory := s.inspectLog(incarnation, false)
		if gap := inventory.Synced.FindGap(0); gap < s.getEnd(incarnation) {
			require.Greater(t, inventory.UnverifiedEndPosition, gap, "hasEndMark=%t, earlierCount=%d, header=%x", hasEndMark, earlierCount, header)
		}
	}
	for _, earlierCount := range []int{0, 7} {
		for bitIndex := range 8 * entryHeaderBytes {
			checkDamage(earlierCount, func(header []byte) { header[bitIndex/8] ^= 1 << (bitIndex % 8) })
		}
		checkDamage(earlierCount, func(header []byte) { clear(header) })
		checkDamage(earlierCount, func(header []byte) { copy(header, bytes.Repeat([]byte{0xaa}, len(header))) })
	}
}

func TestIntactJournalHasNoUnverifiedEnd(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1, 2, 3)
	for index := range uint64(30) {
		s.appendRecords(1+index%3, 1, int(index))
	}
	s.reopenStore(s.disk.Kill())
	require.Empty(t, s.damage.items)
}

func TestJournalWithoutEndMarksIsUnverified(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1)
	s.appendRecords(1, 3, 100)
	s.removeEndMark()
	require.Equal(t, []uint64{1}, s.restartAndListUnverifiedLogs())
}

func TestUnverifiedEndOutlastsItsFileUntilTheTruncation(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1)
	s.appendRecords(1, 1, 100)
	s.overwriteActiveFile(80, bytes.Repeat([]byte{0xaa}, 4))
	fullDisk := s.disk.Kill()
	fullDisk.SetCapacity(0)
	s.reopenStore(fullDisk)
	_ = s.ReclaimSpace(t.Context()) // It must keep the damaged file.
	s.disk.SetCapacity(1 << 40)
	s.reopenStore(s.disk.Kill())
	for range 3 {
		require.NoError(t, s.ExpireFiles(t.Context()))
		s.TruncateLog(probeIncarnation, math.MaxUint64)
		require.NoError(t, s.ReclaimSpace(t.Context()))
		require.Zero(t, s.CountExpiredFiles())
		require.False(t, s.HasCopiedSinceExpiry())
		require.Empty(t, s.inspectLog(1, false).Synced)
		s.reopenStore(s.disk.Kill())
		require.GreaterOrEqual(t, s.inspectLog(1, true).UnverifiedEndPosition, s.getEnd(1))
	}

	require.Contains(t, s.ListIncarnations(), uint64(1))
	s.TruncateLog(probeIncarnation, math.MaxUint64)
	s.TruncateLog(1, math.MaxUint64)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Empty(t, s.damage.items)
	require.Equal(t, []*journalFile{s.activeFile}, s.files)
}

func TestEndMarkIsFoundAtEveryOffsetOfABlock(t *testing.T) {
	for payloadBytes := 3980; payloadBytes < 4050; payloadBytes++ {
		s := newTestStore(t)
		s.appendRecords(1, 1, payloadBytes)
		data, err := s.syncAndReadFile(s.activeFile, nil)
		require.NoError(t, err)
		_, isDamaged := findDamage(s.activeFile, data, listVerifiedEntries(data, s.activeFile.marker))
		require.False(t, isDamaged, "payloadBytes=%d", payloadBytes)
	}
}

func TestDamageConcernsOnlyTheSegmentsOfEarlierProcesses(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1, 2)
	s.appendRecords(1, 3, 100)
	damagedPath := s.getPath(s.activeFile)
	s.overwriteFile(damagedPath, 2*testEntryBytes, make([]byte, testEntryBytes))
	require.Equal(t, []uint64{1, 2}, s.restartAndListUnverifiedLogs())

	s.openReplicas = s.openReplicas[:1] // The writer of log 2 replaces its segment.
	s.openSegments(2, 3)
	for range 2 {
		require.Equal(t, []uint64{1}, s.restartAndListUnverifiedLogs())
		s.TruncateLog(probeIncarnation, math.MaxUint64)
		require.NoError(t, s.ReclaimSpace(t.Context()))
	}
	s.overwriteFile(damagedPath, testEntryBytes, make([]byte, testEntryBytes))
	require.Equal(t, []uint64{1, 2, 3}, s.restartAndListUnverifiedLogs())
}

func TestDamagedDamageRecordConcernsEveryOpenSegment(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1)
	s.appendRecords(1, 1, 100)
	s.overwriteActiveFile(0, make([]byte, testEntryBytes))
	s.reopenStore(s.disk.Kill())
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Len(t, s.files, 1)
	s.overwriteActiveFile(entryHeaderBytes+RecordHeaderBytes, []byte{0xaa})
	require.Equal(t, []uint64{1}, s.restartAndListUnverifiedLogs())
}

func TestDamageOfAnEntryConcernsEveryOpenSegment(t *testing.T) {
	const secondLength = testEntryBytes + entryHeaderBytes - 4
	for name, testCase := range map[string]struct {
		offset int64
		data   []byte
	}{
		"record":                        {testEntryBytes + 80, make([]byte, 40)},
		"record and next header":        {testEntryBytes + 80, make([]byte, testEntryBytes)},
		"length that encloses an entry": {secondLength, binary.LittleEndian.AppendUint32(nil, 2*testEntryBytes-entryHeaderBytes)},
		"incarnation and position":      {testEntryBytes + markerBytes, bytes.Repeat([]byte{0xaa}, 16)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.openSegments(1, 2, 3)
			s.appendRecords(1, 2, 100)
			s.appendRecords(2, 1, 100)
			s.overwriteActiveFile(testCase.offset, testCase.data)
			require.Equal(t, []uint64{1, 2, 3}, s.restartAndListUnverifiedLogs())
		})
	}
}

func TestRecycledFileIsUndamagedBeforeItsFirstWrite(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 2, 100)
	s.openSegments(2)
	recycledPath := s.getPath(&journalFile{version: formatVersion, marker: s.activeFile.marker + 1<<16})
	require.NoError(t, s.removeSentinel(s.activeFile))
	require.NoError(t, s.disk.RenameFile(s.getPath(s.activeFile), recycledPath))
	require.Empty(t, s.restartAndListUnverifiedLogs())

	s.overwriteFile(recycledPath, 0, make([]byte, testEntryBytes))
	require.Equal(t, []uint64{2}, s.restartAndListUnverifiedLogs())
}

// On ext4, XFS and Btrfs, the appender writes a block before the first entry.
func TestOpenedFileIsUndamagedBeforeItsFirstWrite(t *testing.T) {
	for name, isRecycled := range map[string]bool{"new": false, "recycled": true} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(vfs.OS{})
			config.Directory = t.TempDir()
			config.ListOpenReplicas = func() ([]OpenReplica, error) { return []OpenReplica{{Incarnation: 1, ProcessID: 1}}, nil }
			store, err := Open(config)
			require.NoError(t, err)
			require.NoError(t, store.ProbeDisk(t.Context()))
			require.NoError(t, store.Close())
			if isRecycled {
				store.files, store.spareFiles = nil, store.files
			}
			writer := journalWriter{store: store}
			require.NoError(t, writer.openNextFile())
			writer.closeFile()

			store, err = Open(config)
			require.NoError(t, err)
			require.NoError(t, store.Close())
			require.Zero(t, store.inspectLog(1, false).UnverifiedEndPosition)
		})
	}
}
