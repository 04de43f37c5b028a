package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// cutFlushConcurrency regions flush at once. More delay reads and writes.
	cutFlushConcurrency = 6
	// cutBatchSize regions store their parts in one transaction.
	cutBatchSize = 16
	// cutBatchConcurrency overlaps the flushes of one batch with the transaction of another.
	cutBatchConcurrency = 2
	// maxPartAttemptCount bounds the conflicts with compactions and repairs.
	maxPartAttemptCount = 10
)

// tableCut is one owner's share of an attempt to cut a table. One goroutine runs all its
// steps, so a write pause has either timed out or still lasts when the memtables freeze.
type tableCut struct {
	owner      *incarnation
	request    *pb.CutRegionsRequest
	abort      context.CancelFunc
	cuts       []region.Cut
	flushSlots chan struct{}
	// steps carries each step after the first, and completions the success of each but the last.
	steps       chan pb.CutRegionsRequest_Step
	completions chan struct{}
	// err is valid once ended is closed.
	ended chan struct{}
	err   error
}

// cutRegions returns when the request's step is complete.
func (s *Server) cutRegions(_ context.Context, request *pb.CutRegionsRequest) (*pb.Empty, error) {
	cut := s.current.Load().findOrStartCut(request)
	switch {
	case cut == nil:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the cut timed out before %v arrived", request.Step)
	case request.Step == pb.CutRegionsRequest_STEP_ABORT:
		cut.abort()
	case request.Step != pb.CutRegionsRequest_STEP_PREPARE:
		select {
		case cut.steps <- request.Step:
		case <-cut.ended:
		}
	}
	select {
	case <-cut.completions:
		return &pb.Empty{}, nil
	case <-cut.ended:
		return &pb.Empty{}, translateError(cut.err)
	}
}

func (n *incarnation) findOrStartCut(request *pb.CutRegionsRequest) *tableCut {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if cut := n.cuts[request.SnapshotRevision]; cut != nil || request.Step != pb.CutRegionsRequest_STEP_PREPARE || n.ctx.Err() != nil {
		return cut
	}
	ctx, cancel := context.WithTimeout(n.ctx, noderpc.CutStoreTimeout)
	cut := &tableCut{
		owner: n, request: request, abort: cancel, cuts: make([]region.Cut, len(request.Regions)),
		flushSlots: make(chan struct{}, cutFlushConcurrency),
		steps:      make(chan pb.CutRegionsRequest_Step), completions: make(chan struct{}), ended: make(chan struct{}),
	}
	n.cuts[request.SnapshotRevision] = cut
	n.tasks.Go(func() {
		defer close(cut.ended)
		defer cancel()
		cut.err = cut.runSteps(ctx)
		visitCuts(cut.cuts, (*region.Cut).Release)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.cuts, request.SnapshotRevision)
	})
	return cut
}

func visitCuts(cuts []region.Cut, visit func(*region.Cut)) {
	for index := range cuts {
		visit(&cuts[index])
	}
}

func (c *tableCut) runSteps(ctx context.Context) error {
	defer c.owner.server.beginBurst()()
	isDropped, err := c.prepareRegions(ctx)
	if err != nil {
		return err
	}
	if err := c.awaitStep(ctx, pb.CutRegionsRequest_STEP_PAUSE, noderpc.CutPrepareTimeout); err != nil {
		return err
	}
	pauseTimeout := noderpc.CutPrepareTimeout
	if !isDropped {
		pauseTimeout = min(max(noderpc.CutPauseTimeout, time.Duration(c.request.PauseMicroseconds)*time.Microsecond), noderpc.MaxCutPauseTimeout)
		visitCuts(c.cuts, (*region.Cut).PauseWrites)
	}
	if err := c.awaitStep(ctx, pb.CutRegionsRequest_STEP_STORE, pauseTimeout); err != nil {
		return err
	}
	visitCuts(c.cuts, (*region.Cut).FreezeMemtable)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cutBatchConcurrency)
	for start := 0; start < len(c.cuts); start += cutBatchSize {
		group.Go(func() error { return c.storeBatch(ctx, start, min(start+cutBatchSize, len(c.cuts))) })
	}
	return group.Wait()
}

