package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// causeBits is the width of a pb.RouteCause in Location.stamp.
const causeBits = 3

// Location is the part of a route that a client caches, in 16 bytes.
type Location struct {
	ServerID uint64
	stamp    uint64 // version, then cause
}

// newLocation returns the location of a route with these fields.
func newLocation(serverID uint64, version int64, cause pb.RouteCause) Location {
	return Location{serverID, uint64(version)<<causeBits | uint64(cause)}
}

// GetVersion returns the catalog version of the route's last change.
func (l Location) GetVersion() int64 { return int64(l.stamp >> causeBits) }

// packLocations encodes ascending routes for pb.RouteUpdate. A start key that
// equals the previous end key is omitted.
func packLocations(entries iter.Seq[Entry[assignment]]) []byte {
	var packed, previousEnd []byte
	var count uint64
	for entry := range entries {
		count++
		if bytes.Equal(entry.Start, previousEnd) {
			entry.Start = nil
		}
		location := newLocation(entry.Value.serverID, entry.Value.version, entry.Value.cause)
		packed = row.Range{Start: entry.Start, End: entry.End}.Append(packed)
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, location.ServerID), location.stamp)
		previousEnd = entry.End
	}
	return append(binary.AppendUvarint(nil, count), packed...)
}

// entriesPool holds the scratch memory of UpdateLocations, which exceeds what an update retains.
var entriesPool = sync.Pool{New: func() any { return new([]Entry[Location]) }}

// UpdateLocations returns locations with the packed routes of a pb.RouteUpdate.
func UpdateLocations(locations *RangeMap[Location], packed []byte) (*RangeMap[Location], error) {
	if len(locations.chunks) == 0 { // a first load is large, and has nothing to replace
		builder := mapBuilder[Location]{result: &RangeMap[Location]{}}
		var end []byte
		err := unpackLocations(packed, func(entry Entry[Location]) {
			if !bytes.Equal(end, entry.Start) {
				builder.addBoundary(end, Location{})
			}
			builder.addBoundary(entry.Start, entry.Value)
			end = entry.End
		})
		if len(end) > 0 {
			builder.addBoundary(end, Location{})
		}
		builder.flushBoundaries()
		return builder.result, err
	}
	entries := entriesPool.Get().(*[]Entry[Location])
	defer func() {
		*entries = slices.Delete(*entries, 0, len(*entries))
		entriesPool.Put(entries)
	}()
	err := unpackLocations(packed, func(entry Entry[Location]) { *entries = append(*entries, entry) })
	if len(*entries) == 0 {
		return locations, err
	}
	return locations.overlayEntries(*entries), err
}

// unpackLocations visits the routes, which are ascending and disjoint. Their keys
// alias packed.
func unpackLocations(packed []byte, visit func(Entry[Location])) error {
	var previousEnd []byte
	decoder := row.NewDecoder(packed)
	for index := range decoder.ReadCount() {
		keys := decoder.ReadRange()
		isOverlapping := index > 0 && len(previousEnd) == 0 || len(keys.Start) > 0 && bytes.Compare(keys.Start, previousEnd) < 0
		if len(keys.Start) == 0 {
			keys.Start = previousEnd
		}
		location := Location{decoder.ReadUvarint(), decoder.ReadUvarint()}
		if isOverlapping || keys.IsEmpty() || location.GetVersion() == 0 {
			return fmt.Errorf("packed route %d has version=%d and range [%.64q, %.64q) after end key %.64q: %w",
				index, location.GetVersion(), keys.Start, keys.End, previousEnd, row.ErrMalformed)
		}
		visit(Entry[Location]{keys.Start, keys.End, location})
		previousEnd = keys.End
	}
	return decoder.Finish("packed routes")
}
