package coordinator

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// snapshotTimeout is how long a leader repeats the cut before it discards a snapshot.
	// That of a dropped table is repeated without a limit.
	snapshotTimeout = time.Minute
	cutAbortTimeout = time.Second
)

// completeSnapshots cuts a table for each of its incomplete snapshots, one at a time.
func (a *admin) completeSnapshots(ctx context.Context, tableID uint64) error {
	deadline, lastError, pauseTimeout := time.Now().Add(snapshotTimeout), "", noderpc.CutPauseTimeout
	return a.tracker.retryOnCurrentState(ctx, func() error {
		snapshot := queryCluster(a.tracker, func(c clusterView) metastore.Snapshot { return c.getOldestIncompleteSnapshot(tableID) })
		if snapshot.Snapshot == nil {
			return nil
		}
		snapshot.Snapshot = proto.CloneOf(snapshot.Snapshot)
		snapshot.LastError = lastError
		var err error
		if table := a.tracker.getCatalog().GetTable(tableID); table == nil || time.Now().After(deadline) && !snapshot.IsDroppedTable() {
			snapshot.State = pb.Snapshot_STATE_DELETING
			_, err = a.store.SwapSnapshot(ctx, snapshot)
		} else {
			snapshot.Table = table
			if !snapshot.IsRestoreBase { // Its caller learns of a failure, whereas a base is repeated without an end.
				pauseTimeout = noderpc.CutPauseTimeout
			}
			err = a.attemptSnapshot(ctx, snapshot, &pauseTimeout)
		}
		if err != nil {
			lastError = strings.ToValidUTF8(err.Error(), "?")
			return err
		}
		deadline, lastError, pauseTimeout = time.Now().Add(snapshotTimeout), "", noderpc.CutPauseTimeout
		return errRepeat
	})
}

func (c clusterView) getOldestIncompleteSnapshot(tableID uint64) (oldest metastore.Snapshot) {
	for _, snapshot := range c.Snapshots {
		if snapshot.Table.Id == tableID && snapshot.State == pb.Snapshot_STATE_CREATING && (oldest.Snapshot == nil || snapshot.Id < oldest.Id) {
			oldest = snapshot
		}
	}
	return oldest
}

// attemptSnapshot modifies snapshot. It first rewrites the record, whose new revision
// keeps every earlier attempt from storing a part or completing.
func (a *admin) attemptSnapshot(ctx context.Context, snapshot metastore.Snapshot, pauseTimeout *time.Duration) error {
	now, err := readClusterTime(a.timeKeeper)
	if err != nil {
		return err
	}
	snapshot.UnixMicroseconds, snapshot.FreezeTime = now.ClusterMicroseconds, now.GetFreezeTime()
	if latestTime := a.timeKeeper.GetLatestMedianTime(); snapshot.IsDroppedTable() && latestTime-now.ClusterMicroseconds > pb.TimeStepTolerance.Microseconds() {
		snapshot.ExpiryMicroseconds = latestTime + droppedTableRetention.Microseconds()
	}
	snapshot, err = a.store.SwapSnapshot(ctx, snapshot)
	if err != nil {
		return err
	}
	if err := a.deleteParts(ctx, snapshot); err != nil {
		return err
	}
	if err := a.cutTable(ctx, snapshot, pauseTimeout); err != nil {
		return err
	}
	snapshot.State, snapshot.LastError = pb.Snapshot_STATE_READY, ""
	if _, err := a.store.SwapSnapshot(ctx, snapshot); err != nil {
		return err
	}
	a.events.recordEvent("snapshot", "", "created snapshot %s of table %s", snapshot.Name, snapshot.Table.Name)
	return nil
}

// cutTable has the owners store a part for each region. Every owner pauses its writes before
// any resumes them, so the parts are the table at one instant, whatever the clocks say.
// It raises pauseTimeout for the next attempt to twice the time that the owners took to pause.
func (a *admin) cutTable(ctx context.Context, snapshot metastore.Snapshot, pauseTimeout *time.Duration) error {
	requests, err := a.planCut(ctx, snapshot)
	if err != nil {
		return err
	}
	for _, request := range requests {
		request.PauseMicroseconds = uint64(pauseTimeout.Microseconds())
	}
	pauseStepTimeout := *pauseTimeout
	if isDropped(snapshot.Table) {
		pauseStepTimeout = noderpc.CutPrepareTimeout // Its regions refuse writes, and pause none.
	}
	for _, step := range []struct {
		kind    pb.CutRegionsRequest_Step
		timeout time.Duration
	}{
		{pb.CutRegionsRequest_STEP_PREPARE, noderpc.CutPrepareTimeout},
		{pb.CutRegionsRequest_STEP_PAUSE, pauseStepTimeout},
		{pb.CutRegionsRequest_STEP_STORE, noderpc.CutStoreTimeout},
	} {
		startTime := time.Now()
		err := a.runCutStep(ctx, requests, step.kind, step.timeout)
		if step.kind == pb.CutRegionsRequest_STEP_PAUSE {
			*pauseTimeout = min(max(*pauseTimeout, 2*time.Since(startTime)), noderpc.MaxCutPauseTimeout)
		}
		if err != nil {
			_ = a.runCutStep(ctx, requests, pb.CutRegionsRequest_STEP_ABORT, cutAbortTimeout) // A cut also times out.
			return fmt.Errorf("%v of the cut, with a timeout of %v: %w", step.kind, step.timeout, err)
		}
	}
	return nil
}

// planCut returns the first request for each incarnation that owns a region of the table.
func (a *admin) planCut(ctx context.Context, snapshot metastore.Snapshot) (map[uint64]*pb.CutRegionsRequest, error) {
	catalog, requests, regionCount := a.tracker.getCatalog(), map[uint64]*pb.CutRegionsRequest{}, 0
	for route := range catalog.IterateRoutes(snapshot.Table.Id) {
		if requests[route.Incarnation] == nil {
			requests[route.Incarnation] = &pb.CutRegionsRequest{
				Step: pb.CutRegionsRequest_STEP_PREPARE, SnapshotId: snapshot.Id, SnapshotRevision: snapshot.Revision,
				CatalogVersion: catalog.GetVersion(), SchemaVersion: snapshot.Table.Schema.Version,
			}
		}
		requests[route.Incarnation].Regions = append(requests[route.Incarnation].Regions, newTarget(route))
		regionCount++
	}
	if regionCount == 0 {
		return nil, fmt.Errorf("table %q was purged", snapshot.Table.Name)
	}
	partID, err := a.store.AllocateRegionIDs(ctx, regionCount)
	for _, request := range requests {
		request.FirstPartId = partID
		partID += uint64(len(request.Regions))
	}
	return requests, err
}

// runCutStep calls every owner at once. The first failure ends any step but an abort.
func (a *admin) runCutStep(ctx context.Context, requests map[uint64]*pb.CutRegionsRequest, step pb.CutRegionsRequest_Step, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return syncutil.RunEach(ctx, maps.All(requests), syncutil.Unlimited, func(ctx context.Context, incarnation uint64, request *pb.CutRegionsRequest) error {
		if step != request.Step {
			request = &pb.CutRegionsRequest{Step: step, SnapshotRevision: request.SnapshotRevision}
		}
		if _, err := callServer(ctx, a.caller, incarnation, noderpc.CutRegions.Call, request); step != pb.CutRegionsRequest_STEP_ABORT {
			return err
		}
		return nil
	})
}
