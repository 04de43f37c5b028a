package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// polledConn is a socket that is in a Poller instead of the runtime's poller. Its deadlines
// apply to later calls, and the read deadline also to WatchReadable.
type polledConn struct {
	// mutex excludes Close while a system call uses descriptor.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool

	// eventCount is above zero while onReadable must not start: before WatchReadable, during a
	// call and after its failure. The goroutine that raises it from zero makes the next call.
	eventCount atomic.Int64
	hasHangup  atomic.Bool
	// waiterCount counts the calls of Read and Write that wait for changed.
	waiterCount atomic.Int32
	onReadable  func() error
	// loop is nil, or the loop that runs onReadable.
	loop         *pollLoop
	readDeadline time.Time

	net.Conn      // the original, which is closed and supplies only the addresses
	poller        *Poller
	changed       syncutil.Broadcast
	watchResult   chan error
	closed        chan struct{}
	readTimer     *time.Timer
	writeDeadline time.Time
}

// adoptConnection closes original unless it fails.
func (p *Poller) adoptConnection(original *tcpConn) (_ net.Conn, err error) {
	c := &polledConn{Conn: original, poller: p, watchResult: make(chan error, 1), closed: make(chan struct{})}
	c.readTimer = time.AfterFunc(time.Hour, func() { c.handleEvent(unix.EPOLLIN, nil) })
	c.readTimer.Stop()
	c.eventCount.Store(1)
	controlErr := original.raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, err); err != nil {
		return nil, err
	}
	p.setConnection(c.descriptor, c)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.descriptor)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, c.descriptor, &event); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_ = original.Close() // The socket stays open.
	return c, nil
}

// handleEvent reports whether the caller still has loop. A spurious event is harmless.
func (c *polledConn) handleEvent(flags uint32, loop *pollLoop) (hasLoop bool) {
	if c.waiterCount.Load() > 0 {
		c.changed.NotifyAll()
	}
	if flags&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasHangup.Store(true)
	}
	return flags == unix.EPOLLOUT || c.eventCount.Add(1) > 1 || c.serveEvents(loop)
}

// serveEvents calls onReadable until no event has arrived during the call.
func (c *polledConn) serveEvents(loop *pollLoop) (hasLoop bool) {
	for eventCount := int64(1); eventCount > 0; eventCount = c.eventCount.Add(-eventCount) {
		c.loop = loop
		err := c.onReadable()
		if err == nil && c.hasHangup.Load() { // A short read has hidden the end.
			err = c.onReadable()
		}
		if err == nil && !c.readDeadline.IsZero() && time.Until(c.readDeadline) <= 0 {
			err = os.ErrDeadlineExceeded
		}
		if loop = c.loop; err != nil {
			c.watchResult <- err
			break
		}
	}
	return loop != nil
}

// LeaveLoop implements PolledConn.
func (c *polledConn) LeaveLoop() {
	if c.loop != nil {
		go c.loop.serveEvents()
		c.loop = nil
	}
}

// WatchReadable implements NonBlockingReader.
func (c *polledConn) WatchReadable(onReadable func() error) error {
	c.onReadable = onReadable
	c.serveEvents(nil)
	select {
	case err := <-c.watchResult:
		return err
	case <-c.closed:
		c.handleEvent(unix.EPOLLIN, nil)
		return <-c.watchResult
	}
}

// TryRead implements NonBlockingReader.
func (c *polledConn) TryRead(buffer []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	return tryReadSocket(uintptr(c.descriptor), buffer)
}

// TryWrite implements NonBlockingWriter.
func (c *polledConn) TryWrite(data []byte) (byteCount int, done bool) {
	byteCount, _ = c.writeAvailable(data) // The following Write reports a failure.
	return byteCount, byteCount == len(data)
}

func (c *polledConn) writeAvailable(data []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	byteCount, errno := writeSocket(uintptr(c.descriptor), data)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("write", errno)
	}
	return byteCount, nil
}

func (c *polledConn) Read(buffer []byte) (byteCount int, err error) {
	waitErr := c.waitUntil(c.readDeadline, func() bool {
		byteCount, err = c.TryRead(buffer)
		return byteCount > 0 || err != nil
	})
	return byteCount, cmp.Or(err, waitErr)
}

func (c *polledConn) Write(data []byte) (totalBytes int, err error) {
	waitErr := c.waitUntil(c.writeDeadline, func() bool {
		var byteCount int
		byteCount, err = c.writeAvailable(data[totalBytes:])
		totalBytes += byteCount
		return totalBytes == len(data) || err != nil
	})
	return totalBytes, cmp.Or(err, waitErr)
}

// waitUntil calls isFinished now and after each event.
func (c *polledConn) waitUntil(deadline time.Time, isFinished func() bool) error {
	c.waiterCount.Add(1)
	defer c.waiterCount.Add(-1)
	ctx, cancel := context.Background(), func() {}
	if !deadline.IsZero() {
		ctx, cancel = context.WithDeadline(ctx, deadline)
	}
	defer cancel()
	if ctx.Err() != nil || c.changed.WaitUntil(ctx, isFinished) != nil {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *polledConn) SetDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	return c.SetReadDeadline(deadline)
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	if c.readDeadline = deadline; deadline.IsZero() {
		c.readTimer.Stop()
	} else {
		c.readTimer.Reset(time.Until(deadline))
	}
	return nil
}

func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	return nil
}

func (c *polledConn) Close() error {
	defer c.changed.NotifyAll()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	close(c.closed)
	c.poller.setConnection(c.descriptor, nil)
	return unix.Close(c.descriptor)
}
