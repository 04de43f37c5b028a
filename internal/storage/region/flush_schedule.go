package region

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// The flushes that the log's cap causes are spread over spreadPercent of that cap.
	spreadPercent = 75
	// duePriority exceeds the size of any memtable.
	duePriority = 1 << 40
	// Between ticks, the flushes are planned again after one in regionsPerPlannedFlush regions has flushed.
	regionsPerPlannedFlush = 32
	// While all new writes are refused, smallFlushSlotFactor times as many flushes run, if none exceeds smallFlushBytes.
	// Such a flush mostly waits for syncs and for its commit. Its file takes memory too, so a region with
	// smallFlushFileCount unmerged files gets no such slot, unless it must flush the records of an earlier owner.
	smallFlushSlotFactor, smallFlushBytes, smallFlushFileCount = 4, 128 << 10, 2
	// A memtable whose cells can expire is flushed once it has had no write for their TTL,
	// within these bounds. Only a file's expired cells are reclaimed.
	minIdleFlushDelay, maxIdleFlushDelay = 15 * time.Second, 5 * time.Minute
)

// flushCandidate is a region whose flush could start now.
type flushCandidate struct {
	region        *Region
	sizeBytes     int64
	firstPosition uint64
	isDue         bool
}

// flushPlan is the state of the queue of flushes. The regions that are due have the highest
// priorities, and the others follow by size while the memtables exceed their budget.
type flushPlan struct {
	// runningBytes is the size of each memtable that is being flushed.
	runningBytes map[*Region]int64
	// remainingCount is the number of flushes after which the queue's sizes count as stale.
	remainingCount int
}

// getExcessBytes returns by how much the memtables exceed their budget once the running flushes end.
func (s *scheduler) getExcessBytes() int64 {
	excessBytes := s.engine.memory.memtables.Load() - s.engine.memory.getMemtableBytes(flushPercent)
	for _, sizeBytes := range s.flushes.runningBytes {
		excessBytes -= sizeBytes
	}
	return excessBytes
}

// planFlushes gives each region its priority in the queue of flushes.
func (s *scheduler) planFlushes(regions []*Region) {
	engine, now := s.engine, time.Now()
	engine.classifyTables(regions)
	candidates := make([]flushCandidate, 0, len(regions))
	for _, r := range regions {
		state := r.getBufferState()
		isDue := state.hasFailedFlush || state.hasInheritedLogs || state.activeBytes >= engine.config.FlushBytes ||
			state.firstPosition < engine.flushPosition.Load() || state.activeBytes > 0 && r.needsIdleFlush()
		if state.isWritable && r.schedule.jobs[flushJob].canStart(now) {
			candidates = append(candidates, flushCandidate{r, state.activeBytes + state.frozenBytes, state.firstPosition, isDue})
		}
	}
	if extent := engine.logExtent.Load(); extent != nil {
		markEarlyFlushes(candidates, *extent, len(regions))
	}
	hasExcess := s.getExcessBytes() >= 0
	for _, next := range candidates {
		var priority float64
		if next.isDue {
			priority = duePriority + float64(next.sizeBytes)
		} else if hasExcess {
			priority = float64(next.sizeBytes)
		}
		s.queues[flushJob].setPriority(next.region, priority)
	}
	s.flushes.remainingCount = len(regions) / regionsPerPlannedFlush
}

// startFlushes starts the flushes that are due, and those of the largest other
// memtables until the rest fit their budget.
func (s *scheduler) startFlushes() {
	engine, queue := s.engine, &s.queues[flushJob]
	for queue.Len() > 0 && s.hasFlushSlot(queue.regions[0]) {
		if queue.getEntry(queue.regions[0]).priority < duePriority && s.getExcessBytes() < 0 {
			return
		}
		r := queue.popRegion()
		if state := r.getBufferState(); state.isWritable && r.schedule.jobs[flushJob].canStart(time.Now()) {
			s.flushes.runningBytes[r] = cmp.Or(state.frozenBytes, state.activeBytes)
			// Writes would be refused if a flush that frees memory waited for reads.
			isPaced := engine.memory.memtables.Load() < engine.memory.getMemtableBytes((flushPercent+refusalPercent)/2)
			s.startJob(r, flushJob, func() error {
				if isPaced && state.hasInheritedLogs {
					_ = engine.config.Background.AcquireStep(r.lifetime) // The flush of a closed region fails.
				}
				return r.flushMemtables(engine.lifetime, isPaced)
			})
		}
	}
}

