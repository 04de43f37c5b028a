package region

import (
	"bytes"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// maxRecordBytes is the largest payload that the log accepts.
const maxRecordBytes = 48 << 20

// executeWrite logs and applies a write, or finds that it is a duplicate. It
// returns ErrWouldBlock if it needs a file. The caller holds the mutex.
func (r *Region) executeWrite(executed *write, scratch *writeScratch) (pendingReply, error) {
	if err := r.checkWritable(); err != nil {
		return pendingReply{}, err
	}
	id := executed.id
	if !id.IsZero() {
		if id.GetIssueTime() == 0 {
			id = r.requests.assignIssueTime(id, r.getNextTimestamp())
		}
		result, isApplied, err := r.requests.findResult(id)
		if err != nil {
			return pendingReply{}, err
		}
		if isApplied {
			r.counters.duplicateWriteCount.Add(1)
			return pendingReply{done: executed.done, result: bytes.Clone(result)}, nil
		}
	}
	set := r.sources.Load()
	if set.active.chargedBytes >= memtable.MaxBytes || r.engine.shouldRefuseWrite() {
		return pendingReply{}, fmt.Errorf("write to region %d: memtables are waiting for a flush: %w", r.id, ErrOverloaded)
	}
	built := &scratch.record
	*built = record{id: id, timestamp: r.getNextTimestamp()}
	if executed.mutation == nil {
		buildRangeRecord(built, executed.keys)
	} else if err := r.buildRowRecord(scratch, set, executed); err != nil {
		return pendingReply{}, err
	}
	if err := r.appendRecord(scratch); err != nil {
		return pendingReply{}, err
	}
	if writeCount := r.counters.writeCount.Add(1); executed.mutation != nil {
		r.keySample.offerKey(writeCount, executed.key)
	}
	return pendingReply{done: executed.done, result: built.result, recordTimestamp: built.timestamp}, nil
}

func (r *Region) checkWritable() error {
	if r.closeCause != nil {
		return r.closeCause
	}
	if r.isPaused {
		return ErrUnavailable
	}
	return nil
}

func (r *Region) getNextTimestamp() int64 {
	return max(r.timestamp+1, r.engine.config.Clock.GetMicroseconds())
}

func buildRangeRecord(built *record, keys row.Range) {
	built.result = encodeResult(&row.Result{Cells: []row.Cell{{Value: keys.End}}})
	if !keys.IsEmpty() {
		built.kind, built.keys = recordDeleteRange, keys
	}
}

// buildRowRecord completes scratch.record.
func (r *Region) buildRowRecord(scratch *writeScratch, set *sourceSet, executed *write) (err error) {
	built, operations := &scratch.record, executed.mutation.Operations
	if err := checkMutatedFamilies(set.schema, executed.mutation); err != nil {
		return err
	}
	if executed.delta != nil {
		if built.kind, built.delta = recordDelta, *executed.delta; built.delta.MinTimestamp == row.ServerTimestamp {
			built.delta.MinTimestamp = built.timestamp
		}
		return nil
	}
	if needsRead(executed.mutation) {
		resolved := executed.resolution
		if resolved == nil {
			if resolved, err = r.engine.resolveMutation(set, built.timestamp, executed.key, executed.mutation, false); err != nil {
				return err
			}
		}
		operations, built.result, built.timestamp = resolved.operations, resolved.result, resolved.timestamp
	}
	if len(operations) > 0 {
		retention := merge.Retention{Schema: set.schema, Now: built.timestamp}
		built.kind, built.delta = recordDelta, *scratch.builder.BuildDelta(executed.key, operations, built.timestamp, retention)
	}
	return nil
}

// appendRecord logs and applies scratch.record. The caller holds the mutex, and
// queues a reply with the record's timestamp before it unlocks.
func (r *Region) appendRecord(scratch *writeScratch) error {
	scratch.payload = scratch.record.appendEncoding(scratch.payload[:0])
	if len(scratch.payload) > maxRecordBytes {
		return fmt.Errorf("mutation and its result need a log record of %d bytes, limit %d: %w", len(scratch.payload), maxRecordBytes, ErrInvalid)
	}
	position, err := r.log.Append(r.id, r.epoch, r.sequence+1, scratch.payload, r.onDurable)
	if err != nil {
		return fmt.Errorf("append to the log of region %d: %w: %w", r.id, ErrUnavailable, err)
	}
	active := r.sources.Load().active
	active.firstPosition = min(active.firstPosition, position)
	r.applyRecord(r.sequence+1, &scratch.record, &scratch.foldCombiner)
	return nil
}

// applyRecord is the one way in which a write or a replay changes the region.
func (r *Region) applyRecord(sequence uint64, applied *record, combiner *merge.Combiner) {
	set := r.sources.Load()
	active := set.active
	switch applied.kind {
	case recordDelta:
		active.table.Put(&applied.delta, merge.Retention{Schema: set.schema, Now: applied.timestamp}, combiner)
	case recordDeleteRange:
		active.table.DeleteRange(applied.keys, applied.timestamp)
	}
	if !applied.id.IsZero() {
		entry := newRequestEntry(applied.id, applied.result)
		r.requests.addEntry(entry)
		active.requests.addEntry(entry)
	}
	r.sequence, r.timestamp = sequence, max(r.timestamp, applied.timestamp)
	active.lastSequence, active.lastTimestamp = r.sequence, r.timestamp
	r.engine.chargeBuffer(active)
}

// advanceClock logs the time if the region has cells that can expire and no
// recent write has done so.
func (r *Region) advanceClock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkWritable() != nil || len(r.deferred) > 0 || !r.pending.isEmpty() || getShortestTTL(r.manifest.Schema) == 0 {
		return
	}
	set, timestamp := r.sources.Load(), r.getNextTimestamp()
	isEmpty := len(set.files) == 0 && set.frozen == nil && set.active.table.GetSize() == 0
	if isEmpty || timestamp-r.timestamp < tickInterval.Microseconds()/2 {
		return
	}
	scratch := r.engine.writeScratches.Get().(*writeScratch)
	defer r.engine.writeScratches.Put(scratch)
	scratch.record = record{timestamp: timestamp}
	if r.appendRecord(scratch) == nil {
		r.pending.pushReply(pendingReply{recordTimestamp: timestamp})
	}
}
