package transport

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

const (
	// With minHoldProcessorCount processors, the waiter keeps one, so that requests bypass the runtime's scheduler.
	minHoldProcessorCount = 3
	// The loop has one worker for each connectionsPerWorker ready connections, and one more
	// whenever a connection has been ready for maxReadyDuration.
	connectionsPerWorker = 16
	maxReadyDuration     = 200 * time.Microsecond
	// While the workers leave few processors, each yields after a time slice, so that the runtime polls the other
	// sockets. The next slice is as long as the waiter was then parked, within these bounds, so neither side starves.
	minSliceDuration, maxSliceDuration = time.Millisecond, 10 * time.Millisecond
	// The workers are stalled if none has begun a callback for between half of stallTimeout and all of it.
	stallTimeout = 2 * time.Millisecond
	// Beyond maxStalledCount stalled workers, a worker detaches before each callback, which may need their mutex.
	// Fewer are common on a machine without idle cores.
	maxStalledCount = 2
	// endEvents remain set until a read has reported the end of the stream.
	endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// eventLoop runs the callbacks of many connections on few goroutines, in the order of their
// events. A request then costs no goroutine switch, and rarely wakes a thread; see journal/event-loops.md.
//
// At any time, a worker runs or one goroutine, the waiter, waits for events.
type eventLoop struct {
	poller     *loopPoller
	watchdog   wakeup.Timer
	goroutines syncutil.WorkerGroup

	mutex   sync.Mutex
	conns   []*loopConn // by descriptor
	lastTag int32
	// first and last delimit the FIFO of readyCount connections.
	first, last *loopConn
	readyCount  int
	// workerCount excludes the waiter, and the workers that have detached or stalled.
	workerCount int
	hasWaiter   bool
	// stalledCount counts the workers of earlier generations, which the watchdog has replaced.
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

// GetLoopDelay returns how long the next connection of the process's event loop has been ready.
func GetLoopDelay() time.Duration {
	processLoop.mutex.Lock()
	l := processLoop.loop
	processLoop.mutex.Unlock()
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.first == nil {
		return 0
	}
	return getLoopTime() - l.first.readyTime
}

func startEventLoop() (*eventLoop, error) {
	poller, err := openLoopPoller()
	if err != nil {
		return nil, err
	}
	l := &eventLoop{poller: poller, watchdog: wakeup.Poller.NewTimer(), watchdogResetTime: -stallTimeout}
	go l.runWatchdog()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startWorker()
	return l, nil
}

// setConnection routes the events of descriptor to conn, which may be nil.
func (l *eventLoop) setConnection(descriptor uintptr, conn *loopConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for int(descriptor) >= len(l.conns) {
		l.conns = append(l.conns, nil)
	}
	if l.conns[descriptor] = conn; conn != nil {
		l.lastTag++
		conn.tag = l.lastTag
	}
}

// The methods of eventLoop below require its mutex, except runWatchdog.

func (l *eventLoop) dispatchEvents(buffer *eventBuffer, now time.Duration) {
	for _, event := range buffer.events[:buffer.count] {
		if int(event.Fd) < len(l.conns) {
			prefetch.LoadObject(l.conns[event.Fd])
		}
	}
	for _, event := range buffer.events[:buffer.count] {
		if int(event.Fd) >= len(l.conns) || l.conns[event.Fd] == nil || l.conns[event.Fd].tag != event.Pad {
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
	l.workerStartTime = getLoopTime()
	l.startWorkerUntil(0)
}

// startWorkerUntil continues the time slice that ends at sliceEndTime, unless that is zero.
func (l *eventLoop) startWorkerUntil(sliceEndTime time.Duration) {
	l.workerCount++
	worker := loopWorkerPool.Get().(*loopWorker)
	worker.loop, worker.generation, worker.isDetached, worker.sliceEndTime = l, l.generation, false, sliceEndTime
	l.goroutines.StartTask(func() {
		worker.runWorker()
		loopWorkerPool.Put(worker)
	})
}

func (l *eventLoop) countBusyProcessors() int {
	return l.workerCount + int(processors.SenderCount.Load())
}

func (l *eventLoop) leavesManyProcessors() bool {
	processorCount := runtime.GOMAXPROCS(0)
	return processorCount >= minHoldProcessorCount && 2*l.countBusyProcessors() <= processorCount
}

// ensureWorker follows a change that may leave the ready connections, or later events, without a worker.
func (l *eventLoop) ensureWorker() {
	if l.workerCount == 0 && (!l.hasWaiter || l.first != nil) {
		l.startWorker()
	}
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
	loop         *eventLoop
	generation   int
	isDetached   bool
	sliceEndTime time.Duration
	buffer       eventBuffer
}

var loopWorkerPool = sync.Pool{New: func() any { return new(loopWorker) }}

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
	w.sliceEndTime = cmp.Or(w.sliceEndTime, now+minSliceDuration)
	for isIdle := false; !isIdle && !w.isDetached && w.generation == l.generation; {
		switch isSliceOver := now >= w.sliceEndTime; {
		case isSliceOver && l.leavesManyProcessors():
			w.sliceEndTime = now + minSliceDuration
		case l.first != nil && !isSliceOver:
			now = w.serveConnection(now)
		case !l.hasWaiter:
			parkedDuration := w.waitForEvents(isSliceOver)
			if now = getLoopTime(); parkedDuration > 0 || isSliceOver {
				w.sliceEndTime = now + min(max(parkedDuration, minSliceDuration), maxSliceDuration)
			}
			l.dispatchEvents(&w.buffer, now)
		case isSliceOver:
			w.leaveLoop()
			l.poller.resumeWaiter()
			return
		default:
			l.mutex.Unlock()
			l.poller.pollEvents(&w.buffer, 0)
			now = getLoopTime()
			l.mutex.Lock()
			l.dispatchEvents(&w.buffer, now)
			isIdle = w.buffer.count < maxEventCount && l.first == nil
		}
	}
	if !w.isDetached {
		w.leaveLoop()
	}
	l.ensureWorker()
}

// serveConnection runs one callback or starts a worker. It requires the mutex, which it releases meanwhile, and returns the time after that.
func (w *loopWorker) serveConnection(now time.Duration) time.Duration {
	l := w.loop
	if now-l.watchdogResetTime > stallTimeout/2 {
		l.watchdogResetTime = now
		l.watchdog.Reset(stallTimeout)
	}
	isBehind := l.readyCount > 1 && now-max(l.first.readyTime, l.workerStartTime) > maxReadyDuration
	switch {
	case !isBehind && l.readyCount-1 <= min(connectionsPerWorker*l.workerCount, maxEventCount/2):
	case l.countBusyProcessors() < runtime.GOMAXPROCS(0):
		// The new worker is in the run queue of this processor, from which no other takes it while a garbage
		// collection keeps them busy. A yield uses the global queue, which they poll; see journal/collections.md.
		l.startWorker()
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
		return getLoopTime()
	default:
		processors.ReportShortage()
	}
	conn, worker := l.popConnection(), LoopWorker(w)
	if l.stalledCount > maxStalledCount {
		// The other connections stay in the FIFO. With a goroutine each, all would assist a garbage collection.
		worker, w.isDetached = nil, true
		w.leaveLoop()
		l.startWorkerUntil(w.sliceEndTime)
	}
	l.mutex.Unlock()
	isOpen := conn.runCallback(worker)
	now = getLoopTime()
	l.mutex.Lock()
	l.finishCallback(conn, isOpen, now)
	return now
}

// waitForEvents requires the mutex, which it releases while w is the waiter.
func (w *loopWorker) waitForEvents(isYielding bool) (parkedDuration time.Duration) {
	l := w.loop
	w.leaveLoop()
	l.hasWaiter = true
	l.mutex.Unlock()
	parkedDuration = l.poller.waitForEvents(&w.buffer, runtime.GOMAXPROCS(0) >= minHoldProcessorCount, isYielding)
	l.mutex.Lock()
	l.hasWaiter, w.generation = false, l.generation
	l.workerCount++
	return parkedDuration
}
