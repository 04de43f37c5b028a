package server

import (
	"bytes"
	"cmp"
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

func newRegionIndex(regions []*ownedRegion) *regionIndex {
	slices.SortFunc(regions, func(a, b *ownedRegion) int {
		return cmp.Or(cmp.Compare(a.route.TableId, b.route.TableId), bytes.Compare(a.route.StartKey, b.route.StartKey))
	})
	index := &regionIndex{sorted: regions, byID: make(map[uint64]*ownedRegion, len(regions))}
	keyBytes := 0
	for _, owned := range regions {
		keyBytes += len(owned.route.StartKey) + len(owned.route.EndKey)
	}
	keys := make([]byte, 0, keyBytes)
	packKey := func(key []byte) []byte {
		keys = append(keys, key...)
		return keys[len(keys)-len(key):]
	}
	for _, owned := range regions {
		route := owned.route
		index.byID[route.RegionId] = owned
		index.bounds = append(index.bounds, regionBounds{route.TableId, packKey(route.StartKey), packKey(route.EndKey)})
	}
	return index
}

// findRegion returns the region that holds target, or nil.
func (x *regionIndex) findRegion(target *clientrpc.Target) *ownedRegion {
	index := sort.Search(len(x.sorted), func(index int) bool {
		bounds := &x.bounds[index]
		if bounds.tableID != target.TableID {
			return bounds.tableID > target.TableID
		}
		return !bounds.endsBefore(target)
	})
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
	defer n.server.changed.NotifyAll()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.opening, owned.route.RegionId)
	if n.ctx.Err() != nil {
		owned.Close()
		return
	}
	// A retired parent or an earlier epoch may still await its removal.
	regions := slices.DeleteFunc(slices.Clone(n.index.Load().sorted), func(other *ownedRegion) bool {
		if haveCommonKeys(other.route, owned.route) {
			other.Close()
			return true
		}
		return false
	})
	n.index.Store(newRegionIndex(append(regions, owned)))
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
	n.index.Store(newRegionIndex(slices.DeleteFunc(slices.Clone(n.index.Load().sorted),
		func(owned *ownedRegion) bool { return slices.Contains(removed, owned) })))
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
