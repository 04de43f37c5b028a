package logstore

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const testDirectory = "/log"

// testStore is a store and the contents of the logs that the test writes to it.
type testStore struct {
	*Store
	t    *testing.T
	disk *memfs.FS
	logs map[uint64][]byte
	// openReplicas is the result of Config.ListOpenReplicas.
	openReplicas []OpenReplica
}

func newTestStore(t *testing.T) *testStore {
	s := &testStore{t: t, logs: map[uint64][]byte{}}
	s.reopenStore(memfs.New())
	return s
}

func newTestConfig(disk vfs.FS) Config {
	return Config{FS: disk, Directory: testDirectory, ServerID: 1, ProcessID: rand.Uint64(), Logger: slog.New(slog.DiscardHandler)}
}

func (s *testStore) reopenStore(disk *memfs.FS) {
	config := newTestConfig(disk)
	config.ListOpenReplicas = func() ([]OpenReplica, error) { return s.openReplicas, nil }
	store, err := Open(config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, store.Close()) })
	s.Store, s.disk = store, disk
}

// newRequest returns the append of a log's next record.
func (s *testStore) newRequest(incarnation uint64, payloadBytes int) AppendRequest {
	position := uint64(len(s.logs[incarnation]))
	record := Record{RegionID: 1, Sequence: position, Payload: bytes.Repeat([]byte{byte(position + 1)}, payloadBytes)}
	s.logs[incarnation] = AppendRecord(s.logs[incarnation], incarnation, position, record)
	return AppendRequest{ProcessID: s.config.ProcessID, Incarnation: incarnation, Position: position, Records: s.logs[incarnation][position:]}
}

func (s *testStore) startAppend(request AppendRequest) <-chan error {
	result := make(chan error, 1)
	if err := s.Append(request, func(err error) { result <- err }); err != nil {
		result <- err
	}
	return result
}

func (s *testStore) appendRecords(incarnation uint64, count, payloadBytes int) {
	for range count {
		require.NoError(s.t, <-s.startAppend(s.newRequest(incarnation, payloadBytes)))
	}
}

func (s *testStore) getEnd(incarnation uint64) uint64 { return uint64(len(s.logs[incarnation])) }

func (s *testStore) requireReadable(incarnation uint64, span Range) {
	for span.Start < span.End {
		records, err := s.readChunk(incarnation, span)
		require.NoError(s.t, err)
		require.True(s.t, bytes.HasPrefix(s.logs[incarnation][span.Start:span.End], records), "position %d", span.Start)
		span.Start += uint64(len(records))
	}
}

func (s *testStore) overwriteActiveFile(offset int64, data []byte) {
	s.overwriteFile(s.getPath(s.activeFile), offset, data)
}

func (s *testStore) overwriteFile(path string, offset int64, data []byte) {
	file, err := s.disk.OpenFile(path)
	require.NoError(s.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(s.t, err)
}

func failOperation(failing memfs.Operation) memfs.Fault {
	return func(operation memfs.Operation, _ string) error {
		if operation == failing {
			return syscall.EIO
		}
		return nil
	}
}

func TestSyncedAppendsSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestStore(t)
		for range 200 {
			s.appendRecords(random.Uint64N(3), 1, random.IntN(2000))
		}
		syncedEnd := s.getEnd(0)
		s.disk.SetFault(failOperation(memfs.OperationSync))
		require.True(t, IsDiskFailure(<-s.startAppend(s.newRequest(0, random.IntN(700)))))
		require.Equal(t, RangeSet{{0, syncedEnd}}, s.inspectLog(0, false).Synced)

		s.reopenStore(s.disk.Crash(random))
		require.Contains(t, []RangeSet{{{0, syncedEnd}}, {{0, s.getEnd(0)}}}, s.inspectLog(0, false).Synced)
		s.requireReadable(0, s.inspectLog(0, false).Synced[0])
		s.requireReadable(1, Range{0, s.getEnd(1)})
	}
}

func TestOpenSyncsWhatItReports(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 1, 10)
	var diskWithDirtyPages *memfs.FS
	s.disk.SetFault(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			diskWithDirtyPages = s.disk.Kill()
		}
		return nil
	})
	require.Error(t, <-s.startAppend(s.newRequest(1, 10)))
	s.reopenStore(diskWithDirtyPages)
	require.Equal(t, RangeSet{{0, s.getEnd(1)}}, s.inspectLog(1, false).Synced)
	s.reopenStore(s.disk.Crash(nil))
	s.requireReadable(1, Range{0, s.getEnd(1)})
}

