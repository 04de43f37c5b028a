package region

import (
	"errors"
	"runtime"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	tickInterval = 500 * time.Millisecond
	// Triggers that depend on time or on reads cause no event. So each tick plans minRefreshCount
	// unchanged regions again, or as many as reach all of them in refreshTickCount ticks.
	minRefreshCount, refreshTickCount = 32, 20
	// There are more flushes than compactions, because a small flush mostly waits for syncs
	// and for its commit.
	minFlushSlotCount, coresPerFlush = 4, 2
	// The buffers of one kind of job take at most 1/jobMemoryDivisor of Config.MemoryBytes.
	jobMemoryDivisor = 32
	maxWarmCount     = 2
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
//
// An event plans only its own region, and puts it into the queue of each job that is due.
type scheduler struct {
	engine        *Engine
	results       chan jobResult
	runningCounts [jobKindCount]int
	queues        [jobKindCount]jobQueue
	flushes       flushPlan
	// refreshIndex is that of the next region to plan without an event.
	refreshIndex int
	// isOutOfSpace and isPaused are the engine's state at the last pass.
	isOutOfSpace, isPaused bool
}

func newScheduler(engine *Engine) *scheduler {
	s := &scheduler{engine: engine, results: make(chan jobResult), flushes: flushPlan{runningBytes: map[*Region]int64{}}}
	for kind := range jobKindCount {
		s.queues[kind].kind = kind
	}
	return s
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
	entries      [jobKindCount]queueEntry
	warmManifest *pb.Manifest
	// storedBytes is the size of the files of the last planned manifest, with their shared parts.
	storedBytes int64
	writes      idleTimer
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
			s.refreshPlans()
			s.findDueJobs()
		case <-s.engine.wakeups:
			s.findDueJobs()
		case result := <-s.results:
			s.finishJob(result)
		case r := <-s.getClockRequests():
			r.expiry.hasCommitRequest.Store(false)
			s.startClockCommit(r)
		}
		s.startFlushes()
		s.startCompactions()
		s.startMeasurement()
		s.startWarming()
		s.startChangeLogJob()
	}
}

// findDueJobs plans the regions that have changed outside a job. It reads no file reference of the others.
func (s *scheduler) findDueJobs() {
	regions, now := s.engine.listRegions(), time.Now()
	isOutOfSpace, isPaused := s.engine.checkSpace() != nil, s.engine.isCompactionPaused.Load()
	hasEngineChanged := isOutOfSpace != s.isOutOfSpace || isPaused != s.isPaused
	s.isOutOfSpace, s.isPaused = isOutOfSpace, isPaused
	for _, r := range regions {
		set := r.sources.Load()
		if set == nil {
			continue
		}
		if hasEngineChanged || r.compactor.getLastPlan().manifest != set.manifest {
			s.planRegion(r)
		}
		if set.active.deletionCount.Load() > set.active.measuredCount && now.Sub(r.schedule.measurementTime) >= measurementInterval {
			s.queues[measurementJob].setPriority(r, 1)
		}
	}
	s.reserveMemory()
	s.engine.compareWithFreeSpace(regions)
	s.limitRangeTombstones(regions)
	s.updateImpairment(regions)
	s.planFlushes(regions)
	s.startExpiryReset(regions)
}

func (s *scheduler) refreshPlans() {
	regions := s.engine.listRegions()
	for range min(max(minRefreshCount, len(regions)/refreshTickCount+1), len(regions)) {
		s.refreshIndex = (s.refreshIndex + 1) % len(regions)
		s.planRegion(regions[s.refreshIndex])
	}
}

// planRegion queues the jobs that the files of r need. Each job checks its conditions again when it starts.
func (s *scheduler) planRegion(r *Region) {
	set := r.sources.Load()
	if set == nil {
		return
	}
	r.writeLoad.manifestBytes.Store(int64(proto.Size(set.manifest)))
	r.schedule.storedBytes = 0
	r.writeLoad.tombstones.measureFiles(set, s.engine.config.MemoryBytes)
	for _, reference := range set.manifest.Files {
		r.schedule.storedBytes += int64(reference.File.SizeBytes)
	}
	s.queues[compactionJob].setPriority(r, r.compactor.updatePlan(set.manifest).Priority)
	if set.manifest != r.schedule.warmManifest {
		s.queues[warmJob].setPriority(r, 1)
	}
	if set.manifest.ChangeLog != nil {
		s.queues[changeLogJob].setPriority(r, 1)
	}
}

