package catalog

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// Locations holds a client's routes of one table, and is immutable. The zero value has none.
//
// All clients receive a failover's routes at the same instant, and a server's regions are in most chunks
// of a RangeMap. So those routes stay beside it until a calmer time. See journal/tail-of-the-slice.md.
type Locations struct {
	merged RangeMap[Location]
	// deferred is ascending and disjoint.
	deferred []Entry[Location]
}

// Update returns l with the packed routes of a pb.RouteUpdate.
func (l Locations) Update(packed []byte) (Locations, error) {
	merged, err := UpdateLocations(&l.merged, packed)
	return Locations{*merged, l.deferred}, err
}

// DeferUpdate is Update in a time that depends only on packed, which it retains. MergeDeferred does the rest.
func (l Locations) DeferUpdate(packed []byte) (Locations, error) {
	const minEntryBytes = 4
	count, _ := binary.Uvarint(packed)
	l = l.MergeDeferred()
	l.deferred = make([]Entry[Location], 0, min(count, uint64(len(packed)/minEntryBytes)))
	err := unpackLocations(packed, func(entry Entry[Location]) { l.deferred = append(l.deferred, entry) })
	return l, err
}

// HasDeferred reports whether MergeDeferred has anything to do.
func (l Locations) HasDeferred() bool { return len(l.deferred) > 0 }

// MergeDeferred returns the same routes, of which Find then searches one list instead of two.
func (l Locations) MergeDeferred() Locations {
	if !l.HasDeferred() {
		return l
	}
	return Locations{merged: *l.merged.overlayEntries(l.deferred)}
}

// Find is RangeMap.Find. Before MergeDeferred, the entry may be only a part of its route.
func (l *Locations) Find(key []byte, before bool) (entry Entry[Location], found bool) {
	entry, found = l.merged.Find(key, before)
	if !l.HasDeferred() {
		return entry, found
	}
	isAboveKey := func(bound []byte) bool {
		order := bytes.Compare(bound, key)
		return !before && order > 0 || before && len(key) > 0 && order >= 0
	}
	// deferred becomes the entry that contains the key, or else the gap that does.
	var deferred Entry[Location]
	index := sort.Search(len(l.deferred), func(index int) bool { return isAboveKey(l.deferred[index].Start) })
	if index < len(l.deferred) {
		deferred.End = l.deferred[index].Start
	}
	if index > 0 {
		if previous := l.deferred[index-1]; len(previous.End) == 0 || isAboveKey(previous.End) {
			deferred = previous
		} else {
			deferred.Start = previous.End
		}
	}
	if bytes.Compare(deferred.Start, entry.Start) > 0 {
		entry.Start = deferred.Start
	}
	if len(deferred.End) > 0 && isBeforeEnd(deferred.End, entry.End) {
		entry.End = deferred.End
	}
	if deferred.Value.GetVersion() >= entry.Value.GetVersion() {
		entry.Value = deferred.Value
	}
	return entry, entry.Value.GetVersion() != 0
}
