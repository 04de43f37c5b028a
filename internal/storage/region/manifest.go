package region

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// manifestUpdate is one replacement of the manifest and of the sources with it.
type manifestUpdate struct {
	update func(*pb.Manifest)
	// job has written the files that the commit adds. It is nil if there are none.
	job *job
	// changes is nil, or the change file of a commit with isFlush or setsClock.
	changes *pb.FileReference
	// isFlush removes the frozen buffer.
	isFlush bool
	// setsClock gives the region the clocks of the manifest. No record may be pending.
	setsClock bool
	// datesCells is set with setsClock if cells may have got server timestamps without a record.
	datesCells bool
	// commit, if set, replaces the region's committer. It may fail with ErrIngestionAborted,
	// which leaves the region as it was.
	commit ManifestCommitter
}

// UpdateManifest commits the changes that update makes to the replica lists of
// a copy of the manifest.
func (r *Region) UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error {
	return r.commitChange(ctx, manifestUpdate{update: update})
}

// commitChange commits a change and then publishes it to reads. Once ctx has
// ended, no commit starts; one that has started ends only with the region.
func (r *Region) commitChange(ctx context.Context, committed manifestUpdate) error {
	if err := r.acquireLock(ctx, r.commitLock); err != nil {
		return err
	}
	defer r.commitLock.releaseLock()
	r.mutex.Lock()
	horizon, durable, serverTimestampBound := r.requestIDs.Horizon, r.durable.GetTime(), r.getServerTimestampBound()
	manifest, err := r.manifest, errors.Join(r.state.checkCommittable(), ctx.Err())
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	manifest = proto.CloneOf(manifest)
	horizon.StoreInManifest(manifest)
	manifest.OpenClaims = nil
	manifest.ExpiryLimit = durable.RaiseExpiryLimit(manifest).ExpiryLimit
	committed.update(manifest)
	if committed.datesCells {
		serverTimestampBound = manifest.TimestampMark
	}
	storeServerTimestampBound(manifest, serverTimestampBound)
	if waitDuration := r.updateChangeLog(manifest, &committed); waitDuration > 0 {
		clock.Sleep(r.lifetime, waitDuration)
	}
	written, commit := cmp.Or(committed.job, &job{}), committed.commit
	if commit == nil {
		commit = r.commit
	}
	err = commit(r.lifetime, manifest)
	if errors.Is(err, ErrIngestionAborted) {
		return err
	}

	r.mutex.Lock()
	if err != nil {
		written.commitErr = err
		r.failAndUnlock(err)
		return fmt.Errorf("commit the manifest of region %d: %w: %w", r.id, ErrClosed, err)
	}
	defer r.mutex.Unlock()
	set := r.sources.Load()
	if set == nil {
		return ErrClosed
	}
	if committed.setsClock {
		r.durable.PublishExpiryLimit(manifest)
	}
	frozen := set.frozen
	if committed.isFlush {
		frozen.moveCharge(&r.engine.memory.retired)
		frozen = nil
	}
	r.replaceSources(manifest, set.active, frozen, written.openFiles...)
	if committed.setsClock {
		r.clock.AdoptManifest(manifest)
		r.maxServerTimestamp = 0
		set.active.lastTimestamp = r.clock.GetLastTime().Timestamp
		r.durable.PublishTime(r.clock.GetLastTime())
	}
	return nil
}

func getFlushedExpiryTime(manifest *pb.Manifest) int64 {
	return regionclock.GetFlushedTime(manifest).GetExpiryTime()
}

func clearFinishedSchemaChange(manifest *pb.Manifest) {
	if len(manifest.Files) == 0 || !manifest.Files[0].PrecedesSchemaChange {
		manifest.SchemaChange = nil
	}
}
