package lease

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// surrenderTimeout bounds a holder's wait for the coordinators to receive its surrender.
	surrenderTimeout = 300 * time.Millisecond
	// maxRenewalTickCount covers a renewal by datagrams, which each side reads once a tick.
	maxRenewalTickCount = 3
)

// Holder renews the lease of one registered incarnation. A lapsed lease becomes
// valid again with the next grants; an ended one never does. Its times are uptimes.
type Holder struct {
	agent       *Agent
	incarnation uint64
	// ctx ends with the lease.
	ctx    context.Context
	cancel context.CancelFunc

	// expiry is a time before which no other owner of the incarnation's regions exists.
	expiry atomic.Int64
	// contactTime is the send time of a heartbeat that a majority of coordinators answered.
	contactTime atomic.Int64
	// lapsedCheckCount counts the consecutive ticks that found the lease lapsed.
	lapsedCheckCount atomic.Int64
	renewed          syncutil.Broadcast

	// Agent.mutex guards the fields below, and the writes of those above.
	rule       pb.LeaseRule
	registered []*pb.OpenSegment
	// segments holds the other replicas of each segment that counts.
	segments [][]*replicaLink
	// replicas holds their members, and former members until they acknowledge the release.
	replicas     []*replicaLink
	coordinators []*coordinatorLink
	// slotExpiries and slotContactTimes are keyed by slot.
	slotExpiries, slotContactTimes   map[uint32]time.Duration
	replicaExpiry, coordinatorExpiry time.Duration
}

