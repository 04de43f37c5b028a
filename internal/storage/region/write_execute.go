package region

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

const (
	// maxRecordBytes is the largest payload that the log accepts. It exceeds a mutation
	// of the maximum size together with the cells that it derives from its row.
	maxRecordBytes = 56 << 20
	// A record whose delta and result exceed maxRecordWithResultBytes has a reference to the result.
	maxRecordWithResultBytes = 48 << 20
	// A result above minChargedResultBytes is charged at once, because a tick of such writes can exceed the ids' share.
	minChargedResultBytes = 128
)

// executeWrite logs and applies a write, or finds that it is a duplicate. It
// returns ErrWouldBlock if it needs a file or a Cut has paused writes. The caller holds the mutex.
func (r *Region) executeWrite(executed *write, scratch *writeScratch) (pendingReply, error) {
	if err := r.checkWritable(); err != nil {
		return pendingReply{}, err
	}
	if r.isDropped {
		return pendingReply{}, errTableDropped
	}
	if executed.guard != nil {
		if err := executed.guard(); err != nil {
			return pendingReply{}, err
		}
	}
	if r.writePause != nil {
		return pendingReply{}, ErrWouldBlock
	}
	id, now := executed.id, r.clock.GetWriteTime()
	if now.ClusterTime == 0 {
		return pendingReply{}, fmt.Errorf("write to region %d: %w", r.id, errNoClusterTime)
	}
	var age time.Duration
	if !id.IsZero() {
		window := r.engine.selectRequestWindow(r.engine.memory.requestIDs.Load())
		request := dedup.Request{ID: id, Key: executed.key, IsGenerated: executed.hasGeneratedID, IsSequential: executed.hasSequentialID}
		found, err := r.requestIDs.FindRequest(request, now.ClusterTime, window, &r.engine.results)
		if err != nil {
			return pendingReply{}, err
		}
		if found.IsApplied {
			r.counters.duplicateWriteCount.Add(1)
			return pendingReply{done: executed.done, result: found.Result}, nil
		}
		id, age = found.StoredID, time.Duration(now.ClusterTime-id.GetIssueTime())*time.Microsecond
	}
	set := r.sources.Load()
	if err := r.writeLoad.admitWrite(set, executed.mutation, age); err != nil {
		return pendingReply{}, err
	}
	built := &scratch.record
	*built = record{id: id, RecordTime: now.RecordTime}
	if executed.mutation == nil {
		buildRangeRecord(built, executed.keys)
		built.deletionCheck = executed.deletionCheck
	} else if err := r.buildRowRecord(scratch, set, executed, now); err != nil {
		return pendingReply{}, err
	}
	var unloggedResult dedup.Result
	if len(built.result) > dedup.MaxSmallResultBytes && len(built.result)+built.delta.GetSize() > maxRecordWithResultBytes {
		unloggedResult, built.result = built.result, r.engine.results.CacheResult(id, built.result)
	}
	if err := r.appendRecord(scratch, now.ClusterTime); err != nil {
		return pendingReply{}, err
	}
	if resultBytes := len(built.result); resultBytes > minChargedResultBytes && resultBytes <= dedup.MaxSmallResultBytes && !id.IsZero() {
		r.engine.memory.requestIDs.Add(int64(resultBytes)) // until the tables are counted again
	}
	if unloggedResult != nil {
		built.result = unloggedResult
	}
	writeCount := r.counters.writeCount.Add(1)
	if writeCount%hotMemoryInterval == 0 {
		r.listWriteMemory(set)
	}
	if executed.mutation != nil {
		r.keySample.offerKey(writeCount, executed.key)
	}
	return pendingReply{
		done: executed.done, result: built.result, recordTimestamp: built.Timestamp, releaseUptime: executed.releaseUptime,
		readKey: executed.getReadKey(), readExpiryTime: executed.readExpiryTime,
	}, nil
}

func buildRangeRecord(built *record, keys row.Range) {
	built.result = dedup.EncodeResult(&row.Result{Cells: []row.Cell{{Value: keys.End}}})
	if !keys.IsEmpty() {
		built.kind, built.keys = recordDeleteRange, keys
	}
}

