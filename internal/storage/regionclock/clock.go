package regionclock

import (
	"cmp"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Clock assigns the times of a region's records. It is not safe for concurrent use.
type Clock struct {
	source Source
	// last is that of the last record, durable or not.
	last RecordTime
	// minCellTimestamp keeps a new cell from being rounded down below one that was
	// written before granularity applied.
	granularity, minCellTimestamp int64
	// minTimestamp keeps the next record above the cells of every open ingestion.
	minTimestamp, repairCount int64
	// cellClusterTime is cluster time at the first record with the current cell timestamp, or zero if that is unknown.
	cellClusterTime int64
	// SetReplayRules sets these.
	isReplay, isCopy, freezesExpiry bool
}

// NewClock returns the clock of a region whose records are all in manifest.
func NewClock(source Source, manifest *pb.Manifest) Clock {
	return Clock{source: source, granularity: 1, last: GetFlushedTime(manifest)}
}

// GetLastTime returns the time of the last record, durable or not.
func (c *Clock) GetLastTime() RecordTime { return c.last }

// GetWriteTime returns the time that the next record would have. It changes nothing.
func (c *Clock) GetWriteTime() WriteTime {
	clusterTime, isExpiryFrozen := c.source.ReadTime()
	next := WriteTime{
		RecordTime: RecordTime{Timestamp: max(c.last.Timestamp+1, c.minTimestamp, clusterTime)}, ClusterTime: clusterTime,
		Granularity: c.granularity, RepairCount: c.repairCount, MinRoundedTimestamp: c.minTimestamp, IsReplay: c.isReplay, IsCopy: c.isCopy,
	}
	next.CellTimestamp = c.getCellTimestamp(next.Timestamp)
	if c.granularity > 1 && clusterTime != 0 && next.CellTimestamp == c.getCellTimestamp(c.last.Timestamp) {
		// A clock that is ahead advances at 4/5 of the rate of cluster time at most, which therefore catches up.
		if elapsed := clusterTime - cmp.Or(c.cellClusterTime, c.last.Timestamp); max(elapsed, -elapsed) >= c.granularity*5/4 {
			next.CellTimestamp += c.granularity
			next.Timestamp = next.CellTimestamp
		}
	}
	if c.freezesExpiry || isExpiryFrozen || IsInFuture(next.Timestamp, clusterTime) {
		next.ExpiryLimit = max(c.last.GetExpiryTime(), 1)
		if !c.freezesExpiry && !isExpiryFrozen && !c.isCopy {
			next.ExpiryLimit = max(next.ExpiryLimit, clusterTime)
		}
	}
	return next
}

func (c *Clock) getCellTimestamp(timestamp int64) int64 {
	return max(row.RoundDown(timestamp, c.granularity), c.minCellTimestamp)
}

// TrackCellTime precedes ApplyRecord for a record with timestamp that is new, not replayed.
func (c *Clock) TrackCellTime(timestamp, clusterTime int64) {
	if c.granularity > 1 && c.getCellTimestamp(timestamp) != c.getCellTimestamp(c.last.Timestamp) {
		c.cellClusterTime = clusterTime
	}
}

// ApplyRecord follows each new or replayed record.
func (c *Clock) ApplyRecord(applied RecordTime) {
	c.last = RecordTime{max(c.last.Timestamp, applied.Timestamp), applied.ExpiryLimit}
}

// AdoptManifest takes the time of a manifest that holds every record. It may be earlier.
func (c *Clock) AdoptManifest(manifest *pb.Manifest) {
	c.last, c.cellClusterTime = GetFlushedTime(manifest), 0
	c.minCellTimestamp = min(c.minCellTimestamp, row.RoundUp(c.last.Timestamp, c.granularity))
}

// RaiseTimestamp makes every later record follow timestamp.
func (c *Clock) RaiseTimestamp(timestamp int64) { c.last.Timestamp = max(c.last.Timestamp, timestamp) }

// ReserveCellTimestamp gives every later record a cell timestamp above that of reserved, unless a repair has intervened.
func (c *Clock) ReserveCellTimestamp(reserved WriteTime) {
	if c.repairCount == reserved.RepairCount {
		c.minTimestamp = max(c.minTimestamp, reserved.CellTimestamp+reserved.Granularity)
	}
}

// CanUseTime reports whether a record may still have an earlier result of GetWriteTime, before which previous was the last.
func (c *Clock) CanUseTime(next WriteTime, previous RecordTime) bool {
	return c.last.Timestamp == previous.Timestamp && next.Timestamp >= c.minTimestamp
}

// FinishRepair follows the AdoptManifest that has set the clock back. It cancels the reservations.
func (c *Clock) FinishRepair() { c.minTimestamp, c.repairCount = 0, c.repairCount+1 }

// SetGranularity makes the timestamp of every new cell a multiple of microseconds.
func (c *Clock) SetGranularity(microseconds int64) {
	if microseconds != c.granularity {
		c.granularity, c.minCellTimestamp, c.cellClusterTime = microseconds, row.RoundUp(c.last.Timestamp, microseconds), 0
	}
}

// SetReplayRules takes the region's table, or nil. A copy and the table of a restore repeat
// the writes that another table has accepted.
func (c *Clock) SetReplayRules(table *pb.Table) {
	isRestoring := table.GetIsTemporary() || len(table.GetAttributes()[row.IncompleteRestoreAttribute]) > 0
	c.isCopy = table.GetFollower() != nil
	c.isReplay, c.freezesExpiry = c.isCopy || isRestoring, table.GetFreezesExpiry()
}

// IsCopy returns WriteTime.IsCopy.
func (c *Clock) IsCopy() bool { return c.isCopy }
