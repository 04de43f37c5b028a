package region

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// An idle region logs the time. While its log takes no record, it stores its TTL clock in its
// manifest, which binds a later owner as a record does.

const (
	maxClockLag = 900 * time.Millisecond
	// maxExpiryDelay is how long after its expiry a read may return a cell.
	maxExpiryDelay = time.Second
	// maxClockCommitCount bounds the concurrent commits of one server.
	maxClockCommitCount = 8
	// maxClockRequestCount bounds the regions that wait for a commit after a refused read.
	maxClockRequestCount = 4096
)

// expiryAdvancer keeps a region's durable expiry time close to cluster time while no write does.
type expiryAdvancer struct {
	region *Region
	// hasRefusedRead is set by a read that met an overdue cell since the last CommitUndecidedClock began.
	hasRefusedRead atomic.Bool
	// hasCommitRequest is set while the region is in Engine.clockRequests.
	hasCommitRequest atomic.Bool
}

// advanceClock logs the time if the region has cells that can expire and no
// recent write has done so, or if cluster time has stepped back. It returns by how many
// microseconds the TTL clock of such a region still lags, because the log takes no record.
func (a *expiryAdvancer) advanceClock() (lag int64) {
	r := a.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordClockStep()
	if !a.canAdvanceClock() || r.manifest.Schema.GetShortestTTL() == 0 {
		return 0
	}
	set, now := r.sources.Load(), r.clock.GetWriteTime()
	isEmpty := len(set.files) == 0 && set.frozen == nil && set.active.table.GetSize() == 0
	if isEmpty || now.GetExpiryTime()-r.clock.GetLastTime().GetExpiryTime() < tickInterval.Microseconds()/2 {
		if r.durable.GetReadPoint() < r.manifest.TimestampMark { // RepairClock judges the read point, which commitClock leaves behind.
			r.logTime(now)
		}
		return 0
	}
	r.logTime(now)
	if !a.canCommitClock() {
		return 0
	}
	return now.GetExpiryTime() - r.clock.GetLastTime().GetExpiryTime()
}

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
		s.startJob(r, clockJob, r.expiry.commitClock)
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
func (a *expiryAdvancer) requestClockCommit() {
	if a.hasCommitRequest.Swap(true) {
		return
	}
	select {
	case a.region.engine.clockRequests <- a.region:
	default:
		a.hasCommitRequest.Store(false)
	}
}

// canAdvanceClock is true during the flush of a pause too, which can wait for the log. The caller of
// pauseWrites reads the clocks only after that flush. The caller holds the mutex.
func (a *expiryAdvancer) canAdvanceClock() bool {
	r := a.region
	return r.state == stateWritable || r.state == statePaused && r.isFlushingForPause
}

// canCommitClock reports whether the manifest may take the current TTL clock. The caller holds the mutex.
func (a *expiryAdvancer) canCommitClock() bool {
	return a.canAdvanceClock() && len(a.region.deferred) == 0
}

// commitClock raises the clock of the next record before that of the reads, so no write has to pause.
func (a *expiryAdvancer) commitClock() error {
	r := a.region
	if err := r.waitForMetastore(r.lifetime); err != nil {
		return err
	}
	return r.commitChange(r.lifetime, manifestUpdate{update: func(manifest *pb.Manifest) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if a.canCommitClock() {
			now := r.clock.GetWriteTime()
			r.clock.TrackCellTime(now.Timestamp, now.ClusterTime)
			r.clock.ApplyRecord(now.RecordTime)
			manifest.RaiseExpiryTime(now.GetExpiryTime())
			r.lagging = r.pending.findLaggingRows(now.GetExpiryTime())
		}
	}})
}

// CommitUndecidedClock is commitClock for a region with undecided records, after it has refused a read. Their rows
// are unreadable, so they restore no cell that a read omitted. commit stores the result of pb.Manifest.RaiseExpiryTime.
func (r *Region) CommitUndecidedClock(commit func(expiryTime int64) error) error {
	r.mutex.Lock()
	now := r.clock.GetWriteTime()
	clocks := &pb.Manifest{}
	r.durable.GetTime().StoreInManifest(clocks)
	r.mutex.Unlock()
	expiryTime := max(now.GetExpiryTime(), r.undecided.clock.GetExpiryTime())
	if !r.expiry.hasRefusedRead.Swap(false) || expiryTime <= getFlushedExpiryTime(clocks) {
		return nil
	}
	err := commit(expiryTime)
	if err == nil {
		clocks.RaiseExpiryTime(expiryTime)
		r.mutex.Lock()
		r.durable.PublishTime(regionclock.GetFlushedTime(clocks))
		r.mutex.Unlock()
	}
	return err
}

// ErrOverdueCell refuses a read of a cell that has expired by cluster time, but not by the durable TTL clock.
var ErrOverdueCell = merge.ErrOverdueCell

// getOverdueTime returns merge.Query.OverdueTime for a read whose durable TTL clock is expiryTime.
func (a *expiryAdvancer) getOverdueTime(schema *pb.Schema, expiryTime int64) int64 {
	r := a.region
	if !schema.HasTTL() {
		return 0
	}
	maxDelay, overdueTime := maxExpiryDelay.Microseconds(), r.undecided.clock.GetExpiryTime()
	if clusterTime, isExpiryFrozen := r.engine.config.Clock.ReadTime(); !isExpiryFrozen && clusterTime-maxDelay > expiryTime {
		r.mutex.Lock()
		now := r.clock.GetWriteTime()
		r.mutex.Unlock()
		overdueTime = max(overdueTime, min(now.GetExpiryTime(), now.ClusterTime)-maxDelay)
	}
	if overdueTime > expiryTime {
		return overdueTime
	}
	return 0
}

// handleOverdueCell logs the time after ErrOverdueCell, and has the client retry. The read may
// not omit the cell before that time is durable, because a later owner could return it.
func (a *expiryAdvancer) handleOverdueCell(err error) error {
	if !errors.Is(err, ErrOverdueCell) {
		return err
	}
	a.hasRefusedRead.Store(true)
	if a.advanceClock() >= maxClockLag.Microseconds() {
		a.requestClockCommit()
	}
	return fmt.Errorf("%w, but region %d has yet to store that time in its log or manifest: %w", err, a.region.id, ErrUnavailable)
}
