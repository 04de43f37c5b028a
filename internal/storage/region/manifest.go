package region

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// change is one replacement of the manifest and of the sources with it.
type change struct {
	update func(*pb.Manifest)
	// output is the file that update adds, if any.
	output *outputFile
	// isFlush removes the frozen buffer.
	isFlush bool
	// setsClock gives the region the clocks of the manifest. No record may be pending.
	setsClock bool
	// commit, if set, replaces the region's committer. It may fail with ErrIngestionAborted,
	// which leaves the region as it was.
	commit ManifestCommitter
}

// UpdateManifest commits the changes that update makes to the replica lists of
// a copy of the manifest.
func (r *Region) UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error {
	return r.commitChange(ctx, change{update: update})
}

// commitChange commits a change and then publishes it to reads. Once ctx has
// ended, no commit starts; one that has started ends only with the region.
func (r *Region) commitChange(ctx context.Context, committed change) error {
	if err := r.acquireLock(ctx, r.commitLock); err != nil {
		return err
	}
	defer r.commitLock.releaseLock()
	r.mutex.Lock()
	horizon, expiryLimit := r.requestIDs.Horizon, r.durableExpiryLimit.Load()
	manifest, err := r.manifest, errors.Join(r.state.checkCommittable(), ctx.Err())
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	manifest = proto.CloneOf(manifest)
	manifest.RequestFloor, manifest.ForgottenRequests, manifest.ExpiryLimit = horizon.Floor, horizon.Forgotten, expiryLimit
	committed.update(manifest)
	if committed.commit == nil {
		committed.commit = r.commit
	}
	err = committed.commit(r.lifetime, manifest)
	if errors.Is(err, ErrIngestionAborted) {
		return err
	}

	r.mutex.Lock()
	if err != nil {
		if committed.output != nil {
			committed.output.mayBeCommittedLater = r.lifetime.Err() != nil
		}
		r.failAndUnlock(err)
		return fmt.Errorf("commit the manifest of region %d: %w: %w", r.id, ErrClosed, err)
	}
	defer r.mutex.Unlock()
	set := r.sources.Load()
	if set == nil {
		return ErrClosed
	}
	if committed.setsClock {
		// The limit must precede the new sources, whose mark may be above it.
		r.durableExpiryLimit.Store(manifest.ExpiryLimit)
	}
	frozen := set.frozen
	if committed.isFlush {
		r.engine.retireBuffer(frozen)
		frozen = nil
	}
	if committed.output != nil {
		r.replaceSources(manifest, set.active, frozen, committed.output.file)
	} else {
		r.replaceSources(manifest, set.active, frozen)
	}
	if committed.setsClock {
		r.timestamp, r.expiryLimit = manifest.TimestampMark, manifest.ExpiryLimit
		r.minCellTimestamp, set.active.lastTimestamp = min(r.minCellTimestamp, row.RoundUp(r.timestamp, r.granularity)), r.timestamp
		r.publishReadPoint(r.timestamp, r.expiryLimit)
	}
	return nil
}

// SplitManifest divides a quiesced region's manifest at key. Both halves refer
// to the same files, with narrower bounds. The caller sets region ids and logs.
func SplitManifest(manifest *pb.Manifest, key []byte) (left, right *pb.Manifest) {
	return clipManifest(manifest, row.Range{End: key}), clipManifest(manifest, row.Range{Start: key})
}

func clipManifest(manifest *pb.Manifest, keys row.Range) *pb.Manifest {
	clipped := proto.CloneOf(manifest)
	clipped.Files = slices.DeleteFunc(clipped.Files, func(reference *pb.FileReference) bool {
		return getBounds(reference).Intersect(keys).IsEmpty()
	})
	for _, reference := range clipped.Files {
		bounds := getBounds(reference).Intersect(keys)
		if !slices.Equal(bounds.Start, reference.StartKey) || !slices.Equal(bounds.End, reference.EndKey) {
			reference.StartKey, reference.EndKey = bounds.Start, bounds.End
			reference.ReferencedBytes /= 2
			reference.HiddenBytes /= 2
		}
	}
	// The compaction that follows a split finds out which halves have rows.
	clipped.HasHeldRows = false
	clearFinishedSchemaChange(clipped)
	return clipped
}

// CoalesceManifests is the inverse of SplitManifest, for quiesced regions. The bounds
// of their files are disjoint, so the order between the two lists is free. The
// caller sets the region id and logs.
func CoalesceManifests(left, right *pb.Manifest) (*pb.Manifest, error) {
	if left.Schema.Version != right.Schema.Version || left.SchemaChange != nil || right.SchemaChange != nil {
		return nil, fmt.Errorf("merge regions %d and %d: a schema change is in progress: %w", left.RegionId, right.RegionId, ErrUnavailable)
	}
	coalesced := proto.CloneOf(left)
	coalesced.Files = append(coalesced.Files, proto.CloneOf(right).Files...)
	coalesced.HasHeldRows = left.HasHeldRows && right.HasHeldRows
	coalesced.FlushedSequence = max(left.FlushedSequence, right.FlushedSequence)
	coalesced.TimestampMark = max(left.TimestampMark, right.TimestampMark)
	coalesced.RequestFloor = max(left.RequestFloor, right.RequestFloor)
	coalesced.ForgottenRequests = dedup.UniteIssueTimeRanges(left.ForgottenRequests, right.ForgottenRequests)
	coalesced.UploadReceipts = uniteReceipts(left.UploadReceipts, right.UploadReceipts...)
	if left.ExpiryLimit != 0 || right.ExpiryLimit != 0 {
		coalesced.ExpiryLimit = max(getFlushedExpiryTime(left), getFlushedExpiryTime(right))
	}
	return coalesced, nil
}

func getFlushedExpiryTime(manifest *pb.Manifest) int64 {
	return limitExpiry(manifest.TimestampMark, manifest.ExpiryLimit)
}

func clearFinishedSchemaChange(manifest *pb.Manifest) {
	if len(manifest.Files) == 0 || !manifest.Files[0].PrecedesSchemaChange {
		manifest.SchemaChange = nil
	}
}
