package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// HolderConfig configures a Holder.
type HolderConfig struct {
	Incarnation          uint64
	ProcessID            uint64
	CoordinatorDirectory *metastore.CoordinatorDirectory
	// Network carries the holder's own connections, which no other traffic shares.
	Network transport.Network
	// Datagrams is nil for a holder that uses only connections, and so the longest timeouts.
	Datagrams transport.DatagramDialer
	// Shared is nil for a process without a supervisor.
	Shared *SharedState
	// Time receives the clock readings of the grants.
	Time   *clustertime.Clock
	Logger *slog.Logger
}

// Holder renews the lease of one registered incarnation. A lapsed lease becomes
// valid again with the next grants; a fenced one never does.
type Holder struct {
	config HolderConfig
	pool   *rpc.Pool
	origin time.Duration // the uptime from which the durations below count

	expiry     atomic.Int64 // written under mutex
	interval   atomic.Int64 // between heartbeats, from the latest grant
	fenced     chan struct{}
	goroutines sync.WaitGroup

	mutex        sync.Mutex
	slotExpiries map[uint32]time.Duration // nil once fenced
	renewed      syncutil.Broadcast
}

// StartHolder starts to send heartbeats.
func StartHolder(config HolderConfig) *Holder {
	config.Shared = cmp.Or(config.Shared, &SharedState{})
	config.Shared.setHolder(config.Incarnation, config.ProcessID)
	h := &Holder{
		config:       config,
		pool:         rpc.NewPool(config.Network),
		origin:       clock.GetUptime(),
		fenced:       make(chan struct{}),
		slotExpiries: map[uint32]time.Duration{},
	}
	h.interval.Store(int64(baseHeartbeatInterval))
	h.goroutines.Go(h.sendHeartbeats)
	return h
}

func (h *Holder) getElapsedTime() time.Duration { return clock.GetUptime() - h.origin }

// GetRemainingTime returns the time until the lease lapses, unless it is renewed.
func (h *Holder) GetRemainingTime() time.Duration {
	return max(time.Duration(h.expiry.Load())-h.getElapsedTime(), 0)
}

// IsValid reports whether the incarnation may serve at this instant.
func (h *Holder) IsValid() bool {
	return int64(h.getElapsedTime()) < h.expiry.Load() && !h.config.Shared.isRevoked(h.config.Incarnation)
}

// WaitUntilValid waits for a valid lease. It returns metastore.ErrFenced once
// the holder is fenced, surrendered or closed.
func (h *Holder) WaitUntilValid(ctx context.Context) error {
	for !h.IsValid() {
		renewed := h.renewed.WatchNext()
		if h.IsValid() {
			break
		}
		select {
		case <-renewed:
		case <-h.fenced:
			return fmt.Errorf("lease of incarnation %d: %w", h.config.Incarnation, metastore.ErrFenced)
		case <-ctx.Done():
			return fmt.Errorf("lease of incarnation %d has lapsed: %w", h.config.Incarnation, ctx.Err())
		}
	}
	return nil
}

// WatchFenced returns a channel that is closed when the lease ends for ever.
func (h *Holder) WatchFenced() <-chan struct{} {
	return h.fenced
}

// SurrenderLease ends the lease and tells the grantors, so that recovery need not
// wait for its expiry. It waits at most two heartbeat intervals for them.
func (h *Holder) SurrenderLease(ctx context.Context) {
	h.endLease()
	ctx, cancel := context.WithTimeout(ctx, 2*baseHeartbeatInterval)
	defer cancel()
	surrender := &pb.Heartbeat{Incarnation: h.config.Incarnation, ProcessId: h.config.ProcessID, Surrender: true}
	if err := callGrantors(ctx, h.pool, h.config.CoordinatorDirectory.GetAddresses(), surrender); err != nil {
		h.config.Logger.Debug("lease surrender failed", "error", err)
	}
}

// callGrantors sends heartbeat to all addresses at once, and discards the replies.
func callGrantors(ctx context.Context, pool *rpc.Pool, addresses []string, heartbeat *pb.Heartbeat) error {
	payload, errs := encodeMessage(heartbeat), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { _, errs[index] = pool.GetClient(address).Call(ctx, heartbeatMethod, payload) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// Close ends the lease without telling the grantors.
func (h *Holder) Close() {
	h.endLease()
	h.goroutines.Wait()
	h.pool.Close()
}

func (h *Holder) endLease() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.slotExpiries != nil {
		h.slotExpiries = nil
		h.expiry.Store(0)
		close(h.fenced)
	}
}

func (h *Holder) sendHeartbeats() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	links := map[string]*grantorLink{}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for !h.config.Shared.isRevoked(h.config.Incarnation) {
		h.config.Shared.holderTickCount.Add(1)
		for _, address := range h.config.CoordinatorDirectory.GetAddresses() {
			if links[address] == nil {
				links[address] = h.newLink(address)
			}
			links[address].sendDueHeartbeats(ctx)
		}
		select {
		case <-ticker.C:
		case <-h.fenced:
			return
		}
	}
	h.endLease()
}

func (h *Holder) applyGrant(sendTime time.Duration, grant *pb.Grant) {
	if grant.LeaseNanoseconds == 0 {
		h.endLease()
		return
	}
	h.config.Time.RecordReading(grant.Slot.GetIndex(), grant.Clock, h.origin+sendTime)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.slotExpiries == nil {
		return
	}
	h.interval.Store(max(grant.HeartbeatIntervalNanoseconds, int64(baseHeartbeatInterval)))
	slot, duration := grant.Slot.GetIndex(), time.Duration(grant.LeaseNanoseconds)
	h.slotExpiries[slot] = max(h.slotExpiries[slot], sendTime+duration-duration*driftMarginPercent/100)
	expiries := slices.Sorted(maps.Values(h.slotExpiries))
	if index := len(expiries) - getMajority(grant.Slot); index >= 0 {
		h.expiry.Store(int64(expiries[index]))
		h.renewed.NotifyAll()
	}
}
