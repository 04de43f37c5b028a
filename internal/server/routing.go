package server

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// regionWaitTimeout is how long a request waits for its region before the client is
// told to retry. Waiting spares the client a back-off during a handover.
const regionWaitTimeout = time.Second

// changeBroadcast is a Broadcast with a second way to wait, for requests. A takeover opens
// hundreds of regions while thousands of requests wait, each for one of them.
type changeBroadcast struct {
	syncutil.Broadcast
	// others fires for every change but the opening of a region.
	others   syncutil.Broadcast
	openings [1024]syncutil.Broadcast
}

// NotifyAll wakes every watcher.
func (b *changeBroadcast) NotifyAll() {
	b.Broadcast.NotifyAll()
	b.others.NotifyAll()
}

func (b *changeBroadcast) notifyOpening(regionID uint64) {
	b.Broadcast.NotifyAll()
	b.getOpening(regionID).NotifyAll()
}

func (b *changeBroadcast) getOpening(regionID uint64) *syncutil.Broadcast {
	return &b.openings[regionID%uint64(len(b.openings))]
}

var (
	errLeaseLapsed = rpc.Errorf(rpc.CodeUnavailable, "the server's lease has lapsed")
	errNotOpen     = rpc.Errorf(rpc.CodeUnavailable, "the region is being opened or handed over")
)

// isServing reports whether the region's state is, or since the request's arrival was, the latest.
func (o *ownedRegion) isServing(from *caller) bool {
	lessee := o.owner.lease
	return (lessee.IsValid() || from.validatedOwner == o.owner && !lessee.HasEnded()) && !o.isRetired.Load()
}

// admitRequest returns the region of target once admit has accepted it. admit
// must call isServing. While the region is expected here, the request waits, or
// fails with region.ErrWouldBlock if it must not.
func (s *Server) admitRequest(
	from *caller, target *clientrpc.Target, right pb.Right, admit func(*ownedRegion) bool,
) (*ownedRegion, error) {
	for {
		// A batch can name further tables, and a right can end during a wait.
		if err := s.authorizeTarget(from.identity, target, right); err != nil {
			return nil, err
		}
		if owned := s.findRegion(target); owned != nil && admit(owned) {
			if from.route = owned.route; from.mayBlock() && from.workTime.IsZero() {
				from.workTime = time.Now()
			}
			return owned, nil
		}
		if err := s.awaitRegion(from, target); err != nil {
			return nil, err
		}
	}
}

// findRegion returns no region of a dropped table, even if it opened after the drop.
func (s *Server) findRegion(target *clientrpc.Target) *ownedRegion {
	if s.catalog.GetSnapshot().GetTable(target.TableID) == nil {
		return nil
	}
	return s.current.Load().index.Load().findRegion(target)
}

// awaitRegion returns nil when the state has changed and the request should be
// tried again, and a redirect when the region is elsewhere.
func (s *Server) awaitRegion(from *caller, target *clientrpc.Target) error {
	changed, snapshot := s.changed.others.WatchNext(), s.catalog.GetSnapshot()
	route := snapshot.FindTargetRoute(*target)
	opened := s.changed.getOpening(route.GetRegionId()).WatchNext()
	owned := s.findRegion(target)
	if owned == nil && snapshot.GetVersion() >= max(1, target.RouteVersion) && route.GetServerId() != s.serverID {
		s.metrics.redirects.Inc()
		isFirst := !from.isRedirected
		from.isRedirected = true
		return snapshot.NewRedirectError(*target, isFirst)
	}
	if !from.mayBlock() {
		return region.ErrWouldBlock
	}
	from.batchSlot.releaseSlot()
	ctx, cancel := context.WithDeadline(from.ctx, from.queueTime.Add(regionWaitTimeout))
	defer cancel()
	defer s.clientServer.WaitForQuantum()
	if owned != nil && !owned.isRetired.Load() {
		if owned.owner.lease.WaitUntilValid(ctx) != nil {
			return errLeaseLapsed
		}
		from.validatedOwner = owned.owner
		return nil
	}
	select {
	case <-changed:
	case <-opened:
	case <-ctx.Done():
		return s.current.Load().explainUnopened(route.GetRegionId())
	}
	return nil
}

// explainUnopened returns the error for a request whose region has not opened in time.
func (n *incarnation) explainUnopened(regionID uint64) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.opening[regionID]; rpc.GetCode(err) == rpc.CodeCorrupt {
		return rpc.Errorf(rpc.CodeCorrupt, "open region %d: %w", regionID, err)
	}
	return errNotOpen
}

// translateError gives an error of the region engine its wire code.
func translateError(err error) error {
	if err == nil {
		return nil
	}
	if stale, ok := errors.AsType[*dedup.StaleRequestError](err); ok {
		return clientrpc.NewRequestIDError(stale.RegionTime)
	}
	if errors.Is(err, region.ErrLogFull) {
		return clientrpc.NewLogFullError(err)
	}
	if code := rpc.GetCode(err); (code == rpc.CodeCorrupt || code == rpc.CodeNoSpace) && !errors.Is(err, region.ErrOutcomeUnknown) {
		return rpc.Errorf(code, "%w", err)
	}
	for _, mapping := range []struct {
		sentinel error
		code     rpc.Code
	}{
		{region.ErrOutcomeUnknown, rpc.CodeOutcomeUnknown},
		{region.ErrOverloaded, rpc.CodeOverloaded},
		{region.ErrUnavailable, rpc.CodeUnavailable},
		{region.ErrClosed, rpc.CodeUnavailable},
		{region.ErrUnknownFamily, rpc.CodeNotFound},
		{row.ErrInvalid, rpc.CodeInvalid},
		{admission.ErrTooLarge, rpc.CodeInvalid},
	} {
		if errors.Is(err, mapping.sentinel) {
			return rpc.Errorf(mapping.code, "%w", err)
		}
	}
	if errors.Is(err, region.ErrWouldBlock) || errors.Is(err, admission.ErrExhausted) {
		return err
	}
	// What remains is an unreadable file. Another attempt may find a replica.
	return rpc.Errorf(rpc.CodeUnavailable, "%w", err)
}
