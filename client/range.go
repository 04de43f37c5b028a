package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// Range is the keys or qualifiers in [Start, End). An empty End is unbounded, so
// the zero Range contains everything.
type Range struct{ Start, End []byte }

// NewPrefixRange returns the range of the keys that begin with prefix.
func NewPrefixRange(prefix []byte) Range { return Range(row.NewPrefixRange(prefix)) }

// Contains reports whether key is in the range.
func (r Range) Contains(key []byte) bool { return row.Range(r).Contains(key) }

// EndsAfter reports whether key is below the end of the range.
func (r Range) EndsAfter(key []byte) bool { return row.Range(r).EndsAfter(key) }

// IsEmpty reports whether the range contains no key.
func (r Range) IsEmpty() bool { return row.Range(r).IsEmpty() }

// IsUnbounded reports whether the range contains every key.
func (r Range) IsUnbounded() bool { return row.Range(r).IsUnbounded() }

// Intersect returns the keys in both ranges. The result may be empty.
func (r Range) Intersect(other Range) Range { return Range(row.Range(r).Intersect(row.Range(other))) }

// Clone returns a copy that shares no memory with the range.
func (r Range) Clone() Range { return Range(row.Range(r).Clone()) }

// Validate returns an [ErrInvalid] if a bound is longer than the successor of the longest key.
func (r Range) Validate() error { return row.Range(r).Validate() }

// TimeRange is the timestamps in [Start, End), in Unix microseconds. A zero End is
// unbounded, so the zero TimeRange contains every timestamp.
type TimeRange struct{ Start, End int64 }

// Contains reports whether timestamp is in the range.
func (r TimeRange) Contains(timestamp int64) bool { return row.TimeRange(r).Contains(timestamp) }

// IsUnbounded reports whether the range contains every timestamp.
func (r TimeRange) IsUnbounded() bool { return row.TimeRange(r).IsUnbounded() }
