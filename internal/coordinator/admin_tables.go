package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// creationTimeout is how long a partly created table waits for a retry of its
// request, which carries the split keys, before it is dropped.
const creationTimeout = 30 * time.Second

// findTable returns the complete table with name.
func (a *admin) findTable(name string) (*pb.Table, error) {
	if table := a.GetCatalog().GetTableByName(name); table.GetState() == pb.Table_STATE_READY {
		return table, nil
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "table %.200q does not exist", name)
}

// createTable stores the table as CREATING, adds its regions in batches, and
// then makes it visible.
func (a *admin) createTable(ctx context.Context, request *pb.AdminRequest, create *pb.CreateTable) error {
	definition, startKeys, err := defineTable(request.Table, request.RequestId, create)
	if err != nil {
		return err
	}
	err = retryOperation(ctx, func() error {
		if marker, err := metastore.GetEntry(ctx, a.config.Metastore, formatMarkerKey(request)); err != nil || marker.Revision != 0 {
			return err
		}
		table, err := a.claimTableName(ctx, definition, len(startKeys))
		if err != nil || table.State == pb.Table_STATE_READY {
			return err
		}
		if err := a.createRegions(ctx, table, startKeys); err != nil {
			return err
		}
		_, err = a.getRequestStore(request).UpdateTable(ctx, table.Id, func(table *pb.Table) error {
			if table.State == pb.Table_STATE_DROPPING {
				return fmt.Errorf("the creation of table %q expired", table.Name)
			}
			table.State = pb.Table_STATE_READY
			return nil
		})
		if err != nil {
			return err
		}
		a.recordEvent("create", "", "created table %s with %s", table.Name, english.Plural(len(startKeys), "region", ""))
		return nil
	})
	if err == nil {
		err = a.tracker.mirror.Sync(ctx)
	}
	table := a.GetCatalog().GetTableByName(request.Table)
	if err != nil || table.GetCreationRequestId() != request.RequestId {
		return err // Without an error, a later request has dropped the table.
	}
	return a.waitUntilOpen(ctx, table.Id, 0)
}

// claimTableName returns the stored table that the request of definition
// created, and stores it first if necessary.
func (a *admin) claimTableName(ctx context.Context, definition *pb.Table, regionCount int) (table metastore.Table, err error) {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return table, err
	}
	a.tracker.viewCluster(func(c clusterView) {
		for _, stored := range c.Tables {
			if stored.Name == definition.Name {
				table = stored
			}
		}
	})
	switch {
	case table.Table == nil:
		if definition.FirstRegionId, err = a.store.AllocateRegionIDs(ctx, regionCount); err != nil {
			return table, err
		}
		if _, err = a.store.CreateTable(ctx, definition); err != nil && !errors.Is(err, metastore.ErrAlreadyExists) {
			return table, err
		}
		return table, errRepeat
	case table.State != pb.Table_STATE_DROPPING && table.CreationRequestId == definition.CreationRequestId:
		return table, nil
	case table.State == pb.Table_STATE_READY:
		return table, rpc.Errorf(rpc.CodeAlreadyExists, "table %q already exists", table.Name)
	default:
		return table, fmt.Errorf("another request is creating or dropping table %q", table.Name)
	}
}

// createRegions adds the regions that do not exist yet. Their ids follow from
// their indexes, so two leaders cannot both add one.
func (a *admin) createRegions(ctx context.Context, table metastore.Table, startKeys [][]byte) error {
	existing := queryCluster(a.tracker, func(c clusterView) map[uint64]struct{} { return maps.Clone(c.regionsByTable[table.Id]) })
	var routes []*pb.Route
	for index, startKey := range startKeys {
		route := &pb.Route{RegionId: table.FirstRegionId + uint64(index), TableId: table.Id, StartKey: startKey, Epoch: 1}
		if index+1 < len(startKeys) {
			route.EndKey = startKeys[index+1]
		}
		if _, exists := existing[route.RegionId]; !exists {
			routes = append(routes, route)
		}
	}
	planner := a.newPlanner()
	if len(planner.preferred) == 0 {
		return rpc.Errorf(rpc.CodeUnavailable, "no active server can take the regions of table %q", table.Name)
	}
	regions := planner.planCreation(routes, table.Schema)
	// One batch at a time leaves the metastore free for fences and flushes.
	for _, batch := range divideIntoBatches(regions) {
		a.runLocked(func() { a.creationTimes[table.Id] = time.Now() })
		replacement := metastore.Replacement{New: regions[batch.start:batch.end], Conditions: []*metastore.Condition{metastore.RequireTable(table)}}
		if _, err := a.store.ReplaceRegions(ctx, replacement); err != nil {
			return fmt.Errorf("create regions of table %q: %w", table.Name, err)
		}
	}
	return nil
}

