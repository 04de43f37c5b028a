package spool

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// sampledKeyCount keys determine the boundaries of a spool's parts.
	sampledKeyCount = 1 << 13
)

// VisitRange visits the records of keys by key, then by origin, and then in the order in which they were added.
func (s *Spool) VisitRange(keys client.Range, visit Visitor) error {
	if err := s.FinishRuns(); err != nil {
		return err
	}
	return visitSections(s.sections, keys, visit)
}

// CountRuns returns the number of sorted runs. It follows FinishRuns.
func (s *Spool) CountRuns() int { return len(s.sections) }

// LoadRun replaces the records of target by those of the sorted run at index.
func (s *Spool) LoadRun(index int, target *Run) error {
	target.resetRun()
	return visitSections(s.sections[index:index+1], client.Range{}, func(record []byte, from Origin) error {
		target.addRecord(record, from)
		return nil
	})
}

// DivideKeys returns up to partCount ranges that cover all keys and have about equal sizes.
// It follows FinishRuns.
func (s *Spool) DivideKeys(partCount int) ([]client.Range, error) {
	parts := []client.Range{{}}
	if partCount <= 1 || s.sizeBytes == 0 {
		return parts, nil
	}
	keys, random := make([][]byte, sampledKeyCount), rand.New(rand.NewPCG(0, 0))
	for position := range keys {
		// The last section may be small, so a section is drawn by its size.
		sampled := s.sections[min(int(random.Int64N(s.sizeBytes)/s.getMeanSectionBytes()), len(s.sections)-1)]
		var err error
		keys[position], err = sampled.readIndexedKey(random.IntN(len(sampled.index)))
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for index := 1; index < partCount; index++ {
		if last, boundary := &parts[len(parts)-1], keys[index*len(keys)/partCount]; !bytes.Equal(boundary, last.Start) {
			last.End = boundary
			parts = append(parts, client.Range{Start: boundary})
		}
	}
	return parts, nil
}

// getMeanSectionBytes ignores the last section, unless that is the only one.
func (s *Spool) getMeanSectionBytes() int64 {
	last := len(s.sections) - 1
	return cmp.Or((s.sizeBytes-s.sections[last].sizeBytes)/int64(max(last, 1)), s.sizeBytes)
}

// openAt returns the records from the one at position of the index.
func (s *section) openAt(position int) io.Reader {
	return &frameReader{content: s.content, offset: int64(s.index[position])}
}

func (s *section) readIndexedKey(position int) ([]byte, error) {
	cursor := runCursor{input: s.openAt(position)}
	err := cursor.readKey()
	return cursor.key, err
}

// seekKey returns a cursor at the first record that is not below key, or io.EOF.
func (s *section) seekKey(key []byte) (_ *runCursor, err error) {
	position := sort.Search(len(s.index), func(position int) bool {
		indexedKey, readErr := s.readIndexedKey(position)
		err = cmp.Or(err, readErr)
		return bytes.Compare(indexedKey, key) >= 0
	})
	if err != nil || position == len(s.index) {
		return nil, cmp.Or(err, io.EOF)
	}
	cursor := &runCursor{input: s.openAt(max(position-1, 0))}
	for skipped := []byte(nil); err == nil; skipped, err = cursor.readRecord(skipped) {
		if err := cursor.readKey(); err != nil || bytes.Compare(cursor.key, key) >= 0 {
			return cursor, err
		}
	}
	return nil, err
}

func visitSections(sections []*section, keys client.Range, visit Visitor) error {
	var cursors cursorHeap
	for index, section := range sections {
		if cursor, err := section.seekKey(keys.Start); err == nil {
			cursor.runIndex = index
			heap.Push(&cursors, cursor)
		} else if !errors.Is(err, io.EOF) {
			return err
		}
	}
	var record []byte
	for len(cursors) > 0 && keys.EndsAfter(cursors[0].key) {
		var err error
		record, err = cursors[0].readRecord(record)
		if err != nil {
			return err
		}
		if err := visit(record, cursors[0].getOrigin()); err != nil {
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

// runCursor holds only the key of its next record, so that the memory of a visit
// does not depend on the size of values.
type runCursor struct {
	input         io.Reader
	runIndex      int
	header        [entryHeaderBytes]byte
	keyField, key []byte
}

func (c *runCursor) getOrigin() Origin { return Origin(binary.LittleEndian.Uint64(c.header[8:])) }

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
	return cmp.Or(bytes.Compare(h[a].key, h[b].key), cmp.Compare(h[a].getOrigin(), h[b].getOrigin()), h[a].runIndex-h[b].runIndex) < 0
}
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
