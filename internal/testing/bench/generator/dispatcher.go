package generator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/traffic"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	// maxWorkerCount bounds the requests in flight, and so the memory.
	maxWorkerCount = 100_000
	// maxBurstSize bounds the late requests that are sent before replies are read.
	maxBurstSize = 32
	// minSingleThreadedSleep lets requests share a timer, which costs a fifth of
	// a request on a virtual machine. The delay counts in their latencies.
	minSingleThreadedSleep = 150 * time.Microsecond
	// cohortDuration is the precision of timeouts and of the oracle's horizon.
	cohortDuration = 50 * time.Millisecond
	// A trial ends when every request for lagTimeout was sent over maxLag late, unless
	// the generator is catching up.
	maxLag     = 250 * time.Millisecond
	lagTimeout = 5 * time.Second
	// A single-threaded generator has burstThreadCount threads for coldStartDuration after its
	// clients start, and for catchUpDuration after a send that was maxCalmLag late. The clients
	// stand for separate machines, which would connect, or apply a failover's routes, in parallel.
	burstThreadCount  = 4
	coldStartDuration = 3 * time.Second
	catchUpDuration   = 200 * time.Millisecond
	maxCalmLag        = 8 * time.Millisecond
	// Those threads also send the requests that are over maxInlineLag late. The dispatcher alone
	// would not catch up, because a server's thread that a send wakes often preempts the sender.
	maxInlineLag = time.Millisecond
)

var errDropped = errors.New("not sent: the generator has too many requests in flight")

// cohort groups the requests that start within cohortDuration. They share one
// deadline context, which saves a timer per request.
type cohort struct {
	ctx     context.Context
	cancel  context.CancelFunc
	clients *clientSet
	// endAt is in the schedule's time, startedAt in the oracle's.
	endAt, startedAt time.Duration
	inFlightCount    atomic.Int64
}

// dispatcher hands each request to an idle worker at its scheduled time. It
// never waits for a reply, so a slow store does not slow the arrivals.
type dispatcher struct {
	*Generator
	clock    traffic.Clock
	timer    timer
	recorder *measure.Recorder
	samplers []*traffic.Sampler
	// isSingleThreaded selects callbacks and yields. With several threads, workers
	// send in parallel, and an idle thread polls the network.
	isSingleThreaded bool
	mayLag           bool
	// lagStart is the time since which every request was sent over maxLag late, or nil.
	lagStart atomic.Pointer[time.Duration]
	// peakLag is the longest delay of a dispatch since lagStart.
	peakLag time.Duration
	// isBursting is set while a single-threaded generator has more threads, which is until burstEndAt.
	isBursting   atomic.Bool
	burstChanged chan struct{}
	burstEndAt   time.Duration
	// senderCount counts the goroutines that send a late request. Without a bound, a saturated
	// generator would start all its clients at once, and none would finish early.
	senderCount atomic.Int32

	// clientSets holds the sets that are not closed yet, and cohorts those that
	// may have requests in flight, both oldest first.
	clientSets   []*clientSet
	cohorts      []*cohort
	workers      []*worker
	droppedCount int64
	// inFlight counts the requests, running the goroutines.
	inFlight, running sync.WaitGroup

	mutex sync.Mutex
	// idleWorkers is a stack, so that a few workers stay in the CPU's cache.
	idleWorkers []*worker
}

func (d *dispatcher) runSchedule(ctx context.Context, schedule *traffic.Schedule) error {
	if d.isSingleThreaded {
		var adjuster sync.WaitGroup
		defer adjuster.Wait()
		adjusterContext, cancel := context.WithCancel(ctx)
		defer cancel()
		d.burstChanged = make(chan struct{}, 1)
		adjuster.Go(func() { d.adjustThreads(adjusterContext) })
	}
	defer d.shutDown()
	d.burstEndAt = math.MinInt64 // Times are negative during the warm-up.
	var err error
	burstSize := 0
	for request, hasNext := schedule.TakeNext(); hasNext; request, hasNext = schedule.TakeNext() {
		if !d.partition.Contains(request.Meter) {
			continue
		}
		// Long gaps are slept in steps, to notice a cancellation.
		for wakeAt := d.clock.GetTime(); wakeAt < request.At && err == nil && ctx.Err() == nil; {
			wakeAt = min(max(request.At, wakeAt+d.getMinSleep()), wakeAt+cohortDuration)
			err, burstSize = d.timer.sleepUntil(d.clock.Origin.Add(wakeAt)), 0
		}
		burstSize++
		if burstSize%maxBurstSize == 0 && !d.isBursting.Load() { // Otherwise other threads read the replies.
			d.yieldThread()
		}
		if err := cmp.Or(err, ctx.Err(), d.checkLag(request.At)); err != nil {
			return err
		}
		d.dispatchRequest(ctx, request)
	}
	return nil
}

