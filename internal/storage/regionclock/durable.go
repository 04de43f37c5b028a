package regionclock

import (
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Durable is the time of a region's last durable record. Reads load it without a lock.
type Durable struct{ readPoint, expiryLimit atomic.Int64 }

// PublishTime stores the limit first, so that no read point is seen with an earlier record's.
func (d *Durable) PublishTime(durable RecordTime) {
	d.expiryLimit.Store(durable.ExpiryLimit)
	d.readPoint.Store(durable.Timestamp)
}

// PublishExpiryLimit precedes the publication of a manifest whose timestamp may be above its limit.
func (d *Durable) PublishExpiryLimit(manifest *pb.Manifest) {
	d.expiryLimit.Store(manifest.ExpiryLimit)
}

// GetReadPoint returns the timestamp up to which records are visible.
func (d *Durable) GetReadPoint() int64 { return d.readPoint.Load() }

// GetTime returns the last published time. Beside a PublishTime, the limit may be the later one.
func (d *Durable) GetTime() RecordTime { return RecordTime{d.readPoint.Load(), d.expiryLimit.Load()} }

// GetExpiryTime returns the expiry time of a read of manifest's files at readPoint, which must be loaded first.
func (d *Durable) GetExpiryTime(manifest *pb.Manifest, readPoint int64) int64 {
	// The mark exceeds readPoint while a repair replaces manifest.
	// The limit may be that of a later manifest, in which the cells that had expired are gone.
	durable := RecordTime{max(readPoint, manifest.TimestampMark), d.expiryLimit.Load()}
	return max(durable.GetExpiryTime(), GetFlushedTime(manifest).GetExpiryTime())
}