func TestOpenRefusesUnreadableAndUnknownFiles(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 1, 10)
	disk := s.disk.Kill()
	disk.SetFault(func(operation memfs.Operation, path string) error {
		if path == testDirectory {
			return nil
		}
		return failOperation(memfs.OperationRead)(operation, path)
	})
	_, err := Open(newTestConfig(disk))
	require.ErrorIs(t, err, syscall.EIO)

	disk.SetFault(nil)
	_, err = disk.CreateFile(testDirectory + "/journal-v3-0000000000000001")
	require.NoError(t, err)
	_, err = Open(newTestConfig(disk))
	require.ErrorContains(t, err, "format version 1")
}

func TestRestartedProcessRefusesAppendsForItsPredecessor(t *testing.T) {
	s := newTestStore(t)
	request := s.newRequest(1, 10)
	s.reopenStore(s.disk.Kill())
	require.Equal(t, rpc.CodeWrongServer, rpc.GetCode(<-s.startAppend(request)))
}

func TestSealFailsPendingAndLaterAppendsButNotCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		s.appendRecords(1, 1, 10)
		acknowledged := RangeSet{{0, s.getEnd(1)}}
		s.disk.SetFault(func(memfs.Operation, string) error { time.Sleep(time.Millisecond); return nil })
		pending := s.startAppend(s.newRequest(1, 10))
		synctest.Wait()
		require.Equal(t, acknowledged, s.inspectLog(1, true).Synced)
		require.Equal(t, rpc.CodeFenced, rpc.GetCode(<-pending))

		s.inspectLog(2, true)
		request := s.newRequest(2, 10)
		require.Equal(t, rpc.CodeFenced, rpc.GetCode(<-s.startAppend(request)))
		request.Mode = AppendCopy
		require.NoError(t, <-s.startAppend(request))
	})
}

func TestAppendsOfManyLogsShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		s.appendRecords(0, 1, 10)
		s.disk.SetFault(func(memfs.Operation, string) error { time.Sleep(time.Millisecond); return nil })
		var results []<-chan error
		for incarnation := range uint64(10) {
			results = append(results, s.startAppend(s.newRequest(incarnation, 10)))
			synctest.Wait()
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.EqualValues(t, 3, s.GetCounters().SyncCount, "two lone appends, then one group")
	})
}

func TestRecycledFileDoesNotReplayItsOldTail(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 32, 1<<20)
	s.TruncateLog(1, s.getEnd(1))
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Len(t, s.spareFiles, 1)
	s.appendRecords(2, 1, 1<<20)
	require.Empty(t, s.spareFiles)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.NoError(t, s.removeFile(s.spareFiles[0]))

	s.reopenStore(s.disk.Kill())
	require.Greater(t, s.GetCounters().DiskBytes, uint64(defaultFileBytes))
	require.Equal(t, []uint64{2}, s.ListIncarnations())
	require.Equal(t, RangeSet{{0, s.getEnd(2)}}, s.inspectLog(2, false).Synced)
}

func TestRecordIsValidOnlyAtItsOwnPositionOfItsOwnLog(t *testing.T) {
	encoded := AppendRecord(nil, 7, 100, Record{Payload: []byte("value")})
	require.Equal(t, encoded, verifyRecords(encoded, 7, 100))
	require.Empty(t, verifyRecords(encoded, 8, 100))
	require.Empty(t, verifyRecords(encoded, 7, 101))
}

func TestSlowLogDoesNotPinTheFilesOfAFastLog(t *testing.T) {
	s := newTestStore(t)
	for range 10 {
		s.appendRecords(1, 1, 100)
		s.logs[2] = nil
		s.appendRecords(2, 8, 2<<20)
		s.TruncateLog(2, s.getEnd(2))
		require.NoError(t, s.ReclaimSpace(t.Context()))
	}
	require.LessOrEqual(t, sumFileBytes(s.files), int64((slackFileCount+1)*defaultFileBytes))
	require.NoError(t, s.disk.SyncDirectory(testDirectory))
	s.reopenStore(s.disk.Crash(nil))
	s.requireReadable(1, Range{0, s.getEnd(1)})
}

func TestDamageLosesOnlyItsEntry(t *testing.T) {
	const recordBytes = RecordHeaderBytes + 100
	for offset := range int64(entryHeaderBytes + recordBytes) {
		s := newTestStore(t)
		s.appendRecords(1, 3, 100)
		s.overwriteActiveFile(entryHeaderBytes+recordBytes+offset, []byte{0xaa, 0x55, 0xaa}[:min(3, entryHeaderBytes+recordBytes-offset)])
		s.reopenStore(s.disk.Kill())
		synced := s.inspectLog(1, false).Synced
		require.True(t, synced.ContainsRange(Range{0, recordBytes}) && synced.ContainsRange(Range{2 * recordBytes, 3 * recordBytes}), "offset %d", offset)
		for _, span := range synced {
			s.requireReadable(1, span)
		}
	}
}

