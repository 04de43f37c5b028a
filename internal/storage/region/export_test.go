package region

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// SmallRegionFileCount flushes of a few rows start a compaction.
const SmallRegionFileCount = smallRegionFileCount

// CompactNewerFiles compacts up to count files, leaving out the oldest
// skippedCount and any that precede a schema change. Tiering would not choose
// such an interval among files as small as a test's.
func (r *Region) CompactNewerFiles(ctx context.Context, skippedCount, count int) error {
	return r.compactSelectedFiles(ctx, func(manifest *pb.Manifest) fileInterval {
		start := min(max(skippedCount, selectPrecedingFiles(manifest).end), len(manifest.Files))
		return fileInterval{start, min(start+count, len(manifest.Files))}
	})
}

// CountStoredRequestEntries returns the number of entries in the request blocks of the region's files.
func (r *Region) CountStoredRequestEntries() (entryCount int, err error) {
	set, _ := r.acquireSources()
	defer set.releaseReference()
	for _, listed := range set.files {
		if err := listed.readRequestIDs(0, func(dedup.Entry) { entryCount++ }); err != nil {
			return 0, err
		}
	}
	return entryCount, nil
}
