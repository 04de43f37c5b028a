package lease

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// granteeLifetime is the silence after which a replica drops its state for a lessee.
const granteeLifetime = time.Minute

// replicaGrantor grants to any incarnation whose log is not sealed here, and accuses those
// that fall silent. It needs neither a disk nor the metastore. Agent.mutex guards it.
type replicaGrantor struct {
	grantees map[uint64]*replicaGrantee
	// sealed is also read without Agent.mutex.
	sealed *syncutil.Map[uint64, bool]
	// inheritedExpiry bounds the grants of the server's previous process.
	inheritedExpiry time.Time
	// accused is sorted.
	accused     []uint64
	surrendered syncutil.Broadcast
}

// replicaGrantee is a replica's state for one incarnation.
type replicaGrantee struct {
	codec *datagramCodec
	// expiry is the end of the last grant.
	expiry time.Time
	// sendTime and timeout are those of the latest heartbeat.
	sendTime, timeout time.Duration
	// silence grows by ticks, so a stall of this process adds nothing.
	silence time.Duration
	// receiveTime is the uptime at the latest heartbeat.
	receiveTime time.Duration
}

func newReplicaGrantor() replicaGrantor {
	return replicaGrantor{grantees: map[uint64]*replicaGrantee{}, sealed: &syncutil.Map[uint64, bool]{}, inheritedExpiry: time.Now().Add(maxReplicaLease)}
}

// handleHeartbeat answers a heartbeat on a connection.
func (a *Agent) handleHeartbeat(_ context.Context, request *pb.ReplicaHeartbeat) (*pb.ReplicaGrant, error) {
	if request.ReplicaProcessId != a.config.ProcessID {
		return nil, rpc.Errorf(rpc.CodeWrongServer, "grant to incarnation %d: processID=%x, expected %x",
			request.Incarnation, request.ReplicaProcessId, a.config.ProcessID)
	}
	decoded := heartbeat{
		incarnation: request.Incarnation, sendTime: time.Duration(request.SendNanoseconds),
		lease: time.Duration(request.LeaseNanoseconds), timeout: time.Duration(request.TimeoutNanoseconds),
	}
	if decoded.lease > maxReplicaLease {
		return nil, rpc.Errorf(rpc.CodeInvalid, "grant to incarnation %d: lease=%v, expected at most %v", request.Incarnation, decoded.lease, maxReplicaLease)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	grantee := a.grantor.grantees[request.Incarnation]
	if grantee == nil {
		grantee = &replicaGrantee{codec: newDatagramCodec([]byte(rand.Text())), sendTime: never}
		a.grantor.grantees[request.Incarnation] = grantee
	}
	return &pb.ReplicaGrant{IsSealed: !a.grantor.grantLease(grantee, decoded), DatagramKey: grantee.codec.key}, nil
}

// answerDatagram returns nil for a heartbeat that is forged, replayed or gets no grant.
func (g *replicaGrantor) answerDatagram(datagram []byte, decoded heartbeat) []byte {
	grantee := g.grantees[decoded.incarnation]
	if grantee == nil || decoded.sendTime <= grantee.sendTime || decoded.lease > maxReplicaLease ||
		!grantee.codec.isAuthentic(datagram) || !g.grantLease(grantee, decoded) {
		return nil
	}
	return grantee.codec.encodeDatagram(kindGrant, decoded)
}

// handleSurrender ends the grants to a lessee whose lease has ended for ever, so a replay is harmless.
func (g *replicaGrantor) handleSurrender(datagram []byte, decoded heartbeat) {
	if grantee := g.grantees[decoded.incarnation]; grantee != nil && grantee.codec.isAuthentic(datagram) {
		grantee.expiry = time.Time{}
		g.surrendered.NotifyAll()
	}
}

func (g *replicaGrantor) grantLease(grantee *replicaGrantee, request heartbeat) (isGranted bool) {
	grantee.receiveTime = clock.GetUptime()
	if g.sealed.Get(request.incarnation) {
		grantee.silence = 0
		return false
	}
	// An earlier grant may be longer.
	if expiry := time.Now().Add(request.lease); expiry.After(grantee.expiry) {
		grantee.expiry = expiry
	}
	if request.sendTime >= grantee.sendTime {
		grantee.sendTime, grantee.timeout, grantee.silence = request.sendTime, request.timeout, 0
	}
	return true
}

// SealLease ends this replica's grants to incarnation, which must be fenced or have
// surrendered. It returns nil when the lessee can count none of them.
func (a *Agent) SealLease(ctx context.Context, incarnation uint64, hasSurrendered bool) error {
	a.mutex.Lock()
	if a.lessee != nil && a.lessee.incarnation == incarnation {
		// The lessee needs no grant from its own replica.
		a.lessee.endLease()
	}
	defer a.mutex.Unlock()
	for ctx.Err() == nil {
		surrendered, delay := a.grantor.surrendered.WatchNext(), time.Until(a.grantor.sealGrants(incarnation, hasSurrendered))
		if delay <= 0 {
			break
		}
		a.mutex.Unlock()
		clock.WaitForSignal(ctx, surrendered, delay)
		a.mutex.Lock()
	}
	return ctx.Err()
}

// sealGrants returns when the last grant to incarnation ends.
func (g *replicaGrantor) sealGrants(incarnation uint64, hasSurrendered bool) (expiry time.Time) {
	g.sealed.Set(incarnation, true)
	if hasSurrendered {
		delete(g.grantees, incarnation)
		return time.Time{}
	}
	if grantee := g.grantees[incarnation]; grantee != nil && grantee.expiry.After(g.inheritedExpiry) {
		return grantee.expiry
	}
	return g.inheritedExpiry
}

func (g *replicaGrantor) addTick() {
	now := clock.GetUptime()
	for incarnation, grantee := range g.grantees {
		grantee.silence += tickInterval
		if now-grantee.receiveTime > granteeLifetime {
			delete(g.grantees, incarnation)
		}
	}
}

// updateAccused takes this server's own timeout, which rises while it stalls or receives nothing.
func (g *replicaGrantor) updateAccused(ownTimeout time.Duration) {
	g.accused = g.accused[:0]
	for incarnation, grantee := range g.grantees {
		// The tolerance keeps a timeout that decays towards a whole tick from costing another.
		if grantee.timeout > 0 && grantee.silence+tickInterval/2 >= max(grantee.timeout, ownTimeout) {
			g.accused = append(g.accused, incarnation)
		}
	}
	slices.Sort(g.accused)
}