func TestDamagedRangeStaysSyncedUntilACopyReplacesIt(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(1, 3, 100)
	whole := Range{0, s.getEnd(1)}
	s.overwriteActiveFile(100, []byte("damage"))
	s.ScrubExtents(t.Context(), nil)
	require.Equal(t, RangeSet{whole}, s.inspectLog(1, false).Synced)
	require.Empty(t, s.inspectLog(1, false).Intact)
	_, err := s.readChunk(1, whole)
	require.Equal(t, rpc.CodeCorrupt, rpc.GetCode(err))

	require.NoError(t, <-s.startAppend(AppendRequest{AppendCopy, s.config.ProcessID, 1, 0, s.logs[1], 0}))
	s.TruncateLog(1, 0)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Zero(t, s.GetCounters().DamagedExtentCount)
	require.Len(t, s.files, 1)
	s.requireReadable(1, whole)
}

func FuzzDecodeAppendRequest(f *testing.F) {
	frame := AppendRecord(make([]byte, AppendHeaderBytes), 1, 0, Record{Payload: []byte("value")})
	AppendRequest{Incarnation: 1}.PutHeader(frame)
	f.Add(frame)
	f.Add(frame[:len(frame)-1])
	f.Add(frame[:3])
	f.Fuzz(func(t *testing.T, frame []byte) {
		request, err := decodeAppendRequest(frame)
		if err != nil {
			require.Contains(t, []rpc.Code{rpc.CodeInvalid, rpc.CodeCorrupt}, rpc.GetCode(err))
			return
		}
		encoded := make([]byte, AppendHeaderBytes)
		request.PutHeader(encoded)
		for len(encoded) < len(frame) {
			record, ok := DecodeRecord(frame[len(encoded):])
			require.True(t, ok)
			encoded = AppendRecord(encoded, request.Incarnation, request.Position+uint64(len(encoded)-AppendHeaderBytes), record)
		}
		require.Equal(t, frame, encoded)
	})
}

// FuzzScanJournal checks that a store can read whatever it reports.
func FuzzScanJournal(f *testing.F) {
	records := AppendRecord(nil, 1, 0, Record{Payload: []byte("value")})
	data := appendEntry(nil, entry{1, 0, records})
	data[0] = 0x5a
	f.Add(data)
	f.Add(append(append(bytes.Clone(data[:40]), data...), data[:20]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := memfs.New()
		require.NoError(t, disk.CreateDirectory(testDirectory))
		file, err := disk.CreateFile(testDirectory + "/journal-v1-000000000000005a")
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		s := &testStore{t: t}
		s.reopenStore(disk)
		for _, incarnation := range s.ListIncarnations() {
			for _, span := range s.inspectLog(incarnation, false).Synced {
				records, err := s.readChunk(incarnation, span)
				require.NoError(t, err)
				require.Len(t, verifyRecords(records, incarnation, span.Start), int(span.GetSize()))
			}
		}
	})
}

func TestRestartAfterFailedSyncReportsOnlyDurableRecords(t *testing.T) {
	s := newTestStore(t)
	s.appendRecords(0, 10, 1000)
	s.disk.SetFault(failOperation(memfs.OperationSync))
	require.True(t, IsDiskFailure(<-s.startAppend(s.newRequest(0, 1000))))

	s.reopenStore(s.disk.Kill())
	reported := s.inspectLog(0, false).Synced
	s.reopenStore(s.disk.Crash(nil))
	require.Equal(t, reported, s.inspectLog(0, false).Synced)
	s.requireReadable(0, reported[0])
}

func TestFailedRecyclingCausesNoLaterFailureAndLeavesNoFile(t *testing.T) {
	s := newTestStore(t)
	s.config.FileBytes = 1 << 20
	fillAndReclaim := func() {
		s.appendRecords(1, 40, 64<<10)
		s.TruncateLog(1, s.getEnd(1))
		require.NoError(t, s.ReclaimSpace(t.Context()))
	}
	fillAndReclaim()
	require.NotEmpty(t, s.spareFiles)
	s.disk.SetFault(failOperation(memfs.OperationModify))
	for err := error(nil); err == nil; {
		err = <-s.startAppend(s.newRequest(2, 64<<10))
	}
	s.disk.SetFault(nil)
	s.TruncateLog(2, s.getEnd(2))
	require.NoError(t, s.ReclaimSpace(t.Context()))
	for range 5 {
		fillAndReclaim()
	}
	names, err := s.disk.ListDirectory(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, len(s.files)+len(s.spareFiles))
}
