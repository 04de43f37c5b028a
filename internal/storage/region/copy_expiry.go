package region

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// A copy refuses RepairClock, which would change its source's timestamps. So its regions
// set back a TTL clock that is in the future by themselves, and keep the timestamps.

// needsExpiryReset reports whether the region is a copy's that would expire new cells too soon.
func (r *Region) needsExpiryReset() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.clock.IsCopy() || !r.manifest.Schema.HasTTL() {
		return false
	}
	now := r.clock.GetWriteTime()
	return regionclock.IsInFuture(now.GetExpiryTime(), now.ClusterTime)
}

// startExpiryReset runs also while compaction is paused, because writes wait for it.
func (s *scheduler) startExpiryReset(regions []*Region) {
	slotCount, now := s.engine.getSlotCount(coresPerFlush, minFlushSlotCount), time.Now()
	for _, r := range regions {
		if s.runningCounts[compactionJob] < slotCount && r.schedule.jobs[compactionJob].canStart(now) && r.needsExpiryReset() && r.getBufferState().isWritable {
			s.startJob(r, compactionJob, func() error { return r.rewriteWithoutWrites(r.lifetime, r.resetExpiry) })
		}
	}
}

// resetExpiry removes the expired cells, and sets the TTL clock to cluster time. It requires
// empty memtables and the compactor's lock.
func (r *Region) resetExpiry(ctx context.Context) error {
	set, readPoint := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	r.mutex.Lock()
	now, horizon := r.clock.GetWriteTime(), r.requestIDs.Horizon
	r.mutex.Unlock()
	expiryTime := r.getExpiryTime(set, readPoint)
	if !regionclock.IsInFuture(expiryTime, now.ClusterTime) {
		return nil
	}
	rewrite := r.engine.newJob(ctx, r.keys, set.manifest, pb.FilePurpose_FILE_PURPOSE_COMPACTION)
	defer rewrite.releaseFiles()
	rewrite.isPaced = false
	files, err := rewrite.compactFiles(compaction.SelectAllFiles(set.manifest), horizon, &sortedFile{set: set, expiryTime: expiryTime, resetExpiryTime: now.ClusterTime})
	if err != nil {
		return err
	}
	return r.commitChange(ctx, manifestUpdate{job: rewrite, setsClock: true, update: func(manifest *pb.Manifest) {
		manifest.Files, manifest.SchemaChange = files, nil
		manifest.TimestampMark, manifest.ExpiryLimit = max(manifest.TimestampMark, readPoint), now.ClusterTime
	}})
}
