package lease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	slotClaimPrefix = "lease-slot/"
	refreshInterval = 500 * time.Millisecond
	// minRefreshInterval batches the reads when many servers register at once.
	minRefreshInterval = 5 * time.Millisecond
	// maxDeferredHeartbeatCount bounds memory while the metastore is unavailable.
	maxDeferredHeartbeatCount = 1 << 14
)

// deferredHeartbeat is of an incarnation that was not on the allow-list. The first
// refresh that begins after its arrival answers it.
type deferredHeartbeat struct {
	heartbeat *pb.Heartbeat
	responder rpc.Responder
}

// followMetastore claims the slot and refreshes the allow-list, until ctx ends
// or another process claims the slot.
func (g *Grantor) followMetastore(ctx context.Context) error {
	if err := g.claimSlot(ctx); err != nil {
		return err
	}
	var previousDuration time.Duration
	for {
		startTime := time.Now()
		if err := g.refreshAllowList(ctx); err != nil {
			return err
		}
		// Reading takes at most a quarter of the time, however many ask for it. A single
		// slow read means an election rather than load, and a new server may be waiting.
		duration := time.Since(startTime)
		clock.Sleep(ctx, min(max(minRefreshInterval, 3*min(duration, previousDuration)), refreshInterval))
		previousDuration = duration
		if !clock.WaitForSignal(ctx, g.refreshRequests, refreshInterval) {
			return ctx.Err()
		}
	}
}

// readClaim returns an empty claim at revision zero if the slot has none.
func (g *Grantor) readClaim(ctx context.Context) (*pb.SlotClaim, int64, error) {
	claim := &pb.SlotClaim{}
	entry, err := metastore.GetEntry(ctx, g.config.Metastore, g.getClaimKey())
	if err == nil && entry.Revision != 0 {
		err = metastore.DecodeValue(entry, claim)
	}
	return claim, entry.GetRevision(), err
}

func (g *Grantor) writeClaim(ctx context.Context, claim *pb.SlotClaim, revision int64) error {
	_, err := metastore.CommitTxn(ctx, g.config.Metastore, &metastore.Txn{
		Conditions: []*metastore.Condition{metastore.RequireRevision(g.getClaimKey(), revision)},
		Puts:       []*metastore.Entry{metastore.NewPut(g.getClaimKey(), claim)},
	})
	return err
}

func (g *Grantor) getClaimKey() string {
	return metastore.FormatKey(slotClaimPrefix, uint64(g.config.Slot))
}

// claimSlot stores this process as the slot's grantor and sets inheritedExpiry.
// A predecessor on this machine is dead, but one elsewhere may go on granting
// for membershipTimeout.
func (g *Grantor) claimSlot(ctx context.Context) error {
	self := g.config.Coordinator
	var inheritedDuration time.Duration
	for {
		claim, revision, err := g.readClaim(ctx)
		if err != nil {
			return err
		}
		if claim.ProcessId == g.processID {
			break
		}
		if err := g.waitForOccupancy(ctx); err != nil {
			return err
		}
		if revision != 0 {
			inheritedDuration = maxCoordinatorLease
			if claim.IsReplacement || claim.PeerAddress != self.PeerAddress || claim.MachineId != self.MachineId {
				claim.IsReplacement = true
				inheritedDuration += membershipTimeout + membershipTimeout*driftMarginPercent/100
			}
		}
		claim.ProcessId, claim.PeerAddress, claim.MachineId = g.processID, self.PeerAddress, self.MachineId
		if err := g.writeClaim(ctx, claim, revision); err != nil {
			return err
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inheritedExpiry = time.Now().Add(inheritedDuration)
	return nil
}

// waitForOccupancy keeps a replaced coordinator from taking its slot back.
func (g *Grantor) waitForOccupancy(ctx context.Context) error {
	for {
		coordinators, err := metastore.NewStore(g.config.Metastore).GetCoordinators(ctx)
		switch {
		case errors.Is(err, metastore.ErrNotFound):
			return nil
		case err != nil:
			return err
		case len(coordinators) != g.config.SlotCount:
			return fmt.Errorf("slotCount=%d, but the cluster has %d coordinators", g.config.SlotCount, len(coordinators))
		case coordinators[g.config.Slot].PeerAddress == g.config.Coordinator.PeerAddress:
			return nil
		}
		clock.Sleep(ctx, refreshInterval)
	}
}

func (g *Grantor) refreshAllowList(ctx context.Context) error {
	g.mutex.Lock()
	heartbeats, startTime, startUptime := g.deferred, time.Now(), clock.GetUptime()
	g.deferred = nil
	g.mutex.Unlock()

	servers, err := metastore.NewStore(g.config.Metastore).ListLive(ctx)
	if err != nil {
		return err
	}
	claim, revision, err := g.readClaim(ctx)
	if err != nil {
		return err
	}
	if claim.ProcessId != g.processID {
		return fmt.Errorf("a process at %s claimed the slot", claim.PeerAddress)
	}
	g.applyRefresh(heartbeats, startTime, startUptime, servers)
	if claim.IsReplacement && time.Now().After(g.inheritedExpiry) {
		claim.IsReplacement = false
		return g.writeClaim(ctx, claim, revision)
	}
	return nil
}

func (g *Grantor) applyRefresh(heartbeats []deferredHeartbeat, startTime time.Time, startUptime time.Duration, servers []*pb.Server) {
	g.mutex.Lock()
	isFirst, live := g.refreshTime.IsZero(), map[uint64]bool{}
	g.refreshTime, g.refreshUptime, g.liveCountByRack = startTime, startUptime, map[string]int{}
	for _, server := range servers {
		live[server.Incarnation] = true
		g.liveCountByRack[server.Rack]++
		if g.grantees[server.Incarnation] == nil {
			// An incarnation that is older than this process may be serving without the coordinators.
			g.grantees[server.Incarnation] = &coordinatorGrantee{record: server, hasReplicaLease: isFirst}
		}
	}
	for incarnation, grantee := range g.grantees {
		if !live[incarnation] {
			grantee.isFenced = true
			if startTime.After(grantee.expiry) {
				delete(g.grantees, incarnation)
			}
		}
	}
	replies, errs := make([]*pb.Grant, len(heartbeats)), make([]error, len(heartbeats))
	for index, deferred := range heartbeats {
		replies[index] = &pb.Grant{Slot: g.slot}
		if live[deferred.heartbeat.Incarnation] {
			replies[index], errs[index] = g.answerHeartbeat(deferred.heartbeat)
		}
	}
	g.mutex.Unlock()

	for index, deferred := range heartbeats {
		if errs[index] != nil {
			deferred.responder.ReplyError(errs[index])
		} else {
			deferred.responder.Reply(encodeMessage(replies[index]))
		}
	}
}
