package spool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	// RunBytes is the size at which a run is sorted and spilled.
	RunBytes = 16 << 20
	// maxSpillCount bounds the runs that are sorted and written at once.
	maxSpillCount = 6
	// entryHeaderBytes holds a record's length, the length of its key field and its origin.
	entryHeaderBytes = 4 + 4 + 8
	// indexIntervalBytes is the distance of the records at which a visit can start.
	indexIntervalBytes = 32 << 10
)

// Origin identifies a line: its file's index in the high bits, its number in the low ones.
type Origin uint64

const originLineBits = 40

// NewOrigin returns the origin of a line.
func NewOrigin(fileIndex, line int) Origin { return Origin(fileIndex)<<originLineBits | Origin(line) }

// GetFileIndex returns the index of the line's file.
func (o Origin) GetFileIndex() int { return int(o >> originLineBits) }

// GetLine returns the line number.
func (o Origin) GetLine() int { return int(o & (1<<originLineBits - 1)) }

// Visitor must not retain record.
type Visitor func(record []byte, from Origin) error

// Spool is an external sort of records that begin with a key field. It keeps a few
// runs in memory and the others in a temporary file. The zero Spool is empty. It takes
// no record after its first visit. Visits may be concurrent.
type Spool struct {
	// MaxSpillCount, unless zero, replaces maxSpillCount.
	MaxSpillCount int

	pending             Run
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
	run     Run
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

// CreateTemporaryFile returns a file without a name, which even a crash frees.
func CreateTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "regiondb-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// AddRow adds source as one record per mutation that it needs.
func (s *Spool) AddRow(source client.Row, from Origin) error {
	for cells := range SplitCells(source.Cells) {
		s.record = AppendRecord(s.record[:0], source.Key, cells)
		if err := s.AddRecord(s.record, from); err != nil {
			return err
		}
	}
	return nil
}

// AddRecord copies record, which begins with a key field.
func (s *Spool) AddRecord(record []byte, from Origin) error {
	err := s.spillFullRun()
	s.pending.addRecord(record, from)
	return err
}

// TakeRecords empties other, which has not spilled, into s.
func (s *Spool) TakeRecords(other *Spool) error {
	err := s.spillFullRun()
	s.pending.addRun(&other.pending)
	other.pending.resetRun()
	return err
}

// GetPendingBytes returns the size of the records that have not been spilled.
func (s *Spool) GetPendingBytes() int { return len(s.pending.data) }

// GetSize returns the bytes of all records before compression. It follows FinishRuns.
func (s *Spool) GetSize() int64 { return s.sizeBytes }

func (s *Spool) spillFullRun() (err error) {
	if len(s.pending.data) < RunBytes {
		return nil
	}
	if s.file == nil {
		s.file, err = CreateTemporaryFile()
		if err != nil {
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
	if len(s.spills) <= min(cmp.Or(s.MaxSpillCount, maxSpillCount), runtime.GOMAXPROCS(0)) {
		s.pending = Run{make([]byte, 0, RunBytes*9/8), make([]Span, 0, cap(s.pending.Spans))}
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
func (s *Spool) addSection() *section {
	added := &section{sizeBytes: int64(len(s.pending.data) + entryHeaderBytes*len(s.pending.Spans))}
	s.sections, s.sizeBytes = append(s.sections, added), s.sizeBytes+added.sizeBytes
	return added
}

func appendSortedRun(encoded []byte, source *Run) (_ []byte, index []uint32) {
	source.sortRecords()
	var entries []byte
	var lengthField [binary.MaxVarintLen64]byte
	for position, span := range source.Spans {
		if position == 0 || position == len(source.Spans)-1 || len(entries) >= indexIntervalBytes {
			encoded = appendFrames(encoded, entries)
			index, entries = append(index, uint32(len(encoded))), entries[:0]
		}
		record, keyLength := source.GetRecord(span), len(source.GetKey(span))
		entries = binary.LittleEndian.AppendUint32(entries, uint32(len(record)))
		entries = binary.LittleEndian.AppendUint32(entries, uint32(binary.PutUvarint(lengthField[:], uint64(keyLength))+keyLength))
		entries = append(binary.LittleEndian.AppendUint64(entries, uint64(span.origin)), record...)
	}
	return appendFrames(encoded, entries), index
}

// FinishRuns precedes every use of sections.
func (s *Spool) FinishRuns() error {
	s.finish.Do(func() { s.finishErr = s.encodeLastRun() })
	return s.finishErr
}

// encodeLastRun turns the pending run into a section in memory, and waits for the others.
func (s *Spool) encodeLastRun() error {
	if len(s.pending.Spans) > 0 {
		encoded, index := appendSortedRun(nil, &s.pending)
		added := s.addSection()
		added.content, added.index = io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded))), index
	}
	for s.pending = (Run{}); len(s.spills) > 0; s.spills = slices.Delete(s.spills, 0, 1) {
		if err := s.spills[0].writer.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseFile waits for the spills and frees the temporary file.
func (s *Spool) ReleaseFile() {
	for _, unfinished := range s.spills {
		_ = unfinished.writer.Wait()
	}
	if s.file != nil {
		_ = s.file.Close()
	}
}
