package logstore

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestDamagedHeaderHidesNoLastEntry(t *testing.T) {
	const incarnation, recordBytes = 5, 64
	checkDamage := func(earlierCount int, damageHeader func(header []byte)) {
		s := newTestStore(t)
		s.config.FileBytes = 4096
		s.appendRecords(incarnation, earlierCount, recordBytes-RecordHeaderBytes)
		request := s.newRequest(incarnation, recordBytes-RecordHeaderBytes)
		for range 2 { // With three records, a flipped bit of the length can select a record boundary.
			s.newRequest(incarnation, recordBytes-RecordHeaderBytes)
		}
		request.Records = s.logs[incarnation][request.Position:]
		require.NoError(t, <-s.startAppend(request))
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
			require.Greater(t, inventory.UnverifiedEndPosition, gap, "earlierCount=%d, header=%x", earlierCount, header)
		}
	}
	for _, earlierCount := range []int{0, 7} {
		for bitIndex := range 8 * entryHeaderBytes {
			checkDamage(earlierCount, func(header []byte) { header[bitIndex/8] ^= 1 << (bitIndex % 8) })
		}
	}
	checkDamage(7, func(header []byte) { clear(header) })
}

func TestIntactJournalHasNoUnverifiedEnd(t *testing.T) {
	s := newTestStore(t)
	for index := range uint64(30) {
		s.appendRecords(index%3, 1, int(index))
	}
	s.reopenStore(s.disk.Kill())
	require.Empty(t, s.unverifiedEnds)
}

func TestUnverifiedEndOutlastsItsFileUntilTheTruncation(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 1, 100)
	s.overwriteActiveFile(80, bytes.Repeat([]byte{0xaa}, 4))
	s.reopenStore(s.disk.Kill())
	s.disk.SetFault(failOperation(memfs.OperationSync))
	_ = s.ReclaimSpace(t.Context()) // It must keep the damaged file.
	s.disk.SetFault(nil)
	s.reopenStore(s.disk.Kill())
	for range 3 {
		require.NoError(t, s.ExpireFiles(t.Context()))
		s.TruncateLog(probeIncarnation, RecordHeaderBytes)
		require.NoError(t, s.ReclaimSpace(t.Context()))
		require.Zero(t, s.CountExpiredFiles())
		require.False(t, s.HasCopiedSinceExpiry())
		require.Empty(t, s.inspectLog(1, false).Synced)
		s.reopenStore(s.disk.Kill())
		require.Equal(t, s.getEnd(1), s.inspectLog(1, true).UnverifiedEndPosition)
	}

	require.Contains(t, s.ListIncarnations(), uint64(1))
	s.TruncateLog(probeIncarnation, RecordHeaderBytes)
	s.TruncateLog(1, s.getEnd(1))
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Empty(t, s.files)
}

func TestEndMarkIsFoundAtEveryOffsetOfABlock(t *testing.T) {
	for payloadBytes := 3980; payloadBytes < 4050; payloadBytes++ {
		s := newTestStore(t)
		s.appendRecords(1, 1, payloadBytes)
		data, err := s.syncAndReadFile(s.activeFile, nil)
		require.NoError(t, err)
		var damage journalDamage
		damage.addFile(s.activeFile, data, listVerifiedEntries(data, s.activeFile.marker))
		require.Zero(t, damage.sizeBytes, "payloadBytes=%d", payloadBytes)
	}
}
