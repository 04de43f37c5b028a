package spool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Run is a buffer of records, which are sorted before they are sent. Memtables
// insert sorted rows faster; see journal/bulk-import.md.
type Run struct {
	data  []byte
	Spans []Span
}

// Span is the offsets of a record in its Run, and its input line, if any.
type Span struct {
	start, end uint32
	origin     Origin
}

func (r *Run) addRecord(record []byte, from Origin) {
	r.Spans = append(r.Spans, Span{uint32(len(r.data)), uint32(len(r.data) + len(record)), from})
	r.data = append(r.data, record...)
}

func (r *Run) addRun(other *Run) {
	offset := uint32(len(r.data))
	for _, span := range other.Spans {
		r.Spans = append(r.Spans, Span{offset + span.start, offset + span.end, span.origin})
	}
	r.data = append(r.data, other.data...)
}

func (r *Run) resetRun() { r.data, r.Spans = r.data[:0], r.Spans[:0] }

// GetRecord returns the record at span.
func (r *Run) GetRecord(span Span) []byte { return r.data[span.start:span.end] }

// GetKey returns the key of the record at span.
func (r *Run) GetKey(span Span) []byte { return row.GetRecordKey(r.GetRecord(span)) }

// abbreviatedSpan has the 16 bytes of a key that follow the prefix common to its run.
// Comparing them saves two cache misses.
type abbreviatedSpan struct {
	high, low uint64
	Span
}

// sortRecords orders the records of one key by origin, and then as they were added.
func (r *Run) sortRecords() {
	compareSpans := func(a, b Span) int {
		return cmp.Or(bytes.Compare(r.GetKey(a), r.GetKey(b)), cmp.Compare(a.origin, b.origin), cmp.Compare(a.start, b.start))
	}
	if slices.IsSortedFunc(r.Spans, compareSpans) {
		return
	}
	prefix := r.GetKey(r.Spans[0])
	for _, span := range r.Spans {
		prefix = prefix[:row.GetCommonPrefixLength(prefix, r.GetKey(span))]
	}
	spans := make([]abbreviatedSpan, len(r.Spans))
	for index, span := range r.Spans {
		var abbreviation [16]byte
		copy(abbreviation[:], r.GetKey(span)[len(prefix):])
		spans[index] = abbreviatedSpan{binary.BigEndian.Uint64(abbreviation[:]), binary.BigEndian.Uint64(abbreviation[8:]), span}
	}
	slices.SortFunc(spans, func(a, b abbreviatedSpan) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		default:
			return compareSpans(a.Span, b.Span)
		}
	})
	for index := range spans {
		r.Spans[index] = spans[index].Span
	}
}
