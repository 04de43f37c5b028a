package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// heartbeatsPerLease lets a coordinator's lease outlast two retransmissions.
	heartbeatsPerLease    = 6
	maxReconnectDoublings = 2
	// unansweredIntervalFactor lengthens the heartbeat interval while a reply is missing.
	unansweredIntervalFactor = 3
	// maxRoundTripIncrease applies to each reply, so that the late ones after a cut are not taken for a long link.
	maxRoundTripIncrease = 20 * time.Millisecond
)

// coordinatorLink is a lessee's connection to one coordinator. Its heartbeats carry this
// server's accusations, and their replies cluster time. Agent.mutex guards it.
type coordinatorLink struct {
	lessee *Lessee
	client *rpc.Client

	isOutstanding bool
	// callTime is that of the latest heartbeat, waitStart that of the first since a reply,
	// and answeredTime that of the latest with a grant.
	callTime, waitStart, answeredTime time.Duration
	// failureTime is when a heartbeat last failed, or was answered late.
	failureTime time.Duration
	// roundTrip follows the quickest recent replies. One is late if it exceeds that by the silence timeout.
	roundTrip time.Duration
	// reconnectCount counts the reconnections since the last reply.
	reconnectCount int
	// accused, lease and the confirmer's coveredStamp are those of the latest heartbeat.
	accused             []uint64
	lease, coveredStamp time.Duration
}

func newCoordinatorLink(lessee *Lessee, address string) *coordinatorLink {
	return &coordinatorLink{lessee: lessee, client: lessee.agent.pool.GetClient(address), callTime: never, answeredTime: never, failureTime: never}
}

// sendDueHeartbeat slows down while a heartbeat is outstanding, so that an overloaded
// coordinator receives fewer of them. It does not stop, because an overloaded lessee
// may only be late to read the reply.
func (l *coordinatorLink) sendDueHeartbeat(now, lease time.Duration) {
	agent, interval := l.lessee.agent, lease/heartbeatsPerLease
	if lease == 0 {
		interval = slowHeartbeatInterval
		if !agent.config.Time.HasTime() {
			interval = retryDelay
		}
	} else if l.lease == 0 {
		interval = 0 // The latest heartbeat obtains no grant.
	}
	switch elapsed := now - l.callTime + tickInterval/2; {
	case !l.isOutstanding:
		lastStamp, isAwaited := l.lessee.confirmer.getLastStamp()
		isAwaited = isAwaited && (l.answeredTime == l.callTime && l.coveredStamp < lastStamp || now-l.callTime >= tickInterval)
		if elapsed >= interval || isAwaited || now-l.failureTime >= retryDelay && !slices.Equal(l.accused, agent.grantor.accused) {
			l.waitStart = now
			l.sendHeartbeat(now, lease)
		}
	case now-l.waitStart >= maxSilenceTimeout<<min(l.reconnectCount, maxReconnectDoublings):
		// A new connection recovers sooner than the retransmissions of a silent
		// one. The timeout doubles, because each handshake costs the coordinator.
		l.reconnectCount, l.waitStart = l.reconnectCount+1, now
		l.client.Disconnect()
	case elapsed >= unansweredIntervalFactor*interval:
		l.sendHeartbeat(now, lease)
	}
}

func (l *coordinatorLink) sendHeartbeat(now, lease time.Duration) {
	agent := l.lessee.agent
	// A new accusation follows a prompt reply. Otherwise servers that are cut off together
	// would accuse all others when the cut ends, before their datagrams arrive again.
	isConnected := now-l.answeredTime < l.roundTrip+agent.timeout.duration && now-l.failureTime >= retryDelay
	l.accused = slices.DeleteFunc(slices.Clone(agent.grantor.accused), func(incarnation uint64) bool {
		return !isConnected && !slices.Contains(l.accused, incarnation)
	})
	l.callTime, l.isOutstanding, l.lease = now, true, lease
	coveredStamp, _ := l.lessee.confirmer.getLastStamp()
	l.coveredStamp = coveredStamp
	l.client.Send(heartbeatMethod, encodeMessage(&pb.Heartbeat{
		Incarnation: l.lessee.incarnation, ProcessId: agent.config.ProcessID, LeaseNanoseconds: new(int64(lease)), AccusedIncarnations: l.accused,
		WallMicroseconds: agent.config.Time.GetWallTime(),
	}), func(reply []byte, err error) { l.handleReply(now, coveredStamp, reply, err) })
}

func (l *coordinatorLink) handleReply(sendTime, coveredStamp time.Duration, reply []byte, err error) {
	l.lessee.agent.mutex.Lock()
	defer l.lessee.agent.mutex.Unlock()
	if rpc.GetFailure(err) == rpc.FailureNone {
		l.reconnectCount = 0
	}
	now, grant := clock.GetUptime(), &pb.Grant{}
	if err == nil {
		err = proto.Unmarshal(reply, grant)
	}
	l.isOutstanding = false
	if err != nil || now-sendTime >= l.roundTrip+l.lessee.agent.timeout.duration {
		l.failureTime = now
	}
	if err != nil {
		return
	}
	l.answeredTime, l.roundTrip = sendTime, min(now-sendTime, l.roundTrip+maxRoundTripIncrease)
	l.lessee.applyCoordinatorGrant(sendTime, coveredStamp, grant)
	if !l.lessee.HasEnded() {
		l.sendDueHeartbeat(now, l.lessee.getCoordinatorLease(now))
	}
}
