package bulk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	spoolRunBytes = 16 << 20
	// maxSpillCount bounds the runs that are sorted and written at once.
	maxSpillCount = 6
	// entryHeaderBytes holds a record's length, the length of its key field and its origin.
	entryHeaderBytes = 4 + 4 + 8
	// indexIntervalBytes is the distance of the records at which a merge can start.
	indexIntervalBytes = 32 << 10
)

// origin identifies a line: its file's index in the high bits, its number in the low ones.
type origin uint64

const originLineBits = 40

func newOrigin(fileIndex, line int) origin { return origin(fileIndex)<<originLineBits | origin(line) }
func (o origin) getFileIndex() int         { return int(o >> originLineBits) }
func (o origin) getLine() int              { return int(o & (1<<originLineBits - 1)) }

// recordVisitor must not retain record.
type recordVisitor func(record []byte, from origin) error

// spool is an external sort of records that begin with a key field. It keeps a few
// runs in memory and the others in a temporary file. The zero spool is empty. It takes
// no record after its first visit. Visits may be concurrent.
type spool struct {
	pending             run
	record, idleEncoded []byte
	// spills are unfinished, oldest first.
	spills []*spill

	file      *os.File
	fileBytes atomic.Int64
	// sizeBytes is that of sections before compression.
	sizeBytes int64
	sections  []*section

	finish    sync.Once
	finishErr error
}

type spill struct {
	run     run
	encoded []byte
	writer  errgroup.Group
}

// section is an encoded, sorted run.
type section struct {
	content   *io.SectionReader
	sizeBytes int64
	// index has the offsets of frames that start with the first record, the last, and one per indexIntervalBytes.
	index []uint32
}

// createTemporaryFile returns a file without a name, which even a crash frees.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "regiondb-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func (s *spool) addRow(source client.Row, from origin) error {
	for cells := range splitCells(source.Cells) {
		s.record = appendRecord(s.record[:0], source.Key, cells)
		if err := s.addRecord(s.record, from); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) addRecord(record []byte, from origin) error {
	err := s.spillFullRun()
	s.pending.addRecord(record, from)
	return err
}

// takeRecords empties other, which has not spilled, into s.
func (s *spool) takeRecords(other *spool) error {
	err := s.spillFullRun()
	s.pending.addRun(&other.pending)
	other.pending.resetRun()
	return err
}

func (s *spool) spillFullRun() (err error) {
	if len(s.pending.data) < spoolRunBytes {
		return nil
	}
	if s.file == nil {
		if s.file, err = createTemporaryFile(); err != nil {
			return wrapSpillError(err)
		}
	}
	started, added := &spill{run: s.pending, encoded: s.idleEncoded}, s.addSection()
	started.writer.Go(func() error {
		started.encoded, added.index = appendSortedRun(started.encoded[:0], &started.run)
		byteCount := int64(len(started.encoded))
		offset := s.fileBytes.Add(byteCount) - byteCount
		added.content = io.NewSectionReader(s.file, offset, byteCount)
		_, err := s.file.WriteAt(started.encoded, offset)
		return wrapSpillError(err)
	})
	s.spills = append(s.spills, started)
	if len(s.spills) <= min(maxSpillCount, getWorkerCount()) {
		s.pending = run{make([]byte, 0, spoolRunBytes*9/8), make([]recordSpan, 0, cap(s.pending.records))}
		return nil
	}
	oldest := s.spills[0]
	err = oldest.writer.Wait()
	s.pending, s.idleEncoded, s.spills = oldest.run, oldest.encoded, slices.Delete(s.spills, 0, 1)
	s.pending.resetRun()
	return err
}

func wrapSpillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; TMPDIR selects the directory of temporary files", err)
}

// addSection returns the section that the pending run becomes.
func (s *spool) addSection() *section {
	added := &section{sizeBytes: int64(len(s.pending.data) + entryHeaderBytes*len(s.pending.records))}
	s.sections, s.sizeBytes = append(s.sections, added), s.sizeBytes+added.sizeBytes
	return added
}

func appendSortedRun(encoded []byte, source *run) (_ []byte, index []uint32) {
	source.sortRecords()
	var entries []byte
	var lengthField [binary.MaxVarintLen64]byte
	for position, span := range source.records {
		if position == 0 || position == len(source.records)-1 || len(entries) >= indexIntervalBytes {
			encoded = appendFrames(encoded, entries)
			index, entries = append(index, uint32(len(encoded))), entries[:0]
		}
		record, keyLength := source.getRecord(span), len(source.getKey(span))
		entries = binary.LittleEndian.AppendUint32(entries, uint32(len(record)))
		entries = binary.LittleEndian.AppendUint32(entries, uint32(binary.PutUvarint(lengthField[:], uint64(keyLength))+keyLength))
		entries = append(binary.LittleEndian.AppendUint64(entries, uint64(span.origin)), record...)
	}
	return appendFrames(encoded, entries), index
}

// finishRuns precedes every use of sections.
func (s *spool) finishRuns() error {
	s.finish.Do(func() { s.finishErr = s.encodeLastRun() })
	return s.finishErr
}

// encodeLastRun turns the pending run into a section in memory, and waits for the others.
func (s *spool) encodeLastRun() error {
	if len(s.pending.records) > 0 {
		encoded, index := appendSortedRun(nil, &s.pending)
		added := s.addSection()
		added.content, added.index = io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded))), index
	}
	for s.pending = (run{}); len(s.spills) > 0; s.spills = slices.Delete(s.spills, 0, 1) {
		if err := s.spills[0].writer.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) releaseFile() {
	for _, unfinished := range s.spills {
		_ = unfinished.writer.Wait()
	}
	if s.file != nil {
		_ = s.file.Close()
	}
}