// awaitStep reports the previous step complete, and waits for the request of the next.
func (c *tableCut) awaitStep(ctx context.Context, expected pb.CutRegionsRequest_Step, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case c.completions <- struct{}{}:
	case <-ctx.Done():
	}
	select {
	case step := <-c.steps:
		if step != expected {
			return fmt.Errorf("the cut received %v, expected %v", step, expected)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the cut did not receive %v within %v: %w", expected, timeout, ctx.Err())
	}
}

// prepareRegions reports whether the regions refuse writes for good, and so need no write pause.
func (c *tableCut) prepareRegions(ctx context.Context) (isDropped bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, noderpc.CutPrepareTimeout)
	defer cancel()
	catalog, err := c.owner.server.catalog.WaitForVersion(ctx, c.request.CatalogVersion)
	if err != nil {
		return false, err
	}
	regions, err := c.owner.getRegions(c.request.Regions)
	if err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, owned := range regions {
		table := catalog.GetTable(owned.route.TableId)
		owned.applyWriteRules(table)
		isDropped = table.GetState() == pb.Table_STATE_RETAINING
		group.Go(func() (err error) {
			c.cuts[index], err = owned.PrepareCut(ctx)
			if version := owned.GetManifest().Schema.GetVersion(); err == nil && version != c.request.SchemaVersion {
				return fmt.Errorf("region %d has schemaVersion=%d, expected %d", owned.route.RegionId, version, c.request.SchemaVersion)
			}
			return err
		})
	}
	return isDropped, group.Wait()
}

// storeBatch flushes the regions with indexes in [start, end), and stores their parts.
func (c *tableCut) storeBatch(ctx context.Context, start, end int) error {
	defer visitCuts(c.cuts[start:end], (*region.Cut).Release)
	var flushes errgroup.Group
	visitCuts(c.cuts[start:end], func(cut *region.Cut) {
		c.flushSlots <- struct{}{}
		flushes.Go(func() error {
			defer func() { <-c.flushSlots }()
			return cut.FlushMemtable(ctx)
		})
	})
	if err := flushes.Wait(); err != nil {
		return err
	}
	return c.storePartRange(ctx, start, end)
}

// storePartRange halves a range whose manifests exceed one transaction.
func (c *tableCut) storePartRange(ctx context.Context, start, end int) error {
	for attemptCount := 1; ; attemptCount++ {
		err := c.storeParts(ctx, c.request.Regions[start:end], c.request.FirstPartId+uint64(start))
		if middle := (start + end) / 2; errors.Is(err, metastore.ErrInvalid) && middle > start {
			if err := c.storePartRange(ctx, start, middle); err != nil {
				return err
			}
			return c.storePartRange(ctx, middle, end)
		}
		if !errors.Is(err, metastore.ErrConflict) || attemptCount == maxPartAttemptCount {
			return err
		}
	}
}

func (c *tableCut) storeParts(ctx context.Context, targets []*pb.RegionTarget, firstPartID uint64) error {
	store, regionIDs := c.owner.server.metastore, make([]uint64, len(targets))
	for index, target := range targets {
		regionIDs[index] = target.RegionId
	}
	stored, err := store.GetRegions(ctx, regionIDs)
	if err != nil {
		return err
	}
	for index, target := range targets {
		// A later owner's manifest may hold later writes.
		if epoch := stored[index].Route.GetEpoch(); epoch != target.Epoch {
			return fmt.Errorf("region %d has epoch=%d, expected %d", target.RegionId, epoch, target.Epoch)
		}
		table := c.owner.server.GetCatalog().GetTable(stored[index].Route.TableId)
		stored[index].Manifest.RaiseTimestampMark(table.GetFollower().GetSourceClock())
		if !table.GetFreezesExpiry() {
			stored[index].Manifest.FreezeTime = c.owner.server.engine.GetFreezeTime()
		}
	}
	snapshot := metastore.Snapshot{Snapshot: &pb.Snapshot{Id: c.request.SnapshotId}, Revision: c.request.SnapshotRevision}
	return store.CreateParts(ctx, snapshot, stored, firstPartID)
}
