package transport

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

const (
	maxEventCount = 256
	// The loop has one worker for each connectionsPerWorker ready connections, and one more
	// whenever a connection has been ready for maxReadyDuration.
	connectionsPerWorker = 16
	maxReadyDuration     = 400 * time.Microsecond
	// A worker ends after a time slice, so that the runtime polls the other sockets of the process. The
	// next slice is as long as the waiter was then parked, within these bounds, so neither side starves.
	minSliceDuration, maxSliceDuration = 500 * time.Microsecond, 10 * time.Millisecond
	// The workers are stalled if none has begun a callback for between half of stallTimeout and all of it.
	stallTimeout = 2 * time.Millisecond
	// endEvents remain set until a read has reported the end of the stream.
	endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// eventLoop runs the callbacks of many connections on few goroutines, in the order of their
// events. A request then costs no goroutine switch, and rarely wakes a thread; see journal/event-loops.md.
//
// At any time, a worker runs or the one waiter is parked in the runtime's poller, which watches
// the loop's epoll descriptor. No system call of the loop blocks.
type eventLoop struct {
	poller *wakeup.Descriptor
	// resumeSignal is an eventfd in poller, which resumes the waiter.
	resumeSignal int
	watchdog     wakeup.Timer

	mutex sync.Mutex
	conns []*loopConn // by descriptor
	// first and last delimit the FIFO of readyCount connections.
	first, last *loopConn
	readyCount  int
	// workerCount excludes the waiter, and the workers that have detached or stalled.
	workerCount int
	waiter      *loopWorker
	// While stalledCount workers are blocked in a callback, each callback gets a goroutine, because it
	// may need the same mutex. Those workers belong to an earlier generation.
	stalledCount, generation int
	// These are values of getLoopTime.
	watchdogResetTime, workerStartTime time.Duration
}

var loopTimeOrigin = time.Now()

// getLoopTime reads one clock, where time.Now reads two.
func getLoopTime() time.Duration { return time.Since(loopTimeOrigin) }

var processLoop struct {
	mutex sync.Mutex
	loop  *eventLoop
}

// getProcessLoop starts the loop of the process at its first success. That loop never ends.
func getProcessLoop() (_ *eventLoop, err error) {
	processLoop.mutex.Lock()
	defer processLoop.mutex.Unlock()
	if processLoop.loop == nil {
		processLoop.loop, err = startEventLoop()
	}
	return processLoop.loop, err
}

func startEventLoop() (_ *eventLoop, err error) {
	l := &eventLoop{}
	if l.poller, err = wakeup.OpenEpoll(func(uintptr) bool { return l.waiter.tryResume() }); err != nil {
		return nil, err
	}
	if l.resumeSignal, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		l.poller.Close()
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := l.addDescriptor(l.resumeSignal, unix.EPOLLIN); err != nil {
		l.poller.Close()
		return nil, errors.Join(err, unix.Close(l.resumeSignal))
	}
	l.watchdog = wakeup.Poller.NewTimer()
	go l.runWatchdog()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startWorker()
	return l, nil
}

func (l *eventLoop) addDescriptor(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(int(l.poller.Number), unix.EPOLL_CTL_ADD, descriptor, &event))
}

// setConnection routes the events of descriptor to conn, which may be nil. An event of an
// earlier connection with that descriptor only causes a read that finds nothing.
func (l *eventLoop) setConnection(descriptor uintptr, conn *loopConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for int(descriptor) >= len(l.conns) {
		l.conns = append(l.conns, nil)
	}
	l.conns[descriptor] = conn
}

// The methods of eventLoop below require its mutex, except runWatchdog and runCallbackAlone.

func (l *eventLoop) dispatchEvents(events []unix.EpollEvent, now time.Duration) {
	for _, event := range events {
		if int(event.Fd) >= len(l.conns) || l.conns[event.Fd] == nil {
			continue
		}
		conn := l.conns[event.Fd]
		if conn.isWriteBlocked && event.Events&(unix.EPOLLOUT|endEvents) != 0 {
			conn.writeSide.sendSignal()
		}
		conn.hasEndEvent = conn.hasEndEvent || event.Events&endEvents != 0
		switch {
		case event.Events&(unix.EPOLLIN|endEvents) == 0:
		case !conn.isWatched:
			conn.readSide.sendSignal()
		case conn.isScheduled:
			conn.hasNewEvent = true
		default:
			l.pushConnection(conn, now)
		}
	}
}

func (l *eventLoop) pushConnection(conn *loopConn, now time.Duration) {
	if l.first == nil {
		l.first = conn
	} else {
		l.last.next = conn
	}
	l.last, conn.isScheduled, conn.readyTime = conn, true, now
	l.readyCount++
}

func (l *eventLoop) popConnection() *loopConn {
	conn := l.first
	l.first, conn.next, conn.hasNewEvent = conn.next, nil, false
	l.readyCount--
	return conn
}

// finishCallback schedules conn again if an event arrived during its callback.
func (l *eventLoop) finishCallback(conn *loopConn, isOpen bool, now time.Duration) {
	if conn.isScheduled = !isOpen; isOpen && (conn.hasNewEvent || conn.hasEndEvent) {
		l.pushConnection(conn, now)
	}
}

