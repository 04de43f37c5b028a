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
}

// checkDeletion takes a nil mutation for the deletion of a range.
func (l *tombstoneLoad) checkDeletion(regionID uint64, mutation *row.Mutation, age time.Duration) error {
	deletesColumn := func(operation row.Operation) bool { return operation.Kind == row.DeleteColumn }
	var kind string
	switch {
	case mutation == nil && l.refusesRanges.Load() && (age <= starvationAge || l.refusesStarvedRanges.Load()):
		kind = "range"
	case mutation != nil && l.refusesColumns.Load() &&
		(slices.ContainsFunc(mutation.Operations, deletesColumn) || slices.ContainsFunc(mutation.ElseOperations, deletesColumn)):
		kind = "column"
	default:
		return nil
	}
	return fmt.Errorf("the %s deletions of region %d take too much memory, and are waiting for a compaction: %w", kind, regionID, ErrOverloaded)
}

// sumRowTombstoneBytes bounds the tombstones of one row in those of files that this process has written.
func sumRowTombstoneBytes(files []*file) (totalBytes int64) {
	for _, listed := range files {
		totalBytes += listed.rowTombstoneBytes
	}
	return totalBytes
}

// measureFiles omits the range tombstones that no purge would drop.
func (l *tombstoneLoad) measureFiles(set *sourceSet, memoryBytes int64) {
	l.refusesColumns.Store(sumRowTombstoneBytes(set.files) > max(memoryBytes/refusedRowShare, minTombstoneLimit))
	previousBytes := l.sizeBytes
	l.sizeBytes = 0
	for index, listed := range set.files {
		if compaction.HasDeletions(set.manifest.Files[index]) {
			l.sizeBytes += int64(listed.reader.GetRangeTombstoneBytes())
		}
	}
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
		needsPurge := totalBytes > limitBytes && load.sizeBytes > limitBytes/int64(len(regions))
		load.refusesRanges.Store(needsPurge && totalBytes > refusedTombstoneFactor*limitBytes)
		load.refusesStarvedRanges.Store(needsPurge && totalBytes > starvedTombstoneFactor*limitBytes)
		if load.needsPurge.Swap(needsPurge) != needsPurge {
			s.planRegion(r)
		}
	}
}

func (r *Region) needsTombstonePurge(manifest *pb.Manifest) bool {
	return r.writeLoad.tombstones.needsPurge.Load() && slices.ContainsFunc(manifest.Files, compaction.HasDeletions)
}
