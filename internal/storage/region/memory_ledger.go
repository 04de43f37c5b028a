package region

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// The shares of Config.MemoryBytes, in percent. They sum to 100, and the block cache has
// whatever the accounts do not use. See journal/memory-ledger.md.
const (
	// writeBufferPercent bounds the memtables and the standbys together. The memtables have priority.
	writeBufferPercent = 45
	// Above requestIDPercent, request ids are forgotten sooner.
	requestIDPercent = 10
	resultPercent    = 5
	feedPercent      = 4
	// largeCellsPercent is the share of the account jobs (jobMemory.reserveCells).
	largeCellsPercent = 15
	retiredPercent    = 15
	// Ingestions have the rest, and borrow unused memory up to maxIngestionPercent. They can
	// return it at any time, by a commit or an abort.
	ingestionPercent    = 100 - writeBufferPercent - requestIDPercent - resultPercent - feedPercent - largeCellsPercent - retiredPercent
	maxIngestionPercent = 25
)

// memoryLedger counts the bytes in each account of an engine's memory. Each account keeps to
// its share by its own means:
//
//	memtables   flushes, then refused writes (back_pressure.go), and then waiting replays (replay_admission.go)
//	standbys    the larger standbys are discarded (Standbys.checkMemory)
//	feeds       the feed that would exceed it stops (Feed.addRecord)
//	requestIDs  a shorter window (selectRequestWindow)
//	results     the oldest are evicted (dedup.ResultStore)
//	retired     no further row is pinned (CheckPinMemory)
//	jobs        a job waits before it writes a large cell (jobMemory)
//	ingestions  none begins, then they commit, and then they abort (Ingestion.exceedsMemory)
//
// The block cache gives up their sum, at each call of updateCache.
type memoryLedger struct {
	totalBytes int64
	// maxMemtableBytes is Config.MaxMemtableBytes.
	maxMemtableBytes int64

	memtables, standbys, feeds, requestIDs, results, jobs, ingestions atomic.Int64
	// retired counts the memtables that no region has any more, and that views still hold.
	retired atomic.Int64
	// overdrafts is a recent peak of what very large requests hold beyond Config.Budget. It has no share.
	overdrafts atomic.Int64
	// openFiles counts openFileBytes for each file of a region or a standby. It has no share.
	openFiles atomic.Int64
	// replays is a recent result of Config.GetReplayBytes. Its bound is ReplayBufferPercent and ReplayCachePercent.
	replays atomic.Int64
	// regionOverhead and standbyOverhead are recent sums of getOverheadBytes. They have no share.
	regionOverhead, standbyOverhead atomic.Int64

	cacheMutex    sync.Mutex
	reservedBytes int64
}

// updateCache takes the memory of all accounts from cache. The scheduler calls it in each pass,
// and a job before it allocates.
func (l *memoryLedger) updateCache(cache *blockcache.Cache) {
	l.cacheMutex.Lock()
	defer l.cacheMutex.Unlock()
	usedBytes := l.sumResidentBytes() + l.jobs.Load() + l.ingestions.Load() + l.overdrafts.Load() + l.replays.Load() + l.openFiles.Load() +
		l.regionOverhead.Load() + l.standbyOverhead.Load()
	cache.Reserve(usedBytes - l.reservedBytes)
	l.reservedBytes = usedBytes
}

func (l *memoryLedger) getShareBytes(percent int64) int64 { return l.totalBytes * percent / 100 }

// getMemtableBytes returns a threshold of the memtables. All shrink alike to keep memtablePercent within maxMemtableBytes.
func (l *memoryLedger) getMemtableBytes(percent int64) int64 {
	if l.maxMemtableBytes == 0 {
		return l.getShareBytes(percent)
	}
	return min(l.getShareBytes(percent), l.maxMemtableBytes*percent/memtablePercent)
}

// sumResidentBytes sums the accounts with a share, other than jobs and ingestions.
func (l *memoryLedger) sumResidentBytes() int64 {
	return l.memtables.Load() + l.standbys.Load() + l.feeds.Load() + l.requestIDs.Load() + l.results.Load() + l.retired.Load()
}

// sumWriteBytes sums the memtables, and the request ids beyond their share.
func (l *memoryLedger) sumWriteBytes() int64 {
	return l.memtables.Load() + max(l.requestIDs.Load()-l.getShareBytes(requestIDPercent), 0)
}

// getIngestionLimitBytes returns limitPercent of what all ingestions may hold now.
func (l *memoryLedger) getIngestionLimitBytes(limitPercent int64) int64 {
	unusedBytes := l.totalBytes - l.sumResidentBytes() - l.jobs.Load()
	return min(max(unusedBytes, l.getShareBytes(ingestionPercent)), l.getShareBytes(maxIngestionPercent)) * limitPercent / 100
}

// getOverheadBytes returns the memory of r that no account with a share has. The caller holds the mutex, or a standby's lock.
func (r *Region) getOverheadBytes() int64 {
	return r.engine.config.RegionBytes + r.requestIDs.GetOverheadBytes()
}

// selectRequestWindow returns how long to remember request ids that take requestBytes.
func (e *Engine) selectRequestWindow(requestBytes int64) time.Duration {
	if requestBytes > e.memory.getShareBytes(requestIDPercent) {
		return dedup.MinWindow
	}
	return dedup.Window
}

// CheckPinMemory returns ErrOverloaded if views keep so many flushed memtables alive that
// no further view may outlive its request.
func (e *Engine) CheckPinMemory() error {
	if retiredBytes, limitBytes := e.memory.retired.Load(), e.memory.getShareBytes(retiredPercent); retiredBytes > limitBytes {
		return fmt.Errorf("pinned rows hold %d bytes of flushed memtables, limit %d: %w", retiredBytes, limitBytes, ErrOverloaded)
	}
	return nil
}
