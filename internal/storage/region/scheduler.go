package region

import (
	"errors"
	"runtime"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

const (
	tickInterval = 500 * time.Millisecond
	// maxFlushCount exceeds the compaction limit because a small flush mostly
	// waits for syncs and for its commit.
	maxFlushCount      = 4
	maxCompactionCount = 4
	maxWarmCount       = 2
	// A region with maxDeferredFileCount files is compacted even while a replica is down.
	maxDeferredFileCount = 16
	// coresPerCompaction leaves most cores to requests.
	coresPerCompaction   = 4
	maxFlushRetryDelay   = 4 * time.Second
	compactionRetryDelay = 10 * time.Second
	urgentFileCount      = 14
	urgentDebtBytes      = 1 << 30
	// impairmentFailureCount is the number of consecutive failed flushes of one
	// region that impairs the server.
	impairmentFailureCount = 3
)

// scheduler is the one goroutine that starts a server's background jobs. Its
// state, and each region's schedule, belong to that goroutine.
type scheduler struct {
	engine        *Engine
	results       chan jobResult
	runningCounts [jobKindCount]int
}

func newScheduler(engine *Engine) *scheduler {
	return &scheduler{engine: engine, results: make(chan jobResult)}
}

type jobKind int

const (
	flushJob jobKind = iota
	compactionJob
	// A warmJob loads the indexes and filters of the files that a region has opened.
	warmJob
	// A measurementJob estimates what unflushed deletions hide.
	measurementJob
	// A changeLogJob merges or discards change files.
	changeLogJob
	// A clockJob commits the TTL clock of a region whose log takes no record.
	clockJob
	jobKindCount
)

type regionSchedule struct {
	jobs         [jobKindCount]jobSchedule
	warmManifest *pb.Manifest
	writes       idleTimer
	// measurementTime is the start of the last measurementJob.
	measurementTime time.Time
}

type jobSchedule struct {
	isRunning    bool
	failureCount int
	lastError    error
	retryTime    time.Time
}

func (j *jobSchedule) canStart(now time.Time) bool { return !j.isRunning && !now.Before(j.retryTime) }

type jobResult struct {
	region *Region
	kind   jobKind
	err    error
}

// bufferState is what the scheduler needs to know about a region's memtables.
type bufferState struct {
	isWritable, hasFrozen, hasFailedFlush, hasInheritedLogs bool
	activeBytes, frozenBytes                                int64
	firstPosition                                           uint64
}

func (r *Region) getBufferState() bufferState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	set := r.sources.Load()
	if set == nil {
		return bufferState{firstPosition: noPosition}
	}
	state := bufferState{
		isWritable: r.checkWritable() == nil, hasInheritedLogs: len(r.manifest.Logs) > 1 && time.Now().After(r.inheritedFlushTime),
		activeBytes: set.active.chargedBytes, firstPosition: set.active.firstPosition,
	}
	if frozen := set.frozen; frozen != nil {
		state.hasFrozen, state.frozenBytes, state.firstPosition = true, frozen.chargedBytes, min(state.firstPosition, frozen.firstPosition)
		// A buffer is frozen, and later released, under both the mutex and flushLock.
		state.hasFailedFlush = len(r.flushLock) == 0
	}
	return state
}

func (s *scheduler) scheduleJobs() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.engine.lifetime.Done():
			return
		case <-ticker.C:
			s.advanceTime()
		case result := <-s.results:
			s.finishJob(result)
			s.startNextJobs(result)
			continue
		case r := <-s.getClockRequests():
			r.expiry.hasCommitRequest.Store(false)
			s.startClockCommit(r)
			continue
		case <-s.engine.wakeups:
		}
		regions := s.engine.listRegions()
		s.reserveMemory()
		s.engine.classifyTables(regions)
		s.engine.compareWithFreeSpace(regions)
		s.updateImpairment(regions)
		s.startFlushes(regions)
		s.startExpiryReset(regions)
		s.startCompactions(regions)
		s.startMeasurement(regions)
		s.startWarming(regions)
		s.startChangeLogJob(regions)
	}
}

// startNextJobs starts the jobs that result may have enabled. The others wait for a tick, because
// a full pass over 1,000 regions takes milliseconds, and a takeover ends hundreds of jobs.
func (s *scheduler) startNextJobs(result jobResult) {
	regions, changed := s.engine.listRegions(), []*Region{result.region}
	switch result.kind {
	case flushJob:
		s.reserveMemory()
		s.engine.classifyTables(regions)
		s.updateImpairment(regions)
		s.startFlushes(regions)
		s.startCompactions(changed)
		s.startChangeLogJob(changed)
		s.startWarming(changed)
	case compactionJob:
		s.startCompactions(regions)
		s.startWarming(changed)
	case warmJob:
		s.startWarming(regions)
	case measurementJob:
		s.startMeasurement(regions)
	case clockJob: // Only a tick or a refused read starts the next one.
	default:
		s.startChangeLogJob(regions)
	}
}

