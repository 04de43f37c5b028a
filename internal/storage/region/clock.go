package region

import (
	"cmp"
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Clock supplies cluster time. It is safe for concurrent use.
type Clock interface {
	// ReadTime returns Unix microseconds, or zero if the time is not known yet, and
	// whether the TTL clock must stand still.
	ReadTime() (microseconds int64, isExpiryHeld bool)
	// GetCheckpointTime returns pb.ClockReading.CheckpointMicroseconds.
	GetCheckpointTime() int64
	// GetErrorBounds returns by how much ReadTime may be behind and ahead, or zeros if that is negligible.
	GetErrorBounds() (maxLag, maxLead time.Duration)
}

func readClock(source Clock) *pb.ClockReading {
	clusterTime, isExpiryHeld := source.ReadTime()
	return &pb.ClockReading{ClusterMicroseconds: clusterTime, IsExpiryHeld: isExpiryHeld, CheckpointMicroseconds: source.GetCheckpointTime()}
}

// writeTime holds the clocks of the next record, in microseconds.
type writeTime struct {
	clusterTime int64
	// timestamp is the region's clock. It orders the records.
	timestamp int64
	// cellTimestamp is timestamp in the table's granularity.
	cellTimestamp, granularity int64
	// minRoundedTimestamp keeps a rounded timestamp above the cells of every open ingestion.
	minRoundedTimestamp int64
	// lastUnheldTimestamp is that of millisecondState.
	lastUnheldTimestamp int64
	// expiryLimit is the TTL clock while expiry is held or timestamp is in the future, and else zero.
	expiryLimit int64
	// Only the times of one clockRepairCount are ordered.
	clockRepairCount int64
	// isReplay is set if the timestamps are those that another table has accepted.
	isReplay, isCopy bool
}

func (t writeTime) getExpiryTime() int64 { return limitExpiry(t.timestamp, t.expiryLimit) }

// advanceTo returns t with a clock of at least timestamp. The TTL clock does not
// follow into the future.
func (t writeTime) advanceTo(timestamp int64) writeTime {
	if isInFuture(timestamp, t.clusterTime) {
		t.expiryLimit = t.getExpiryTime()
	}
	t.timestamp = max(t.timestamp, timestamp)
	return t
}

// limitExpiry returns the TTL clock of a record.
func limitExpiry(timestamp, expiryLimit int64) int64 {
	if expiryLimit == 0 {
		return timestamp
	}
	return min(timestamp, expiryLimit)
}

func isInFuture(timestamp, clusterTime int64) bool {
	return clusterTime != 0 && timestamp-clusterTime > pb.MaxClockLead.Microseconds()
}

// recordClock assigns the clocks of a region's records. The region's mutex guards it.
type recordClock struct {
	clusterClock Clock
	// timestamp and expiryLimit are those of the last record, durable or not.
	timestamp, expiryLimit int64
	// minCellTimestamp keeps a new cell from being rounded down below one that was
	// written before granularity applied.
	granularity, minCellTimestamp int64
	// minTimestamp keeps the next record above the cells of every open ingestion.
	// RepairClock resets it, and counts that in clockRepairCount.
	minTimestamp, clockRepairCount int64
	// cellClusterTime is cluster time at the first record with the current cell timestamp, or zero if that is unknown.
	cellClusterTime int64
	milliseconds    millisecondState
	// changeHoldDuration is how long a new record stays pending; see updateClockError.
	changeHoldDuration time.Duration
	// SetReplayRules sets these.
	isReplay, isCopy, holdsExpiry bool
	sourceClock                   int64
}

func (c *recordClock) getWriteTime() writeTime {
	clusterTime, isExpiryHeld := c.clusterClock.ReadTime()
	next := writeTime{
		clusterTime: clusterTime, timestamp: max(c.timestamp+1, c.minTimestamp, clusterTime),
		granularity: c.granularity, clockRepairCount: c.clockRepairCount, minRoundedTimestamp: c.minTimestamp, isReplay: c.isReplay, isCopy: c.isCopy,
	}
	next.cellTimestamp, next.lastUnheldTimestamp = c.getCellTimestamp(next.timestamp), c.milliseconds.lastUnheldTimestamp
	if c.granularity > 1 && clusterTime != 0 && next.cellTimestamp == c.getCellTimestamp(c.timestamp) {
		// A clock that is ahead advances at 4/5 of the rate of cluster time at most, which therefore catches up.
		if elapsed := clusterTime - cmp.Or(c.cellClusterTime, c.timestamp); max(elapsed, -elapsed) >= c.granularity*5/4 {
			next.cellTimestamp += c.granularity
			next.timestamp = next.cellTimestamp
		}
	}
	if c.holdsExpiry || isExpiryHeld || isInFuture(next.timestamp, clusterTime) {
		next.expiryLimit = max(limitExpiry(c.timestamp, c.expiryLimit), 1)
		if !c.holdsExpiry && !isExpiryHeld && !c.isCopy {
			next.expiryLimit = max(next.expiryLimit, clusterTime)
		}
	}
	return next
}

func (c *recordClock) getCellTimestamp(timestamp int64) int64 {
	return max(row.RoundDown(timestamp, c.granularity), c.minCellTimestamp)
}

// trackCellTime precedes the application of a new record with timestamp.
func (c *recordClock) trackCellTime(timestamp, clusterTime int64) {
	if c.granularity > 1 && c.getCellTimestamp(timestamp) != c.getCellTimestamp(c.timestamp) {
		c.cellClusterTime = clusterTime
	}
}

// adoptClock takes the clocks of a manifest that holds every record. They may be earlier.
func (c *recordClock) adoptClock(manifest *pb.Manifest) {
	c.timestamp, c.expiryLimit, c.cellClusterTime = manifest.TimestampMark, manifest.ExpiryLimit, 0
	c.minCellTimestamp = min(c.minCellTimestamp, row.RoundUp(c.timestamp, c.granularity))
}

// reserveTimestamp gives every write that is acknowledged after it returns a cell timestamp
// above that of reserved. It first waits until cluster time has passed that timestamp, so
// that the same holds for a caller that rounds its own clock to the granularity.
func (r *Region) reserveTimestamp(ctx context.Context, reserved writeTime) error {
	nextTimestamp := reserved.cellTimestamp + reserved.granularity
	if !clock.Sleep(ctx, time.Duration(min(nextTimestamp-reserved.clusterTime, reserved.granularity))*time.Microsecond) {
		return ErrClosed
	}
	r.mutex.Lock()
	if r.clockRepairCount == reserved.clockRepairCount {
		r.minTimestamp = max(r.minTimestamp, nextTimestamp)
	}
	r.mutex.Unlock()
	return r.waitUntilDurable(ctx)
}

// SetGranularity makes the timestamp of every new cell a multiple of microseconds.
// Of two writes that get the same timestamp, the later one wins.
func (r *Region) SetGranularity(microseconds int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if microseconds != r.granularity {
		r.granularity, r.minCellTimestamp, r.cellClusterTime = microseconds, row.RoundUp(r.timestamp, microseconds), 0
	}
}

// HasFutureClock reports whether the region needs RepairClock.
func (r *Region) HasFutureClock() bool {
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	return isInFuture(r.readPoint.Load(), clusterTime)
}

// advanceClock logs the time if the region has cells that can expire and no
// recent write has done so, or if cluster time has stepped back. It returns by how many
// microseconds the TTL clock of such a region still lags, because the log takes no record.
func (r *Region) advanceClock() (lag int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordClockStep()
	if !r.canAdvanceClock() || getShortestTTL(r.manifest.Schema) == 0 {
		return 0
	}
	set, now := r.sources.Load(), r.getWriteTime()
	isEmpty := len(set.files) == 0 && set.frozen == nil && set.active.table.GetSize() == 0
	if isEmpty || now.getExpiryTime()-limitExpiry(r.timestamp, r.expiryLimit) < tickInterval.Microseconds()/2 {
		if r.readPoint.Load() < r.manifest.TimestampMark { // RepairClock judges the read point, which commitClock leaves behind.
			r.logTime(now)
		}
		return 0
	}
	r.logTime(now)
	if !r.canCommitClock() {
		return 0
	}
	return now.getExpiryTime() - limitExpiry(r.timestamp, r.expiryLimit)
}

// updateClockError dates each following change at the latest possible cluster time, and holds it until the
// earliest has passed that. Its time is then between its call and its reply. The caller holds the mutex.
func (r *Region) updateClockError() {
	var maxLag, maxLead time.Duration
	if hasChangeLog(r.manifest) {
		maxLag, maxLead = r.clusterClock.GetErrorBounds()
	}
	if maxLag < r.changeClock.MaxLag && !r.pending.isEmpty() {
		// The lead of a change that is held under the earlier bounds is no step of cluster time. A larger one is.
		if clusterTime, _ := r.clusterClock.ReadTime(); r.changeClock.GetNextStamp(clusterTime).Lead == 0 {
			maxLag = max(maxLag, min(r.changeClock.MaxLag, time.Duration(r.changeClock.GetTime()-clusterTime)*time.Microsecond))
		}
	}
	r.changeClock.MaxLag, r.changeHoldDuration = maxLag, maxLag+maxLead
}

// logTime logs a record without a change, unless a write is in progress. The caller holds the mutex.
func (r *Region) logTime(now writeTime) {
	if len(r.deferred) == 0 {
		r.appendTimeRecord(now)
	}
}

// appendTimeRecord is logTime that does not yield to a deferred write, which then reads its row again.
func (r *Region) appendTimeRecord(now writeTime) {
	if r.checkWritable() != nil || !r.pending.isEmpty() || now.clusterTime == 0 {
		return
	}
	scratch := r.engine.writeScratches.Get().(*writeScratch)
	defer r.engine.writeScratches.Put(scratch)
	scratch.record = record{timestamp: now.timestamp, expiryLimit: now.expiryLimit}
	if r.appendRecord(scratch, now.clusterTime) == nil {
		r.queueReply(pendingReply{recordTimestamp: now.timestamp})
	}
}
