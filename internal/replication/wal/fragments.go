package wal

import (
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const (
	// A payload above maxWholeBytes is logged in fragments, between which the records of
	// other regions pass. See journal/large-records.md.
	maxWholeBytes = 2 << 20
	fragmentBytes = fullBatchBytes
	// fragmentHeaderBytes holds the fragment's offset and the length of the whole payload.
	fragmentHeaderBytes = 8
	// maxQueuedFragments bounds the fragments for which another record can have to wait.
	maxQueuedFragments = 4
)

// splitRecord copies record into fragments.
func splitRecord(record logstore.Record) (parts []logstore.Record) {
	payload := record.Payload
	record.IsFragment = true
	for offset := 0; offset < len(payload); offset += fragmentBytes {
		header := binary.LittleEndian.AppendUint32(nil, uint32(offset))
		header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
		record.Payload = append(header, payload[offset:min(offset+fragmentBytes, len(payload))]...)
		parts = append(parts, record)
	}
	return parts
}

// deferredRecord is a large record, or one that follows a large one of its region.
type deferredRecord struct {
	regionID uint64
	// minPosition is what Append returned.
	minPosition uint64
	// parts are not yet in the log.
	parts     []logstore.Record
	onDurable func(error)
}

// deferredRecords holds the records that enter the log later than their Append. They
// wait only while the writer's queue holds fragments.
type deferredRecords struct {
	// waiting holds the records that have parts left, in the order of Append.
	waiting       []*deferredRecord
	waitingCounts map[uint64]int // by region
	waitingBytes  int
	// unacknowledged holds, for the other records, the range from minPosition to their end.
	unacknowledged      []logstore.Range
	queuedFragmentCount int
}

// limitPosition returns durablePosition, or the lowest minPosition of a record that is
// not yet durable.
func (d *deferredRecords) limitPosition(durablePosition uint64) uint64 {
	for _, span := range d.unacknowledged {
		durablePosition = min(durablePosition, span.Start)
	}
	if len(d.waiting) > 0 {
		return min(durablePosition, d.waiting[0].minPosition)
	}
	return durablePosition
}

func (w *Writer) deferRecord(parts []logstore.Record, onDurable func(error)) {
	d, regionID := &w.deferred, parts[0].RegionID
	d.waiting = append(d.waiting, &deferredRecord{regionID, w.nextPosition, parts, onDurable})
	d.waitingCounts[regionID]++
	for _, part := range parts {
		d.waitingBytes += part.GetSize()
	}
	if d.queuedFragmentCount < maxQueuedFragments {
		w.queueDeferredRecords()
	}
}

// advanceDeferredRecords follows the acknowledgment of a batch with fragmentCount fragments.
func (w *Writer) advanceDeferredRecords(fragmentCount int) {
	d := &w.deferred
	d.unacknowledged = slices.DeleteFunc(d.unacknowledged, func(span logstore.Range) bool { return span.End <= w.closed.endPosition })
	if fragmentCount > 0 {
		d.queuedFragmentCount -= fragmentCount
		w.queueDeferredRecords()
	}
}

// queueDeferredRecords moves parts to the log, oldest first and in order within a region.
func (w *Writer) queueDeferredRecords() {
	d := &w.deferred
	clear(d.waitingCounts)
	var waiting []*deferredRecord
	for _, record := range d.waiting {
		if d.waitingCounts[record.regionID] == 0 {
			w.queueParts(record)
		}
		if len(record.parts) > 0 {
			waiting = append(waiting, record)
			d.waitingCounts[record.regionID]++
		}
	}
	d.waiting = waiting
}

func (w *Writer) queueParts(record *deferredRecord) {
	d := &w.deferred
	for len(record.parts) > 0 {
		part := record.parts[0]
		if part.IsFragment {
			if d.queuedFragmentCount == maxQueuedFragments {
				return
			}
			d.queuedFragmentCount++
		}
		record.parts = slices.Delete(record.parts, 0, 1)
		d.waitingBytes -= part.GetSize()
		if len(record.parts) > 0 {
			w.queueRecord(part, func(error) {})
		} else {
			w.queueRecord(part, record.onDurable)
		}
	}
	d.unacknowledged = append(d.unacknowledged, logstore.Range{Start: record.minPosition, End: w.nextPosition})
}

// abandonDeferredRecords has the waiting records fail after the queued ones.
func (w *Writer) abandonDeferredRecords() {
	for _, record := range w.deferred.waiting {
		last := w.queue[len(w.queue)-1]
		last.callbacks = append(last.callbacks, record.onDurable)
		record.parts = nil
	}
}

// assembler restores the payloads of one region from its records, in log order. The
// fragments of an incomplete payload have no effect.
type assembler struct {
	sequence uint64
	payload  []byte
}

// addRecord returns the payload that record completes, if any.
func (a *assembler) addRecord(record logstore.Record) (payload []byte, isComplete bool) {
	if !record.IsFragment {
		return record.Payload, true
	}
	offset, totalBytes := int(binary.LittleEndian.Uint32(record.Payload)), int(binary.LittleEndian.Uint32(record.Payload[4:]))
	if offset == 0 {
		a.sequence, a.payload = record.Sequence, make([]byte, 0, min(totalBytes, MaxPayloadBytes))
	}
	if record.Sequence != a.sequence || offset != len(a.payload) { // after an accepted loss
		return nil, false
	}
	a.payload = append(a.payload, record.Payload[fragmentHeaderBytes:]...)
	return a.payload, len(a.payload) == totalBytes
}
