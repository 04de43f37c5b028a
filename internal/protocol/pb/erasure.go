package pb

import "time"

// DefaultErasureDeadline is also the shortest one.
const DefaultErasureDeadline = 7 * 24 * time.Hour

// GetErasureDeadline returns how long deleted and expired data may stay on a disk.
func (x *Schema) GetErasureDeadline() time.Duration {
	return max(time.Duration(x.GetErasureDeadlineMicroseconds())*time.Microsecond, DefaultErasureDeadline)
}

// GetShortestTTL returns microseconds, or zero if no family has a TTL.
func (x *Schema) GetShortestTTL() (microseconds int64) {
	for _, family := range x.GetFamilies() {
		if ttl := family.TtlMicroseconds; ttl > 0 && (microseconds == 0 || ttl < microseconds) {
			microseconds = ttl
		}
	}
	return microseconds
}
