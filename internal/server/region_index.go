package server

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// An opened region waits for others for about ten times as long as a new index takes to build.
const minPublishDelay, publishDelayPerRegion = time.Millisecond, 2 * time.Microsecond

// ownedRegion is an open region of one incarnation at one epoch.
type ownedRegion struct {
	*region.Region
	owner *incarnation
	route *pb.Route
	// manifestRevision is the metastore revision of the committed manifest.
	manifestRevision atomic.Int64
	// derivedRoute is route if that results from an activation, until a commit has stored it.
	derivedRoute atomic.Pointer[pb.Route]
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

// newRegionIndex reads every region, so its callers apply many changes at once.
func newRegionIndex(sorted []*ownedRegion) *regionIndex {
	x := &regionIndex{sorted: sorted, byID: make(map[uint64]*ownedRegion, len(sorted)), bounds: make([]regionBounds, len(sorted))}
	for index, owned := range sorted {
		route := owned.route
		x.byID[route.RegionId], x.bounds[index] = owned, regionBounds{route.TableId, route.StartKey, route.EndKey}
	}
	packKeys(x.bounds)
	return x
}

// addRegions returns an index with added, which do not overlap each other, and the regions that
// they replace: retired parents and earlier epochs that still await their removal.
func (x *regionIndex) addRegions(added []*ownedRegion) (_ *regionIndex, replaced []*ownedRegion) {
	slices.SortFunc(added, func(a, b *ownedRegion) int {
		return cmp.Or(cmp.Compare(a.route.TableId, b.route.TableId), bytes.Compare(a.route.StartKey, b.route.StartKey))
	})
	sorted, cursor := make([]*ownedRegion, 0, len(x.sorted)+len(added)), 0
	for _, owned := range added {
		start := max(cursor, x.findFirstCandidate(&clientrpc.Target{TableID: owned.route.TableId, Key: owned.route.StartKey}))
		sorted = append(append(sorted, x.sorted[cursor:start]...), owned)
		for cursor = start; cursor < len(x.sorted) && haveCommonKeys(x.sorted[cursor].route, owned.route); cursor++ {
			replaced = append(replaced, x.sorted[cursor])
		}
	}
	return newRegionIndex(append(sorted, x.sorted[cursor:]...)), replaced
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

// enqueueRegion leaves an opened region to publishRegions, which the caller must also call once
// its other regions are open. The timer keeps a slow one from delaying the rest.
func (n *incarnation) enqueueRegion(owned *ownedRegion) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.unpublished = append(n.unpublished, owned); len(n.unpublished) == 1 {
		time.AfterFunc(minPublishDelay+time.Duration(len(n.index.Load().sorted))*publishDelayPerRegion, n.publishRegions)
	}
}

// publishRegions makes the enqueued regions serve. It closes them instead if the incarnation has ended.
func (n *incarnation) publishRegions() {
	n.mutex.Lock()
	added := n.unpublished
	closed := added
	if n.unpublished = nil; len(added) > 0 && n.ctx.Err() == nil {
		for _, owned := range added {
			owned.applyWriteRules(n.server.catalog.GetSnapshot().GetTable(owned.route.TableId))
		}
		var index *regionIndex
		index, closed = n.index.Load().addRegions(added)
		defer n.applyTables(added)
		n.index.Store(index)
	}
	for _, owned := range closed {
		owned.Close()
	}
	for _, owned := range added {
		delete(n.opening, owned.route.RegionId)
		n.server.changed.notifyOpening(owned.route.RegionId)
	}
	n.mutex.Unlock()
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
	isRemoved := map[*ownedRegion]bool{}
	for _, owned := range removed {
		isRemoved[owned] = true
	}
	n.index.Store(newRegionIndex(slices.DeleteFunc(slices.Clone(n.index.Load().sorted), func(owned *ownedRegion) bool { return isRemoved[owned] })))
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
