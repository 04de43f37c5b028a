package lease

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	maxReconnectDoublings = 2
	// unansweredIntervalFactor lengthens the heartbeat interval while a reply is missing.
	unansweredIntervalFactor = 3
	// While grants in datagrams are less than fallbackDelay late, the connection has
	// a heartbeat only every keepAliveInterval. Its replies keep the overlay from
	// probing the link during each long poll.
	fallbackDelay     = 75 * time.Millisecond
	keepAliveInterval = 500 * time.Millisecond
	// redialInterval lets a socket without grants follow a change of the host's address.
	redialInterval = 10 * time.Second
)

// grantorLink is a holder's connection and datagram socket to one grantor. Fields
// that are not atomic belong to the goroutine that sends.
type grantorLink struct {
	holder *Holder

	client        *rpc.Client
	isOutstanding atomic.Bool
	// callTime is that of the latest heartbeat on the connection, and waitStart that
	// of the first since a reply.
	callTime, waitStart time.Duration
	// reconnectCount counts the reconnections since the last reply.
	reconnectCount atomic.Int32

	session                atomic.Pointer[datagramSession]
	socket                 atomic.Pointer[io.ReadWriteCloser]
	closeSocket            context.CancelFunc
	dialTime, datagramTime time.Duration
}

// datagramSession holds the parameters that a grant on the connection has supplied.
type datagramSession struct {
	key      []byte
	interval time.Duration
	// grantedTime is the send time of the latest datagram that was answered.
	grantedTime atomic.Int64
}

func (h *Holder) newLink(address string) *grantorLink {
	const never = -time.Hour
	return &grantorLink{holder: h, client: h.pool.GetClient(address), callTime: never, dialTime: never, closeSocket: func() {}}
}

// isDue reports whether this tick is the nearest to the end of interval, or later.
func isDue(elapsed, interval time.Duration) bool { return elapsed >= interval-tickInterval/2 }

// sendDueHeartbeats runs once a tick.
func (l *grantorLink) sendDueHeartbeats(ctx context.Context) {
	config, now := &l.holder.config, l.holder.getElapsedTime()
	heartbeat := &pb.Heartbeat{Incarnation: config.Incarnation, ProcessId: config.ProcessID, SendNanoseconds: int64(now)}
	callInterval := time.Duration(l.holder.interval.Load())
	if session := l.session.Load(); session != nil {
		// This one number includes loss and latency in both directions, and stalls of both processes.
		delay := max(now-time.Duration(session.grantedTime.Load())-session.interval, 0)
		heartbeat.DelayNanoseconds = int64(delay)
		if delay < fallbackDelay {
			callInterval = keepAliveInterval
		}
		switch socket := l.socket.Load(); {
		case (socket == nil || delay >= redialInterval) && isDue(now-l.dialTime, redialInterval):
			l.dialTime = now
			l.replaceSocket(ctx)
		case socket != nil && isDue(now-l.datagramTime, session.interval):
			l.datagramTime = now
			_, _ = (*socket).Write(encodeDatagram(heartbeatHeader, heartbeat, session.key)) // An error is a loss.
		}
	}
	if isDue(now-l.callTime, callInterval) {
		l.callGrantor(heartbeat, now)
	}
}

// callGrantor slows down while a heartbeat is outstanding, so that an overloaded
// grantor receives fewer of them. It does not stop, because an overloaded holder
// may only be late to read the reply.
func (l *grantorLink) callGrantor(heartbeat *pb.Heartbeat, now time.Duration) {
	switch {
	case !l.isOutstanding.Swap(true):
		l.waitStart = now
	case now-l.waitStart >= baseSilenceTimeout<<min(l.reconnectCount.Load(), maxReconnectDoublings):
		// A new connection recovers sooner than the retransmissions of a silent
		// one. The timeout doubles, because each handshake costs the grantor.
		l.reconnectCount.Add(1)
		// Datagrams would keep a server that receives nothing from being suspected.
		l.session.Store(nil)
		l.client.Disconnect()
		return
	case now-l.callTime < unansweredIntervalFactor*time.Duration(l.holder.interval.Load()):
		return
	}
	l.callTime = now
	l.client.Send(heartbeatMethod, encodeMessage(heartbeat), func(reply []byte, err error) {
		if rpc.GetFailure(err) == rpc.FailureNone {
			l.reconnectCount.Store(0)
		}
		l.isOutstanding.Store(false)
		if grant := new(pb.Grant); err == nil && proto.Unmarshal(reply, grant) == nil {
			l.updateSession(grant)
			l.holder.applyGrant(now, grant)
		}
	})
}

func (l *grantorLink) updateSession(grant *pb.Grant) {
	next := &datagramSession{key: grant.DatagramKey, interval: time.Duration(grant.DatagramIntervalNanoseconds)}
	switch current := l.session.Load(); {
	case next.interval == 0 || l.holder.config.Datagrams == nil:
		l.session.Store(nil)
	case current == nil || current.interval != next.interval || !bytes.Equal(current.key, next.key):
		next.grantedTime.Store(int64(l.holder.getElapsedTime() + tickInterval)) // The next tick may only dial.
		l.session.Store(next)
	}
}

// replaceSocket dials in the background, because it may resolve a host name. The
// socket closes when ctx ends.
func (l *grantorLink) replaceSocket(ctx context.Context) {
	l.closeSocket()
	ctx, l.closeSocket = context.WithCancel(ctx)
	l.holder.goroutines.Go(func() {
		socket, err := l.holder.config.Datagrams.DialDatagrams(ctx, l.client.GetAddress())
		if err != nil {
			l.holder.config.Logger.Debug("open a socket for heartbeats", "error", err)
			return
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		l.socket.Store(&socket)
		for buffer := make([]byte, maxDatagramBytes); !errors.Is(err, net.ErrClosed); {
			var byteCount int
			byteCount, err = socket.Read(buffer)
			l.handleDatagram(buffer[:byteCount])
		}
	})
}

// handleDatagram counts a grant from the send time inside it, so a replay extends nothing.
func (l *grantorLink) handleDatagram(datagram []byte) {
	session, grant := l.session.Load(), &pb.Grant{}
	isValid := session != nil && decodeDatagram(datagram, grantHeader, grant) && isAuthentic(datagram, session.key)
	if isValid && grant.SendNanoseconds > session.grantedTime.Load() {
		session.grantedTime.Store(grant.SendNanoseconds)
		l.holder.applyGrant(time.Duration(grant.SendNanoseconds), grant)
	}
}
