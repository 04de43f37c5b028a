package region

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// A restore that would leave more than maxRestoredFileCount files compacts those of its source.
// Otherwise each restore from a recent snapshot would double a region's files.
const maxRestoredFileCount = 64

// ingestManifest replaces the rows in keys by those of source. It is an ingestion whose file
// deletes that range, and whose manifest lists the files of source above it.
func (r *Region) ingestManifest(ctx context.Context, id row.RequestID, keys row.Range, source *pb.Manifest, check change.DeletionCheck, linked linkedFiles) error {
	ingestion, err := r.BeginIngestion(ctx)
	if err != nil {
		return err
	}
	defer ingestion.Release()
	ingestion.job.deletionCheck = check
	if family := ingestion.schema.FindRestrictedFamily(source.Schema); family != nil {
		return fmt.Errorf("region %d lacks the snapshot's family %q, or has lower limits: %w", r.id, family.Name, ErrUnavailable)
	}
	source = clipManifest(source, keys)
	source.Files = slices.DeleteFunc(source.Files, (*pb.FileReference).GetHasOnlyRequests)
	for _, reference := range source.Files {
		// The request ids may be those of another table.
		reference.NewestRequestTime = 0
	}
	if err := r.checkRestoredExpiry(ctx, source, ingestion.schema, ingestion.beginTime); err != nil {
		return err
	}
	linked.references, linked.timestampMark = source.Files, source.TimestampMark
	hasTooManyFiles := len(source.Files) > 1 && len(r.GetManifest().Files)+len(source.Files) > maxRestoredFileCount
	// Only the oldest files of a manifest can be read under other limits, or at a later TTL clock.
	hasOtherLimits := source.SchemaChange != nil || !isExtension(source.Schema, ingestion.schema)
	hasLaterExpiry := source.Schema.HasTTL() && getFlushedExpiryTime(source) > ingestion.beginTime.GetExpiryTime()
	rewriteFiles := func(manifest *pb.Manifest) error {
		rewritten, err := ingestion.job.rewriteFiles(manifest)
		linked.references = clipManifest(&pb.Manifest{Files: rewritten}, keys).Files
		return err
	}
	if hasOtherLimits || hasLaterExpiry || hasTooManyFiles {
		if err := rewriteFiles(source); err != nil {
			return err
		}
	}
	// A region that was empty or absent when expiry was frozen has an older TTL clock than the freeze. Its other rows keep that.
	if now := regionclock.ReadSource(r.engine.config.Clock); ingestion.schema.HasTTL() && ingestion.beginTime.GetExpiryTime() < now.CheckpointMicroseconds {
		expiryTime := now.GetFreezeTime()
		if source.FreezeTime == expiryTime {
			expiryTime = min(expiryTime, getFlushedExpiryTime(source))
		}
		if expiryTime > ingestion.beginTime.GetExpiryTime() {
			if err := rewriteFiles(&pb.Manifest{Schema: ingestion.schema, Files: linked.references, TimestampMark: expiryTime}); err != nil {
				return err
			}
		}
	}
	return ingestion.commitFiles(id, []row.Range{keys}, linked)
}

// checkRestoredExpiry refuses a source with cells that exist at cluster time, but not at a TTL clock that is in the future.
func (r *Region) checkRestoredExpiry(ctx context.Context, source *pb.Manifest, schema *pb.Schema, now regionclock.WriteTime) error {
	if !schema.HasTTL() || !regionclock.IsInFuture(now.GetExpiryTime(), now.ClusterTime) {
		return nil
	}
	var expiredCounts [2]uint64
	for index, expiryTime := range []int64{now.ClusterTime, now.GetExpiryTime()} {
		counts, err := r.engine.checkRows(ctx, source, &pb.Manifest{Schema: schema, TimestampMark: expiryTime}, 1)
		if err != nil {
			return err
		}
		expiredCounts[index] = counts.ExpiredCellCount
	}
	if lostCount := expiredCounts[1] - expiredCounts[0]; lostCount > 0 {
		return fmt.Errorf("%d restored cells would expire at once, because the clock of region %d is in the future; run `regiondb clock repair`, and repeat the restore: %w",
			lostCount, r.id, ErrInvalid)
	}
	return nil
}