// buildRowRecord completes scratch.record.
func (r *Region) buildRowRecord(scratch *writeScratch, set *sourceSet, executed *write, now regionclock.WriteTime) (err error) {
	built, operations := &scratch.record, executed.mutation.Operations
	if err := checkMutatedFamilies(set.schema, executed.mutation); err != nil {
		return err
	}
	if err := checkTimestamps(set.schema, executed.mutation, &now); err != nil {
		return err
	}
	requested := operations
	needsRead := needsNewestVersions(executed.mutation, now) || executed.delta == nil && resolve.NeedsRead(executed.mutation) ||
		resolve.MayFollowFutureVersion(executed.mutation, now.CellTimestamp, set.getMaxCellTimestamp()) || r.getCheckedTimes(executed.mutation, &now).End != 0
	if needsRead {
		resolved := executed.resolution
		if resolved == nil {
			resolved, err = r.resolveWithMutex(scratch, set, now, executed)
			if err != nil {
				return err
			}
		}
		if err := r.engine.config.Budget.CheckSize("the result of the appends", len(resolved.result)); err != nil {
			return err
		}
		if needsNextMillisecond(executed, resolved) {
			executed.retryUptime = r.getMillisecondEnd(resolved.time.CellTimestamp)
			return ErrWouldBlock
		}
		operations, now, executed.readExpiryTime = resolved.operations, resolved.time, resolved.readExpiryTime
		built.RecordTime, built.result, requested = now.RecordTime, resolved.result, resolved.requested
	}
	built.hasClientTimestamps = r.cacheClientCells(executed, requested, &now)
	if r.milliseconds.observeWrite(executed, operations, now) {
		executed.releaseUptime = r.getMillisecondEnd(now.CellTimestamp)
	}
	built.result = r.milliseconds.markResult(built.result, executed.mutation, now)
	if executed.delta != nil && !needsRead {
		built.kind, built.delta = recordDelta, *executed.delta
		if built.delta.MinTimestamp == row.ServerTimestamp {
			built.delta.MinTimestamp = now.CellTimestamp
		}
	} else if len(operations) > 0 {
		retention := merge.Retention{Schema: set.schema, Now: built.GetExpiryTime()}
		built.kind, built.delta = recordDelta, *scratch.builder.BuildDelta(executed.key, operations, now.CellTimestamp, retention)
	}
	return nil
}

// appendRecord logs and applies scratch.record. The caller holds the mutex, and
// queues a reply with the record's timestamp before it unlocks.
func (r *Region) appendRecord(scratch *writeScratch, clusterTime int64) error {
	r.updateClockError()
	if hasChangeLog(r.manifest) {
		scratch.record.change = r.changeClock.GetNextStamp(clusterTime)
	}
	scratch.payload = scratch.record.appendEncoding(scratch.payload[:0])
	if len(scratch.payload) > maxReusedBytes {
		defer func() { scratch.payload = nil }() // The log may retain it.
		// The record then aliases the payload, and the builders' copy is freed before the memtable's is made.
		if err := scratch.record.decodePayload(scratch.payload); err != nil {
			return err
		}
		scratch.builder, scratch.prebuilder, scratch.prebuilt = merge.Combiner{}, row.Builder{}, row.Delta{}
	}
	if len(scratch.payload) > maxRecordBytes {
		return fmt.Errorf("mutation and its result need a log record of %d bytes, limit %d: %w", len(scratch.payload), maxRecordBytes, ErrInvalid)
	}
	position, err := r.log.Append(r.id, r.epoch, r.sequence+1, scratch.payload, r.onDurable)
	if err != nil {
		return fmt.Errorf("append to the log of region %d: %w: %w", r.id, ErrUnavailable, err)
	}
	active := r.sources.Load().active
	r.writeLoad.addRecord(int64(len(scratch.payload)))
	active.firstPosition = min(active.firstPosition, position)
	if r.feed != nil {
		r.feed.addRecord(position, r.sequence+1, scratch.payload)
	}
	r.clock.TrackCellTime(scratch.record.Timestamp, clusterTime)
	r.applyRecord(r.sequence+1, &scratch.record, &scratch.foldCombiner)
	return nil
}

// applyRecord is the one way in which a write or a replay changes the region.
func (r *Region) applyRecord(sequence uint64, applied *record, combiner *merge.Combiner) {
	set := r.sources.Load()
	active := set.active
	switch applied.kind {
	case recordDelta:
		active.table.Put(&applied.delta, applied.Timestamp, merge.Retention{Schema: set.schema, Now: applied.GetExpiryTime()}, combiner)
	case recordDeleteRange:
		active.table.DeleteRange(applied.keys, applied.Timestamp)
	}
	if maxCellTimestamp := active.trackRecordEffects(applied); maxCellTimestamp != row.ServerTimestamp {
		r.trackTimestampOrigin(applied, maxCellTimestamp)
	}
	if applied.change.Time != 0 {
		r.changeClock.RecordStamp(applied.change)
		active.addChange(applied)
	}
	if !applied.id.IsZero() {
		entry := dedup.NewEntry(applied.id, r.engine.results.StoreResult(applied.id, applied.result))
		r.requestIDs.AddEntry(entry)
		active.requestIDs.AddEntry(entry)
	}
	r.sequence = sequence
	r.clock.ApplyRecord(applied.RecordTime)
	active.lastSequence, active.lastTimestamp = r.sequence, r.clock.GetLastTime().Timestamp
	r.engine.chargeBuffer(active)
}
