package region

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/pb"
)

// CompactNewerFiles compacts up to count files, leaving out the oldest
// skippedCount and any that precede a schema change. Tiering would not choose
// such an interval among files as small as a test's.
func (r *Region) CompactNewerFiles(ctx context.Context, skippedCount, count int) error {
	return r.compactSelectedFiles(ctx, func(manifest *pb.Manifest) fileInterval {
		start := min(max(skippedCount, selectPrecedingFiles(manifest).end), len(manifest.Files))
		return fileInterval{start, min(start+count, len(manifest.Files))}
	})
}

// MergeFilesInMemory does what the scheduler does for a backlog, for any region.
func (r *Region) MergeFilesInMemory(ctx context.Context, maxBytes int64) error {
	return r.mergeFilesInMemory(ctx, maxBytes)
}
