package region

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

// laggingRows is the rows whose TTL clock does not follow commitClock, because a pending write
// has read a cell of them that may have expired since. A pending increment, for example, would
// restore the value of a cell that a read has omitted. It is immutable.
type laggingRows struct {
	ranges rangeSet
	// expiryTime is their TTL clock, for reads and compactions. No cell that such a write has read expires by it.
	expiryTime int64
	// lastTimestamp is that of the last such write.
	lastTimestamp int64
}

// findLaggingRows returns the rows that cannot take the TTL clock expiryTime, or nil.
func (q *pendingQueue) findLaggingRows(expiryTime int64) *laggingRows {
	lagging := &laggingRows{expiryTime: expiryTime}
	for offset := range q.count {
		if reply := q.getReply(offset); reply.readKey != nil && expiryTime > reply.readExpiryTime {
			lagging.ranges = append(lagging.ranges, row.Range{Start: reply.readKey, End: row.AppendSuccessor(nil, reply.readKey)})
			lagging.expiryTime = min(lagging.expiryTime, max(reply.readExpiryTime, reply.getRecordTime().GetExpiryTime()))
			lagging.lastTimestamp = reply.recordTimestamp
		}
	}
	if len(lagging.ranges) == 0 {
		return nil
	}
	lagging.ranges = merge.UniteRanges(lagging.ranges)
	return lagging
}

// isPendingAt reports whether one of the writes follows readPoint. It accepts a nil receiver.
func (l *laggingRows) isPendingAt(readPoint int64) bool {
	return l != nil && readPoint < l.lastTimestamp
}

// applyClock makes query fail with ErrOverdueCell where it would omit a cell that is live at expiryTime.
func (l *laggingRows) applyClock(query *merge.Query) {
	if regionTime := query.Retention.Now; l.expiryTime < regionTime {
		query.Retention.Now, query.OverdueTime = l.expiryTime, max(query.OverdueTime, regionTime)
	}
}

// clipScan returns the first part of a scan of keys in which all rows lag or none does, and gives query their clock.
func (l *laggingRows) clipScan(keys row.Range, reverse bool, query *merge.Query) row.Range {
	preceding, first, startsInside := l.ranges.clipBeforeFirst(keys, reverse)
	if startsInside {
		l.applyClock(query)
		return keys.Intersect(first)
	}
	return preceding
}

// getReadKey returns pendingReply.readKey for the record of w.
func (w *write) getReadKey() []byte {
	if w.mutation == nil || w.delta != nil || w.readExpiryTime == noExpiry || !resolve.NeedsRead(w.mutation) {
		return nil
	}
	return bytes.Clone(w.key)
}