// expireCreation drops a table whose creation stopped making progress.
func (a *admin) expireCreation(ctx context.Context, tableID uint64) error {
	defer a.runLocked(func() { delete(a.creationTimes, tableID) })
	isCreating := func(c clusterView) bool {
		return c.Tables[tableID].Table != nil && c.Tables[tableID].State == pb.Table_STATE_CREATING
	}
	for lastProgress := time.Now(); time.Since(lastProgress) < creationTimeout; {
		if !clock.Sleep(ctx, reconcileInterval) || !queryCluster(a.tracker, isCreating) {
			return nil
		}
		a.runLocked(func() {
			if a.creationTimes[tableID].After(lastProgress) {
				lastProgress = a.creationTimes[tableID]
			}
		})
	}
	_, err := a.store.UpdateTable(ctx, tableID, func(table *pb.Table) error {
		if table.State == pb.Table_STATE_CREATING {
			table.State = pb.Table_STATE_DROPPING
		}
		return nil
	})
	return err
}

// alterTable returns when every region has the new schema.
func (a *admin) alterTable(ctx context.Context, request *pb.AdminRequest, alter *pb.AlterTable) error {
	table, err := a.findTable(request.Table)
	if err != nil {
		return err
	}
	var altered metastore.Table
	err = retryOperation(ctx, func() error {
		// Regions apply versions one by one, so the previous change completes first.
		appliedVersion, err := a.waitForSchema(ctx, table.Id)
		if err != nil {
			return err
		}
		altered, err = a.getRequestStore(request).UpdateTable(ctx, table.Id, func(table *pb.Table) error {
			if table.Schema.Version != appliedVersion {
				return fmt.Errorf("table %q has another schema change in progress", table.Name)
			}
			return applyAlteration(table, alter)
		})
		if err == nil && altered.Schema.Version > appliedVersion {
			a.recordEvent("alter", "", "changed table %s to schema version %d", table.Name, altered.Schema.Version)
		}
		return convertNotFound(err, table.Id)
	})
	if err != nil {
		return err
	}
	return a.waitUntilOpen(ctx, table.Id, altered.Schema.Version)
}

// waitForSchema returns the table's schema version once every manifest has it.
func (a *admin) waitForSchema(ctx context.Context, tableID uint64) (version uint64, err error) {
	var table *pb.Table
	err = a.tracker.waitUntil(ctx, func(c clusterView) bool {
		table = c.catalog.GetTable(tableID)
		return table == nil || c.isSchemaApplied(table)
	})
	if table == nil {
		return 0, newTableDroppedError(tableID)
	}
	return table.Schema.Version, err
}

// setGrant returns when every server that may hold a lease enforces the grant.
func (a *admin) setGrant(ctx context.Context, request *pb.AdminRequest, grant *pb.SetGrant) error {
	if _, isKnown := pb.Right_name[int32(grant.GetRight())]; !isKnown || grant.GetClient() == "" {
		return rpc.Errorf(rpc.CodeInvalid, "grant has client=%.200q and right=%d, expected a name and a known right", grant.GetClient(), grant.GetRight())
	}
	table, err := a.findTable(request.Table)
	if err != nil {
		return err
	}
	_, err = a.getRequestStore(request).UpdateTable(ctx, table.Id, func(table *pb.Table) error {
		table.Grants = setEntry(table.Grants, grant.Client, grant.Right, grant.Right != pb.Right_RIGHT_NONE)
		return checkTableSize(table)
	})
	if err != nil {
		return convertNotFound(err, table.Id)
	}
	return a.waitForCatalogReplicas(ctx)
}

