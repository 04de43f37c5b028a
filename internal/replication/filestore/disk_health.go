package filestore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// readTracker finds a read that outlasts the interval between two calls of
// checkProgress. It costs a read no lock, clock or allocation.
type readTracker struct {
	// pendingCounts is indexed by the parity of the generation in which a read began.
	pendingCounts [2]atomic.Int64
	generation    atomic.Uint64
	isStalled     atomic.Bool
}

// beginRead returns the counter that the caller decrements after the read.
func (r *readTracker) beginRead() *atomic.Int64 {
	pendingCount := &r.pendingCounts[r.generation.Load()%2]
	pendingCount.Add(1)
	return pendingCount
}

// checkProgress starts a generation if the one before the current has no reads left.
func (r *readTracker) checkProgress() {
	isStalled := r.pendingCounts[(r.generation.Load()+1)%2].Load() > 0
	r.isStalled.Store(isStalled)
	if !isStalled {
		r.generation.Add(1)
	}
}

// trackWrite runs write, and turns its failure into an impairment and a retryable error.
func (d *disk) trackWrite(write func() error) error {
	start := new(time.Now())
	d.mutex.Lock()
	d.writeStarts[start] = struct{}{}
	d.mutex.Unlock()
	err := write()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.writeStarts, start)
	if err != nil {
		d.writeError = rpc.Errorf(rpc.CodeUnavailable, "file store cannot write: %w", err)
		return d.writeError
	}
	return nil
}

func (d *disk) getImpairment() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writeError != nil {
		return d.writeError.Error()
	}
	if d.reads.isStalled.Load() {
		return fmt.Sprintf("file store has a read that is unfinished after %v", probeInterval)
	}
	for start := range d.writeStarts {
		if time.Since(*start) > stalledWriteDuration {
			return fmt.Sprintf("file store has a write that is unfinished after %v", stalledWriteDuration)
		}
	}
	return ""
}

// runProbes detects stuck reads, and the end of an impairment, during which peers
// send no writes.
func (d *disk) runProbes(ctx context.Context) {
	for clock.Sleep(ctx, probeInterval) {
		d.reads.checkProgress()
		if d.getImpairment() == "" {
			continue
		}
		if errors.Join(d.writeFile(probeName, make([]byte, chunkBytes), 0), d.removeFile(probeName)) == nil {
			d.mutex.Lock()
			d.writeError = nil
			d.mutex.Unlock()
		}
	}
}
