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
	// maxClockCommitCount bounds the commits of one server and tick.
	maxClockCommitCount = 8
)

type stalledRegion struct {
	region *Region
	// lag is the result of advanceClock.
	lag int64
}

// startClockCommits prefers the regions that have refused a read, and then those with the largest lag.
func (s *scheduler) startClockCommits(stalled []stalledRegion) {
	slices.SortFunc(stalled, func(a, b stalledRegion) int { return cmp.Compare(b.lag, a.lag) })
	awaited := slices.DeleteFunc(slices.Clone(stalled), func(candidate stalledRegion) bool { return !candidate.region.hasRefusedRead.Load() })
	for _, candidate := range slices.Concat(awaited, stalled) {
		if r := candidate.region; s.runningCounts[clockJob] < maxClockCommitCount && r.schedule.jobs[clockJob].canStart(time.Now()) {
			r.hasRefusedRead.Store(false)
			s.startJob(r, clockJob, r.commitClock)
		}
	}
}

// canCommitClock reports whether the manifest may take the TTL clock of now. The caller holds the mutex.
func (r *Region) canCommitClock(now writeTime) bool {
	for offset := range r.pending.count {
		if r.pending.getReply(offset).expiryLimit != 0 {
			return false
		}
	}
	return r.checkWritable() == nil && len(r.deferred) == 0 && now.expiryLimit == 0 && r.durableExpiryLimit.Load() == 0
}

// commitClock raises the clock of the next record before that of the reads, so no write has to pause.
func (r *Region) commitClock() error {
	if err := r.waitForMetastore(r.lifetime); err != nil {
		return err
	}
	return r.commitChange(r.lifetime, manifestUpdate{update: func(manifest *pb.Manifest) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if now := r.getWriteTime(); r.canCommitClock(now) {
			r.trackCellTime(now.timestamp, now.clusterTime)
			r.timestamp, manifest.TimestampMark = now.timestamp, now.timestamp
			r.lagging = r.pending.findLaggingRows(now.timestamp)
		}
	}})
}

// CommitUndecidedClock is commitClock for a region with undecided records, after it has refused a read. Their rows
// are unreadable, so they restore no cell that a read omitted. commit stores a TimestampMark without an ExpiryLimit.
func (r *Region) CommitUndecidedClock(commit func(timestampMark int64) error) error {
	r.mutex.Lock()
	now := r.getWriteTime()
	r.mutex.Unlock()
	if !r.hasRefusedRead.Swap(false) || now.timestamp <= r.readPoint.Load() || cmp.Or(now.expiryLimit, r.undecided.clock.expiryLimit, r.durableExpiryLimit.Load()) != 0 {
		return nil
	}
	err := commit(now.timestamp)
	if err == nil {
		r.mutex.Lock()
		r.publishReadPoint(now.timestamp, 0)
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
	maxDelay := maxExpiryDelay.Microseconds()
	if clusterTime, isExpiryHeld := r.engine.config.Clock.ReadTime(); isExpiryHeld || clusterTime-maxDelay <= expiryTime {
		return 0
	}
	r.mutex.Lock()
	now := r.getWriteTime()
	r.mutex.Unlock()
	if overdueTime := min(now.getExpiryTime(), now.clusterTime) - maxDelay; overdueTime > expiryTime {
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
	r.advanceClock()
	return fmt.Errorf("%w, but region %d has yet to store that time in its log or manifest: %w", err, r.id, ErrUnavailable)
}
