package bulk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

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
	pending run
	record  []byte
	// spills are unfinished, oldest first.
	spills []*spill

	file      *os.File
	sizeBytes int64
	sections  []*section

	finish    sync.Once
	finishErr error
}

type spill struct {
	run    run
	writer errgroup.Group
}

// section is an encoded, sorted run.
type section struct {
	content *io.SectionReader
	// index has the offsets of the first record, the last, and one per indexIntervalBytes.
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
	started, output := &spill{run: s.pending}, io.NewOffsetWriter(s.file, s.sizeBytes)
	added := s.addSection(s.file, s.sizeBytes)
	started.writer.Go(func() (err error) {
		added.index, err = writeSortedRun(output, &started.run)
		return wrapSpillError(err)
	})
	s.spills = append(s.spills, started)
	if len(s.spills) <= min(maxSpillCount, getWorkerCount()) {
		s.pending = run{make([]byte, 0, spoolRunBytes*9/8), make([]recordSpan, 0, cap(s.pending.records))}
		return nil
	}
	oldest := s.spills[0]
	err = oldest.writer.Wait()
	s.pending, s.spills = oldest.run, slices.Delete(s.spills, 0, 1)
	s.pending.resetRun()
	return err
}

func wrapSpillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; TMPDIR selects the directory of temporary files", err)
}

// addSection declares where the pending run is encoded.
func (s *spool) addSection(storage io.ReaderAt, offset int64) *section {
	byteCount := int64(len(s.pending.data) + entryHeaderBytes*len(s.pending.records))
	added := &section{content: io.NewSectionReader(storage, offset, byteCount)}
	s.sections, s.sizeBytes = append(s.sections, added), s.sizeBytes+byteCount
	return added
}

func writeSortedRun(destination io.Writer, source *run) (index []uint32, _ error) {
	source.sortRecords()
	output := bufio.NewWriterSize(destination, bufferBytes)
	var header []byte
	var offset uint32
	for position, span := range source.records {
		if position == 0 || position == len(source.records)-1 || offset >= index[len(index)-1]+indexIntervalBytes {
			index = append(index, offset)
		}
		record, keyLength := source.getRecord(span), len(source.getKey(span))
		keyFieldLength := len(binary.AppendUvarint(header[:0], uint64(keyLength))) + keyLength
		header = binary.LittleEndian.AppendUint32(header[:0], uint32(len(record)))
		header = binary.LittleEndian.AppendUint32(header, uint32(keyFieldLength))
		header = binary.LittleEndian.AppendUint64(header, uint64(span.origin))
		_, _ = output.Write(header) // Flush reports the first error.
		_, _ = output.Write(record)
		offset += uint32(len(header) + len(record))
	}
	return index, output.Flush()
}

// finishRuns precedes every use of sections.
func (s *spool) finishRuns() error {
	s.finish.Do(func() { s.finishErr = s.encodeLastRun() })
	return s.finishErr
}

// encodeLastRun turns the pending run into a section in memory, and waits for the others.
func (s *spool) encodeLastRun() error {
	if len(s.pending.records) > 0 {
		encoded := bytes.NewBuffer(make([]byte, 0, len(s.pending.data)+entryHeaderBytes*len(s.pending.records)))
		index, _ := writeSortedRun(encoded, &s.pending) // A buffer takes every write.
		s.addSection(bytes.NewReader(encoded.Bytes()), 0).index = index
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
