package region

import (
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Clock supplies cluster time. It is safe for concurrent use.
type Clock interface {
	// ReadTime returns Unix microseconds, or zero if the time is not known yet, and
	// whether the TTL clock must stand still.
	ReadTime() (microseconds int64, isExpiryHeld bool)
}

// maxClockLead is how far a region's clock may be ahead of cluster time before it
// counts as being in the future.
const maxClockLead = 10 * time.Second

// writeTime holds the clocks of the next record, in microseconds.
type writeTime struct {
	clusterTime int64
	// timestamp is the region's clock. It orders the records.
	timestamp int64
	// cellTimestamp is timestamp in the table's granularity.
	cellTimestamp, granularity int64
	// expiryLimit is where the TTL clock stands while expiry is held, and else zero.
	expiryLimit int64
}

// limitExpiry returns the TTL clock of a record.
func limitExpiry(timestamp, expiryLimit int64) int64 {
	if expiryLimit == 0 {
		return timestamp
	}
	return min(timestamp, expiryLimit)
}

func isInFuture(timestamp, clusterTime int64) bool {
	return clusterTime != 0 && timestamp-clusterTime > maxClockLead.Microseconds()
}

// getWriteTime requires the mutex.
func (r *Region) getWriteTime() writeTime {
	clusterTime, isExpiryHeld := r.engine.config.Clock.ReadTime()
	next := writeTime{clusterTime: clusterTime, timestamp: max(r.timestamp+1, clusterTime), granularity: r.granularity}
	next.cellTimestamp = max(row.RoundDown(next.timestamp, r.granularity), r.minCellTimestamp)
	if isExpiryHeld || isInFuture(next.timestamp, clusterTime) {
		next.expiryLimit = max(limitExpiry(r.timestamp, r.expiryLimit), 1)
	}
	return next
}

// getExpiryTime returns the TTL clock of a read of set. Load readPoint first.
func (r *Region) getExpiryTime(set *sourceSet, readPoint int64) int64 {
	// The mark exceeds readPoint while RepairClock replaces set.
	return limitExpiry(max(readPoint, set.manifest.TimestampMark), r.durableExpiryLimit.Load())
}

// publishReadPoint takes the clocks of a durable record. The caller holds the mutex.
func (r *Region) publishReadPoint(timestamp, expiryLimit int64) {
	r.durableExpiryLimit.Store(expiryLimit)
	r.readPoint.Store(timestamp)
}

// SetGranularity makes the timestamp of every new cell a multiple of microseconds.
// Of two writes that get the same timestamp, the later one wins.
func (r *Region) SetGranularity(microseconds int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if microseconds != r.granularity {
		r.granularity, r.minCellTimestamp = microseconds, row.RoundUp(r.timestamp, microseconds)
	}
}

// HasFutureClock reports whether the region needs RepairClock.
func (r *Region) HasFutureClock() bool {
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	return isInFuture(r.readPoint.Load(), clusterTime)
}

// checkTimestamps refuses a caller's timestamp that is too fine for the table, or
// that only a TTL clock in the future would expire.
func checkTimestamps(schema *pb.Schema, mutation *row.Mutation, now writeTime) error {
	expiryTime := limitExpiry(now.timestamp, now.expiryLimit)
	expiresEarly := isInFuture(expiryTime, now.clusterTime)
	if now.granularity == 1 && !expiresEarly {
		return nil
	}
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			operation := &operations[index]
			if operation.Kind != row.SetCell && operation.Kind != row.AddToCell || operation.Timestamp == row.ServerTimestamp {
				continue
			}
			if operation.Timestamp%now.granularity != 0 {
				return fmt.Errorf("timestamp is %d, expected a multiple of the table's granularity of %d microseconds: %w",
					operation.Timestamp, now.granularity, ErrInvalid)
			}
			if !expiresEarly {
				continue
			}
			if ttl := schema.FindFamily(operation.Family).TtlMicroseconds; ttl > 0 &&
				operation.Timestamp < expiryTime-ttl && operation.Timestamp >= now.clusterTime-ttl {
				return fmt.Errorf("a cell with timestamp=%d would expire at once, because the region's clock is in the future; run `regiondb clock repair`: %w",
					operation.Timestamp, ErrInvalid)
			}
		}
	}
	return nil
}

// advanceClock logs the time if the region has cells that can expire and no
// recent write has done so.
func (r *Region) advanceClock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkWritable() != nil || len(r.deferred) > 0 || !r.pending.isEmpty() || getShortestTTL(r.manifest.Schema) == 0 {
		return
	}
	set, now := r.sources.Load(), r.getWriteTime()
	isEmpty := len(set.files) == 0 && set.frozen == nil && set.active.table.GetSize() == 0
	if isEmpty || now.expiryLimit != 0 || now.timestamp-r.timestamp < tickInterval.Microseconds()/2 {
		return
	}
	scratch := r.engine.writeScratches.Get().(*writeScratch)
	defer r.engine.writeScratches.Put(scratch)
	scratch.record = record{timestamp: now.timestamp}
	if r.appendRecord(scratch) == nil {
		r.queueReply(pendingReply{recordTimestamp: now.timestamp})
	}
}
