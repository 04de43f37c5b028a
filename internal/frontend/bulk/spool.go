package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	spoolRunBytes = 16 << 20
	// mergeBufferBytes is divided among the runs of a merge.
	mergeBufferBytes = 32 << 20
	// entryHeaderBytes holds a record's length, the length of its key field and its origin.
	entryHeaderBytes = 4 + 4 + 8
)

// origin identifies a line: its file's index in the high bits, its number in the low ones.
type origin uint64

const originLineBits = 40

func newOrigin(fileIndex, line int) origin { return origin(fileIndex)<<originLineBits | origin(line) }
func (o origin) getFileIndex() int         { return int(o >> originLineBits) }
func (o origin) getLine() int              { return int(o & (1<<originLineBits - 1)) }

// recordVisitor must not retain record.
type recordVisitor func(record []byte, from origin) error

// spool is an external sort of records that begin with a key field. It keeps two
// runs in memory and the others in a temporary file. The zero spool is empty. It
// takes no record after its first visit.
type spool struct {
	pending, spilling run
	spiller           errgroup.Group
	record            []byte

	// These belong to spiller while it runs.
	file      *os.File
	fileBytes int64
	sections  []*io.SectionReader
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
	if len(s.pending.data) >= spoolRunBytes {
		if err := s.spiller.Wait(); err != nil {
			return err
		}
		s.pending, s.spilling = run{s.spilling.data[:0], s.spilling.records[:0]}, s.pending
		s.spiller.Go(func() error {
			if err := s.spillRun(); err != nil {
				return fmt.Errorf("%w; TMPDIR selects the directory of temporary files", err)
			}
			return nil
		})
	}
	s.pending.addRecord(record, from)
	return nil
}

func (s *spool) spillRun() (err error) {
	if s.file == nil {
		if s.file, err = createTemporaryFile(); err != nil {
			return err
		}
	}
	byteCount, err := writeSortedRun(s.file, &s.spilling)
	s.sections = append(s.sections, io.NewSectionReader(s.file, s.fileBytes, byteCount))
	s.fileBytes += byteCount
	return err
}

func writeSortedRun(destination io.Writer, source *run) (byteCount int64, _ error) {
	source.sortRecords()
	output := bufio.NewWriterSize(destination, bufferBytes)
	var header []byte
	for _, span := range source.records {
		record, keyLength := source.getRecord(span), len(source.getKey(span))
		keyFieldLength := len(binary.AppendUvarint(header[:0], uint64(keyLength))) + keyLength
		header = binary.LittleEndian.AppendUint32(header[:0], uint32(len(record)))
		header = binary.LittleEndian.AppendUint32(header, uint32(keyFieldLength))
		header = binary.LittleEndian.AppendUint64(header, uint64(span.origin))
		_, _ = output.Write(header) // Flush reports the first error.
		_, _ = output.Write(record)
		byteCount += int64(len(header) + len(record))
	}
	return byteCount, output.Flush()
}

// finishRuns turns the pending run into a section in memory.
func (s *spool) finishRuns() error {
	if err := s.spiller.Wait(); err != nil || len(s.pending.records) == 0 {
		return err
	}
	encoded := bytes.NewBuffer(make([]byte, 0, len(s.pending.data)+entryHeaderBytes*len(s.pending.records)))
	byteCount, err := writeSortedRun(encoded, &s.pending)
	s.sections = append(s.sections, io.NewSectionReader(bytes.NewReader(encoded.Bytes()), 0, byteCount))
	s.pending, s.spilling = run{}, run{}
	return err
}

// visitRunByRun visits each sorted run in turn, which spreads writes over the
// key space. The records of one key keep the order in which they were added.
func (s *spool) visitRunByRun(visit recordVisitor) error {
	err := s.finishRuns()
	for index := 0; index < len(s.sections) && err == nil; index++ {
		err = mergeRuns(s.sections[index:index+1], visit)
	}
	return err
}

// visitSorted visits all records by key, and then in the order in which they were added.
func (s *spool) visitSorted(visit recordVisitor) error {
	if err := s.finishRuns(); err != nil {
		return err
	}
	return mergeRuns(s.sections, visit)
}

func (s *spool) releaseFile() {
	_ = s.spiller.Wait()
	if s.file != nil {
		_ = s.file.Close()
	}
}

func mergeRuns(sections []*io.SectionReader, visit recordVisitor) error {
	var cursors cursorHeap
	for index, section := range sections {
		input := bufio.NewReaderSize(io.NewSectionReader(section, 0, section.Size()), min(bufferBytes, mergeBufferBytes/len(sections)))
		cursor := &runCursor{input: input, runIndex: index}
		if err := cursor.readKey(); err != nil {
			return err
		}
		heap.Push(&cursors, cursor)
	}
	var record []byte
	for len(cursors) > 0 {
		var err error
		if record, err = cursors[0].readRecord(record); err != nil {
			return err
		}
		if err := visit(record, origin(binary.LittleEndian.Uint64(cursors[0].header[8:]))); err != nil {
			return err
		}
		switch err := cursors[0].readKey(); {
		case err == nil:
			heap.Fix(&cursors, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&cursors)
		default:
			return err
		}
	}
	return nil
}

// runCursor holds only the key of its next record, so that the memory of a merge
// does not depend on the size of values.
type runCursor struct {
	input         *bufio.Reader
	runIndex      int
	header        [entryHeaderBytes]byte
	keyField, key []byte
}

func (c *runCursor) readKey() error {
	if _, err := io.ReadFull(c.input, c.header[:]); err != nil {
		return err
	}
	length := int(binary.LittleEndian.Uint32(c.header[4:]))
	c.keyField = slices.Grow(c.keyField[:0], length)[:length]
	if _, err := io.ReadFull(c.input, c.keyField); err != nil {
		return err
	}
	c.key = row.GetRecordKey(c.keyField)
	return nil
}

// readRecord returns the record of the current key in buffer's memory.
func (c *runCursor) readRecord(buffer []byte) ([]byte, error) {
	length := int(binary.LittleEndian.Uint32(c.header[:]))
	buffer = slices.Grow(buffer[:0], length)[:length]
	_, err := io.ReadFull(c.input, buffer[copy(buffer, c.keyField):])
	return buffer, err
}

// cursorHeap implements heap.Interface.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h cursorHeap) Less(a, b int) bool {
	return cmp.Or(bytes.Compare(h[a].key, h[b].key), h[a].runIndex-h[b].runIndex) < 0
}
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
