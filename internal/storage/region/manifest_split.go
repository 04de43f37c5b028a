package region

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// SplitManifest divides a quiesced region's manifest at key. Both halves refer
// to the same files, with narrower bounds. The caller sets region ids and logs.
func SplitManifest(manifest *pb.Manifest, key []byte) (left, right *pb.Manifest) {
	return clipManifest(manifest, row.Range{End: key}), clipManifest(manifest, row.Range{Start: key})
}

func clipManifest(manifest *pb.Manifest, keys row.Range) *pb.Manifest {
	clipped := proto.CloneOf(manifest)
	isOutside := func(reference *pb.FileReference) bool { return getBounds(reference).Intersect(keys).IsEmpty() }
	clipped.Files = slices.DeleteFunc(clipped.Files, isOutside)
	if log := clipped.ChangeLog; log != nil {
		log.Files = slices.DeleteFunc(log.Files, isOutside)
	}
	for _, reference := range clipped.ListAllFiles() {
		bounds := getBounds(reference).Intersect(keys)
		if !slices.Equal(bounds.Start, reference.StartKey) || !slices.Equal(bounds.End, reference.EndKey) {
			reference.StartKey, reference.EndKey = bounds.Start, bounds.End
			reference.ReferencedBytes /= 2
			reference.HiddenBytes /= 2
			reference.OverlapBytes /= 2
		}
	}
	// The compaction that follows a split finds out which halves have rows.
	clipped.HasHeldRows = false
	clearFinishedSchemaChange(clipped)
	storeServerTimestampBound(clipped, getServerTimestampBound(manifest))
	return clipped
}

// maxSharedFraction is the largest part of a file that RewriteSharedFiles rewrites. That costs more for each byte than a copy.
const maxSharedFraction = 0.25

// RewriteSharedFiles gives the region files of its own in place of those of which a split has left it a small part.
// It omits the files that must be compacted together: those that precede a schema change, or are marked.
func (r *Region) RewriteSharedFiles(ctx context.Context) error {
	selectFile := func(manifest *pb.Manifest) compaction.Interval {
		index := slices.IndexFunc(manifest.Files, func(reference *pb.FileReference) bool {
			isShared := float64(reference.ReferencedBytes) < maxSharedFraction*float64(reference.File.SizeBytes)
			return isShared && !reference.PrecedesSchemaChange && !reference.IsMarkedForCompaction
		})
		return compaction.Interval{Start: max(index, 0), End: index + 1}
	}
	for range r.GetManifest().Files {
		if err := r.compactor.compactSelectedFiles(ctx, selectFile); err != nil {
			return err
		}
	}
	return nil
}

// CoalesceManifests is the inverse of SplitManifest, for quiesced regions. The bounds
// of their files are disjoint, so the order between the two lists is free. The
// caller sets the region id and logs.
func CoalesceManifests(left, right *pb.Manifest) (*pb.Manifest, error) {
	if left.Schema.Version != right.Schema.Version || left.SchemaChange != nil || right.SchemaChange != nil {
		return nil, fmt.Errorf("merge regions %d and %d: a schema change is in progress: %w", left.RegionId, right.RegionId, ErrUnavailable)
	}
	coalesced, right := proto.CloneOf(left), proto.CloneOf(right)
	coalesced.Files = compaction.InterleaveFiles(coalesced.Files, right.Files)
	coalesced.ChangeLog = changelog.CoalesceLogs(coalesced.ChangeLog, right.ChangeLog)
	coalesced.HasHeldRows = left.HasHeldRows && right.HasHeldRows
	coalesced.FlushedSequence = max(left.FlushedSequence, right.FlushedSequence)
	coalesced.TimestampMark = max(left.TimestampMark, right.TimestampMark)
	coalesced.LastDeletionTimestamp = max(left.LastDeletionTimestamp, right.LastDeletionTimestamp)
	storeServerTimestampBound(coalesced, max(getServerTimestampBound(left), getServerTimestampBound(right)))
	coalesced.ClockRepairMark = max(left.ClockRepairMark, right.ClockRepairMark)
	horizon := dedup.GetHorizon(coalesced)
	horizon.AddHorizon(dedup.GetHorizon(right))
	horizon.StoreInManifest(coalesced)
	coalesced.UploadReceipts = uniteReceipts(left.UploadReceipts, right.UploadReceipts...)
	coalesced.RestoreReceipts = uniteRestoreReceipts(coalesced.RestoreReceipts, right.RestoreReceipts...)
	if left.ExpiryLimit != 0 || right.ExpiryLimit != 0 {
		coalesced.ExpiryLimit = max(getFlushedExpiryTime(left), getFlushedExpiryTime(right))
	}
	return coalesced, nil
}
