package filestore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/suspects"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// chunkBytes is the unit of transfer and of syncing.
	chunkBytes = 1 << 20
)

// Config configures a Store.
type Config struct {
	FS vfs.FS
	// Directory belongs to the store, which deletes the copies in it that the
	// cluster does not reference.
	Directory  string
	ServerID   uint64
	Membership *membership.Directory
	Network    transport.Network
	Logger     *slog.Logger
	// ListReferences returns the files that manifests place on a server, at
	// one revision not older than the call.
	ListReferences func(ctx context.Context, serverID uint64) ([]*pb.StoredFile, error)
	// IsFenced reports whether an incarnation is fenced or deleted.
	IsFenced func(ctx context.Context, incarnation uint64) (bool, error)

	// BypassPageCache reads with direct I/O, and evicts file data after each
	// write. It is off by default, because the page cache saves disk reads with
	// memory that is otherwise idle. Turn it on when the memory budget must
	// include the page cache. See journal/file-store.md.
	BypassPageCache bool
	// MaxOpenFiles bounds the cached descriptors. Zero selects half of the process's limit.
	MaxOpenFiles int
	// Background paces copies and scrubbing. Nil selects a budget that sees no reads.
	Background *background.Budget
}

// Counters are cumulative.
type Counters struct {
	DiskReadCount, DiskReadBytes, DiskWrittenBytes uint64
	// RemoteReadCount counts reads that a peer served in place of the local copy.
	RemoteReadCount uint64
	// CopiedBytes counts the bytes sent for substitution, repair and relocation.
	CopiedBytes      uint64
	DamagedCopyCount uint64
}

// Store is one process's copies and its access to those of its peers. It
// implements storedfile.Store and is safe for concurrent use.
type Store struct {
	config Config
	disk   *disk
	pool   *rpc.Pool
	space  spaceMonitor
	// roundTripPool has connections on which no chunk delays a call.
	roundTripPool *rpc.Pool
	lastTargetID  atomic.Uint64
	// slowSince holds, by server id, when IsServerDown first found a peer slow.
	slowSince syncutil.Map[uint64, time.Time]
	// suspects have failed a call.
	suspects *suspects.Table[processKey]
	// suspectFiles holds files whose local copy failed a read.
	suspectFiles chan *pb.StoredFile

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	remoteReadCount, copiedBytes, repairedBytes, damagedCopyCount atomic.Uint64

	mutex          sync.Mutex
	incarnation    uint64
	lastFileNumber uint64
	lastGeneration uint64
	intentCounts   map[fileID]int // files that this process may still commit
	entries        map[fileID]*entry
	references     []*pb.StoredFile // of the last collection
}

// Open loads the directory and starts garbage collection and scrubbing.
func Open(config Config) (*Store, error) {
	config.Background = cmp.Or(config.Background, background.NewBudget(0))
	s := &Store{
		config:        config,
		disk:          newDisk(config),
		pool:          rpc.NewPool(config.Network),
		roundTripPool: rpc.NewPool(config.Network),
		space:         spaceMonitor{stateChanges: make(chan struct{}, 1)},
		suspectFiles:  make(chan *pb.StoredFile, 64),
		intentCounts:  map[fileID]int{},
		entries:       map[fileID]*entry{},
		suspects:      suspects.NewTable[processKey](suspicionDuration),
	}
	if err := s.loadEntries(); err != nil {
		return nil, fmt.Errorf("open file store %s: %w", config.Directory, err)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutines.Go(s.runCollector)
	s.goroutines.Go(s.runScrubber)
	s.goroutines.Go(s.runReadRepair)
	s.goroutines.Go(func() { s.disk.runProbes(s.ctx) })
	s.goroutines.Go(func() { s.space.runSampling(s.ctx, config.FS, config.Directory) })
	return s, nil
}

// SetIncarnation names the incarnation that commits this store's files. Call
// it before any region of that incarnation starts.
func (s *Store) SetIncarnation(incarnation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incarnation = incarnation
}

// GetImpairment returns why this server's disk cannot store or read files, or "".
func (s *Store) GetImpairment() string { return s.disk.getImpairment() }

// GetCounters returns the current counters.
func (s *Store) GetCounters() Counters {
	return Counters{
		DiskReadCount:    s.disk.readCount.Load(),
		DiskReadBytes:    s.disk.readBytes.Load(),
		DiskWrittenBytes: s.disk.writtenBytes.Load(),
		RemoteReadCount:  s.remoteReadCount.Load(),
		CopiedBytes:      s.copiedBytes.Load(),
		DamagedCopyCount: s.damagedCopyCount.Load(),
	}
}

// Close stops the background work and fails the calls in progress.
func (s *Store) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.pool.Close()
	s.roundTripPool.Close()
	s.goroutines.Wait()
	s.disk.handles.closeAll()
}

// startGoroutine runs task unless the store is closed.
func (s *Store) startGoroutine(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		s.goroutines.Go(task)
	}
}

// acquireCommitIntent announces that the returned incarnation may commit copies of id.
func (s *Store) acquireCommitIntent(id fileID) (incarnation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intentCounts[id]++
	return s.incarnation
}

func (s *Store) releaseCommitIntent(id fileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intentCounts[id]--
	if s.intentCounts[id] == 0 {
		delete(s.intentCounts, id)
	}
}
