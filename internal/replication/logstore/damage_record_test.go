package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceFileByDamageRecord loses three records of log 1, and leaves one file, which begins with the damage record.
func (s *testStore) replaceFileByDamageRecord() {
	s.appendRecords(1, 3, 1000)
	s.overwriteActiveFile(0, make([]byte, 4096))
	s.reopenStore(s.disk.Kill())
	require.NoError(s.t, s.ReclaimSpace(s.t.Context()))
	require.Equal(s.t, []*journalFile{s.activeFile}, s.files)
}

func TestDamagedDamageRecordLowersNoUnverifiedEnd(t *testing.T) {
	for name, offset := range map[string]int64{
		"marker":                     0,
		"incarnation of an open log": markerBytes,
		"position":                   markerBytes + 8,
		"length":                     entryHeaderBytes - 1,
		"payload":                    entryHeaderBytes + RecordHeaderBytes,
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.openSegments(1, 2)
			s.replaceFileByDamageRecord()
			s.overwriteActiveFile(offset, []byte{2})
			s.reopenStore(s.disk.Kill())
			require.GreaterOrEqual(t, s.inspectLog(1, false).UnverifiedEndPosition, s.getEnd(1))
		})
	}
}

// A member of a spare segment receives its first record above the closed position.
func TestUnverifiedEndCoversARecordAboveAGap(t *testing.T) {
	s := newTestStore(t)
	s.openSegments(1)
	s.newRequest(1, 10_000)
	s.appendRecords(1, 1, 100)
	s.overwriteActiveFile(0, make([]byte, testEntryBytes))
	s.reopenStore(s.disk.Kill())
	require.GreaterOrEqual(t, s.inspectLog(1, false).UnverifiedEndPosition, s.getEnd(1))
}
