// Package pingconn controls the HTTP/2 pings of a gRPC server's connections, which gRPC
// does not expose. It wraps each connection above TLS, and follows its frames.
//
//   - The server can send a ping. A caller that acknowledges it has read everything before it.
//   - The server's own acknowledgments are late. A caller pings after a reply, to measure
//     the link, unless a ping is outstanding. Prompt acknowledgments would therefore add
//     a round trip to nearly every call (journal/gateway-speed.md).
package pingconn

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// ackDelay is far below the keepalive timeouts of Google's clients, which are 10 s or more.
const ackDelay = 250 * time.Millisecond

// WrapCredentials returns credentials that make each connection of a server a Conn.
func WrapCredentials(base credentials.TransportCredentials) credentials.TransportCredentials {
	return wrappedCredentials{base}
}

type wrappedCredentials struct {
	credentials.TransportCredentials
}

func (w wrappedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := w.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	return newConn(secured), info, nil
}

// Conn is the server's end of an HTTP/2 connection.
type Conn struct {
	net.Conn
	received frameScanner

	writeMutex sync.Mutex
	sent       frameScanner
	// dueFrames wait for the end of the frame that gRPC is writing.
	dueFrames    []byte
	isAckDelayed bool

	// pingPayload is that of the ping that is not acknowledged yet, or zero.
	pingPayload atomic.Uint64
	lastAck     atomic.Pointer[Ack]
	closeTime   atomic.Pointer[time.Time]
}

// Ack is a caller's acknowledgment of a ping.
type Ack struct {
	Payload     uint64
	ReceiveTime time.Time
}

func newConn(base net.Conn) *Conn {
	return &Conn{Conn: wrapSocket(base), received: frameScanner{skipBytes: len(http2.ClientPreface)}}
}

// localAddress carries a Conn into the contexts of its calls.
type localAddress struct {
	net.Addr
	conn *Conn
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// GetConn returns the connection of the call with ctx.
func GetConn(ctx context.Context) *Conn {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(localAddress).conn
}

// GetLastAck returns nil before the first acknowledgment of a SendPing.
func (c *Conn) GetLastAck() *Ack { return c.lastAck.Load() }

// GetCloseTime returns nil while the connection is open.
func (c *Conn) GetCloseTime() *time.Time { return c.closeTime.Load() }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if c.received.scanFrames(buffer[:length]) {
		if payload := c.received.ackPayload; payload != 0 && payload == c.pingPayload.Load() {
			c.lastAck.Store(&Ack{payload, time.Now()})
			c.pingPayload.Store(0)
		}
	}
	if err != nil {
		c.recordClose()
	}
	return length, err
}

// Write implements net.Conn. It delays one acknowledgment at a time, and only one that is alone.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isAckDelayed && c.sent.isBetweenFrames() && isPingAck(data) {
		c.isAckDelayed = true
		frame := [pingFrameBytes]byte(data)
		time.AfterFunc(ackDelay, func() { c.insertFrame(frame[:]) })
		return len(data), nil
	}
	length, err := c.Conn.Write(data)
	c.sent.scanFrames(data[:length])
	c.writeDueFrames()
	return length, err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.recordClose()
	return c.Conn.Close()
}

func (c *Conn) recordClose() { c.closeTime.CompareAndSwap(nil, new(time.Now())) }

// SendPing does not block, and does nothing while a ping is outstanding. payload must not be zero.
func (c *Conn) SendPing(payload uint64) {
	if c.pingPayload.CompareAndSwap(0, payload) {
		go c.insertFrame(encodePing(payload))
	}
}

func (c *Conn) insertFrame(frame []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.dueFrames, c.isAckDelayed = append(c.dueFrames, frame...), c.isAckDelayed && !isPingAck(frame)
	c.writeDueFrames()
}

func (c *Conn) writeDueFrames() {
	if len(c.dueFrames) == 0 || !c.sent.isBetweenFrames() {
		return
	}
	if _, err := c.Conn.Write(c.dueFrames); err != nil {
		c.Close()
	}
	c.dueFrames = c.dueFrames[:0]
}
