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
	// moveCopy is set while a move copies the files.
	moveCopy atomic.Pointer[moveCopy]
	// isChangingSchema excludes a second schema change.
	isChangingSchema atomic.Bool
	// feed belongs to the owner's standbyFeeder.
	feed standbyFeed
}

// regionIndex is an immutable set of regions that do not overlap. A change copies its
// slices, and reads no region but those at its own keys.
type regionIndex struct {
	sorted []*ownedRegion // by table id, then start key
	// bounds[i] belongs to sorted[i]. All its keys are in keys, so that a search touches
	// few cache lines, and the collector scans neither.
	bounds []regionBounds
	keys   []byte
}

// regionBounds locates a start key at keys[start:middle], and an end key at keys[middle:end].
type regionBounds struct {
	tableID            uint64
	start, middle, end int
}

// addRegions returns an index with added, which do not overlap each other, and the regions that
// they replace: retired parents and earlier epochs that still await their removal.
func (x *regionIndex) addRegions(added []*ownedRegion) (_ *regionIndex, replaced []*ownedRegion) {
	slices.SortFunc(added, func(a, b *ownedRegion) int {
		return cmp.Or(cmp.Compare(a.route.TableId, b.route.TableId), bytes.Compare(a.route.StartKey, b.route.StartKey))
	})
	keyBytes, regionCount, cursor := len(x.keys), len(x.sorted)+len(added), 0
	for _, owned := range added {
		keyBytes += len(owned.route.StartKey) + len(owned.route.EndKey)
	}
	next := &regionIndex{make([]*ownedRegion, 0, regionCount), make([]regionBounds, 0, regionCount), make([]byte, 0, keyBytes)}
	keepRegions := func(end int) {
		for ; cursor < end; cursor++ {
			next.appendRegion(x.sorted[cursor], x.bounds[cursor].tableID, x.getKeys(cursor))
		}
	}
	for _, owned := range added {
		keepRegions(x.findPosition(owned))
		next.appendRegion(owned, owned.route.TableId, getRange(owned.route))
		for ; cursor < len(x.sorted) && haveCommonKeys(x.sorted[cursor].route, owned.route); cursor++ {
			replaced = append(replaced, x.sorted[cursor])
		}
	}
	keepRegions(len(x.sorted))
	return next, replaced
}

// removeRegion returns x if it lacks owned. The keys stay until the next addRegions.
func (x *regionIndex) removeRegion(owned *ownedRegion) *regionIndex {
	index := x.findPosition(owned)
	if index == len(x.sorted) || x.sorted[index] != owned {
		return x
	}
	return &regionIndex{slices.Concat(x.sorted[:index], x.sorted[index+1:]), slices.Concat(x.bounds[:index], x.bounds[index+1:]), x.keys}
}

func (x *regionIndex) appendRegion(owned *ownedRegion, tableID uint64, keys row.Range) {
	start := len(x.keys)
	x.sorted, x.keys = append(x.sorted, owned), append(append(x.keys, keys.Start...), keys.End...)
	x.bounds = append(x.bounds, regionBounds{tableID, start, start + len(keys.Start), len(x.keys)})
}

func (x *regionIndex) getKeys(index int) row.Range {
	bounds := &x.bounds[index]
	return row.Range{Start: x.keys[bounds.start:bounds.middle], End: x.keys[bounds.middle:bounds.end]}
}

func (x *regionIndex) findPosition(owned *ownedRegion) int {
	return x.findFirstCandidate(&clientrpc.Target{TableID: owned.route.TableId, Key: owned.route.StartKey})
}

// findFirstCandidate returns the index of the first region that does not end before target.
func (x *regionIndex) findFirstCandidate(target *clientrpc.Target) int {
	return sort.Search(len(x.sorted), func(index int) bool {
		bounds := &x.bounds[index]
		if bounds.tableID != target.TableID {
			return bounds.tableID > target.TableID
		}
		return !isBeforeTarget(x.keys[bounds.middle:bounds.end], target)
	})
}

// findRegion returns the region that holds target, or nil.
func (x *regionIndex) findRegion(target *clientrpc.Target) *ownedRegion {
	index := x.findFirstCandidate(target)
	if index == len(x.sorted) || x.bounds[index].tableID != target.TableID || isAfterTarget(x.getKeys(index).Start, target) {
		return nil
	}
	return x.sorted[index]
}

func isBeforeTarget(endKey []byte, target *clientrpc.Target) bool {
	if len(endKey) == 0 {
		return false
	}
	if target.Before {
		return len(target.Key) == 0 || bytes.Compare(endKey, target.Key) < 0
	}
	return bytes.Compare(endKey, target.Key) <= 0
}

func isAfterTarget(startKey []byte, target *clientrpc.Target) bool {
	if target.Before {
		return len(target.Key) > 0 && bytes.Compare(startKey, target.Key) >= 0
	}
	return bytes.Compare(startKey, target.Key) > 0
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
		for _, owned := range added {
			n.regionsByID.Set(owned.route.RegionId, owned)
		}
	}
	for _, owned := range closed {
		n.closeRegion(owned)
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
	for _, owned := range removed {
		n.index.Store(n.index.Load().removeRegion(owned))
		owned.isRetired.Store(true)
		n.closeRegion(owned)
	}
}

// closeRegion requires n.mutex, and that the index lacks owned.
func (n *incarnation) closeRegion(owned *ownedRegion) {
	if n.regionsByID.Get(owned.route.RegionId) == owned {
		n.regionsByID.Delete(owned.route.RegionId)
	}
	owned.Close()
}

// closeRegions discards every region of an incarnation that has ended.
func (n *incarnation) closeRegions() {
	defer n.server.changed.NotifyAll()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, owned := range n.index.Swap(&regionIndex{}).sorted {
		owned.isRetired.Store(true)
		n.closeRegion(owned)
	}
}
