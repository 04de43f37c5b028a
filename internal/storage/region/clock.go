package region

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// reserveTimestamp gives every write that is acknowledged after it returns a cell timestamp
// above that of reserved. It first waits until cluster time has passed that timestamp, so
// that the same holds for a caller that rounds its own clock to the granularity.
func (r *Region) reserveTimestamp(ctx context.Context, reserved regionclock.WriteTime) error {
	nextTimestamp := reserved.CellTimestamp + reserved.Granularity
	if !clock.Sleep(ctx, time.Duration(min(nextTimestamp-reserved.ClusterTime, reserved.Granularity))*time.Microsecond) {
		return ErrClosed
	}
	r.mutex.Lock()
	r.clock.ReserveCellTimestamp(reserved)
	r.mutex.Unlock()
	return r.waitUntilDurable(ctx)
}

// SetGranularity makes the timestamp of every new cell a multiple of microseconds.
// Of two writes that get the same timestamp, the later one wins.
func (r *Region) SetGranularity(microseconds int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock.SetGranularity(microseconds)
}

// HasFutureClock reports whether the region needs RepairClock.
func (r *Region) HasFutureClock() bool {
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	return regionclock.IsInFuture(r.durable.GetReadPoint(), clusterTime)
}

// updateClockError dates each following change at the latest possible cluster time, and keeps it pending until the
// earliest has passed that. Its time is then between its call and its reply. The caller holds the mutex.
func (r *Region) updateClockError() {
	var maxLag, maxLead time.Duration
	if hasChangeLog(r.manifest) {
		maxLag, maxLead = r.engine.config.Clock.GetErrorBounds()
	}
	if maxLag < r.changeClock.MaxLag && !r.pending.isEmpty() {
		// The lead of a change that waits under the earlier bounds is no step of cluster time. A larger one is.
		if clusterTime, _ := r.engine.config.Clock.ReadTime(); r.changeClock.GetNextStamp(clusterTime).Lead == 0 {
			maxLag = max(maxLag, min(r.changeClock.MaxLag, time.Duration(r.changeClock.GetTime()-clusterTime)*time.Microsecond))
		}
	}
	r.changeClock.MaxLag, r.commitWait = maxLag, maxLag+maxLead
}

// logTime logs a record without a change, unless a write is in progress. The caller holds the mutex.
func (r *Region) logTime(now regionclock.WriteTime) {
	if len(r.deferred) == 0 {
		r.appendTimeRecord(now)
	}
}

// appendTimeRecord is logTime that does not yield to a deferred write, which then reads its row again.
func (r *Region) appendTimeRecord(now regionclock.WriteTime) {
	if r.checkWritable() != nil || !r.pending.isEmpty() || now.ClusterTime == 0 {
		return
	}
	scratch := r.engine.writeScratches.Get().(*writeScratch)
	defer r.engine.writeScratches.Put(scratch)
	scratch.record = record{RecordTime: now.RecordTime}
	if r.appendRecord(scratch, now.ClusterTime) == nil {
		r.queueReply(pendingReply{recordTimestamp: now.Timestamp})
	}
}
