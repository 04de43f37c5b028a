package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func (a *admin) createTable(ctx context.Context, request *pb.AdminRequest, create *pb.CreateTable) error {
	definition, startKeys, err := defineTable(request.Table, request.RequestId, create)
	if err := cmp.Or(err, a.checkChangeRetention(create.GetChangeRetentionMicroseconds()), a.checkErasureDeadline(create.GetErasureDeadlineMicroseconds()), a.checkTableSchema(create.GetAttributes())); err != nil {
		return err
	}
	return a.buildTable(ctx, request, definition, len(startKeys), func(table metastore.Table) error {
		return a.createRegions(ctx, table, startKeys, nil)
	})
}

// buildTable stores the table as CREATING, repeats addRegions until it succeeds, and
// then makes the table visible.
func (a *admin) buildTable(ctx context.Context, request *pb.AdminRequest, definition *pb.Table, regionCount int, addRegions func(metastore.Table) error) error {
	err := retryOperation(ctx, func() error {
		if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
			return err
		}
		table, err := a.claimTableName(ctx, definition, regionCount)
		if err != nil || table.State == pb.Table_STATE_READY {
			return err
		}
		if err := addRegions(table); err != nil {
			return err
		}
		_, err = a.getRequestStore(request).UpdateTable(ctx, table.Id, func(table *pb.Table) error {
			if isDropped(table) {
				return fmt.Errorf("the creation of table %q expired", table.Name)
			}
			// An earlier protection would refuse the writes of addRegions.
			if protection := cmp.Or(request.GetRestoreSnapshot(), request.GetRestoreSnapshotWithoutTtl()).GetProtection(); len(protection) > 0 {
				table.Attributes = setEntry(table.Attributes, row.ProtectionAttribute, protection, true)
			}
			table.State = pb.Table_STATE_READY
			return nil
		})
		if err != nil {
			return err
		}
		a.events.recordEvent("create", "", "created table %s with %s", table.Name, english.Plural(regionCount, "region", ""))
		return nil
	})
	if err == nil {
		err = a.tracker.mirror.Sync(ctx)
	}
	table := a.tracker.getCatalog().GetTableByName(request.Table)
	if err != nil || table.GetCreationRequestId() != request.RequestId {
		return err // Without an error, a later request has dropped the table.
	}
	if err := a.waitUntilOpen(ctx, table.Id, 0); err != nil {
		return err
	}
	return a.waitForRestoreBase(ctx, table)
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
		definition.FirstRegionId, err = a.store.AllocateRegionIDs(ctx, regionCount)
		if err != nil {
			return table, err
		}
		definition.PredecessorEndTime = a.estimatePredecessorEnd(definition.Name)
		_, err = a.store.CreateTable(ctx, definition)
		if err != nil && !errors.Is(err, metastore.ErrAlreadyExists) {
			return table, err
		}
		return table, errRepeat
	case !isDropped(table.Table) && table.CreationRequestId == definition.CreationRequestId:
		return table, nil
	case table.State == pb.Table_STATE_READY:
		return table, rpc.Errorf(rpc.CodeAlreadyExists, "table %q already exists", table.Name)
	default:
		return table, fmt.Errorf("another request is creating or dropping table %q", table.Name)
	}
}

// maxRequestTimeError is the error of a time in whole seconds, or of a clock that a client does not correct.
const maxRequestTimeError = 2 * time.Second

// estimatePredecessorEnd returns pb.Table.PredecessorEndTime. A purged table leaves no record, so any name may have
// had one. Without a record the time is earlier, so that the first writes of a new table are not refused.
func (a *admin) estimatePredecessorEnd(name string) int64 {
	if _, err := a.resolveDroppedTable(name); err != nil {
		return estimateTime(a.timeKeeper) - maxRequestTimeError.Microseconds()
	}
	return estimateTime(a.timeKeeper)
}

// createRegions adds the regions that do not exist yet. Their ids follow from
// their indexes, so two leaders cannot both add one. parts is nil, or has the
// files of each region.
func (a *admin) createRegions(ctx context.Context, table metastore.Table, startKeys [][]byte, parts []metastore.SnapshotPart) error {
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
	planner := a.loads.newCreationPlanner()
	if len(planner.Eligible) == 0 {
		return rpc.Errorf(rpc.CodeUnavailable, "no active server can take the regions of table %q", table.Name)
	}
	var regions []metastore.Region
	var sourceConditions []*metastore.Condition
	if parts == nil {
		regions = planner.PlanCreation(routes, table.Schema)
	} else {
		for _, route := range routes {
			part := parts[route.RegionId-table.FirstRegionId]
			regions = append(regions, planner.PlanRestoredRegion(route, part))
			sourceConditions = append(sourceConditions, metastore.RequirePart(part))
		}
	}
	// One batch at a time leaves the metastore free for fences and flushes.
	for _, batch := range divideIntoBatches(regions) {
		a.renewCreation(table.Id)
		replacement := metastore.Replacement{New: regions[batch.start:batch.end], Conditions: []*metastore.Condition{metastore.RequireTable(table)}}
		if parts != nil {
			replacement.Conditions = append(replacement.Conditions, sourceConditions[batch.start:batch.end]...)
		}
		if _, err := a.store.ReplaceRegions(ctx, replacement); err != nil {
			return fmt.Errorf("create regions of table %q: %w", table.Name, err)
		}
	}
	return nil
}
