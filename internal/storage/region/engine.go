package region

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

const maxDefaultFlushBytes = 64 << 20

// Config configures an Engine.
type Config struct {
	// MemoryBytes bounds the block cache and the accounts of the memoryLedger.
	MemoryBytes int64
	// MaxMemtableBytes, unless zero, lowers the size of the memtables at which writes are refused. It bounds the time of a replay.
	MaxMemtableBytes int64
	// RegionBytes is the memory of an empty region or standby, with what the caller keeps for it.
	RegionBytes int64
	Files       storedfile.Store
	Clock       regionclock.Source
	Logger      *slog.Logger
	// Budget is charged by mutations that read a file or a large row, and the block
	// cache gives up what requests overdraw. Nil selects one of MemoryBytes.
	Budget *admission.Budget
	// Background paces the jobs. Nil selects a budget that sees no reads.
	Background *background.Budget
	// GetFreeBytes, unless nil, returns the free space of the disk, and whether that limits the size of a region.
	GetFreeBytes func() (freeBytes int64, isLimit bool)
	// IsServerDown, unless nil, reports whether a server is dead, does not answer or has just become slow. That lasts only for minutes.
	IsServerDown func(serverID uint64) bool
	// GetReplayBytes, unless nil, returns the size of the log records that are buffered for regions that wait to be opened.
	GetReplayBytes func() int64
	// LacksFileReplicas, unless nil, reports whether too few machines can take a new file, so that no flush can succeed.
	LacksFileReplicas func() bool
	// WaitForMetastore, unless nil, returns nil when the store of manifests has answered a linearizable read.
	WaitForMetastore func(context.Context) error
	// GetClusterVersion returns the version that selects the format of new files. Nil selects the latest.
	GetClusterVersion func() clusterversion.Version
	// Policy is zero outside tests.
	Policy compaction.Policy
	// PreloadsFiles replaces the page cache, for Files that bypass it.
	PreloadsFiles bool
	// FlushBytes is the memtable size that triggers a flush, and BlockBytes the
	// block size of new files. Zero selects the default.
	FlushBytes int64
	BlockBytes int
	// SelectsCodecAtRandom sets that field of each sstable.Writer, for tests.
	SelectsCodecAtRandom bool
}

// Engine holds what the regions of one server share: the block cache, the
// memory budget and the scheduler of flushes and compactions.
type Engine struct {
	config      Config
	cache       *blockcache.Cache
	preloader   *preloader // nil without Config.PreloadsFiles
	startTime   time.Time
	lifetime    context.Context
	endLifetime context.CancelFunc
	workers     sync.WaitGroup
	wakeups     chan struct{}
	// clockRequests has the regions that need commitClock for a refused read.
	clockRequests chan *Region
	feedSignals   chan struct{}

	readScratches, writeScratches sync.Pool
	results                       dedup.ResultStore
	requestSets                   dedup.SetPool
	clientCells                   clientCellCache

	// These bound the calls of SetSchema that compact, and those that flush and commit.
	schemaCompactionSlots, schemaChangeSlots cancelableLock

	memory memoryLedger
	// ingestionWaiterSlot is held by the first ingestion that waits for memory.
	ingestionWaiterSlot chan struct{}
	replayGate          replayGate
	// largestRecordBytes covers the time since the memtables were last below flushPercent.
	largestRecordBytes atomic.Int64
	largeCellsMemory   *semaphore.Weighted
	logExtent          atomic.Pointer[logExtent]
	flushPosition      atomic.Uint64
	isCompactionPaused atomic.Bool
	isCompactionUrgent atomic.Bool
	impairment         atomic.Pointer[string]
	spaceError         atomic.Pointer[error]
	logSpaceError      atomic.Pointer[error]
	memoryRefusal      atomic.Pointer[memoryRefusal]
	counters           engineCounters

	mutex sync.Mutex
	// regions is replaced, never modified.
	regions []*Region
	// closedTotals holds the counts of the regions that have closed.
	closedTotals Counters
	// schemas holds the distinct schemas seen most recently.
	schemas []*pb.Schema
}

