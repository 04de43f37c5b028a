package region

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// Flush returns when every earlier write is in a committed file.
func (r *Region) Flush(ctx context.Context) error { return r.flushMemtables(ctx, true) }

// FlushUnpaced is Flush without the background budget, for a stop or a standby that is waiting for it.
func (r *Region) FlushUnpaced(ctx context.Context) error { return r.flushMemtables(ctx, false) }

func (r *Region) flushMemtables(ctx context.Context, isPaced bool) error {
	if err := r.acquireLock(ctx, r.flushLock); err != nil {
		return err
	}
	defer r.flushLock.releaseLock()
	return r.flushBuffers(ctx, isPaced)
}

// flushBuffers first retries a failed flush, so that at most one buffer is ever
// frozen. The caller holds flushLock.
func (r *Region) flushBuffers(ctx context.Context, isPaced bool) error {
	ctx, cancel := syncutil.LinkContexts(ctx, r.lifetime)
	defer cancel()
	err := r.flushFrozenBuffer(ctx, isPaced)
	if err == nil {
		r.freezeActiveBuffer()
		err = r.flushFrozenBuffer(ctx, isPaced)
	}
	if err != nil {
		r.engine.counters.flushFailureCount.Add(1)
		return fmt.Errorf("flush region %d: %w", r.id, err)
	}
	return nil
}

func (r *Region) newWriteBuffer() *writeBuffer {
	return &writeBuffer{account: r.bufferAccount, firstPosition: noPosition, lastSequence: r.sequence, lastTimestamp: r.clock.GetLastTime().Timestamp}
}

// freezeActiveBuffer does nothing if a flush would not change the manifest.
func (r *Region) freezeActiveBuffer() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state.checkOwned() == nil && (r.sequence > r.manifest.FlushedSequence || len(r.manifest.Logs) > 1) {
		r.replaceSources(r.manifest, r.newWriteBuffer(), r.sources.Load().active)
	}
}

func (r *Region) flushFrozenBuffer(ctx context.Context, isPaced bool) error {
	r.mutex.Lock()
	horizon, err := r.requestIDs.Horizon, r.state.checkOwned()
	r.mutex.Unlock()
	set, _ := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	frozen := set.frozen
	if err != nil || frozen == nil {
		return err
	}
	if err := r.waitUntilDurable(ctx); err != nil {
		return err
	}
	flush := r.engine.newJob(ctx, r.keys, set.manifest, pb.FilePurpose_FILE_PURPOSE_FLUSH)
	defer flush.releaseFiles()
	flush.isPaced = isPaced
	files, changes, err := flush.writeFrozenBuffer(set, r.getExpiryTime(set, frozen.lastTimestamp), horizon)
	if err != nil {
		return err
	}
	err = r.commitChange(ctx, manifestUpdate{job: flush, changes: changes, isFlush: true, update: func(manifest *pb.Manifest) {
		manifest.Files = append(manifest.Files, files...)
		manifest.HasHeldRows = manifest.HasHeldRows || frozen.hasCells
		manifest.FlushedSequence = frozen.lastSequence
		manifest.LastDeletionTimestamp = max(manifest.LastDeletionTimestamp, frozen.lastDeletionTimestamp)
		manifest.TimestampMark = max(manifest.TimestampMark, frozen.lastTimestamp)
		// A promoted standby may have the inherited records in two buffers.
		if frozen.lastSequence >= r.inheritedSequence {
			manifest.Logs = manifest.Logs[len(manifest.Logs)-1:]
		}
	}})
	if err == nil && len(files) > 0 {
		r.engine.counters.flushCount.Add(1)
		r.engine.counters.flushedBytes.Add(files[0].File.SizeBytes)
	}
	return err
}

// writeFrozenBuffer writes the sorted file and the change file at once, because writes may be paused.
func (j *job) writeFrozenBuffer(set *sourceSet, expiryTime int64, horizon dedup.Horizon) (files []*pb.FileReference, changes *pb.FileReference, err error) {
	frozen := set.frozen
	next := &sortedFile{set: set, olderCount: len(set.files), expiryTime: expiryTime, deletionTimestamp: frozen.deletionTimestamp}
	var snapshot memtable.Snapshot
	snapshot.Reset(&frozen.table, frozen.lastTimestamp)
	// The file itself would also count overwritten rows, which a flush completes.
	next.measureRowBytes = func(merge.Source) uint64 {
		rowBytes := frozen.measuringKeys.measureRowBytes(j.ctx, frozen.measuredRowBytes, &snapshot, set.files)
		return frozen.deletedKeys.measureRowBytes(j.ctx, rowBytes, &snapshot, set.files)
	}
	clusterTime, _ := j.engine.config.Clock.ReadTime()
	next.readRequestIDs = func(visit func(dedup.Entry)) error {
		return dedup.DecodeBlock(frozen.requestIDs.Data, horizon.GetStorageFloor(), horizon.SkipForgotten(clusterTime, visit))
	}
	var changeWrite errgroup.Group
	if frozen.changes.GetSize() > 0 {
		changeWrite.Go(func() (err error) {
			changes, err = j.copyChanges(set.schema, changelog.Sources{Buffers: [2]changelog.Buffer{frozen.changes}})
			return err
		})
	}
	files, err = j.mergeRows([]merge.Source{&snapshot}, next)
	err = cmp.Or(err, changeWrite.Wait())
	return files, changes, err
}