// StartHolder starts to send heartbeats for incarnation, whose stored record has rule.
// The previous holder must have ended.
func (a *Agent) StartHolder(incarnation uint64, rule pb.LeaseRule) *Holder {
	a.config.Shared.setHolder(incarnation, a.config.ProcessID)
	h := &Holder{
		agent: a, incarnation: incarnation, rule: rule, replicaExpiry: never, coordinatorExpiry: never,
		slotExpiries: map[uint32]time.Duration{}, slotContactTimes: map[uint32]time.Duration{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.expiry.Store(int64(never))
	h.contactTime.Store(int64(never))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.holder = h
	h.renewLease(clock.GetUptime())
	return h
}

// IsValid reports whether the incarnation may serve at this instant.
func (h *Holder) IsValid() bool { return h.isValidAt(clock.GetUptime()) }

// HasLapsed reports a lapse that outlasts retryDelay, for which it waits. A shorter one is no failure.
func (h *Holder) HasLapsed() bool {
	ctx, cancel := context.WithTimeout(context.Background(), retryDelay)
	defer cancel()
	return h.WaitUntilValid(ctx) != nil
}

// IsRenewalOverdue reports a lapse that has outlasted a round trip. The one after a stall
// of this process is not.
func (h *Holder) IsRenewalOverdue() bool {
	return !h.IsValid() && (h.lapsedCheckCount.Load() > maxRenewalTickCount || h.HasEnded())
}

func (h *Holder) isValidAt(uptime time.Duration) bool {
	return int64(uptime) < h.expiry.Load() && !h.agent.config.Shared.isRevoked(h.incarnation)
}

// HasEnded reports whether the lease is fenced, revoked or surrendered.
func (h *Holder) HasEnded() bool {
	return h.ctx.Err() != nil || h.agent.config.Shared.isRevoked(h.incarnation)
}

// HasCoordinatorContact reports whether a majority of the coordinators has answered recently.
func (h *Holder) HasCoordinatorContact() bool {
	return clock.GetUptime()-time.Duration(h.contactTime.Load()) < maxSilenceTimeout
}

// GetRemainingTime returns the time until the lease lapses, unless it is renewed.
func (h *Holder) GetRemainingTime() time.Duration {
	return max(time.Duration(h.expiry.Load())-clock.GetUptime(), 0)
}

// WaitUntilValid returns nil once it is certain that no other owner existed when it was
// called. Grants that were requested since then suffice, even if they arrive expired, so a
// request that arrived earlier may be answered. It returns metastore.ErrFenced once the
// lease has ended.
func (h *Holder) WaitUntilValid(ctx context.Context) error {
	callTime := clock.GetUptime()
	if !h.isValidAt(callTime) {
		h.agent.waitCount.Add(1)
	}
	for {
		renewed := h.renewed.WatchNext()
		if h.isValidAt(callTime) {
			return nil
		}
		select {
		case <-renewed:
		case <-h.ctx.Done():
			return fmt.Errorf("lease of incarnation %d: %w", h.incarnation, metastore.ErrFenced)
		case <-ctx.Done():
			return fmt.Errorf("lease of incarnation %d has lapsed: %w", h.incarnation, ctx.Err())
		}
	}
}

// WatchFenced returns a channel that is closed when the lease ends for ever.
func (h *Holder) WatchFenced() <-chan struct{} { return h.ctx.Done() }

// SetSegments replaces the open segments whose replicas grant. Every state of the log that
// is stored, or may still be stored, must list each of them until the next call returns.
func (h *Holder) SetSegments(segments []*pb.OpenSegment) {
	h.agent.mutex.Lock()
	defer h.agent.mutex.Unlock()
	h.registered = segments
	h.updateSegments()
}

// SetRule takes the rule that the incarnation's stored record has from now on.
func (h *Holder) SetRule(rule pb.LeaseRule) {
	h.agent.mutex.Lock()
	defer h.agent.mutex.Unlock()
	h.rule = rule
	h.updateSegments()
}

// IsGranting reports whether the grants of all other replicas are unexpired.
func (h *Holder) IsGranting(replicas []*pb.SegmentReplica) bool {
	h.agent.mutex.Lock()
	defer h.agent.mutex.Unlock()
	now := clock.GetUptime()
	return !slices.ContainsFunc(replicas, func(replica *pb.SegmentReplica) bool {
		link := h.findReplica(replica.ProcessId)
		return replica.ProcessId != h.agent.config.ProcessID && (link == nil || link.expiry <= now)
	})
}

func (h *Holder) updateSegments() {
	if h.ctx.Err() != nil || h.rule != pb.LeaseRule_LEASE_RULE_LOG_REPLICAS {
		return
	}
	h.segments = make([][]*replicaLink, len(h.registered))
	for index, segment := range h.registered {
		for _, replica := range segment.Replicas {
			if replica.ProcessId != h.agent.config.ProcessID {
				h.segments[index] = append(h.segments[index], h.addReplica(replica))
			}
		}
	}
	now := clock.GetUptime()
	for _, link := range h.replicas {
		link.setReleased(!slices.ContainsFunc(h.segments, func(links []*replicaLink) bool { return slices.Contains(links, link) }), now)
	}
	h.renewLease(now)
}

// updateExpiry takes the later expiry of the two kinds of quorum.
func (h *Holder) updateExpiry() {
	if h.ctx.Err() != nil {
		return
	}
	h.replicaExpiry = never
	for _, links := range h.segments {
		segmentExpiry := links[0].expiry
		for _, link := range links {
			segmentExpiry = min(segmentExpiry, link.expiry)
		}
		h.replicaExpiry = max(h.replicaExpiry, segmentExpiry)
	}
	if expiry := int64(max(h.replicaExpiry, h.coordinatorExpiry)); h.expiry.Swap(expiry) < expiry {
		h.renewed.NotifyAll()
	}
}

// renewLease applies the grants that have arrived, and sends the heartbeats that are due.
func (h *Holder) renewLease(now time.Duration) {
	if h.HasEnded() {
		h.endLease()
		return
	}
	h.updateExpiry()
	if h.isValidAt(now) {
		h.lapsedCheckCount.Store(0)
	} else {
		h.lapsedCheckCount.Add(1)
	}
	h.replicas = slices.DeleteFunc(h.replicas, func(link *replicaLink) bool { return link.isFinished(now) })
	for _, link := range h.replicas {
		link.sendHeartbeats(now)
	}
	coordinatorLease := h.getCoordinatorLease(now)
	for index, coordinator := range h.agent.config.Coordinators.GetCoordinators() {
		if index == len(h.coordinators) {
			h.coordinators = append(h.coordinators, nil)
		}
		if link := h.coordinators[index]; link == nil || link.client.GetAddress() != coordinator.PeerAddress {
			h.coordinators[index] = newCoordinatorLink(h, coordinator.PeerAddress)
		}
		h.coordinators[index].sendDueHeartbeat(now, coordinatorLease)
	}
}

// getCoordinatorLease returns the lease to request from the coordinators, normally none. The
// holder needs one if no segment grants. It also requests one if it has lost enough replicas
// for a suspicion, which shows that only links have failed. A recovery must outwait that
// lease, so it grows with the replicas' silence.
func (h *Holder) getCoordinatorLease(now time.Duration) time.Duration {
	nextTick, expiry := now+tickInterval, h.replicaExpiry
	var accusers []*pb.Server
	rackCount, accusersExpiry := 1, never
	for _, link := range h.replicas {
		server := h.agent.config.Servers.GetServer(link.serverID)
		if server.GetRack() != h.agent.config.Servers.GetServer(h.replicas[0].serverID).GetRack() {
			rackCount = 2
		}
		if link.expiry != never && link.expiry < nextTick && server.GetLive() {
			accusers, accusersExpiry = append(accusers, server), max(accusersExpiry, link.expiry)
		}
	}
	if isSuspicion(accusers, rackCount) {
		expiry = min(expiry, accusersExpiry)
	}
	if expiry >= nextTick {
		return 0
	}
	return min(minCoordinatorLease+2*min(nextTick-expiry, maxCoordinatorLease), maxCoordinatorLease)
}

func (h *Holder) applyCoordinatorGrant(sendTime time.Duration, grant *pb.Grant) {
	if grant.LeaseNanoseconds == 0 {
		h.endLease()
		return
	}
	h.agent.config.Time.RecordReading(grant.Slot.GetIndex(), grant.Clock, sendTime)
	h.contactTime.Store(int64(raiseMajorityTime(h.slotContactTimes, grant.Slot, sendTime)))
	h.coordinatorExpiry = raiseMajorityTime(h.slotExpiries, grant.Slot, getExpiry(sendTime, time.Duration(grant.LeaseNanoseconds)))
	h.updateExpiry()
}

// raiseMajorityTime raises the time of slot, and returns the latest one that a majority has reached.
func raiseMajorityTime(times map[uint32]time.Duration, slot *pb.GrantorSlot, raised time.Duration) time.Duration {
	if previous, found := times[slot.GetIndex()]; !found || raised > previous {
		times[slot.GetIndex()] = raised
	}
	if index := len(times) - getMajority(slot); index >= 0 {
		return slices.Sorted(maps.Values(times))[index]
	}
	return never
}

// SurrenderLease ends the lease and tells the coordinators, so that recovery need not
// wait for its expiry.
func (h *Holder) SurrenderLease() {
	h.agent.mutex.Lock()
	h.endLease()
	h.agent.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), surrenderTimeout)
	defer cancel()
	config := &h.agent.config
	surrender := &pb.Heartbeat{Incarnation: h.incarnation, ProcessId: config.ProcessID, Surrender: true}
	if err := callCoordinators(ctx, h.agent.pool, config.Coordinators.GetAddresses(), surrender); err != nil {
		config.Logger.Debug("lease surrender failed", "error", err)
	}
}

// callCoordinators sends heartbeat to all addresses at once, and discards the replies.
func callCoordinators(ctx context.Context, pool *rpc.Pool, addresses []string, heartbeat *pb.Heartbeat) error {
	payload, errs := encodeMessage(heartbeat), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { _, errs[index] = pool.GetClient(address).Call(ctx, heartbeatMethod, payload) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// endLease requires Agent.mutex. It tells the replicas, because a stall that causes a
// takeover also lengthens the grants for which the seal would wait.
func (h *Holder) endLease() {
	h.expiry.Store(int64(never))
	h.cancel()
	for _, link := range h.replicas {
		link.sendDatagram(kindSurrender, heartbeat{incarnation: h.incarnation, replicaProcessID: link.processID})
	}
	if h.agent.holder == h {
		h.agent.holder = nil
	}
}
