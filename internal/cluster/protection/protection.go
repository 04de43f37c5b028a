// Package protection enforces a table's deletion protection, for coordinators and servers.
//
// Invariant: no single request removes every row of a protected table, nor do concurrent
// deletions or restores of ranges. Deletions of rows, and of key ranges that leave a row, remain possible.
//
// A server registers a deletion before its check, and a row in a registered range does not
// count as left. The row that the last registered deletion finds therefore outlasts them all.
package protection

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// findRowTimeout bounds the wait for one owner.
	findRowTimeout = 5 * time.Second
	// simulationTimeout bounds the delay that SimulateCheck adds to a write.
	simulationTimeout = 250 * time.Millisecond
)

var errCoversEveryRow = errors.New("the key range covers every row")

// IsEnabled reports whether table, which may be nil, is protected.
func IsEnabled(table *pb.Table) bool { return len(table.GetAttributes()[row.ProtectionAttribute]) > 0 }

// CheckOperation refuses the named operation if table is protected.
func CheckOperation(table *pb.Table, operation string) error {
	if !IsEnabled(table) {
		return nil
	}
	return rpc.Errorf(rpc.CodeInvalid, "table %q has deletion_protection, which refuses %s; remove it with: regiondb table alter %[1]s --deletion-protection=false",
		table.Name, operation)
}

// CheckRange refuses to delete or replace keys of a protected table if they cover all of its
// rows. It asks the regions' owners through peers, and fails with rpc.CodeUnavailable if
// the answer depends on one that does not reply, or on a pending deletion or restore.
func CheckRange(ctx context.Context, peers *rpc.Pool, getCatalog func() *catalog.Snapshot, tableID uint64, keys row.Range) error {
	return checkRemainingRows(ctx, peers, getCatalog, tableID, keys, CheckOperation(getCatalog().GetTable(tableID), "a key range that covers every row"))
}

// SimulateCheck returns the result that CheckRange would have if the table were protected, for the change
// feed, whose consumer may write a protected copy. For a protected table the caller enforces CheckRange.
// Keys without a row pass even if they are unbounded or the other regions are unavailable.
func SimulateCheck(ctx context.Context, peers *rpc.Pool, snapshot *catalog.Snapshot, tableID uint64, keys row.Range) change.DeletionCheck {
	table, check := snapshot.GetTable(tableID), change.DeletionCheck{Result: change.CheckPassed, Keys: keys}
	switch {
	case table.GetSchema().GetChangeRetention() == 0:
		return change.DeletionCheck{}
	case IsEnabled(table):
		return check
	case table.Follower != nil: // A copy receives each region's part of a call as a call of its own.
		return change.DeletionCheck{}
	}
	ctx, cancel := context.WithTimeout(ctx, simulationTimeout)
	defer cancel()
	getCatalog := func() *catalog.Snapshot { return snapshot }
	var coversRow, isEmpty bool
	var search sync.WaitGroup
	search.Go(func() { // Either search can take the whole timeout, and a pass of one ends the other.
		var err error
		coversRow, err = newRowFinder(peers, getCatalog, tableID).findRow(ctx, keys)
		if isEmpty = !coversRow && err == nil; isEmpty {
			cancel()
		}
	})
	err := checkRemainingRows(ctx, peers, getCatalog, tableID, keys, errCoversEveryRow)
	if err == nil {
		cancel()
	}
	search.Wait()
	switch {
	case isEmpty || err == nil:
	case errors.Is(err, errCoversEveryRow) && (coversRow || !keys.IsUnbounded()): // That error implies a row only in bounded keys.
		check.Result = change.CheckFailed
	default:
		check.Result = change.CheckIncomplete
	}
	return check
}

// SimulateRestoreCheck is SimulateCheck that waits until it knows whether keys have a row. A copy cannot
// decide that, because it also has the restore's own rows. The restore needs those regions anyway.
func SimulateRestoreCheck(ctx context.Context, peers *rpc.Pool, getCatalog func() *catalog.Snapshot, tableID uint64, keys row.Range) (change.DeletionCheck, error) {
	// An owner that stays live and fails maxFailureCount searches has unreadable rows, which the restore may repair.
	const maxFailureCount, retryInterval = 3, time.Second
	check := SimulateCheck(ctx, peers, getCatalog(), tableID, keys)
	for failureCount := 0; check.Result == change.CheckIncomplete && failureCount < maxFailureCount; {
		finder := newRowFinder(peers, getCatalog, tableID)
		switch coversRow, err := finder.findRow(ctx, keys); {
		case coversRow:
			return check, nil
		case err == nil:
			check.Result = change.CheckPassed
		case !clock.Sleep(ctx, retryInterval):
			return check, err
		case finder.hasLiveOwners(keys):
			failureCount++
		}
	}
	return check, nil
}

