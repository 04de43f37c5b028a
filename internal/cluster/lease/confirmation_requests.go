package lease

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// replicaConfirmation is the confirmer's state for one replica. confirmer.mutex guards it.
type replicaConfirmation struct {
	// coveredStamp is the last stamp before a message that the replica has answered with an unsealed log.
	coveredStamp time.Duration
	// requestStamp and sendTime are those of the latest request.
	requestStamp, sendTime time.Duration
	// hasFailed stays set until a request succeeds.
	isOutstanding, hasFailed bool
}

// sendConfirmationRequest sends a heartbeat that is older than all others and has no lease, so it changes no grant.
func (l *replicaLink) sendConfirmationRequest() {
	agent := l.lessee.agent
	server := agent.config.Servers.GetServer(l.serverID)
	if server == nil {
		go l.handleConfirmationReply(nil, errUnconfirmed)
		return
	}
	agent.pool.GetClient(server.PeerAddress).Send(rpc.MethodReplicaHeartbeat, l.confirmationRequest, l.handleConfirmationReply)
}

func (l *replicaLink) handleConfirmationReply(reply []byte, err error) {
	var grant pb.ReplicaGrant
	if err == nil {
		err = proto.Unmarshal(reply, &grant)
	}
	if grant.IsSealed {
		l.lessee.agent.mutex.Lock()
		l.lessee.endLease()
		l.lessee.agent.mutex.Unlock()
	}
	c, state := &l.lessee.confirmer, &l.confirmation
	c.mutex.Lock()
	now := clock.GetUptime()
	if state.isOutstanding, state.hasFailed = false, err != nil; err == nil {
		c.meanRoundTrip += (min(now-state.sendTime, c.getLateDelay()) - c.meanRoundTrip) / roundTripSampleCount
		state.coveredStamp = max(state.coveredStamp, state.requestStamp)
		c.countSegmentAnswers()
	}
	c.advanceAndUnlock(now)
}

// serveHeartbeat answers a confirmation request on its connection, and without Agent.mutex.
func (a *Agent) serveHeartbeat(call *rpc.Call) {
	request := &pb.ReplicaHeartbeat{}
	switch err := proto.Unmarshal(call.Payload, request); {
	case err != nil:
		call.ReplyError(rpc.Errorf(rpc.CodeInvalid, "decode a heartbeat: %w", err))
	case request.SendNanoseconds == int64(never) && request.ReplicaProcessId == a.config.ProcessID:
		call.Reply(encodeMessage(&pb.ReplicaGrant{IsSealed: a.grantor.sealed.Get(request.Incarnation)}))
	default:
		call.RunAsync(func(ctx context.Context, _ []byte) ([]byte, error) {
			grant, err := a.handleHeartbeat(ctx, request)
			return encodeMessage(grant), err
		})
	}
}

// sendCoordinatorHeartbeats sends the due ones before the next tick.
func (l *Lessee) sendCoordinatorHeartbeats() {
	l.agent.mutex.Lock()
	defer l.agent.mutex.Unlock()
	if l.HasEnded() {
		return
	}
	now := clock.GetUptime()
	for _, link := range l.coordinators {
		link.sendDueHeartbeat(now, l.getCoordinatorLease(now))
	}
}

// getLastStamp returns the stamp that a message covers if it is sent after this call, and
// whether a waiter needs that from the coordinators.
func (c *confirmer) getLastStamp() (stamp time.Duration, needsCoordinators bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastStamp, c.needsCoordinators && len(c.waiters) > 0 && c.confirmedStamp < c.lastStamp
}

func (c *confirmer) recordCoordinatorGrant(slot *pb.GrantorSlot, coveredStamp time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedStamp = max(c.confirmedStamp, raiseMajorityTime(c.slotStamps, slot, coveredStamp))
	c.startAnswering()
}
