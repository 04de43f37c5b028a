package catalog

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync"
)

// Locations holds a client's routes of one table, and is immutable. The zero value has none.
//
// All clients receive a failover's routes at the same instant, and a server's regions are in most chunks
// of a RangeMap. So those routes stay beside it until a calmer time. See journal/tail-of-the-slice.md.
type Locations struct {
	base RangeMap[Location]
	// deferred is ascending and disjoint. Unless it is empty, getMerged returns base with it.
	deferred  []Entry[Location]
	getMerged func() *RangeMap[Location]
}

// Update returns l with the packed routes of a pb.RouteUpdate.
func (l Locations) Update(packed []byte) (Locations, error) {
	l = l.MergeDeferred()
	updated, err := UpdateLocations(&l.base, packed)
	return Locations{base: *updated}, err
}

// DeferUpdate is Update in a time that depends only on packed, which it retains. MergeDeferred does the rest.
func (l Locations) DeferUpdate(packed []byte) (Locations, error) {
	const minEntryBytes = 4
	count, _ := binary.Uvarint(packed)
	base, deferred := l.MergeDeferred().base, make([]Entry[Location], 0, min(count, uint64(len(packed)/minEntryBytes)))
	err := unpackLocations(packed, func(entry Entry[Location]) { deferred = append(deferred, entry) })
	return Locations{base, deferred, sync.OnceValue(func() *RangeMap[Location] { return base.overlayEntries(deferred) })}, err
}

// HasDeferred reports whether MergeDeferred has anything to do.
func (l Locations) HasDeferred() bool { return len(l.deferred) > 0 }

// MergeDeferred returns the same routes, of which FindLocation then searches one list instead of two.
func (l Locations) MergeDeferred() Locations {
	if !l.HasDeferred() {
		return l
	}
	return Locations{base: *l.getMerged()}
}

// Find is RangeMap.Find. Its first call merges the deferred routes, which can change the bounds.
func (l Locations) Find(key []byte, before bool) (entry Entry[Location], found bool) {
	l = l.MergeDeferred()
	return l.base.Find(key, before)
}

// FindLocation returns the value of Find without a merge.
func (l *Locations) FindLocation(key []byte, before bool) (_ Location, found bool) {
	entry, found := l.base.Find(key, before)
	isAboveKey := func(bound []byte) bool {
		order := bytes.Compare(bound, key)
		return !before && order > 0 || before && len(key) > 0 && order >= 0
	}
	if index := sort.Search(len(l.deferred), func(index int) bool { return isAboveKey(l.deferred[index].Start) }); index > 0 {
		deferred := &l.deferred[index-1]
		if containsKey := len(deferred.End) == 0 || isAboveKey(deferred.End); containsKey && deferred.Value.GetVersion() >= entry.Value.GetVersion() {
			return deferred.Value, true
		}
	}
	return entry.Value, found
}
