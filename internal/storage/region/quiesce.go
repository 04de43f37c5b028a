package region

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Quiesce prepares a move, split or merge: it refuses writes and flushes
// everything, while reads go on. It returns a copy of the committed manifest
// without logs, and commits nothing more until Resume. After an error the
// region is not quiesced.
func (r *Region) Quiesce(ctx context.Context) (*pb.Manifest, error) {
	if err := r.pauseWrites(ctx, true); err != nil {
		return nil, err
	}
	if err := r.acquireLock(ctx, r.commitLock); err != nil {
		r.resumeWrites()
		return nil, err
	}
	defer r.commitLock.releaseLock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.changeState(statePaused, stateQuiesced) {
		r.pauseLock.releaseLock()
		return nil, ErrClosed
	}
	manifest := proto.CloneOf(r.manifest)
	manifest.Logs = nil
	return manifest, nil
}

// Resume undoes Quiesce. It does nothing if the region is not quiesced.
func (r *Region) Resume() {
	r.mutex.Lock()
	wasQuiesced := r.changeState(stateQuiesced, statePaused)
	r.mutex.Unlock()
	if wasQuiesced {
		r.resumeWrites()
	}
}

func (r *Region) acquirePauseLock(ctx context.Context) error {
	r.mutex.Lock()
	err := r.state.checkCommittable()
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.acquireLock(ctx, r.pauseLock)
}

// pauseWrites refuses writes until resumeWrites, which must follow unless it fails. It leaves
// the memtables empty and, with cancelsCompaction, no compaction able to commit. It flushes while
// it still accepts writes until little is left, so that the pause lasts one small flush.
func (r *Region) pauseWrites(ctx context.Context, cancelsCompaction bool) (err error) {
	if err := r.acquirePauseLock(ctx); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			r.resumeWrites()
		}
	}()
	// The last flush then looks up only the rows that are deleted from now on.
	if err := r.measureDeletions(ctx); err != nil {
		return err
	}
	const smallFlushBytes, maxEarlyFlushCount = 256 << 10, 3
	for range maxEarlyFlushCount {
		if state := r.getBufferState(); !state.hasFrozen && state.activeBytes <= smallFlushBytes {
			break
		}
		if err := r.Flush(ctx); err != nil {
			return err
		}
	}
	// A scheduled flush may have started; wait for it before writes pause.
	if err := r.acquireLock(ctx, r.flushLock); err != nil {
		return err
	}
	defer r.flushLock.releaseLock()
	if err := r.waitForMetastore(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	r.isFlushingForPause = r.changeState(stateWritable, statePaused)
	if cancelsCompaction && r.compactor.cancel != nil {
		r.compactor.cancel()
	}
	r.mutex.Unlock()
	err = r.flushBuffers(ctx, false)
	r.mutex.Lock()
	r.isFlushingForPause = false
	r.mutex.Unlock()
	return err
}

// waitForMetastore keeps a pause from beginning while no manifest can be committed. Only the
// outcome of its commit can end a pause, because a commit that timed out could still apply.
func (r *Region) waitForMetastore(ctx context.Context) error {
	wait := r.engine.config.WaitForMetastore
	if wait == nil {
		return nil
	}
	ctx, cancel := syncutil.LinkContexts(ctx, r.lifetime)
	defer cancel()
	if err := wait(ctx); err != nil {
		return fmt.Errorf("pause the writes to region %d: read the metastore: %w: %w", r.id, ErrUnavailable, err)
	}
	return nil
}

func (r *Region) resumeWrites() {
	r.mutex.Lock()
	r.changeState(statePaused, stateWritable)
	r.mutex.Unlock()
	r.pauseLock.releaseLock()
}