func (d *dispatcher) checkLag(dueAt time.Duration) error {
	start := d.lagStart.Load()
	if start == nil || d.mayLag {
		d.peakLag = 0
		return nil
	}
	now := d.clock.GetTime()
	d.peakLag = max(d.peakLag, now-dueAt)
	if isCatchingUp := now-dueAt < d.peakLag; now-*start > lagTimeout && !isCatchingUp {
		return fmt.Errorf("the generator cannot drive this rate: for %v it has sent every request over %v late; "+
			"lower --rate-scale, or give the generators more cores or machines", lagTimeout, maxLag)
	}
	return nil
}

// recordSendTime is called by the goroutine that sends the worker's request.
func (d *dispatcher) recordSendTime(w *worker, now time.Duration) {
	w.outcome.SentAt = now
	switch isLate, wasLate := now-w.request.At > maxLag, d.lagStart.Load() != nil; {
	case isLate && !wasLate:
		d.lagStart.Store(new(now))
	case wasLate && !isLate:
		d.lagStart.Store(nil)
	}
}

func (d *dispatcher) getMinSleep() time.Duration {
	if d.isSingleThreaded {
		return minSingleThreadedSleep
	}
	return 0
}

func (d *dispatcher) dispatchRequest(ctx context.Context, request traffic.Request) {
	if len(d.cohorts) == 0 || request.At >= d.cohorts[len(d.cohorts)-1].endAt {
		d.startCohort(ctx, request.At)
	}
	selected := d.acquireWorker()
	if selected == nil {
		now := d.clock.GetTime()
		d.droppedCount++
		d.recorder.Record(&request, &measure.Outcome{SentAt: now, FinishedAt: now, Failure: errDropped})
		return
	}
	current := d.cohorts[len(d.cohorts)-1]
	current.inFlightCount.Add(1)
	d.inFlight.Add(1)
	selected.assignTask(task{request, current, d.samplers[request.OperationIndex]})
	if !d.isSingleThreaded && !d.config.IsBusyWaiting {
		d.wakeGoroutine(ctx, selected)
		return
	}
	now := d.clock.GetTime()
	d.updateThreadCount(request.At, now)
	if d.isBursting.Load() && now-request.At > maxInlineLag && d.senderCount.Load() < burstThreadCount {
		d.senderCount.Add(1)
		go func() {
			defer d.senderCount.Add(-1)
			d.startTask(ctx, selected, d.clock.GetTime())
		}()
	} else {
		d.startTask(ctx, selected, now)
	}
}

// startTask sends the worker's request without blocking.
func (d *dispatcher) startTask(ctx context.Context, w *worker, now time.Duration) {
	d.recordSendTime(w, now)
	if !w.startWithCallback(w.cohort.ctx) {
		d.wakeGoroutine(ctx, w)
	}
}

// startCohort begins a cohort and retires the finished ones.
func (d *dispatcher) startCohort(ctx context.Context, at time.Duration) {
	next := &cohort{endAt: at + cohortDuration, startedAt: d.oracle.GetTime()}
	for _, set := range d.clientSets {
		if set.startAt <= at {
			next.clients = set
		} else {
			next.endAt = min(next.endAt, set.startAt)
		}
	}
	d.burstEndAt = max(d.burstEndAt, next.clients.startAt+coldStartDuration)
	next.ctx, next.cancel = context.WithDeadline(ctx, d.clock.Origin.Add(next.endAt+workload.OperationTimeout))
	for len(d.cohorts) > 0 && d.cohorts[0].inFlightCount.Load() == 0 {
		d.cohorts[0].cancel()
		d.cohorts = d.cohorts[1:]
	}
	d.cohorts = append(d.cohorts, next)
	d.oracle.SetHorizon(d.cohorts[0].startedAt)
	// Clients that were reset finish their requests before they close.
	for d.clientSets[0] != d.cohorts[0].clients {
		retired := d.clientSets[0]
		d.running.Go(func() { retired.closeClients(d.yieldThread) })
		d.clientSets = d.clientSets[1:]
	}
}