// advanceTime ages request ids and TTL clocks. It counts ticks, not elapsed
// time, so a paused process forgets no request id.
func (s *scheduler) advanceTime() {
	s.engine.isCompactionUrgent.Store(s.runningCounts[compactionJob] > 0 && s.engine.needsUrgentCompaction())
	window := s.engine.selectRequestWindow(s.engine.memory.requestIDs.Load())
	clusterTime, _ := s.engine.config.Clock.ReadTime()
	var requestBytes int64
	var stalled []stalledRegion
	for _, r := range s.engine.listRegions() {
		if lag := r.expiry.advanceClock(); lag >= maxClockLag.Microseconds() {
			stalled = append(stalled, stalledRegion{r, lag})
		}
		r.schedule.writes.advanceTick(r.counters.writeCount.Load())
		r.mutex.Lock()
		requestBytes += r.requestIDs.ExpireEntries(tickInterval, window, clusterTime)
		r.pending.shrinkRing()
		r.mutex.Unlock()
	}
	s.startClockCommits(stalled)
	s.engine.memory.requestIDs.Store(requestBytes)
	s.engine.results.ExpireResults(tickInterval)
	s.engine.memory.overdrafts.Store(s.engine.memory.overdrafts.Load() * 15 / 16)
}

// needsUrgentCompaction reports whether compactions must use what the reads leave free, to keep up.
func (e *Engine) needsUrgentCompaction() bool {
	var debtBytes uint64
	for _, r := range e.listRegions() {
		manifest := r.GetManifest()
		if len(manifest.Files) >= urgentFileCount {
			return true
		}
		debtBytes += r.compactor.getDebtBytes(manifest)
	}
	return debtBytes >= urgentDebtBytes || e.checkSpace() != nil
}

func (s *scheduler) reserveMemory() {
	memory := &s.engine.memory
	memory.overdrafts.Store(max(memory.overdrafts.Load(), s.engine.config.Budget.GetOverdrawnBytes()))
	memory.updateCache(s.engine.cache)
}

func (s *scheduler) updateImpairment(regions []*Region) {
	for _, r := range regions {
		if job := &r.schedule.jobs[flushJob]; job.failureCount >= impairmentFailureCount && r.getBufferState().hasFrozen {
			s.engine.impairment.Store(new(job.lastError.Error()))
			return
		}
	}
	s.engine.impairment.Store(nil)
}

func (s *scheduler) startCompactions(regions []*Region) {
	limit, now := min(max(runtime.GOMAXPROCS(0)/coresPerCompaction, 1), maxCompactionCount), time.Now()
	if s.engine.checkSpace() != nil {
		limit = 1 // The outputs must fit the disks' reserves.
	}
	for s.runningCounts[compactionJob] < limit && !s.engine.isCompactionPaused.Load() {
		var chosen *Region
		var best compaction.Plan
		for _, r := range regions {
			if set := r.sources.Load(); set != nil && r.schedule.jobs[compactionJob].canStart(now) && len(r.compactor.lock) == 0 {
				if plan := r.compactor.selectPlan(set.manifest); plan.Priority > best.Priority && r.getBufferState().isWritable && !r.compactor.awaitsReplica(set.manifest) {
					chosen, best = r, plan
				}
			}
		}
		if chosen == nil {
			return
		}
		s.startJob(chosen, compactionJob, func() error { return chosen.compactor.runPlan(best.NeedsFlush) })
	}
}

// startWarming saves each get a read per cold file for its index and filter.
func (s *scheduler) startWarming(regions []*Region) {
	for _, r := range regions {
		set := r.sources.Load()
		if set != nil && set.manifest != r.schedule.warmManifest && s.runningCounts[warmJob] < maxWarmCount &&
			!r.schedule.jobs[warmJob].isRunning && r.getBufferState().isWritable {
			r.schedule.warmManifest = set.manifest
			s.startJob(r, warmJob, func() error { return r.Warm(r.lifetime) })
		}
	}
}

func (s *scheduler) startJob(r *Region, kind jobKind, run func() error) {
	s.runningCounts[kind]++
	r.schedule.jobs[kind].isRunning = true
	s.engine.workers.Go(func() {
		result := jobResult{r, kind, run()}
		select {
		case s.results <- result:
		case <-s.engine.lifetime.Done():
		}
	})
}

func (s *scheduler) finishJob(result jobResult) {
	s.runningCounts[result.kind]--
	job, retryDelay := &result.region.schedule.jobs[result.kind], compactionRetryDelay
	if result.kind == flushJob {
		retryDelay = clock.ComputeBackoff(tickInterval*time.Duration(job.failureCount+1), maxFlushRetryDelay)
	}
	if result.err == nil || result.region.lifetime.Err() != nil || errors.Is(result.err, ErrUnavailable) {
		*job = jobSchedule{}
		return
	}
	*job = jobSchedule{failureCount: job.failureCount + 1, lastError: result.err, retryTime: time.Now().Add(retryDelay)}
	if result.kind == compactionJob {
		s.engine.counters.compactionFailureCount.Add(1)
	}
	s.engine.config.Logger.Warn("background job failed", "region", result.region.id, "failure_count", job.failureCount, "error", result.err)
}
