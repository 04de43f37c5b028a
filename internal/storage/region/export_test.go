package region

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// CompactNewerFiles compacts up to count files, leaving out the oldest
// skippedCount and any that precede a schema change. Tiering would not choose
// such an interval among files as small as a test's.
func (r *Region) CompactNewerFiles(ctx context.Context, skippedCount, count int) error {
	return r.compactor.compactSelectedFiles(ctx, func(manifest *pb.Manifest) compaction.Interval {
		start := min(max(skippedCount, compaction.SelectPrecedingFiles(manifest).End), len(manifest.Files))
		return compaction.Interval{Start: start, End: min(start+count, len(manifest.Files))}
	})
}

// CompactInterval compacts inputs, whether or not a plan could choose them.
func (r *Region) CompactInterval(ctx context.Context, inputs compaction.Interval) error {
	return r.compactor.compactSelectedFiles(ctx, func(*pb.Manifest) compaction.Interval { return inputs })
}

// CountStoredRequestEntries returns the number of entries in the request blocks of the region's files.
func (r *Region) CountStoredRequestEntries() (entryCount int, err error) {
	set, _ := r.acquireSources()
	defer set.releaseReference()
	for _, listed := range set.files {
		if err := listed.readRequestIDs(r.lifetime, 0, func(dedup.Entry) { entryCount++ }); err != nil {
			return 0, err
		}
	}
	return entryCount, nil
}

// BeginPurge marks the files for a purge, whether or not one is due.
func (r *Region) BeginPurge(ctx context.Context) error { return r.compactor.beginPurge(ctx) }

// RunDuePlan runs the one step that the scheduler would start next.
func (r *Region) RunDuePlan() error {
	return r.compactor.runPlan(r.compactor.selectPlan(r.GetManifest()).NeedsFlush)
}