// acquireWorker returns nil if maxWorkerCount workers are busy.
func (d *dispatcher) acquireWorker() *worker {
	d.mutex.Lock()
	if count := len(d.idleWorkers); count > 0 {
		idle := d.idleWorkers[count-1]
		d.idleWorkers = d.idleWorkers[:count-1]
		d.mutex.Unlock()
		return idle
	}
	d.mutex.Unlock()
	if len(d.workers) == maxWorkerCount {
		return nil
	}
	added := newWorker(d.Generator)
	added.onReply, added.yieldThread = func(err error) { d.finishTask(added, err) }, d.yieldThread
	d.workers = append(d.workers, added)
	return added
}

// updateThreadCount follows the dispatch at now of a request that was due at dueAt.
func (d *dispatcher) updateThreadCount(dueAt, now time.Duration) {
	if now-dueAt > maxCalmLag {
		d.burstEndAt = max(d.burstEndAt, now+catchUpDuration)
	}
	if isBursting := now < d.burstEndAt; d.isSingleThreaded && isBursting != d.isBursting.Load() {
		d.isBursting.Store(isBursting)
		syncutil.SendSignal(d.burstChanged)
		runtime.Gosched()
	}
}

// adjustThreads applies isBursting until ctx ends, and runs each garbage collection with the threads
// of a burst. The dispatcher cannot do that: a change of GOMAXPROCS waits for the end of a collection.
func (d *dispatcher) adjustThreads(ctx context.Context) {
	defer runtime.GOMAXPROCS(1)
	maxThreadCount := min(burstThreadCount, runtime.NumCPU())
	var affinity processAffinity // Only one thread stays on the reserved CPU, where several would never catch up.
	defer affinity.unpinProcess()
	for clock.WaitForSignal(ctx, d.burstChanged, cohortDuration) {
		if processors.IsCollectionDue() {
			affinity.unpinProcess()
			processors.CollectGarbage(maxThreadCount)
		}
		if d.isBursting.Load() {
			affinity.unpinProcess()
			runtime.GOMAXPROCS(maxThreadCount)
			continue
		}
		runtime.GOMAXPROCS(1)
		if len(d.config.ReservedCPUs) > 0 {
			affinity.pinProcess(d.config.ReservedCPUs[d.config.Index])
		}
	}
}

func (d *dispatcher) yieldThread() {
	if d.isSingleThreaded {
		d.timer.yieldThread()
	}
}

// wakeGoroutine has the worker's goroutine send its request.
func (d *dispatcher) wakeGoroutine(ctx context.Context, w *worker) {
	if w.blockingTasks == nil {
		tasks := make(chan struct{}, 1)
		w.blockingTasks = tasks
		d.running.Go(func() {
			for range tasks {
				d.runBlockingTask(ctx, w)
			}
		})
	}
	w.blockingTasks <- struct{}{}
}

func (d *dispatcher) runBlockingTask(ctx context.Context, w *worker) {
	d.recordSendTime(w, d.clock.GetTime())
	requestContext, cancel := w.cohort.ctx, func() {}
	if operation := w.sampler.Operation; operation.RowDelayMicroseconds > 0 {
		requestContext, cancel = context.WithDeadline(ctx, d.clock.Origin.Add(w.request.At+operation.GetTimeout(w.request.RowCount)))
	}
	defer cancel()
	d.finishTask(w, w.sendBlocking(requestContext))
}

// finishTask records the worker's request and makes the worker idle.
func (d *dispatcher) finishTask(w *worker, err error) {
	w.finishRequest(err)
	w.outcome.FinishedAt = d.clock.GetTime()
	d.recorder.Record(&w.request, &w.outcome)
	w.cohort.inFlightCount.Add(-1)

	d.mutex.Lock()
	d.idleWorkers = append(d.idleWorkers, w)
	d.mutex.Unlock()
	d.inFlight.Done()
}

// shutDown waits for the requests in flight and closes the clients.
func (d *dispatcher) shutDown() {
	d.inFlight.Wait()
	for _, w := range d.workers {
		if w.blockingTasks != nil {
			close(w.blockingTasks)
		}
	}
	d.running.Wait()
	for _, c := range d.cohorts {
		c.cancel()
	}
	for _, set := range d.clientSets {
		set.closeClients(d.yieldThread)
	}
}