// hasFlushSlot reports whether a flush of next may run beside the running ones.
func (s *scheduler) hasFlushSlot(next *Region) bool {
	memory, slotCount := &s.engine.memory, s.engine.getSlotCount(coresPerFlush, minFlushSlotCount)
	if s.runningCounts[flushJob] < slotCount {
		return true
	}
	if s.runningCounts[flushJob] >= smallFlushSlotFactor*slotCount || memory.memtables.Load() <= memory.getMemtableBytes(memtablePercent) {
		return false
	}
	state := next.getBufferState()
	largestBytes := state.activeBytes + state.frozenBytes
	for _, sizeBytes := range s.flushes.runningBytes {
		largestBytes = max(largestBytes, sizeBytes)
	}
	return largestBytes <= smallFlushBytes && (state.hasInheritedLogs || next.compactor.getLastPlan().unmergedFileCount < smallFlushFileCount)
}

// finishFlush plans again if the queue may lack a flush that writes are waiting for.
func (s *scheduler) finishFlush(result jobResult) {
	delete(s.flushes.runningBytes, result.region)
	regions := s.engine.listRegions()
	if result.err != nil || s.engine.impairment.Load() != nil {
		s.updateImpairment(regions)
	}
	s.flushes.remainingCount--
	if s.flushes.remainingCount < 0 || s.queues[flushJob].Len() == 0 && s.getExcessBytes() >= 0 ||
		result.region.getBufferState().activeBytes >= s.engine.config.FlushBytes {
		s.planFlushes(regions)
	}
}

// idleTimer measures for how long a counter has not changed.
type idleTimer struct {
	count        uint64
	idleDuration time.Duration
}

func (t *idleTimer) advanceTick(count uint64) {
	t.idleDuration += tickInterval
	if count != t.count {
		*t = idleTimer{count: count}
	}
}

// needsIdleFlush may be called only by the scheduler.
func (r *Region) needsIdleFlush() bool {
	idleDuration := r.schedule.writes.idleDuration
	if idleDuration < minIdleFlushDelay || r.engine.isCompactionPaused.Load() {
		return false
	}
	ttl := r.GetManifest().Schema.GetShortestTTL()
	return ttl > 0 && idleDuration.Microseconds() >= min(ttl, maxIdleFlushDelay.Microseconds())
}

// logExtent is the end of the owner's log, and the cap on its unflushed part.
type logExtent struct{ nextPosition, maxBytes uint64 }

// markEarlyFlushes keeps regions that began to write together from reaching the log's cap
// together. It gives each flush the latest log position that meets the cap and precedes
// the next flush by a fixed distance. Flushes that are already that far apart are not
// advanced, so only the first cycle has smaller files.
func markEarlyFlushes(candidates []flushCandidate, log logExtent, regionCount int) {
	slices.SortFunc(candidates, func(left, right flushCandidate) int { return cmp.Compare(right.firstPosition, left.firstPosition) })
	startPosition := int64(math.MaxInt64)
	for index := range candidates {
		if next := &candidates[index]; next.firstPosition != noPosition {
			distance := int64(log.maxBytes) * spreadPercent / 100 / int64(regionCount)
			startPosition = min(int64(next.firstPosition+log.maxBytes), startPosition-distance)
			next.isDue = next.isDue || startPosition < int64(log.nextPosition)
		}
	}
}
