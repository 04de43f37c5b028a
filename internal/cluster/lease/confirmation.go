package lease

import (
	"context"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// confirmations is a lessee's state for WaitUntilConfirmed, whose calls it numbers from 1. A message to a grantor
// covers the calls before it was sent, so no clock is involved. Agent.mutex guards it.
type confirmations struct {
	callCount, confirmedCount int64
	// tickCallCount is callCount at the last tick, and overdueCount at the tick before.
	tickCallCount, overdueCount int64
	// slotCounts has the calls that each coordinator has covered.
	slotCounts map[uint32]int64
	raised     syncutil.Broadcast
}

// WaitUntilConfirmed is WaitUntilValid that trusts no clock: it returns nil once a quorum has answered
// a message that was sent after the call. Concurrent calls share messages.
func (l *Lessee) WaitUntilConfirmed(ctx context.Context) error {
	state := &l.confirmations
	l.agent.mutex.Lock()
	state.callCount++
	l.requestConfirmations()
	for callNumber := state.callCount; state.confirmedCount < callNumber && !l.HasEnded() && ctx.Err() == nil; l.agent.mutex.Lock() {
		raised := state.raised.WatchNext()
		l.agent.mutex.Unlock()
		select {
		case <-raised:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	l.agent.mutex.Unlock()
	switch {
	case l.HasEnded():
		return fmt.Errorf("lease of incarnation %d: %w", l.incarnation, metastore.ErrFenced)
	case ctx.Err() != nil:
		return fmt.Errorf("lease of incarnation %d is unconfirmed: %w", l.incarnation, ctx.Err())
	}
	return nil
}

// requestConfirmations asks each replica without an outstanding request whether the log is sealed.
func (l *Lessee) requestConfirmations() {
	for _, link := range l.replicas {
		if l.confirmations.isPending() && link.confirmedCount < l.confirmations.callCount && !link.isConfirming && !link.isReleased() {
			link.requestConfirmation()
		}
	}
}

// requestConfirmation sends a heartbeat that is older than all others and has no lease, so it changes no grant.
func (l *replicaLink) requestConfirmation() {
	agent, callCount := l.lessee.agent, l.lessee.confirmations.callCount
	server := agent.config.Servers.GetServer(l.serverID)
	if server == nil {
		return
	}
	l.isConfirming = true
	request := &pb.ReplicaHeartbeat{Incarnation: l.lessee.incarnation, ReplicaProcessId: l.processID, SendNanoseconds: int64(never)}
	agent.pool.GetClient(server.PeerAddress).Send(rpc.MethodReplicaHeartbeat, encodeMessage(request), func(reply []byte, err error) {
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		var grant pb.ReplicaGrant
		switch {
		case err != nil || proto.Unmarshal(reply, &grant) != nil:
			l.hasConfirmationFailed = true
		case grant.IsSealed:
			l.lessee.endLease()
		default:
			l.isConfirming, l.confirmedCount = false, callCount
			l.lessee.countSegmentConfirmations()
			l.lessee.requestConfirmations()
		}
	})
}

func (l *Lessee) countSegmentConfirmations() {
	for _, links := range l.segments {
		count := int64(math.MaxInt64)
		for _, link := range links {
			count = min(count, link.confirmedCount)
		}
		l.confirmations.raiseConfirmedCount(min(count, l.confirmations.callCount))
	}
}

// repeatConfirmations runs once a tick, which paces the requests to a replica that fails them.
func (l *Lessee) repeatConfirmations() {
	state := &l.confirmations
	state.overdueCount, state.tickCallCount = state.tickCallCount, state.callCount
	for _, link := range l.replicas {
		if link.hasConfirmationFailed {
			link.hasConfirmationFailed, link.isConfirming = false, false
		}
	}
	l.requestConfirmations()
}

func (c *confirmations) raiseConfirmedCount(count int64) {
	if count > c.confirmedCount {
		c.confirmedCount = count
		c.raised.NotifyAll()
	}
}

func (c *confirmations) isPending() bool { return c.confirmedCount < c.callCount }

// isOverdue reports whether no segment has confirmed a call within a tick. The coordinators are then asked too.
func (c *confirmations) isOverdue() bool { return c.confirmedCount < c.overdueCount }
