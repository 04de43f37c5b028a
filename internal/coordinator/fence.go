package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// fenceIncarnation returns when the mirror shows incarnation as fenced.
func (r *recovery) fenceIncarnation(ctx context.Context, incarnation uint64, reason string) error {
	server, _ := r.tracker.getLiveServer(incarnation)
	if server == nil {
		return nil // Already fenced.
	}
	if r.monitor.HasSurrendered(incarnation) {
		reason = "it has stopped and surrendered its lease, or its process has died"
	}
	if err := r.store.FenceServer(ctx, server.Id, incarnation); err != nil {
		return err
	}
	r.counters.FenceCount.Add(1)
	r.events.recordEvent("fence", server.Name, fenceEventPrefix+"%s", incarnation, reason)
	return r.tracker.waitUntil(ctx, func(c clusterView) bool { return c.liveIncarnations[incarnation] == nil })
}

// confirmExpiry returns when a fenced incarnation can no longer serve. It closes confirmed once the
// coordinators' grants have ended. The recovery of its log, which closes logRecovered, proves the
// same of its replicas.
func (r *recovery) confirmExpiry(ctx context.Context, incarnation uint64, confirmed chan<- struct{}, logRecovered <-chan struct{}) error {
	record := queryCluster(r.tracker, func(c clusterView) *pb.Incarnation { return c.Incarnations[incarnation] })
	if record == nil || record.State == pb.Incarnation_STATE_EXPIRED || r.monitor.HasSurrendered(incarnation) {
		close(confirmed)
		return nil
	}
	if err := r.monitor.ConfirmExpiry(ctx, incarnation); err != nil {
		return err
	}
	close(confirmed)
	if record.LeaseRule == pb.LeaseRule_LEASE_RULE_LOG_REPLICAS {
		waitForClose(ctx, logRecovered)
	}
	return ctx.Err()
}

// waitForClose reports whether signal is closed before ctx ends.
func waitForClose(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// isExpired reports whether incarnation can no longer serve any region.
func (c clusterView) isExpired(incarnation uint64) bool {
	record := c.Incarnations[incarnation]
	return record == nil || record.State == pb.Incarnation_STATE_EXPIRED
}

// waitForReportOrExpiry returns when incarnation has answered request, or can no longer serve. It
// fences one that has no regions and does not answer, which the health monitor leaves alone.
func (a *admin) waitForReportOrExpiry(ctx context.Context, incarnation uint64, request *pb.ServerReportRequest) error {
	startTime := time.Now()
	return retryOperation(ctx, func() error {
		if queryCluster(a.tracker, func(c clusterView) bool { return c.isExpired(incarnation) }) {
			return nil
		}
		callContext, cancel := context.WithTimeout(ctx, unreachableTimeout)
		defer cancel()
		_, err := a.caller.fetchReport(callContext, incarnation, request)
		if err == nil {
			return nil
		}
		if time.Since(startTime) >= unreachableTimeout && len(a.tracker.listOwnedRegions(incarnation)) == 0 {
			err = errors.Join(err, a.recovery.fenceIncarnation(ctx, incarnation, unreachableImpairment))
		}
		// Whatever answers at a wrong address, its error is no refusal of the caller's request.
		return rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	})
}
