package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// run is a buffer of records, which are sorted before they are sent. Memtables
// insert sorted rows faster; see journal/bulk-import.md.
type run struct {
	data    []byte
	records []recordSpan
}

// recordSpan is the offsets of a record in run.data, and its input line, if any.
type recordSpan struct {
	start, end uint32
	origin     origin
}

func (r *run) addRecord(record []byte, from origin) {
	r.records = append(r.records, recordSpan{uint32(len(r.data)), uint32(len(r.data) + len(record)), from})
	r.data = append(r.data, record...)
}

func (r *run) addRun(other *run) {
	offset := uint32(len(r.data))
	for _, span := range other.records {
		r.records = append(r.records, recordSpan{offset + span.start, offset + span.end, span.origin})
	}
	r.data = append(r.data, other.data...)
}

func (r *run) resetRun() { r.data, r.records = r.data[:0], r.records[:0] }

func (r *run) getRecord(span recordSpan) []byte { return r.data[span.start:span.end] }

func (r *run) getKey(span recordSpan) []byte { return row.GetRecordKey(r.getRecord(span)) }

// abbreviatedSpan has the 16 bytes of a key that follow the prefix common to its run.
// Comparing them saves two cache misses.
type abbreviatedSpan struct {
	high, low uint64
	recordSpan
}

// sortRecords keeps the records of one key in input order.
func (r *run) sortRecords() {
	compareKeys := func(a, b recordSpan) int { return bytes.Compare(r.getKey(a), r.getKey(b)) }
	if slices.IsSortedFunc(r.records, compareKeys) {
		return
	}
	prefix := r.getKey(r.records[0])
	for _, span := range r.records {
		prefix = prefix[:row.GetCommonPrefixLength(prefix, r.getKey(span))]
	}
	spans := make([]abbreviatedSpan, len(r.records))
	for index, span := range r.records {
		var abbreviation [16]byte
		copy(abbreviation[:], r.getKey(span)[len(prefix):])
		spans[index] = abbreviatedSpan{binary.BigEndian.Uint64(abbreviation[:]), binary.BigEndian.Uint64(abbreviation[8:]), span}
	}
	slices.SortFunc(spans, func(a, b abbreviatedSpan) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		default:
			return cmp.Or(compareKeys(a.recordSpan, b.recordSpan), cmp.Compare(a.start, b.start))
		}
	})
	for index := range spans {
		r.records[index] = spans[index].recordSpan
	}
}