// NewEngine starts an engine without regions.
func NewEngine(config Config) *Engine {
	config.FlushBytes = cmp.Or(config.FlushBytes, min(config.MemoryBytes*flushPercent/100/2, maxDefaultFlushBytes))
	config.Budget = cmp.Or(config.Budget, admission.NewBudget(config.MemoryBytes))
	config.Background = cmp.Or(config.Background, background.NewBudget(0))
	e := &Engine{config: config, startTime: time.Now(), cache: blockcache.New(config.MemoryBytes), wakeups: make(chan struct{}, 1)}
	e.memory.totalBytes, e.ingestionWaiterSlot = config.MemoryBytes, make(chan struct{}, 1)
	e.memory.maxMemtableBytes = config.MaxMemtableBytes
	e.replayGate.waiterSlot = make(cancelableLock, 1)
	e.results = dedup.ResultStore{CachedBytes: &e.memory.results, TableBytes: &e.memory.requestIDs, CapacityBytes: e.memory.getShareBytes(resultPercent)}
	e.feedSignals, e.clockRequests = make(chan struct{}, 1), make(chan *Region, maxClockRequestCount)
	e.schemaCompactionSlots, e.schemaChangeSlots = make(cancelableLock, maxSchemaCompactionCount), make(cancelableLock, maxSchemaChangeCount)
	e.largeCellsMemory = semaphore.NewWeighted(e.memory.getShareBytes(largeCellsPercent))
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	e.readScratches.New = func() any { return &readScratch{} }
	e.writeScratches.New = func() any { return &writeScratch{} }
	config.Budget.WatchOverdrafts(func() { syncutil.SendSignal(e.wakeups) })
	if config.PreloadsFiles {
		e.preloader = &preloader{wakeups: make(chan struct{}, 1)}
		e.workers.Go(e.runPreloader)
	}
	e.workers.Go(newScheduler(e).scheduleJobs)
	return e
}

// Close closes the remaining regions and waits for the background jobs.
func (e *Engine) Close() {
	e.endLifetime()
	for _, r := range e.listRegions() {
		r.Close()
	}
	e.workers.Wait()
}

// SetCompactionPaused stops or resumes the start of automatic compactions.
func (e *Engine) SetCompactionPaused(isPaused bool) {
	if e.isCompactionPaused.Swap(isPaused) != isPaused {
		syncutil.SendSignal(e.wakeups)
	}
}

// GetOldestUnflushedPosition returns the lowest log position that an open
// region needs, or nextPosition if that is lower. Read nextPosition from the
// log before the call.
func (e *Engine) GetOldestUnflushedPosition(nextPosition uint64) uint64 {
	for _, r := range e.listRegions() {
		nextPosition = min(nextPosition, r.getBufferState().firstPosition)
	}
	return nextPosition
}

// FlushBefore starts to flush the regions that need the log below position. It
// replaces the previous position, which may be of an earlier log.
func (e *Engine) FlushBefore(position uint64) {
	if e.flushPosition.Swap(position) != position {
		syncutil.SendSignal(e.wakeups)
	}
}

// SpreadFlushes tells the engine where the log ends and at which size FlushBefore will be
// called, so that it can flush regions one by one ahead of that.
func (e *Engine) SpreadFlushes(nextPosition, maxLogBytes uint64) {
	e.logExtent.Store(&logExtent{nextPosition, maxLogBytes})
}

// GetImpairment returns why flushes keep failing, or "" if they do not.
func (e *Engine) GetImpairment() string {
	if impairment := e.impairment.Load(); impairment != nil {
		return *impairment
	}
	return ""
}

// GetRegionCount returns the number of open regions.
func (e *Engine) GetRegionCount() int { return len(e.listRegions()) }

func (e *Engine) listRegions() []*Region {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.regions
}

func (e *Engine) addRegion(r *Region) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return ErrClosed
	}
	e.regions = append(e.regions, r)
	return nil
}

func (e *Engine) removeRegion(r *Region) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if index := slices.Index(e.regions, r); index >= 0 {
		e.regions = slices.Concat(e.regions[:index], e.regions[index+1:])
		r.counters.addTo(&e.closedTotals)
	}
}