// popRegion returns the next writable region that can start a job of kind, or nil if slotCount are
// running. It discards the others, which the end of their job or a refresh queues again.
func (s *scheduler) popRegion(kind jobKind, slotCount int) (*Region, *sourceSet) {
	for queue := &s.queues[kind]; s.runningCounts[kind] < slotCount && queue.Len() > 0; {
		r := queue.popRegion()
		if set := r.sources.Load(); set != nil && r.schedule.jobs[kind].canStart(time.Now()) && r.getBufferState().isWritable {
			return r, set
		}
	}
	return nil, nil
}

// getSlotCount returns one slot per coresPerJob processors, as far as the memory permits, and at least minCount.
func (e *Engine) getSlotCount(coresPerJob, minCount int) int {
	return max(min(runtime.GOMAXPROCS(0)/coresPerJob, int(e.config.MemoryBytes/jobMemoryDivisor/jobBufferBytes)), minCount)
}

// advanceTime ages request ids and TTL clocks. It counts ticks, not elapsed
// time, so a paused process forgets no request id.
func (s *scheduler) advanceTime() {
	s.engine.isCompactionUrgent.Store(s.runningCounts[compactionJob] > 0 && s.engine.needsUrgentCompaction())
	window := s.engine.selectRequestWindow(s.engine.memory.requestIDs.Load())
	clusterTime, _ := s.engine.config.Clock.ReadTime()
	var requestBytes, overheadBytes int64
	var stalled []stalledRegion
	for _, r := range s.engine.listRegions() {
		if lag := r.expiry.advanceClock(); lag >= maxClockLag.Microseconds() {
			stalled = append(stalled, stalledRegion{r, lag})
		}
		r.schedule.writes.advanceTick(r.counters.writeCount.Load())
		r.mutex.Lock()
		requestBytes += r.requestIDs.ExpireEntries(tickInterval, window, clusterTime)
		overheadBytes += r.getOverheadBytes()
		r.pending.shrinkRing()
		r.mutex.Unlock()
	}
	s.startClockCommits(stalled)
	s.engine.memory.requestIDs.Store(requestBytes)
	s.engine.memory.regionOverhead.Store(overheadBytes)
	s.engine.results.ExpireResults(tickInterval)
	s.engine.memory.overdrafts.Store(s.engine.memory.overdrafts.Load() * 15 / 16)
	if getReplayBytes := s.engine.config.GetReplayBytes; getReplayBytes != nil {
		s.engine.memory.replays.Store(getReplayBytes())
	}
}

// needsUrgentCompaction reports whether compactions must use what the reads leave free, to keep up.
func (e *Engine) needsUrgentCompaction() bool {
	var debtBytes uint64
	for _, r := range e.listRegions() {
		last := r.compactor.getLastPlan()
		if last.unmergedFileCount >= urgentFileCount || r.writeLoad.tombstones.refusesRanges.Load() || r.writeLoad.tombstones.refusesColumns.Load() {
			return true
		}
		debtBytes += last.debtBytes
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

func (s *scheduler) startCompactions() {
	if s.queues[compactionJob].Len() == 0 {
		return
	}
	slotCount := s.engine.getSlotCount(coresPerCompaction, 1)
	if s.engine.checkSpace() != nil {
		slotCount = 1 // The outputs must fit the disks' reserves.
	}
	for {
		r, set := s.popRegion(compactionJob, slotCount)
		if r == nil {
			return
		}
		if s.engine.isCompactionPaused.Load() && !r.ignoresPause(set.manifest) {
			continue
		}
		if plan := r.compactor.updatePlan(set.manifest); plan.Priority > 0 && len(r.compactor.lock) == 0 && !r.compactor.awaitsReplica(set.manifest) {
			s.startJob(r, compactionJob, func() error { return r.compactor.runPlan(plan.NeedsFlush) })
		}
	}
}

// startWarming saves each get a read per cold file for its index and filter.
func (s *scheduler) startWarming() {
	for {
		r, set := s.popRegion(warmJob, maxWarmCount)
		if r == nil {
			return
		}
		r.schedule.warmManifest = set.manifest
		s.startJob(r, warmJob, func() error { return r.Warm(r.lifetime) })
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
	s.recordOutcome(result)
	s.planRegion(result.region)
	if result.kind == flushJob {
		s.reserveMemory()
		s.finishFlush(result)
	}
}

func (s *scheduler) recordOutcome(result jobResult) {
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