// checkRemainingRows returns refusal, which may be nil, if keys cover all rows of the table.
func checkRemainingRows(ctx context.Context, peers *rpc.Pool, getCatalog func() *catalog.Snapshot, tableID uint64, keys row.Range, refusal error) error {
	if refusal == nil || keys.IsUnbounded() {
		return refusal
	}
	finder := newRowFinder(peers, getCatalog, tableID)
	finder.skipsPendingDeletions = true
	if leavesRow, err := finder.findRow(ctx, listOutsideRanges(keys)...); leavesRow || err != nil {
		return err
	}
	finder.skipsPendingDeletions = false
	if coversRow, err := finder.findRow(ctx, keys); !coversRow {
		return err
	}
	// A pending write may be refused, or be a restore that leaves rows.
	if hasPendingRow, err := finder.findRow(ctx, listOutsideRanges(keys)...); !hasPendingRow {
		return cmp.Or(err, refusal)
	}
	return rpc.Errorf(rpc.CodeUnavailable, "deletion_protection waits for a concurrent deletion or restore of the other rows of table %q", finder.snapshot.GetTable(tableID).GetName())
}

func listOutsideRanges(keys row.Range) (outside []row.Range) {
	if len(keys.Start) > 0 {
		outside = append(outside, row.Range{End: keys.Start})
	}
	if len(keys.End) > 0 {
		outside = append(outside, row.Range{Start: keys.End})
	}
	return outside
}

type rowFinder struct {
	peers    *rpc.Pool
	snapshot *catalog.Snapshot
	routes   []*pb.Route
	// getCatalog shows an owner that has been fenced since snapshot.
	getCatalog func() *catalog.Snapshot

	skipsPendingDeletions bool
}

func newRowFinder(peers *rpc.Pool, getCatalog func() *catalog.Snapshot, tableID uint64) rowFinder {
	snapshot := getCatalog()
	return rowFinder{peers: peers, snapshot: snapshot, routes: slices.Collect(snapshot.IterateRoutes(tableID)), getCatalog: getCatalog}
}

func (f rowFinder) hasLiveOwners(keys row.Range) bool {
	return !slices.ContainsFunc(f.routes, func(route *pb.Route) bool {
		return !keys.Intersect(row.Range{Start: route.StartKey, End: route.EndKey}).IsEmpty() && !f.snapshot.GetServer(route.ServerId).GetLive()
	})
}

// findRow reports whether one of ranges has a row. It starts at both ends of the table,
// where the rows are that a deletion of many regions leaves.
func (f rowFinder) findRow(ctx context.Context, ranges ...row.Range) (isFound bool, lastErr error) {
	for step := range f.routes {
		if ctx.Err() != nil {
			return false, cmp.Or[error](lastErr, rpc.Errorf(rpc.CodeUnavailable, "deletion_protection has read %d of %d regions: %v", step, len(f.routes), ctx.Err()))
		}
		route := f.routes[step/2]
		if step%2 == 1 {
			route = f.routes[len(f.routes)-1-step/2]
		}
		for _, keys := range ranges {
			if isFound, err := f.callOwner(ctx, route, keys.Intersect(row.Range{Start: route.StartKey, End: route.EndKey})); isFound {
				return true, nil
			} else if err != nil {
				lastErr = rpc.Errorf(rpc.CodeUnavailable, "deletion_protection needs to read region %d: %v", route.RegionId, err)
			}
		}
	}
	return false, lastErr
}

func (f rowFinder) callOwner(ctx context.Context, route *pb.Route, keys row.Range) (isFound bool, _ error) {
	if keys.IsEmpty() {
		return false, nil
	}
	owner := f.snapshot.GetServer(route.ServerId)
	if !owner.GetLive() || !f.getCatalog().GetServer(route.ServerId).GetLive() {
		return false, rpc.Errorf(rpc.CodeUnavailable, "it has no live owner")
	}
	ctx, cancel := context.WithTimeout(ctx, findRowTimeout)
	defer cancel()
	response, err := noderpc.FindRow.Call(ctx, f.peers.GetClient(owner.PeerAddress), &pb.FindRowRequest{
		Region: &pb.RegionTarget{RegionId: route.RegionId, Epoch: route.Epoch}, StartKey: keys.Start, EndKey: keys.End,
		SkipsPendingDeletions: f.skipsPendingDeletions,
	})
	return response.GetIsFound(), err
}
