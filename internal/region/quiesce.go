package region

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/pb"
)

// Quiesce prepares a move, split or merge: it refuses writes and flushes
// everything, while reads go on. It returns a copy of the committed manifest
// without logs, and commits nothing more until Resume. After an error the
// region is not quiesced.
func (r *Region) Quiesce(ctx context.Context) (*pb.Manifest, error) {
	if err := r.acquirePauseToken(ctx); err != nil {
		return nil, err
	}
	err := r.pauseWrites(ctx)
	if err == nil {
		err = r.acquireToken(ctx, r.commitToken)
	}
	if err != nil {
		r.resumeWrites()
		return nil, err
	}
	defer r.commitToken.release()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isQuiesced = true
	manifest := proto.CloneOf(r.manifest)
	manifest.Logs = nil
	return manifest, nil
}

// Resume undoes Quiesce. It does nothing if the region is not quiesced.
func (r *Region) Resume() {
	r.mutex.Lock()
	wasQuiesced := r.isQuiesced
	r.isQuiesced = false
	r.mutex.Unlock()
	if wasQuiesced {
		r.resumeWrites()
	}
}

// acquirePauseToken must be followed by resumeWrites unless it fails.
func (r *Region) acquirePauseToken(ctx context.Context) error {
	r.mutex.Lock()
	isQuiesced := r.isQuiesced
	r.mutex.Unlock()
	if isQuiesced {
		return ErrUnavailable
	}
	return r.acquireToken(ctx, r.pauseToken)
}

// pauseWrites leaves the memtables empty and no compaction able to commit. It
// flushes while it still accepts writes until little is left, so that the pause
// lasts one small flush.
func (r *Region) pauseWrites(ctx context.Context) error {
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
	if err := r.acquireToken(ctx, r.flushToken); err != nil {
		return err
	}
	defer r.flushToken.release()
	r.mutex.Lock()
	r.isPaused = true
	if r.cancelCompaction != nil {
		r.cancelCompaction()
	}
	r.mutex.Unlock()
	return r.flushBuffers(ctx, false)
}

func (r *Region) resumeWrites() {
	r.mutex.Lock()
	r.isPaused = false
	r.mutex.Unlock()
	r.pauseToken.release()
}
