package region

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

// An open file keeps its range tombstones in memory, and only a purge drops them. While those of all regions exceed
// 1/rangeTombstoneShare of Config.MemoryBytes, or minTombstoneLimit if that is more, the regions with more than an equal part
// of that limit are purged. From refusedTombstoneFactor times the limit, they also refuse range deletions,
// and from starvedTombstoneFactor times even those that have waited for starvationAge.
const rangeTombstoneShare, refusedTombstoneFactor, starvedTombstoneFactor = 32, 4, 12

// A region refuses column deletions while the tombstones of one row may have 1/refusedRowShare of Config.MemoryBytes.
// The compaction that tombstoneMemoryShare has requested is then far behind, or needs an unreadable file.
const refusedRowShare = 4

// tombstoneLoad describes the tombstones of a region's files that take memory.
type tombstoneLoad struct {
	// sizeBytes is that of the range tombstones. It belongs to the scheduler.
	sizeBytes                                                       int64
	needsPurge, refusesRanges, refusesStarvedRanges, refusesColumns atomic.Bool
	// refusalBytes is zero, or the sizeBytes above which refusesRanges would have been set in the last pass.
	refusalBytes atomic.Int64
}

// checkDeletion takes a nil mutation for the deletion of a range.
func (l *tombstoneLoad) checkDeletion(regionID uint64, mutation *row.Mutation, age time.Duration) error {
	deletesColumn := func(operation row.Operation) bool { return operation.Kind == row.DeleteColumn }
	switch {
	case mutation == nil && l.refusesRanges.Load() && (age <= starvationAge || l.refusesStarvedRanges.Load()):
		return newTombstoneError("range", regionID)
	case mutation != nil && l.refusesColumns.Load() &&
		(slices.ContainsFunc(mutation.Operations, deletesColumn) || slices.ContainsFunc(mutation.ElseOperations, deletesColumn)):
		return newTombstoneError("column", regionID)
	default:
		return nil
	}
}

// refusesIngestedRanges reads the current files, because the ingestions between two passes of the scheduler can exceed the limit many times.
func (r *Region) refusesIngestedRanges() bool {
	set, _ := r.acquireSources()
	if set == nil {
		return false // The commit fails.
	}
	defer set.releaseReference()
	refusalBytes := r.writeLoad.tombstones.refusalBytes.Load()
	return refusalBytes > 0 && sumRangeTombstoneBytes(set) > refusalBytes
}

func newTombstoneError(kind string, regionID uint64) error {
	return fmt.Errorf("the %s deletions of region %d take too much memory, and are waiting for a compaction: %w", kind, regionID, ErrOverloaded)
}

// sumRowTombstoneBytes bounds the tombstones of one row in those of files that this process has written.
func sumRowTombstoneBytes(files []*file) (totalBytes int64) {
	for _, listed := range files {
		totalBytes += listed.rowTombstoneBytes
	}
	return totalBytes
}

// sumRangeTombstoneBytes omits those that no purge would drop.
func sumRangeTombstoneBytes(set *sourceSet) (totalBytes int64) {
	for index, listed := range set.files {
		if compaction.HasDeletions(set.manifest.Files[index]) {
			totalBytes += int64(listed.reader.GetRangeTombstoneBytes())
		}
	}
	return totalBytes
}

func (l *tombstoneLoad) measureFiles(set *sourceSet, memoryBytes int64) {
	l.refusesColumns.Store(sumRowTombstoneBytes(set.files) > max(memoryBytes/refusedRowShare, minTombstoneLimit))
	previousBytes := l.sizeBytes
	l.sizeBytes = sumRangeTombstoneBytes(set)
	if l.sizeBytes < previousBytes { // The next pass decides on a further purge.
		l.needsPurge.Store(false)
	}
}

func (s *scheduler) limitRangeTombstones(regions []*Region) {
	var totalBytes int64
	for _, r := range regions {
		totalBytes += r.writeLoad.tombstones.sizeBytes
	}
	limitBytes := max(s.engine.config.MemoryBytes/rangeTombstoneShare, minTombstoneLimit)
	for _, r := range regions {
		load := &r.writeLoad.tombstones
		partBytes := limitBytes/int64(len(regions)) + 1
		needsPurge := totalBytes > limitBytes && load.sizeBytes > partBytes
		load.refusalBytes.Store(max(refusedTombstoneFactor*limitBytes-(totalBytes-load.sizeBytes), partBytes))
		load.refusesRanges.Store(load.sizeBytes > load.refusalBytes.Load())
		load.refusesStarvedRanges.Store(needsPurge && totalBytes > starvedTombstoneFactor*limitBytes)
		if load.needsPurge.Swap(needsPurge) != needsPurge {
			s.planRegion(r)
		}
	}
}

func (r *Region) needsTombstonePurge(manifest *pb.Manifest) bool {
	return r.writeLoad.tombstones.needsPurge.Load() && slices.ContainsFunc(manifest.Files, compaction.HasDeletions)
}
