package pb

import (
	"cmp"
	"slices"
	"time"
)

// MaxClockLead is how far a region's clock may be ahead of cluster time before it
// counts as being in the future.
const MaxClockLead = 10 * time.Second

// TimeCheckpointInterval is the age at which a TimeCheckpoint is renewed.
const TimeCheckpointInterval = time.Minute

// GetFreezeTime returns the latest cluster time at which the cluster may have stopped before the
// current freeze of expiry. It returns zero if expiry is not frozen, or if that time is unknown.
func (x *ClockReading) GetFreezeTime() int64 {
	if !x.IsExpiryFrozen || x.CheckpointMicroseconds == 0 {
		return 0
	}
	return min(x.CheckpointMicroseconds+TimeCheckpointInterval.Microseconds(), x.ClusterMicroseconds)
}

// GetExpiryTime returns the TTL clock of the flushed records.
func (x *Manifest) GetExpiryTime() int64 {
	return min(x.TimestampMark, cmp.Or(x.ExpiryLimit, x.TimestampMark))
}

// MayHaveRows reports whether a file has more than request ids.
func (x *Manifest) MayHaveRows() bool {
	return slices.ContainsFunc(x.Files, func(reference *FileReference) bool { return !reference.HasOnlyRequests })
}

// AdvanceClock brings the manifest of a snapshot or a backup to now, so that a region that
// opens it never shows a cell that has expired since. While expiry is frozen, the TTL clock
// advances only to the start of the freeze, and not at all if the manifest was cut during that freeze.
// It does not follow the manifest's clock into the future.
func (x *Manifest) AdvanceClock(now *ClockReading) {
	if !now.IsExpiryFrozen && x.TimestampMark-now.ClusterMicroseconds <= MaxClockLead.Microseconds() {
		x.ExpiryLimit = 0
	} else {
		x.freezeExpiry()
		if !now.IsExpiryFrozen {
			x.ExpiryLimit = max(x.ExpiryLimit, now.ClusterMicroseconds)
		} else if x.FreezeTime != now.GetFreezeTime() {
			x.ExpiryLimit = max(x.ExpiryLimit, now.GetFreezeTime())
		}
	}
	x.TimestampMark = max(x.TimestampMark, now.ClusterMicroseconds)
}

// RaiseTimestampMark leaves the TTL clock as it is.
func (x *Manifest) RaiseTimestampMark(timestamp int64) {
	if timestamp > x.TimestampMark {
		x.freezeExpiry()
		x.TimestampMark = timestamp
	}
}

// RaiseExpiryTime raises the TTL clock to expiryTime, and TimestampMark only if that is lower.
func (x *Manifest) RaiseExpiryTime(expiryTime int64) {
	if expiryTime >= x.TimestampMark {
		x.TimestampMark, x.ExpiryLimit = expiryTime, 0
	} else if x.ExpiryLimit != 0 {
		x.ExpiryLimit = max(x.ExpiryLimit, expiryTime)
	}
}

func (x *Manifest) freezeExpiry() {
	if x.ExpiryLimit == 0 || x.ExpiryLimit > x.TimestampMark {
		x.ExpiryLimit = max(x.TimestampMark, 1)
	}
}

// GetRestoreTime returns the reading to which a restore into x advances the clocks of a manifest.
func (x *Table) GetRestoreTime(now *ClockReading) *ClockReading {
	if x.FreezesExpiry {
		return &ClockReading{ClusterMicroseconds: now.ClusterMicroseconds, IsExpiryFrozen: true}
	}
	return now
}

// ListFrozenClocks returns the TTL clocks of parts, or nil unless all were cut during the freeze of expiry that began at freezeTime.
func ListFrozenClocks(parts []*SnapshotPart, freezeTime int64) (clocks []*FrozenClock) {
	for _, part := range parts {
		if part.Manifest.FreezeTime != freezeTime {
			return nil
		}
		clocks = append(clocks, &FrozenClock{StartKey: part.StartKey, EndKey: part.EndKey, ExpiryTime: part.Manifest.GetExpiryTime()})
	}
	return clocks
}