// waitForCatalogReplicas returns when each incarnation has the current catalog
// version, or has expired.
func (a *admin) waitForCatalogReplicas(ctx context.Context) error {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	request := &pb.ServerReportRequest{MinCatalogVersion: a.GetCatalog().GetVersion()}
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for _, incarnation := range queryCluster(a.tracker, func(c clusterView) []uint64 { return slices.Collect(maps.Keys(c.Incarnations)) }) {
		group.Go(func() error {
			return retryOperation(ctx, func() error {
				if queryCluster(a.tracker, func(c clusterView) bool { return c.isExpired(incarnation) }) {
					return nil
				}
				_, err := a.fetchReport(ctx, incarnation, request)
				return err
			})
		})
	}
	return group.Wait()
}

func (a *admin) recordRangeDeletion(tableName string, deletion *pb.RangeDeletion) error {
	table, err := a.findTable(tableName)
	if err == nil {
		a.recordEvent("delete", "", "deleted the rows of table %s in [%.64q, %.64q)", table.Name, deletion.GetStartKey(), deletion.GetEndKey())
	}
	return err
}

// dropTable marks the table, and returns when deleteTable has finished.
func (a *admin) dropTable(ctx context.Context, request *pb.AdminRequest) error {
	resolved, err := a.resolveOnce(ctx, request.RequestId, func() (*pb.Route, error) {
		table, err := a.findTable(request.Table)
		return &pb.Route{TableId: table.GetId()}, err
	})
	if err != nil {
		return err
	}
	table, err := a.getRequestStore(request).UpdateTable(ctx, resolved.TableId, func(table *pb.Table) error {
		if err := checkUnprotected(table); err != nil {
			return err
		}
		table.State = pb.Table_STATE_DROPPING
		return nil
	})
	if err != nil && !errors.Is(err, metastore.ErrNotFound) {
		return err
	}
	if err == nil && table.State != pb.Table_STATE_DROPPING {
		return nil // An earlier attempt was refused, which settleOutcome reports.
	}
	return a.tracker.waitUntil(ctx, func(c clusterView) bool { return c.Tables[resolved.TableId].Table == nil })
}

// deleteTable deletes the regions of a DROPPING table, and then the table. It
// first waits until their owners have closed them, so that no write to the old
// table is acknowledged after its name is free.
func (a *admin) deleteTable(ctx context.Context, tableID uint64) error {
	name := queryCluster(a.tracker, func(c clusterView) string { return c.Tables[tableID].GetName() })
	err := retryOperation(ctx, func() error {
		if err := a.tracker.mirror.Sync(ctx); err != nil {
			return err
		}
		var regions []metastore.Region
		a.tracker.viewCluster(func(c clusterView) {
			for regionID := range c.regionsByTable[tableID] {
				regions = append(regions, c.Regions[regionID])
			}
		})
		if len(regions) == 0 {
			return nil
		}
		if err := a.checkClosed(ctx, regions); err != nil {
			return err
		}
		for _, batch := range divideIntoBatches(regions) {
			if _, err := a.store.ReplaceRegions(ctx, metastore.Replacement{Old: regions[batch.start:batch.end]}); err != nil {
				return err
			}
		}
		return errRepeat
	})
	if err != nil {
		return err
	}
	if err := a.store.DeleteTable(ctx, tableID); err != nil {
		return err
	}
	a.recordEvent("drop", "", "dropped table %s", name)
	return a.tracker.mirror.Sync(ctx)
}

// checkClosed succeeds if no owner can still serve one of regions.
func (a *admin) checkClosed(ctx context.Context, regions []metastore.Region) error {
	routesByOwner := map[uint64][]*pb.Route{}
	for _, region := range regions {
		routesByOwner[region.Route.Incarnation] = append(routesByOwner[region.Route.Incarnation], region.Route)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for incarnation, routes := range routesByOwner {
		if queryCluster(a.tracker, func(c clusterView) bool { return c.isExpired(incarnation) }) {
			continue
		}
		group.Go(func() error {
			sample, err := a.fetchSample(ctx, incarnation)
			for _, route := range routes {
				if sample.getRegion(route.RegionId, route.Epoch).RegionReport != nil {
					return fmt.Errorf("region %d is still open", route.RegionId)
				}
			}
			return err
		})
	}
	return group.Wait()
}
