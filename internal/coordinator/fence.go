package coordinator

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// fenceIncarnation returns when the mirror shows incarnation as fenced.
func (l *leader) fenceIncarnation(ctx context.Context, incarnation uint64, reason string) error {
	server, _, err := l.getLiveServer(incarnation)
	if err != nil {
		return nil // Already fenced.
	}
	if err := l.store.FenceIncarnation(ctx, incarnation); err != nil {
		return err
	}
	l.counters.fences.Add(1)
	l.recordEvent("fence", server.Name, "fenced incarnation %d: %s", incarnation, reason)
	return l.tracker.waitUntil(ctx, func(c clusterView) bool { return c.lifetimes[incarnation] == nil })
}

// expireIncarnation returns when a fenced incarnation is marked as expired.
func (l *leader) expireIncarnation(ctx context.Context, incarnation uint64) error {
	if queryCluster(l.tracker, func(c clusterView) bool { return c.isExpired(incarnation) }) {
		return nil
	}
	if err := l.monitor.ConfirmExpiry(ctx, []uint64{incarnation}); err != nil {
		return err
	}
	return l.store.MarkExpired(ctx, incarnation)
}

// isExpired reports whether incarnation can no longer serve any region.
func (c clusterView) isExpired(incarnation uint64) bool {
	record := c.Incarnations[incarnation]
	return record == nil || record.State == pb.Incarnation_STATE_EXPIRED
}