func (l *eventLoop) startWorker() {
	l.workerCount++
	l.workerStartTime = getLoopTime()
	go (&loopWorker{loop: l, generation: l.generation}).runWorker()
}

// ensureWorker follows a change that may leave the ready connections, or later events, without a worker.
func (l *eventLoop) ensureWorker() {
	if l.workerCount == 0 && (l.waiter == nil || l.first != nil) {
		l.startWorker()
	}
}

// runCallbackAlone runs the callback of a scheduled conn outside the loop.
func (l *eventLoop) runCallbackAlone(conn *loopConn) {
	isOpen := conn.runCallback(nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.finishCallback(conn, isOpen, getLoopTime())
	l.ensureWorker()
}

// runWatchdog replaces workers that wait for a mutex, a page or the kernel's scheduler.
func (l *eventLoop) runWatchdog() {
	for {
		l.watchdog.Wait()
		l.mutex.Lock()
		if l.workerCount > 0 && getLoopTime()-l.watchdogResetTime >= stallTimeout {
			l.stalledCount, l.workerCount = l.stalledCount+l.workerCount, 0
			l.generation++
			l.ensureWorker()
		}
		l.mutex.Unlock()
	}
}

// loopWorker is the state of one goroutine of an eventLoop.
type loopWorker struct {
	loop       *eventLoop
	generation int
	isDetached bool
	// These two belong to the waiter.
	isYielding, hasParked bool
	eventCount            int
	events                [maxEventCount]unix.EpollEvent
}

// Detach implements LoopWorker.
func (w *loopWorker) Detach() {
	if l := w.loop; !w.isDetached {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		w.isDetached = true
		w.leaveLoop()
		l.ensureWorker()
	}
}

// leaveLoop requires the mutex.
func (w *loopWorker) leaveLoop() {
	if w.generation == w.loop.generation {
		w.loop.workerCount--
	} else {
		w.loop.stalledCount--
	}
}

func (w *loopWorker) runWorker() {
	l := w.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := getLoopTime()
	for sliceEndTime, isIdle := now+minSliceDuration, false; !isIdle && !w.isDetached && w.generation == l.generation; {
		switch isSliceOver := now >= sliceEndTime; {
		case l.first != nil && !isSliceOver:
			now = w.serveConnection(now)
		case l.waiter == nil:
			hasParked, waitStartTime := w.waitForEvents(isSliceOver), now
			if now = getLoopTime(); hasParked {
				sliceEndTime = now + min(max(now-waitStartTime, minSliceDuration), maxSliceDuration)
			}
			l.dispatchEvents(w.events[:w.eventCount], now)
		case isSliceOver:
			w.leaveLoop()
			l.resumeWaiter()
			return
		default:
			l.mutex.Unlock()
			w.pollEvents()
			now = getLoopTime()
			l.mutex.Lock()
			l.dispatchEvents(w.events[:w.eventCount], now)
			isIdle = w.eventCount < maxEventCount && l.first == nil
		}
	}
	if !w.isDetached {
		w.leaveLoop()
	}
	l.ensureWorker()
}

// serveConnection requires the mutex, which it releases during the callback. It returns the time after that.
func (w *loopWorker) serveConnection(now time.Duration) time.Duration {
	l := w.loop
	conn := l.popConnection()
	if l.stalledCount > 0 {
		go l.runCallbackAlone(conn)
		return getLoopTime()
	}
	isBehind := l.first != nil && now-max(conn.readyTime, l.workerStartTime) > maxReadyDuration
	if (isBehind || l.readyCount > min(connectionsPerWorker*l.workerCount, maxEventCount/2)) && l.workerCount < runtime.GOMAXPROCS(0) {
		l.startWorker()
	}
	if now-l.watchdogResetTime > stallTimeout/2 {
		l.watchdogResetTime = now
		l.watchdog.Reset(stallTimeout)
	}
	l.mutex.Unlock()
	isOpen := conn.runCallback(w)
	now = getLoopTime()
	l.mutex.Lock()
	l.finishCallback(conn, isOpen, now)
	return now
}

// waitForEvents requires the mutex, which it releases while w is the waiter. With
// isYielding, it returns as soon as the runtime has polled the network.
func (w *loopWorker) waitForEvents(isYielding bool) (hasParked bool) {
	l := w.loop
	w.leaveLoop()
	l.waiter, w.isYielding, w.hasParked = w, isYielding, false
	l.mutex.Unlock()
	l.poller.Wait()
	l.mutex.Lock()
	l.waiter, w.generation = nil, l.generation
	l.workerCount++
	return w.hasParked
}

// tryResume is evaluated by the waiter before it parks, and after each event.
func (w *loopWorker) tryResume() bool {
	if w.isYielding {
		w.isYielding = false
		w.loop.resumeWaiter()
	} else if w.pollEvents(); w.eventCount > 0 {
		return true
	}
	w.hasParked = true
	return false
}

func (w *loopWorker) pollEvents() {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, w.loop.poller.Number, uintptr(unsafe.Pointer(&w.events[0])), maxEventCount, 0, 0, 0)
	if errno != 0 { // Without a timeout, no signal interrupts it.
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	w.eventCount = int(count)
}

// resumeWaiter causes an event without a connection. It does not require the mutex.
func (l *eventLoop) resumeWaiter() { wakeup.IncrementCounter(uintptr(l.resumeSignal)) }
