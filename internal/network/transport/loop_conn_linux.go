package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// loopConn is a TCP connection in an eventLoop. The runtime's poller does not have its
// descriptor, and so wakes no thread for it.
type loopConn struct {
	descriptor uintptr
	// tag tells its events from those that a worker has polled for an earlier connection with descriptor.
	tag int32

	// These fields require the mutex of loop.
	next      *loopConn
	readyTime time.Duration
	// isScheduled is set while the connection is ready or its callback runs, and after the last callback.
	isScheduled               bool
	hasNewEvent, hasEndEvent  bool
	isWatched, isWriteBlocked bool

	// Each use of descriptor holds one of these mutexes, and follows a check of isClosed.
	readMutex, writeMutex sync.Mutex
	isClosed              atomic.Bool
	// onReadable is nil before WatchReadable, and once onEnd is due. Both require readMutex.
	onReadable func(LoopWorker) error
	onEnd      func(error)

	hotMemory [MaxHotSpanCount]atomic.Uintptr

	loop                        *eventLoop
	readSide, writeSide         blockingSide
	localAddress, remoteAddress net.Addr
	// readTimer is nil, or calls checkWatch at the read deadline.
	readTimer atomic.Pointer[time.Timer]
}

// blockingSide lets one goroutine wait for one direction of a loopConn.
type blockingSide struct {
	// signals follows an event, a new deadline and Close.
	signals  chan struct{}
	deadline atomic.Pointer[time.Time]
}

func (s *blockingSide) sendSignal() { syncutil.SendSignal(s.signals) }

func (s *blockingSide) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		s.deadline.Store(nil)
	} else {
		s.deadline.Store(&deadline)
		s.sendSignal()
	}
}

// waitForSignal returns at the latest at the deadline, and after a positive maxDuration.
func (s *blockingSide) waitForSignal(maxDuration time.Duration) {
	if deadline := s.deadline.Load(); deadline != nil && (maxDuration == 0 || time.Until(*deadline) < maxDuration) {
		maxDuration = max(time.Until(*deadline), 1)
	}
	var expiry <-chan time.Time
	if maxDuration > 0 {
		timer := time.NewTimer(maxDuration)
		defer timer.Stop()
		expiry = timer.C
	}
	select {
	case <-s.signals:
	case <-expiry:
	}
}

// moveToEventLoop returns conn itself if descriptors are exhausted. To close it would tell its peer that this process is dead.
func moveToEventLoop(conn *tcpConn) net.Conn {
	loop, err := getProcessLoop()
	if err != nil {
		return conn
	}
	descriptor, err := unix.FcntlInt(conn.descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return conn
	}
	moved := &loopConn{descriptor: uintptr(descriptor), loop: loop, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr()}
	moved.readSide.signals, moved.writeSide.signals = make(chan struct{}, 1), make(chan struct{}, 1)
	loop.setConnection(moved.descriptor, moved)
	if loop.poller.addDescriptor(descriptor, moved.tag, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP) != nil {
		_ = moved.Close()
		return conn
	}
	_ = conn.Close() // The duplicate keeps the socket open.
	return moved
}

// AppendHotSpans implements Prefetcher.
func (c *loopConn) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	prefetch.SetList(c.hotMemory[:], spans)
	return append(spans, prefetch.GetObjectSpan(c))
}

