package lease

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// replicaLink is a lessee's state for one process that stores its log. It sends
// datagrams, and also uses the connection when a grant is half over: at first, after a stall,
// and where datagrams do not pass. Agent.mutex guards it.
type replicaLink struct {
	lessee              *Lessee
	serverID, processID uint64
	// codec and address are set by the first grant, which arrives on the connection.
	codec   *datagramCodec
	address netip.AddrPort

	expiry time.Duration
	// grantTime is the send time of the latest heartbeat that was answered.
	grantTime time.Duration
	// datagramTime is the same for datagrams alone.
	datagramTime time.Duration
	// grantedTimeout is the timeout that the replica is known to have received.
	grantedTimeout time.Duration
	// sendTime is that of the latest datagram.
	sendTime time.Duration
	// callTime is when a heartbeat on the connection is due.
	callTime  time.Duration
	isCalling bool
	// releaseTime is when the replica left the last segment, or never. The lessee then tells
	// it to expect no more heartbeats.
	releaseTime time.Duration
	// confirmationRequest is constant.
	confirmationRequest []byte
	confirmation        replicaConfirmation
}

func (l *Lessee) findReplica(processID uint64) *replicaLink {
	for _, link := range l.replicas {
		if link.processID == processID {
			return link
		}
	}
	return nil
}

func (l *Lessee) addReplica(replica *pb.SegmentReplica) *replicaLink {
	link := l.findReplica(replica.ProcessId)
	if link == nil {
		link = &replicaLink{
			lessee: l, serverID: replica.ServerId, processID: replica.ProcessId,
			sendTime: never, grantTime: never, datagramTime: never, expiry: never, callTime: never, releaseTime: never,
			confirmationRequest: encodeMessage(&pb.ReplicaHeartbeat{Incarnation: l.incarnation, ReplicaProcessId: replica.ProcessId, SendNanoseconds: int64(never)}),
			confirmation:        replicaConfirmation{coveredStamp: never},
		}
		l.replicas = append(l.replicas, link)
	}
	return link
}

func (l *replicaLink) isReleased() bool { return l.releaseTime != never }

func (l *replicaLink) setReleased(isReleased bool, now time.Duration) {
	if !isReleased {
		l.releaseTime = never
	} else if !l.isReleased() {
		l.releaseTime = now
	}
}

// isFinished reports whether the replica has acknowledged its release, has forgotten the lessee, or has ended.
func (l *replicaLink) isFinished(now time.Duration) bool {
	return l.isReleased() && (l.grantTime > l.releaseTime || now-l.releaseTime > 2*granteeLifetime ||
		l.lessee.agent.config.Servers.GetServer(l.serverID).GetProcessId() != l.processID)
}

func (l *replicaLink) sendHeartbeats(now time.Duration) {
	agent := l.lessee.agent
	request := heartbeat{incarnation: l.lessee.incarnation, replicaProcessID: l.processID, sendTime: now}
	if !l.isReleased() {
		request.lease, request.timeout = agent.timeout.getLease(), agent.timeout.getAnnouncedTimeout()
	}
	interval := getHeartbeatInterval(min(request.timeout, agent.timeout.duration, l.grantedTimeout))
	if l.address.IsValid() && (interval == tickInterval || now-l.sendTime+tickInterval/2 >= interval) {
		l.sendTime = now
		l.sendDatagram(kindHeartbeat, request)
	}
	if now >= l.callTime && !l.isCalling {
		l.startCall(request)
	}
}

func (l *replicaLink) sendDatagram(kind byte, content heartbeat) {
	if l.address.IsValid() {
		l.lessee.agent.config.Socket.SendDatagram(l.codec.encodeDatagram(kind, content), l.address)
	}
}

func (l *replicaLink) startCall(request heartbeat) {
	agent := l.lessee.agent
	server := agent.config.Servers.GetServer(l.serverID)
	if server == nil || l.isReleased() && !server.Live {
		return
	}
	if !l.isReleased() && request.sendTime-l.datagramTime > maxReplicaLease {
		request.timeout = maxSilenceTimeout // Without datagrams, the next heartbeat may wait for a retransmission.
	}
	l.isCalling = true
	needsAddress := !l.address.IsValid() && agent.config.Socket != nil
	agent.goroutines.Go(func() {
		grant, err := replicaHeartbeatProcedure.Call(l.lessee.ctx, agent.pool.GetClient(server.PeerAddress), &pb.ReplicaHeartbeat{
			Incarnation: request.incarnation, ReplicaProcessId: request.replicaProcessID,
			SendNanoseconds: int64(request.sendTime), LeaseNanoseconds: int64(request.lease), TimeoutNanoseconds: int64(request.timeout),
		})
		var address netip.AddrPort
		if err == nil && needsAddress {
			address, _ = agent.config.Socket.ResolveAddress(l.lessee.ctx, server.PeerAddress) // The next call tries again.
		}
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		l.isCalling = false
		switch {
		case err != nil:
			l.callTime = max(l.callTime, request.sendTime+retryDelay)
		case grant.IsSealed:
			l.lessee.endLease()
		default:
			if l.codec == nil || !bytes.Equal(l.codec.key, grant.DatagramKey) {
				l.codec = newDatagramCodec(grant.DatagramKey)
			}
			if needsAddress {
				l.address = address
			}
			l.applyGrant(request)
			l.lessee.updateExpiry()
		}
	})
}

// handleDatagram counts a grant from the send time inside it, so a replay extends nothing.
// The key is that of one incarnation and one process, so an authentic grant is for this link.
func (l *Lessee) handleDatagram(datagram []byte, granted heartbeat) {
	if link := l.findReplica(granted.replicaProcessID); link != nil && link.codec != nil && link.codec.isAuthentic(datagram) {
		link.datagramTime = max(link.datagramTime, granted.sendTime)
		link.applyGrant(granted)
	}
}

func (l *replicaLink) applyGrant(granted heartbeat) {
	l.expiry = max(l.expiry, getExpiry(granted.sendTime, granted.lease))
	if granted.sendTime > l.grantTime {
		l.grantTime, l.callTime, l.grantedTimeout = granted.sendTime, granted.sendTime+granted.lease/2, granted.timeout
		l.lessee.agent.timeout.recordGrant(granted.sendTime)
	}
}
