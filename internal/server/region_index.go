package server

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// ownedRegion is an open region of one incarnation at one epoch.
type ownedRegion struct {
	*region.Region
	owner *incarnation
	route *pb.Route
	// manifestRevision is the metastore revision of the committed manifest.
	manifestRevision atomic.Int64
	// isRetired is set from before the region is handed over. It then answers
	// no request.
	isRetired atomic.Bool
	// isInTransition excludes a second move, split or merge.
	isInTransition atomic.Bool
	// isChangingSchema excludes a second schema change.
	isChangingSchema atomic.Bool
	// feed belongs to the owner's standbyFeeder.
	feed standbyFeed
}

// regionIndex is an immutable set of regions that do not overlap.
type regionIndex struct {
	sorted []*ownedRegion // by table id, then start key
	byID   map[uint64]*ownedRegion
	// bounds[i] belongs to sorted[i]. Its keys share one allocation, so that a
	// search touches few cache lines.
	bounds []regionBounds
}

type regionBounds struct {
	tableID          uint64
	startKey, endKey []byte
}

// replaceRegions returns an index in which added, unless nil, replaces x.sorted[start:end]. It
// reads none of the other regions, because a takeover calls it for each of hundreds.
func (x *regionIndex) replaceRegions(start, end int, added *ownedRegion) *regionIndex {
	next := &regionIndex{
		sorted: slices.Concat(x.sorted[:start], x.sorted[end:]), bounds: slices.Concat(x.bounds[:start], x.bounds[end:]),
		byID: maps.Clone(x.byID),
	}
	for _, removed := range x.sorted[start:end] {
		delete(next.byID, removed.route.RegionId)
	}
	if added == nil {
		return next
	}
	if next.byID == nil {
		next.byID = map[uint64]*ownedRegion{}
	}
	route := added.route
	next.byID[route.RegionId], next.sorted = added, slices.Insert(next.sorted, start, added)
	next.bounds = slices.Insert(next.bounds, start, regionBounds{route.TableId, route.StartKey, route.EndKey})
	packKeys(next.bounds)
	return next
}

func packKeys(bounds []regionBounds) {
	keyBytes := 0
	for _, current := range bounds {
		keyBytes += len(current.startKey) + len(current.endKey)
	}
	keys := make([]byte, 0, keyBytes)
	packKey := func(key []byte) []byte {
		keys = append(keys, key...)
		return keys[len(keys)-len(key):]
	}
	for index, current := range bounds {
		bounds[index] = regionBounds{current.tableID, packKey(current.startKey), packKey(current.endKey)}
	}
}

// findFirstCandidate returns the index of the first region that does not end before target.
func (x *regionIndex) findFirstCandidate(target *clientrpc.Target) int {
	return sort.Search(len(x.sorted), func(index int) bool {
		bounds := &x.bounds[index]
		if bounds.tableID != target.TableID {
			return bounds.tableID > target.TableID
		}
		return !bounds.endsBefore(target)
	})
}

// findRegion returns the region that holds target, or nil.
func (x *regionIndex) findRegion(target *clientrpc.Target) *ownedRegion {
	index := x.findFirstCandidate(target)
	if index == len(x.sorted) || x.bounds[index].tableID != target.TableID || x.bounds[index].startsAfter(target) {
		return nil
	}
	return x.sorted[index]
}

func (b *regionBounds) endsBefore(target *clientrpc.Target) bool {
	if len(b.endKey) == 0 {
		return false
	}
	if target.Before {
		return len(target.Key) == 0 || bytes.Compare(b.endKey, target.Key) < 0
	}
	return bytes.Compare(b.endKey, target.Key) <= 0
}

func (b *regionBounds) startsAfter(target *clientrpc.Target) bool {
	if target.Before {
		return len(target.Key) > 0 && bytes.Compare(b.startKey, target.Key) >= 0
	}
	return bytes.Compare(b.startKey, target.Key) > 0
}

// publishRegion makes an opened region serve. It closes the region instead if
// the incarnation has ended.
func (n *incarnation) publishRegion(owned *ownedRegion) {
	defer n.server.changed.notifyOpening(owned.route.RegionId)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.opening, owned.route.RegionId)
	if n.ctx.Err() != nil {
		owned.Close()
		return
	}
	// A retired parent or an earlier epoch may still await its removal.
	index := n.index.Load()
	start := index.findFirstCandidate(&clientrpc.Target{TableID: owned.route.TableId, Key: owned.route.StartKey})
	end := start
	for ; end < len(index.sorted) && haveCommonKeys(index.sorted[end].route, owned.route); end++ {
		index.sorted[end].Close()
	}
	n.index.Store(index.replaceRegions(start, end, owned))
}

func haveCommonKeys(a, b *pb.Route) bool {
	return a.TableId == b.TableId && !getRange(a).Intersect(getRange(b)).IsEmpty()
}

func getRange(route *pb.Route) row.Range {
	return row.Range{Start: route.StartKey, End: route.EndKey}
}

// removeRegions closes regions that the metastore no longer assigns to this
// incarnation at their epoch.
func (n *incarnation) removeRegions(removed ...*ownedRegion) {
	defer n.server.changed.NotifyAll()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := n.index.Load()
	for _, owned := range removed {
		if start := slices.Index(index.sorted, owned); start >= 0 {
			index = index.replaceRegions(start, start+1, nil)
		}
	}
	n.index.Store(index)
	for _, owned := range removed {
		owned.isRetired.Store(true)
		owned.Close()
	}
}

// closeRegions discards every region of an incarnation that has ended.
func (n *incarnation) closeRegions() {
	defer n.server.changed.NotifyAll()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, owned := range n.index.Swap(&regionIndex{}).sorted {
		owned.isRetired.Store(true)
		owned.Close()
	}
}
