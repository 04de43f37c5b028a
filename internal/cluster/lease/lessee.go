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
	// surrenderTimeout bounds a lessee's wait for the coordinators to receive its surrender.
	surrenderTimeout = 300 * time.Millisecond
	// maxRenewalTickCount covers a renewal by datagrams, which each side reads once a tick.
	maxRenewalTickCount = 3
)

// Lessee renews the lease of one registered incarnation. A lapsed lease becomes
// valid again with the next grants; an ended one never does. Its times are uptimes.
type Lessee struct {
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
	confirmer        confirmer

	// Agent.mutex guards the fields below, and the writes of those above.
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

// StartLessee starts to send heartbeats for incarnation, whose stored record has the rule
// LEASE_RULE_LOG_REPLICAS. The previous lessee must have ended.
func (a *Agent) StartLessee(incarnation uint64) *Lessee {
	a.config.Shared.setLessee(incarnation, a.config.ProcessID)
	l := &Lessee{
		agent: a, incarnation: incarnation, replicaExpiry: never, coordinatorExpiry: never,
		slotExpiries: map[uint32]time.Duration{}, slotContactTimes: map[uint32]time.Duration{},
	}
	l.confirmer = confirmer{lessee: l, lastStamp: never, confirmedStamp: never, slotStamps: map[uint32]time.Duration{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.expiry.Store(int64(never))
	l.contactTime.Store(int64(never))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lessee = l
	a.timeout.recordNewIncarnation(clock.GetUptime())
	l.renewLease(clock.GetUptime())
	return l
}

// IsValid reports whether the incarnation may serve at this instant.
func (l *Lessee) IsValid() bool { return l.isValidAt(clock.GetUptime()) }

// HasLapsed reports a lapse that outlasts retryDelay, for which it waits. A shorter one is no failure.
func (l *Lessee) HasLapsed() bool {
	ctx, cancel := context.WithTimeout(context.Background(), retryDelay)
	defer cancel()
	return l.WaitUntilValid(ctx) != nil
}

// IsRenewalOverdue reports a lapse that has outlasted a round trip. The one after a stall
// of this process is not.
func (l *Lessee) IsRenewalOverdue() bool {
	return !l.IsValid() && (l.lapsedCheckCount.Load() > maxRenewalTickCount || l.HasEnded())
}

func (l *Lessee) isValidAt(uptime time.Duration) bool {
	return int64(uptime) < l.expiry.Load() && !l.agent.config.Shared.isRevoked(l.incarnation)
}

// HasEnded reports whether the lease is fenced, revoked or surrendered.
func (l *Lessee) HasEnded() bool {
	return l.ctx.Err() != nil || l.agent.config.Shared.isRevoked(l.incarnation)
}

// HasCoordinatorContact reports whether a majority of the coordinators has answered recently.
func (l *Lessee) HasCoordinatorContact() bool {
	return clock.GetUptime()-time.Duration(l.contactTime.Load()) < maxSilenceTimeout
}

// GetRemainingTime returns the time until the lease lapses, unless it is renewed.
func (l *Lessee) GetRemainingTime() time.Duration {
	return max(time.Duration(l.expiry.Load())-clock.GetUptime(), 0)
}

// WaitUntilValid returns nil once it is certain that no other owner existed when it was
// called. Grants that were requested since then suffice, even if they arrive expired, so a
// request that arrived earlier may be answered. It returns metastore.ErrFenced once the
// lease has ended.
func (l *Lessee) WaitUntilValid(ctx context.Context) error {
	callTime := clock.GetUptime()
	if !l.isValidAt(callTime) {
		l.agent.waitCount.Add(1)
	}
	for {
		renewed := l.renewed.WatchNext()
		if l.isValidAt(callTime) {
			return nil
		}
		select {
		case <-renewed:
		case <-l.ctx.Done():
			return fmt.Errorf("lease of incarnation %d: %w", l.incarnation, metastore.ErrFenced)
		case <-ctx.Done():
			return fmt.Errorf("lease of incarnation %d has lapsed: %w", l.incarnation, ctx.Err())
		}
	}
}

// WatchEnd returns a channel that is closed when the lease ends for ever.
func (l *Lessee) WatchEnd() <-chan struct{} { return l.ctx.Done() }

// SetSegments replaces the open segments whose replicas grant. Every state of the log that
// is stored, or may still be stored, must list each of them until the next call returns.
func (l *Lessee) SetSegments(segments []*pb.OpenSegment) {
	l.agent.mutex.Lock()
	defer l.agent.mutex.Unlock()
	l.registered = segments
	l.updateSegments()
}

// IsGranting reports whether the grants of all other replicas are unexpired.
func (l *Lessee) IsGranting(replicas []*pb.SegmentReplica) bool {
	l.agent.mutex.Lock()
	defer l.agent.mutex.Unlock()
	now := clock.GetUptime()
	return !slices.ContainsFunc(replicas, func(replica *pb.SegmentReplica) bool {
		link := l.findReplica(replica.ProcessId)
		return replica.ProcessId != l.agent.config.ProcessID && (link == nil || link.expiry <= now)
	})
}

func (l *Lessee) updateSegments() {
	if l.ctx.Err() != nil {
		return
	}
	l.segments = make([][]*replicaLink, len(l.registered))
	for index, segment := range l.registered {
		for _, replica := range segment.Replicas {
			if replica.ProcessId != l.agent.config.ProcessID {
				l.segments[index] = append(l.segments[index], l.addReplica(replica))
			}
		}
	}
	now := clock.GetUptime()
	for _, link := range l.replicas {
		link.setReleased(!slices.ContainsFunc(l.segments, func(links []*replicaLink) bool { return slices.Contains(links, link) }), now)
	}
	l.renewLease(now)
}

// updateExpiry takes the later expiry of the two kinds of quorum.
func (l *Lessee) updateExpiry() {
	if l.ctx.Err() != nil {
		return
	}
	l.confirmer.recordReplicaGrants()
	l.replicaExpiry = never
	for _, links := range l.segments {
		segmentExpiry := links[0].expiry
		for _, link := range links {
			segmentExpiry = min(segmentExpiry, link.expiry)
		}
		l.replicaExpiry = max(l.replicaExpiry, segmentExpiry)
	}
	if expiry := int64(max(l.replicaExpiry, l.coordinatorExpiry)); l.expiry.Swap(expiry) < expiry {
		l.renewed.NotifyAll()
	}
}

// renewLease applies the grants that have arrived, and sends the heartbeats that are due.
func (l *Lessee) renewLease(now time.Duration) {
	if l.HasEnded() {
		l.endLease()
		return
	}
	l.updateExpiry()
	if l.isValidAt(now) {
		l.lapsedCheckCount.Store(0)
	} else {
		l.lapsedCheckCount.Add(1)
	}
	l.replicas = slices.DeleteFunc(l.replicas, func(link *replicaLink) bool { return link.isFinished(now) })
	for _, link := range l.replicas {
		link.sendHeartbeats(now)
	}
	coordinatorLease := l.getCoordinatorLease(now)
	for index, coordinator := range l.agent.config.Coordinators.GetCoordinators() {
		if index == len(l.coordinators) {
			l.coordinators = append(l.coordinators, nil)
		}
		if link := l.coordinators[index]; link == nil || link.client.GetAddress() != coordinator.PeerAddress {
			l.coordinators[index] = newCoordinatorLink(l, coordinator.PeerAddress)
		}
		l.coordinators[index].sendDueHeartbeat(now, coordinatorLease)
	}
}

// getCoordinatorLease returns the lease to request from the coordinators, normally none. The
// lessee needs one if no segment grants. It also requests one if it has lost enough replicas
// for a suspicion, which shows that only links have failed. A recovery must outwait that
// lease, so it grows with the replicas' silence.
func (l *Lessee) getCoordinatorLease(now time.Duration) time.Duration {
	nextTick, expiry := now+tickInterval, l.replicaExpiry
	var accusers []*pb.Server
	rackCount, accusersExpiry := 1, never
	for _, link := range l.replicas {
		server := l.agent.config.Servers.GetServer(link.serverID)
		if server.GetRack() != l.agent.config.Servers.GetServer(l.replicas[0].serverID).GetRack() {
			rackCount = 2
		}
		if link.expiry != never && link.expiry < nextTick && server.GetLive() {
			accusers, accusersExpiry = append(accusers, server), max(accusersExpiry, link.expiry)
		}
	}
	if isAccusationQuorum(accusers, rackCount) {
		expiry = min(expiry, accusersExpiry)
	}
	if expiry >= nextTick {
		return 0
	}
	return min(minCoordinatorLease+2*min(nextTick-expiry, maxCoordinatorLease), maxCoordinatorLease)
}

func (l *Lessee) applyCoordinatorGrant(sendTime, coveredStamp time.Duration, grant *pb.Grant) {
	if grant.LeaseNanoseconds == 0 {
		l.endLease()
		return
	}
	l.agent.config.Time.RecordReading(grant.Slot.GetIndex(), grant.Clock, sendTime)
	l.contactTime.Store(int64(raiseMajorityTime(l.slotContactTimes, grant.Slot, sendTime)))
	l.confirmer.recordCoordinatorGrant(grant.Slot, coveredStamp)
	l.coordinatorExpiry = raiseMajorityTime(l.slotExpiries, grant.Slot, getExpiry(sendTime, time.Duration(grant.LeaseNanoseconds)))
	l.updateExpiry()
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
func (l *Lessee) SurrenderLease() {
	l.agent.mutex.Lock()
	l.endLease()
	l.agent.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), surrenderTimeout)
	defer cancel()
	config := &l.agent.config
	surrender := &pb.Heartbeat{Incarnation: l.incarnation, ProcessId: config.ProcessID, Surrender: true}
	if err := callCoordinators(ctx, l.agent.pool, config.Coordinators.GetAddresses(), surrender); err != nil {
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
func (l *Lessee) endLease() {
	l.expiry.Store(int64(never))
	l.cancel()
	for _, link := range l.replicas {
		link.sendDatagram(kindSurrender, heartbeat{incarnation: l.incarnation, replicaProcessID: link.processID})
	}
	if l.agent.lessee == l {
		l.agent.lessee = nil
	}
}
