package region

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// While its log takes no record, a region stores its TTL clock in its manifest, which binds
// a later owner as a record does.

const (
	maxClockLag = 900 * time.Millisecond
	// maxExpiryDelay is how long after its expiry a read may return a cell.
	maxExpiryDelay = time.Second
	// maxClockCommitCount bounds the concurrent commits of one server.
	maxClockCommitCount = 8
	// maxClockRequestCount bounds the regions that wait for a commit after a refused read.
	maxClockRequestCount = 4096
)

type stalledRegion struct {
	region *Region
	// lag is the result of advanceClock.
	lag int64
}

// startClockCommits prefers the regions with the largest lag.
func (s *scheduler) startClockCommits(stalled []stalledRegion) {
	slices.SortFunc(stalled, func(a, b stalledRegion) int { return cmp.Compare(b.lag, a.lag) })
	for _, candidate := range stalled {
		s.startClockCommit(candidate.region)
	}
}

func (s *scheduler) startClockCommit(r *Region) {
	if s.runningCounts[clockJob] < maxClockCommitCount && r.schedule.jobs[clockJob].canStart(time.Now()) {
		s.startJob(r, clockJob, r.commitClock)
	}
}

// getClockRequests returns nil while no further commit can start.
func (s *scheduler) getClockRequests() <-chan *Region {
	if s.runningCounts[clockJob] >= maxClockCommitCount {
		return nil
	}
	return s.engine.clockRequests
}

// requestClockCommit does not block. The retry of the read repeats a request that finds the queue full.
func (r *Region) requestClockCommit() {
	if r.hasClockRequest.Swap(true) {
		return
	}
	select {
	case r.engine.clockRequests <- r:
	default:
		r.hasClockRequest.Store(false)
	}
}

// canAdvanceClock is true during the flush of a pause too, which can wait for the log. The caller of
// pauseWrites reads the clocks only after that flush. The caller holds the mutex.
func (r *Region) canAdvanceClock() bool {
	return r.state == stateWritable || r.state == statePaused && r.isFlushingForPause
}

// canCommitClock reports whether the manifest may take the current TTL clock. The caller holds the mutex.
func (r *Region) canCommitClock() bool {
	return r.canAdvanceClock() && len(r.deferred) == 0
}

// commitClock raises the clock of the next record before that of the reads, so no write has to pause.
func (r *Region) commitClock() error {
	if err := r.waitForMetastore(r.lifetime); err != nil {
		return err
	}
	return r.commitChange(r.lifetime, manifestUpdate{update: func(manifest *pb.Manifest) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.canCommitClock() {
			now := r.getWriteTime()
			r.trackCellTime(now.timestamp, now.clusterTime)
			r.timestamp, r.expiryLimit = now.timestamp, now.expiryLimit
			manifest.RaiseExpiryTime(now.getExpiryTime())
			r.lagging = r.pending.findLaggingRows(now.getExpiryTime())
		}
	}})
}

// CommitUndecidedClock is commitClock for a region with undecided records, after it has refused a read. Their rows
// are unreadable, so they restore no cell that a read omitted. commit stores the result of pb.Manifest.RaiseExpiryTime.
func (r *Region) CommitUndecidedClock(commit func(expiryTime int64) error) error {
	r.mutex.Lock()
	now := r.getWriteTime()
	clocks := &pb.Manifest{TimestampMark: r.readPoint.Load(), ExpiryLimit: r.durableExpiryLimit.Load()}
	r.mutex.Unlock()
	expiryTime := max(now.getExpiryTime(), r.undecided.clock.getExpiryTime())
	if !r.hasRefusedRead.Swap(false) || expiryTime <= getFlushedExpiryTime(clocks) {
		return nil
	}
	err := commit(expiryTime)
	if err == nil {
		clocks.RaiseExpiryTime(expiryTime)
		r.mutex.Lock()
		r.publishReadPoint(clocks.TimestampMark, clocks.ExpiryLimit)
		r.mutex.Unlock()
	}
	return err
}

// ErrOverdueCell refuses a read of a cell that has expired by cluster time, but not by the durable TTL clock.
var ErrOverdueCell = merge.ErrOverdueCell

// getOverdueTime returns merge.Query.OverdueTime for a read whose durable TTL clock is expiryTime.
func (r *Region) getOverdueTime(schema *pb.Schema, expiryTime int64) int64 {
	if !schema.HasTTL() {
		return 0
	}
	maxDelay, overdueTime := maxExpiryDelay.Microseconds(), r.undecided.clock.getExpiryTime()
	if clusterTime, isExpiryHeld := r.engine.config.Clock.ReadTime(); !isExpiryHeld && clusterTime-maxDelay > expiryTime {
		r.mutex.Lock()
		now := r.getWriteTime()
		r.mutex.Unlock()
		overdueTime = max(overdueTime, min(now.getExpiryTime(), now.clusterTime)-maxDelay)
	}
	if overdueTime > expiryTime {
		return overdueTime
	}
	return 0
}

// handleOverdueCell logs the time after ErrOverdueCell, and has the client retry. The read may
// not omit the cell before that time is durable, because a later owner could return it.
func (r *Region) handleOverdueCell(err error) error {
	if !errors.Is(err, ErrOverdueCell) {
		return err
	}
	r.hasRefusedRead.Store(true)
	if r.advanceClock() >= maxClockLag.Microseconds() {
		r.requestClockCommit()
	}
	return fmt.Errorf("%w, but region %d has yet to store that time in its log or manifest: %w", err, r.id, ErrUnavailable)
}
