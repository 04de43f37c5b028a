package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

const (
	keepAliveIdle = 10 * time.Second
	// writeRetryInterval is the longest time for which a blocked Write leaves free space in the send buffer unused.
	writeRetryInterval = 50 * time.Millisecond
	// A connection fails if its peer accepts no sent data for unacknowledgedTimeout, so that its user redials.
	unacknowledgedTimeout = 3 * time.Second
	// slowPeerTimeout replaces it with TCP.AllowsSlowPeer. The kernel also counts the time for which a live
	// peer's window is closed, so it exceeds the 5 s in which a server demands progress of a client.
	slowPeerTimeout = 6 * time.Second
)

// TCP is the plaintext network of the operating system.
type TCP struct {
	// Resolver is nil for the default one.
	Resolver *net.Resolver
	// LimitsUnsentBytes keeps few unsent bytes in the kernel for a dialed connection, so that the end
	// of a write is close to the peer's receipt of it.
	LimitsUnsentBytes bool
	// DelaysAcknowledgments lets the next request of a dialed connection acknowledge a reply, on Linux.
	DelaysAcknowledgments bool
	// AllowsSlowPeer selects slowPeerTimeout, for dialed and accepted connections.
	AllowsSlowPeer bool
	// UsesEventLoop serves the accepted connections on the event loop of the process, on Linux.
	UsesEventLoop bool
}

// ClientTCP is the network of both ends of a connection between a client and a server.
var ClientTCP = TCP{LimitsUnsentBytes: true, DelaysAcknowledgments: true, AllowsSlowPeer: true, UsesEventLoop: true}

func (t TCP) getUnacknowledgedTimeout() time.Duration {
	if t.AllowsSlowPeer {
		return slowPeerTimeout
	}
	return unacknowledgedTimeout
}

// Listen implements Network.
func (t TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveIdle}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener, t}, nil
}

type tcpListener struct {
	net.Listener
	network TCP
}

func (l tcpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn, err = l.network.newConn(conn.(*net.TCPConn), false)
	if err == nil && l.network.UsesEventLoop {
		return moveToEventLoop(conn.(*tcpConn)), nil
	}
	return conn, err
}

// tcpConn makes its non-blocking system calls itself. The path through RawConn has four more
// objects, which a mostly idle connection finds in no cache.
type tcpConn struct {
	*net.TCPConn
	raw syscall.RawConn
	// descriptor is valid until isClosed is set, and during WatchReadable, which keeps it open.
	descriptor            uintptr
	delaysAcknowledgments bool

	mutex         sync.Mutex
	isClosed      bool
	writeDeadline time.Time
	// lastWriteTime belongs to delayAcknowledgment.
	lastWriteTime time.Duration
}

func (t TCP) newConn(conn *net.TCPConn, isDialed bool) (_ net.Conn, err error) {
	c := &tcpConn{TCPConn: conn, delaysAcknowledgments: isDialed && t.DelaysAcknowledgments}
	if c.raw, err = conn.SyscallConn(); err == nil {
		err = c.raw.Control(func(descriptor uintptr) { c.descriptor = descriptor })
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	limitRetransmission(c.descriptor, t.getUnacknowledgedTimeout())
	if isDialed && t.LimitsUnsentBytes {
		limitUnsentBytes(c.descriptor)
	}
	return c, nil
}

// AppendHotSpans implements Prefetcher.
func (c *tcpConn) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	return append(spans, prefetch.GetObjectSpan(c))
}

// Close implements net.Conn.
func (c *tcpConn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	return c.TCPConn.Close()
}

// Write implements net.Conn. The kernel resumes a blocked write only when a third of a send buffer of
// up to 4 MiB is free. Timeouts infer the peer's progress from writes, so Write retries earlier.
func (c *tcpConn) Write(data []byte) (writtenBytes int, _ error) {
	defer c.applyWriteDeadline(time.Time{})
	for {
		isRetryDeadline := c.applyWriteDeadline(time.Now().Add(writeRetryInterval))
		byteCount, err := c.TCPConn.Write(data[writtenBytes:])
		if writtenBytes += byteCount; !isRetryDeadline || !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenBytes, err
		}
	}
}

// applyWriteDeadline gives the socket the earlier of retryTime and writeDeadline. Either may be zero for none.
func (c *tcpConn) applyWriteDeadline(retryTime time.Time) (isRetryDeadline bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := c.writeDeadline
	if isRetryDeadline = !retryTime.IsZero() && (deadline.IsZero() || retryTime.Before(deadline)); isRetryDeadline {
		deadline = retryTime
	}
	_ = c.TCPConn.SetWriteDeadline(deadline) // The next write reports a closed connection.
	return isRetryDeadline
}

// SetWriteDeadline implements net.Conn.
func (c *tcpConn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	return c.TCPConn.SetWriteDeadline(deadline)
}

// SetDeadline implements net.Conn.
func (c *tcpConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// WatchReadable implements NonBlockingReader. It stays inside one RawConn.Read,
// because each call of that discards a readiness event that is pending.
func (c *tcpConn) WatchReadable(onReadable func(LoopWorker) error, onEnd func(error)) {
	var err error
	watchErr := c.raw.Read(func(uintptr) bool {
		err = onReadable(nil)
		return err != nil
	})
	onEnd(cmp.Or(err, watchErr))
}

// TryRead implements NonBlockingReader.
func (c *tcpConn) TryRead(buffer []byte) (int, error) { return tryReadSocket(c.descriptor, buffer) }

func tryReadSocket(descriptor uintptr, buffer []byte) (int, error) {
	for {
		switch byteCount, errno := readSocket(descriptor, buffer); {
		case errno == 0 && byteCount == 0:
			return 0, io.EOF
		case errno == 0:
			return byteCount, nil
		case errno == syscall.EAGAIN:
			return 0, nil
		case errno != syscall.EINTR:
			return 0, os.NewSyscallError("read", errno)
		}
	}
}

// TryWrite implements NonBlockingWriter.
func (c *tcpConn) TryWrite(data []byte) (byteCount int, done bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		if c.delaysAcknowledgments {
			c.delayAcknowledgment()
		}
		byteCount, _ = writeSocket(c.descriptor, data) // The following Write reports a failure.
	}
	return byteCount, byteCount == len(data)
}
