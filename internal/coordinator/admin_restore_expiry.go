package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// expiryCountTimeout bounds the count, which unlike the restore reads every row.
	expiryCountTimeout    = 10 * time.Second
	countedPartsPerServer = 2
)

// reportExpiredCells follows the restore of keys into the request's table. It returns nil
// if no cell of the snapshot has expired since its cut, and else records an event.
func (a *admin) reportExpiredCells(ctx context.Context, request *pb.AdminRequest, snapshotID uint64, keys row.Range) *pb.RestoreResult {
	var snapshot metastore.Snapshot
	var parts []metastore.SnapshotPart
	a.tracker.viewCluster(func(c clusterView) { snapshot, parts = c.Snapshots[snapshotID], c.listParts(snapshotID) })
	// The import of a temporary snapshot has counted its cells.
	if snapshot.Snapshot == nil || snapshot.IsTemporary || removesTTL(request) || !snapshot.Table.Schema.HasTTL() {
		return nil
	}
	result := &pb.RestoreResult{SnapshotName: snapshot.Name, IsCountPartial: true}
	if table, err := a.tracker.findTable(request.Table); err == nil {
		if request.GetUndropTable() != nil {
			// The table's TTL may have been raised since, which revives no cell.
			table = &pb.Table{Id: table.Id, Schema: snapshot.Table.Schema}
		}
		result.ExpiredCellCount, err = a.countExpiredCells(ctx, table, parts, keys)
		result.IsCountPartial = err != nil
	}
	if result.ExpiredCellCount > 0 {
		a.events.recordEvent("restore", "", "at least %d cells of snapshot %s are expired in table %s", result.ExpiredCellCount, snapshot.Name, request.Table)
	} else if !result.IsCountPartial {
		return nil
	}
	return result
}

// countExpiredCells returns the count so far together with an error.
func (a *admin) countExpiredCells(ctx context.Context, table *pb.Table, parts []metastore.SnapshotPart, keys row.Range) (uint64, error) {
	if !table.Schema.HasTTL() {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, expiryCountTimeout)
	defer cancel()
	return a.readParts(ctx, table, parts, keys)
}

// readParts has the owners of table decode the rows of parts in keys, and count those cells
// that have expired under its schema. It refuses a part with a block of which no copy is intact.
func (a *admin) readParts(ctx context.Context, table *pb.Table, parts []metastore.SnapshotPart, keys row.Range) (expiredCellCount uint64, _ error) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part metastore.SnapshotPart) bool {
		return len(part.Manifest.Files) == 0 || part.GetKeys().Intersect(keys).IsEmpty()
	})
	var cellCount atomic.Uint64
	limit := countedPartsPerServer * max(len(a.tracker.directory.ListServers()), 1)
	err := syncutil.RunEach(ctx, slices.All(parts), limit, func(ctx context.Context, _ int, part metastore.SnapshotPart) error {
		counted := part.GetKeys().Intersect(keys)
		request := &pb.CountExpiredCellsRequest{PartId: part.GetID(), StartKey: counted.Start, EndKey: counted.End, Schema: table.Schema}
		return retryOperation(ctx, func() error {
			route := a.tracker.getCatalog().FindRoute(table.Id, counted.Start)
			if route == nil {
				return newTableDroppedError(table.Id)
			}
			response, err := callServer(ctx, a.caller, route.Incarnation, noderpc.CountExpiredCells.Call, request)
			if rpc.GetCode(err) == rpc.CodeCorrupt {
				return rpc.Errorf(rpc.CodeInvalid, "the snapshot's rows in [%.64q, %.64q) are damaged; other key ranges can be restored: %v", counted.Start, counted.End, err)
			}
			cellCount.Add(response.GetCellCount())
			return err
		})
	})
	return cellCount.Load(), err
}
