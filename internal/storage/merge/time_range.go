package merge

import (
	"bytes"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A scan with a time range reads a source only where it can supply or hide a selected cell. A
// cell below the range affects no selected cell. One above it can push a selected version out,
// and a tombstone can hide either kind in an older source. For the range [40, 60):
//
//	source  timestamps  role
//	0       70 to 90    passive: read only at the keys that a supplier has
//	1       50 to 70    supplier
//	2       10 to 30    passive, because its tombstones apply to source 3
//	3       20 to 50    supplier, without its blocks below 40: they hide nothing that is left
//	4       0 to 20     omitted
//
// The only supplier of a scan also omits its blocks above the range.

// TimestampBounds contain the timestamp of every cell of a source.
type TimestampBounds struct{ Min, Max int64 }

var allTimestamps = TimestampBounds{math.MinInt64, math.MaxInt64}

// assignRoles removes the cursors that selected does not need, and marks the passive ones.
func (m *merger) assignRoles(selected row.TimeRange) {
	needed := TimestampBounds{selected.Start, math.MaxInt64}
	for len(m.cursors) > 0 && m.cursors[len(m.cursors)-1].properties.Timestamps.Max < needed.Min {
		m.cursors = m.cursors[:len(m.cursors)-1]
	}
	if len(m.cursors) > 0 {
		m.cursors[len(m.cursors)-1].neededTimestamps = needed
	}
	if selected.End != 0 {
		needed.Max = selected.End - 1
	}
	for index := range m.cursors {
		current := &m.cursors[index]
		current.isPassive = current.properties.Timestamps.Max < needed.Min || current.properties.Timestamps.Min > needed.Max
		if !current.isPassive {
			m.suppliers = append(m.suppliers, current)
		}
	}
	switch len(m.suppliers) {
	case 0:
		m.cursors = m.cursors[:0]
	case 1:
		m.suppliers[0].neededTimestamps = needed
	}
}

// getSupplierKey returns the first key of the suppliers, or nil if it is beyond the request's keys.
func (m *merger) getSupplierKey() (first []byte) {
	_, far := m.orderBoundaries(m.request.Keys)
	for _, supplier := range m.suppliers {
		if key := supplier.getKey(); key != nil && !m.hasReached(key, far) && (first == nil || bytes.Compare(first, key) == m.step) {
			first = key
		}
	}
	return first
}

// skipPassiveWinner moves the winner to key, which may be nil for the end.
func (m *merger) skipPassiveWinner(key []byte) error {
	if key == nil {
		return m.moveWinner(nil, nil)
	}
	return m.skipWinner(m.getBoundaryBefore(key))
}

// getBoundaryBefore returns the argument of a Seek to key. It is valid until the next call.
func (m *merger) getBoundaryBefore(key []byte) []byte {
	m.boundary = append(m.boundary[:0], key...)
	if m.isReverse() {
		m.boundary = append(m.boundary, 0)
	}
	return m.boundary
}

// isOutsideTimeRange returns true only if no cell of deltas is in selected.
func isOutsideTimeRange(deltas []row.Delta, selected row.TimeRange) bool {
	return !slices.ContainsFunc(deltas, func(delta row.Delta) bool {
		return delta.Fragments != nil || delta.Flags&row.MultiTimestamp != 0 || selected.Contains(delta.MinTimestamp)
	})
}
