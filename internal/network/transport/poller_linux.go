package transport

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount is what one loop takes at once, and so withholds from the others.
	maxEventCount = 16
	// A loop that has had no event for holdMilliseconds releases its processor until the next.
	holdMilliseconds = 5
)

// Poller reads the connections of a busy port on a few loops, for the life of the process. It
// implements processors.LoopGroup.
//
// The runtime's poller wakes two threads for a request, switches to a stack that has left the
// cache, and polls only when a processor is idle. A loop has a processor of its own, and keeps
// it while it waits in the kernel. See journal/dense-servers.md.
type Poller struct {
	epoll           int
	busyNanoseconds atomic.Int64
	// loopCount is zero until the loops have processors. runningCount exceeds it until
	// the surplus loops have ended.
	loopCount, runningCount atomic.Int32

	mutex             sync.RWMutex
	connsByDescriptor []*polledConn
}

// StartPoller returns a poller with one loop.
func StartPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{epoll: epoll}
	p.startLoops(1)
	return p, nil
}

// SetLoopCount implements processors.LoopGroup.
func (p *Poller) SetLoopCount(loopCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loopCount.Store(int32(loopCount))
	p.startLoops(int32(loopCount))
}

// TakeBusyTime implements processors.LoopGroup.
func (p *Poller) TakeBusyTime() time.Duration { return time.Duration(p.busyNanoseconds.Swap(0)) }

func (p *Poller) startLoops(loopCount int32) {
	for ; p.runningCount.Load() < loopCount; p.runningCount.Add(1) {
		go (&pollLoop{poller: p}).serveEvents()
	}
}

// removeSurplusLoop reports whether the calling loop must end.
func (p *Poller) removeSurplusLoop() bool {
	hasSurplus := func() bool { return p.runningCount.Load() > max(p.loopCount.Load(), 1) }
	if !hasSurplus() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRemoved := hasSurplus()
	if isRemoved {
		p.runningCount.Add(-1)
	}
	return isRemoved
}

// setConnection directs the events of descriptor to conn, or discards them if it is nil.
func (p *Poller) setConnection(descriptor int, conn *polledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if missingCount := descriptor + 1 - len(p.connsByDescriptor); missingCount > 0 {
		p.connsByDescriptor = append(p.connsByDescriptor, make([]*polledConn, missingCount)...)
	}
	p.connsByDescriptor[descriptor] = conn
}

// pollLoop belongs to one goroutine at a time.
type pollLoop struct {
	poller *Poller
	// The events from nextIndex to eventCount are yet to be served. conns[i] belongs to events[i].
	events                [maxEventCount]unix.EpollEvent
	conns                 [maxEventCount]*polledConn
	nextIndex, eventCount int
}

// serveEvents returns when the loop is surplus, or has passed to another goroutine.
func (l *pollLoop) serveEvents() {
	for {
		start := time.Now()
		for l.nextIndex < l.eventCount {
			conn, flags := l.conns[l.nextIndex], l.events[l.nextIndex].Events
			l.conns[l.nextIndex] = nil
			l.nextIndex++
			if conn != nil && !conn.handleEvent(flags, l) {
				return
			}
		}
		l.poller.busyNanoseconds.Add(int64(time.Since(start)))
		if l.poller.removeSurplusLoop() {
			return
		}
		l.nextIndex, l.eventCount = 0, l.waitForEvents()
		l.poller.mutex.RLock()
		for index, event := range l.events[:l.eventCount] {
			l.conns[index] = l.poller.connsByDescriptor[event.Fd]
		}
		l.poller.mutex.RUnlock()
	}
}

// waitForEvents returns zero after a signal, which is how the runtime preempts the raw call.
func (l *pollLoop) waitForEvents() (eventCount int) {
	if l.poller.loopCount.Load() > 0 {
		result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.poller.epoll), uintptr(unsafe.Pointer(&l.events)), maxEventCount, holdMilliseconds, 0, 0)
		eventCount = int(result)
	}
	if eventCount == 0 {
		eventCount, _ = unix.EpollWait(l.poller.epoll, l.events[:], -1)
	}
	return max(eventCount, 0)
}
