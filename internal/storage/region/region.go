package region

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// minInheritedFlushDelay, and a random part of twice as much, keep the regions of a failed
// server from flushing together.
const minInheritedFlushDelay = 3 * time.Second

// Log is the owner's replicated log.
type Log interface {
	// Append never blocks. It copies a payload of up to maxReusedBytes, and may
	// retain a larger one. After an error nothing was
	// appended. Otherwise onDurable runs later, in append order and never inside
	// Append; its error means that the outcome is unknown and the log has ended.
	Append(regionID, epoch, sequence uint64, payload []byte, onDurable func(error)) (position uint64, err error)
}

// ManifestCommitter replaces the stored manifest by compare-and-swap. It blocks
// until the outcome is known or ctx ends. An error means that ownership is lost.
// If the commit can still succeed, the error is a storedfile.PendingCommitError.
type ManifestCommitter func(ctx context.Context, manifest *pb.Manifest) error

// Region is one open key range. Its methods are safe for concurrent use.
type Region struct {
	engine    *Engine
	id        uint64
	tableID   uint64
	keys      row.Range
	undecided undecidedRows
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// onDurable is r.completeRecord, bound once so that a write allocates nothing.
	onDurable func(error)
	// durableRecordCount counts the durable records whose replies are not yet sent, and
	// submitterCount the calls of submitWrites that hold the mutex or wait for it.
	durableRecordCount, submitterCount atomic.Int32

	hotMemory hotMemory
	readState
	expiry        expiryAdvancer
	counters      regionCounters
	reportedSizes atomic.Pointer[fileSizes]
	keySample     keySample
	writeLoad     writeLoad

	// These locks are acquired in this order, and compactor.lock after the first.
	pauseLock, measurementLock, flushLock, commitLock cancelableLock
	compactor                                         compactor

	// schedule belongs to the engine's scheduler.
	schedule regionSchedule

	mutex    sync.Mutex
	manifest *pb.Manifest
	epoch    uint64
	log      Log
	commit   ManifestCommitter
	state    state
	// isFlushingForPause is set from the start of statePaused until pauseWrites returns.
	isFlushingForPause bool
	// sequence is that of the last record, durable or not.
	sequence     uint64
	clock        regionclock.Clock
	milliseconds millisecondState
	requestIDs   dedup.Table
	changeClock  changelog.Clock
	// maxServerTimestamp is the part of getServerTimestampBound for the records.
	maxServerTimestamp int64
	// commitWait is how long a new record stays pending; see updateClockError.
	commitWait time.Duration
	// sourceClock is that of the table's pb.Follower.
	sourceClock int64
	pending     pendingQueue
	// lagging is that of the next sourceSet.
	lagging *laggingRows
	// deferred holds the writes behind a read-modify-write that reads a file.
	deferred      []*write
	deferredBytes int
	// writePause is nil, or is closed when the Cut that defers all writes lets them go on.
	writePause chan struct{}
	isDropped  bool
	// bufferAccount is the engine's count of memtable bytes, or of standby bytes.
	bufferAccount *atomic.Int64
	// inheritedSequence is that of the last record before Start. The scheduler flushes
	// the inherited logs from inheritedFlushTime on.
	inheritedSequence  uint64
	inheritedFlushTime time.Time
	// feed is nil unless a standby follows the region, or is about to.
	feed *Feed
}

// Start begins writes, flushes and compactions. manifest is the one given to
// Open plus the owner's log; only its replica lists may differ otherwise.
func (r *Region) Start(epoch uint64, manifest *pb.Manifest, log Log, commit ManifestCommitter) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	set := r.sources.Load()
	if r.state != stateOpened {
		return fmt.Errorf("start region %d: it is closed or already started", r.id)
	}
	if incarnation := r.GetUndecidedLog(); incarnation != 0 {
		return fmt.Errorf("start region %d: the log of incarnation=%d has undecided records", r.id, incarnation)
	}
	if len(manifest.Logs) == 0 || manifest.Logs[len(manifest.Logs)-1].Epoch != epoch {
		return fmt.Errorf("start region %d: the manifest's last log is not of epoch=%d", r.id, epoch)
	}
	if !hasSameContent(r.manifest, manifest) || !changelog.HasSameChanges(r.manifest.ChangeLog, manifest.ChangeLog) {
		return fmt.Errorf("start region %d: the manifest has changed since the region was opened", r.id)
	}
	r.replaceSources(manifest, set.active, set.frozen)
	r.inheritedFlushTime = time.Now().Add(minInheritedFlushDelay + rand.N(2*minInheritedFlushDelay))
	r.milliseconds.hasRoundingCaller = r.requestIDs.GetWaitMark() != 0
	r.epoch, r.log, r.commit, r.state = epoch, log, commit, stateWritable
	return nil
}

// Close discards the region without performing I/O. Pending writes receive
// ErrOutcomeUnknown, and reads fail from now on.
func (r *Region) Close() {
	r.mutex.Lock()
	set := r.sources.Swap(nil)
	if set == nil {
		r.mutex.Unlock()
		return
	}
	set.active.moveCharge(&r.engine.memory.retired)
	set.frozen.moveCharge(&r.engine.memory.retired)
	r.requestIDs.Reset()
	r.failAndUnlock(ErrClosed)
	r.endLifetime()
	set.releaseReference()
	r.engine.removeRegion(r)
}

// failAndUnlock ends writes and commits for good. The caller holds the mutex.
func (r *Region) failAndUnlock(cause error) {
	r.state = stateEnded
	r.stopFeed()
	abandoned := r.pending
	r.pending = pendingQueue{}
	r.mutex.Unlock()
	for !abandoned.isEmpty() {
		abandoned.popReply().sendReply(fmt.Errorf("write to region %d: %s: %w", r.id, cause.Error(), ErrOutcomeUnknown))
	}
}

// GetManifest returns the last committed manifest, which must not be modified.
func (r *Region) GetManifest() *pb.Manifest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.manifest
}

func (r *Region) checkKey(key []byte) error {
	if err := row.ValidateKey(key); err != nil {
		return err
	}
	return r.checkContains(key)
}

func (r *Region) checkContains(key []byte) error {
	if !r.keys.Contains(key) {
		return fmt.Errorf("region %d, key %q: %w", r.id, string(key), ErrOutOfRange)
	}
	return nil
}

// cancelableLock is a mutex that may be held across I/O and whose wait can be
// canceled.
type cancelableLock chan struct{}

func (r *Region) acquireLock(ctx context.Context, lock cancelableLock) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.lifetime.Done():
		return ErrClosed
	}
}

func (l cancelableLock) releaseLock() { <-l }
