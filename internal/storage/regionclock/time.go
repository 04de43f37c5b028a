// Package regionclock assigns the timestamps of a region's records and cells, and the time
// by which its cells expire. A Clock follows the logged records, and a Durable the durable ones.
// All times are Unix microseconds.
//
// Invariants:
//   - Each record has a higher timestamp than the previous one, across owners and steps of
//     cluster time. Only Clock.AdoptManifest, after a repair, lowers it.
//   - The expiry time does not advance while expiry is frozen, nor with a timestamp that is in the future.
//   - A read's expiry time is that of a durable record or of a committed manifest.
package regionclock

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Source supplies cluster time. It is safe for concurrent use.
type Source interface {
	// ReadTime returns zero if the time is not known yet, and whether the expiry time must stand still.
	ReadTime() (microseconds int64, isExpiryFrozen bool)
	// GetCheckpointTime returns pb.ClockReading.CheckpointMicroseconds.
	GetCheckpointTime() int64
	// GetErrorBounds returns by how much ReadTime may be behind and ahead, or zeros if that is negligible.
	GetErrorBounds() (maxLag, maxLead time.Duration)
}

// ReadSource returns the current reading of source.
func ReadSource(source Source) *pb.ClockReading {
	clusterTime, isExpiryFrozen := source.ReadTime()
	return &pb.ClockReading{ClusterMicroseconds: clusterTime, IsExpiryFrozen: isExpiryFrozen, CheckpointMicroseconds: source.GetCheckpointTime()}
}

// IsInFuture reports whether timestamp is too far ahead for cluster time to be left to catch up.
func IsInFuture(timestamp, clusterTime int64) bool {
	return clusterTime != 0 && timestamp-clusterTime > pb.MaxClockLead.Microseconds()
}

// RecordTime is what a log record or a manifest stores of a region's clock.
type RecordTime struct {
	// Timestamp orders the records.
	Timestamp int64
	// ExpiryLimit is the expiry time while expiry is frozen or Timestamp is in the future, and else zero.
	ExpiryLimit int64
}

// GetFlushedTime returns the time that manifest stores.
func GetFlushedTime(manifest *pb.Manifest) RecordTime {
	return RecordTime{manifest.TimestampMark, manifest.ExpiryLimit}
}

// StoreInManifest is the inverse of GetFlushedTime.
func (t RecordTime) StoreInManifest(manifest *pb.Manifest) {
	manifest.TimestampMark, manifest.ExpiryLimit = t.Timestamp, t.ExpiryLimit
}

// GetExpiryTime returns the TTL clock: the time by which cells expire.
func (t RecordTime) GetExpiryTime() int64 {
	if t.ExpiryLimit == 0 {
		return t.Timestamp
	}
	return min(t.Timestamp, t.ExpiryLimit)
}

// RaiseExpiryLimit returns the time of a record after which manifest may have stored a later expiry time.
func (t RecordTime) RaiseExpiryLimit(manifest *pb.Manifest) RecordTime {
	if t.ExpiryLimit != 0 {
		t.ExpiryLimit = max(t.ExpiryLimit, GetFlushedTime(manifest).GetExpiryTime())
	}
	return t
}

// WriteTime holds the times of the next record, and the rules for its cells.
type WriteTime struct {
	RecordTime
	// ClusterTime is zero if it is not known yet.
	ClusterTime int64
	// CellTimestamp is Timestamp in the table's Granularity.
	CellTimestamp, Granularity int64
	// MinRoundedTimestamp keeps a rounded timestamp above the cells of every open ingestion.
	MinRoundedTimestamp int64
	// Only the times of one RepairCount are ordered.
	RepairCount int64
	// IsReplay is set if the timestamps are those that another table has accepted, and IsCopy if the table follows that one.
	IsReplay, IsCopy bool
}

// AdvanceTo returns t with a Timestamp of at least timestamp. The expiry time does not
// follow into the future.
func (t WriteTime) AdvanceTo(timestamp int64) WriteTime {
	if IsInFuture(timestamp, t.ClusterTime) {
		t.ExpiryLimit = t.GetExpiryTime()
	}
	t.Timestamp = max(t.Timestamp, timestamp)
	return t
}