// checkUsable requires the mutex of side.
func (c *loopConn) checkUsable(side *blockingSide) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	if deadline := side.deadline.Load(); deadline != nil && time.Until(*deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// Read implements net.Conn. Reads must not be concurrent.
func (c *loopConn) Read(buffer []byte) (byteCount int, err error) {
	for len(buffer) > 0 {
		c.readMutex.Lock()
		if err = c.checkUsable(&c.readSide); err == nil {
			byteCount, err = c.TryRead(buffer)
		}
		c.readMutex.Unlock()
		if byteCount > 0 || err != nil {
			break
		}
		c.readSide.waitForSignal(0)
	}
	return byteCount, err
}

// TryRead implements NonBlockingReader.
func (c *loopConn) TryRead(buffer []byte) (int, error) { return tryReadSocket(c.descriptor, buffer) }

// WatchReadable implements NonBlockingReader. It ends the connection's reads. A deadline
// that expires during a call of onReadable counts only if that call leaves it unchanged.
func (c *loopConn) WatchReadable(onReadable func(LoopWorker) error, onEnd func(error)) {
	c.readMutex.Lock()
	c.onReadable, c.onEnd = onReadable, onEnd
	c.readMutex.Unlock()
	c.checkWatch()
	c.loop.mutex.Lock()
	defer c.loop.mutex.Unlock()
	c.isWatched = true
	c.loop.pushConnection(c, getLoopTime())
	c.loop.ensureWorker()
}

// checkWatch ends a watch if the connection is closed or its read deadline has passed.
func (c *loopConn) checkWatch() {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.endWatch(c.checkUsable(&c.readSide))
}

// endWatch requires readMutex. It does nothing if cause is nil or the connection is not watched.
func (c *loopConn) endWatch(cause error) {
	if cause != nil && c.onReadable != nil {
		c.onReadable = nil
		go c.onEnd(cause)
	}
}

// runCallback reports whether the connection is still watched.
func (c *loopConn) runCallback(worker LoopWorker) (isOpen bool) {
	prefetch.LoadList(c.hotMemory[:])
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.onReadable == nil || c.isClosed.Load() {
		return false
	}
	c.endWatch(c.onReadable(worker))
	return c.onReadable != nil
}

// Write implements net.Conn. It retries as that of tcpConn does. Writes must not be concurrent.
func (c *loopConn) Write(data []byte) (writtenBytes int, _ error) {
	c.setWriteBlocked(true)
	defer c.setWriteBlocked(false)
	for {
		byteCount, err := c.writeAvailable(data[writtenBytes:])
		if writtenBytes += byteCount; err != nil || writtenBytes == len(data) {
			return writtenBytes, err
		}
		if byteCount == 0 {
			c.writeSide.waitForSignal(writeRetryInterval)
		}
	}
}

func (c *loopConn) setWriteBlocked(isBlocked bool) {
	c.loop.mutex.Lock()
	defer c.loop.mutex.Unlock()
	c.isWriteBlocked = isBlocked
}

func (c *loopConn) writeAvailable(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.checkUsable(&c.writeSide); err != nil {
		return 0, err
	}
	byteCount, errno := writeSocket(c.descriptor, data)
	if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		return 0, os.NewSyscallError("write", errno)
	}
	return byteCount, nil
}

// TryWrite implements NonBlockingWriter.
func (c *loopConn) TryWrite(data []byte) (byteCount int, done bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isClosed.Load() {
		byteCount, _ = writeSocket(c.descriptor, data) // The following Write reports a failure.
	}
	return byteCount, byteCount == len(data)
}

// Close implements net.Conn. It waits for a running call of onReadable.
func (c *loopConn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	c.readSide.sendSignal()
	c.writeSide.sendSignal()
	c.loop.setConnection(c.descriptor, nil)
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.endWatch(net.ErrClosed)
	c.setReadTimer(time.Time{})
	c.loop.poller.removeDescriptor(int(c.descriptor))
	return os.NewSyscallError("close", unix.Close(int(c.descriptor)))
}

// LocalAddr implements net.Conn.
func (c *loopConn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *loopConn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *loopConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *loopConn) SetReadDeadline(deadline time.Time) error {
	c.readSide.setDeadline(deadline)
	c.setReadTimer(deadline)
	return nil
}

func (c *loopConn) setReadTimer(deadline time.Time) {
	var timer *time.Timer
	if !deadline.IsZero() {
		timer = time.AfterFunc(time.Until(deadline), c.checkWatch)
	}
	if previous := c.readTimer.Swap(timer); previous != nil {
		previous.Stop()
	}
}

// SetWriteDeadline implements net.Conn.
func (c *loopConn) SetWriteDeadline(deadline time.Time) error {
	c.writeSide.setDeadline(deadline)
	return nil
}
