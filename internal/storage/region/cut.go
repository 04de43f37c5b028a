package region

import (
	"context"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// cutPauseLockTimeout ends a deadlock with coalescing, which also locks several regions.
const cutPauseLockTimeout = 250 * time.Millisecond

// Cut makes a region's manifest hold exactly the writes that precede an instant:
//
//	PrepareCut ─► PauseWrites ─► FreezeMemtable ─► FlushMemtable ─► Release
//
// Until Release, the manifest changes only by FlushMemtable, compaction and repair.
// Reads are unaffected. A Cut is not safe for concurrent use.
type Cut struct {
	region *Region
	// hasStaleCursor is set if the log refused the time of the cut. A merge can raise the
	// start of the change log above an idle region's last change, and so expire that cursor.
	hasStaleCursor bool
}

// PrepareCut waits for the region's flush, and excludes further flushes, ingestions,
// schema changes and transitions. Writes go on.
func (r *Region) PrepareCut(ctx context.Context) (Cut, error) {
	ctx, cancel := syncutil.LinkContexts(ctx, r.lifetime)
	defer cancel()
	lockContext, cancelLock := context.WithTimeout(ctx, cutPauseLockTimeout)
	defer cancelLock()
	if err := r.acquirePauseLock(lockContext); err != nil {
		return Cut{}, fmt.Errorf("region %d is paused or not writable: %w", r.id, err)
	}
	if err := r.acquireLock(ctx, r.flushLock); err != nil {
		r.pauseLock.releaseLock()
		return Cut{}, fmt.Errorf("wait for the flush of region %d: %w", r.id, err)
	}
	cut := Cut{region: r}
	err := r.flushFrozenBuffer(ctx, false)
	if err != nil {
		cut.Release()
	}
	return cut, err
}

// PauseWrites queues new writes until FreezeMemtable or Release.
func (c *Cut) PauseWrites() {
	r := c.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writePause = make(chan struct{})
	if hasChangeLog(r.manifest) {
		r.appendTimeRecord(r.clock.GetWriteTime()) // The read of a deferred write may outlast the pause.
		c.hasStaleCursor = r.pending.isEmpty()
	}
}

// FreezeMemtable separates the logged writes from later ones, and ends the pause.
func (c *Cut) FreezeMemtable() {
	c.region.freezeActiveBuffer()
	c.endWritePause()
}

// FlushMemtable commits the writes that precede FreezeMemtable.
func (c *Cut) FlushMemtable(ctx context.Context) error {
	if c.hasStaleCursor {
		return fmt.Errorf("region %d cannot log the time of the cut: %w", c.region.id, ErrUnavailable)
	}
	ctx, cancel := syncutil.LinkContexts(ctx, c.region.lifetime)
	defer cancel()
	return c.region.flushFrozenBuffer(ctx, true)
}

// Release ends the cut at any step. It does nothing on a zero or released Cut.
func (c *Cut) Release() {
	if r := c.region; r != nil {
		c.endWritePause()
		r.flushLock.releaseLock()
		r.pauseLock.releaseLock()
		c.region = nil
	}
}

func (c *Cut) endWritePause() {
	r := c.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writePause != nil {
		close(r.writePause)
		r.writePause = nil
	}
}

// waitForWritePause releases the mutex until the current pause has ended.
func (r *Region) waitForWritePause(deferred *write) {
	ended := r.writePause
	deferred.resolution = nil // The row may change before the mutex is taken again.
	r.mutex.Unlock()
	<-ended
	r.mutex.Lock()
}

// MarkDropped refuses every later write and ingestion. Reads and flushes go on.
func (r *Region) MarkDropped() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDropped = true
}

var errTableDropped = fmt.Errorf("the table is being dropped: %w", ErrUnavailable)
