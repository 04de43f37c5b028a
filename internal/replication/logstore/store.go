package logstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
)

// Config holds the parameters of Open.
type Config struct {
	FS vfs.FS
	// Directory belongs to the store alone, and is created if it is missing.
	Directory string
	ServerID  uint64
	// ProcessID equals the process id in the server's record.
	ProcessID uint64
	Disk      DiskIdentity
	Logger    *slog.Logger
	// FileBytes is the size after which the journal starts another file. Zero selects 16 MiB.
	FileBytes int64
	// CacheBytes, if not zero, lowers the bound on the records that are cached during a recovery.
	CacheBytes int64
	WakeupMode wakeup.Mode
	// SealLease, unless nil, precedes the reply to a seal. It returns nil when the log's
	// writer holds no lease from this server, and can get none.
	SealLease func(ctx context.Context, incarnation uint64, hasSurrendered bool) error
	// ListOpenReplicas returns the members of open segments that may be on Disk. Open calls it only
	// if the journal is or was damaged or torn. If it is nil, no log has an unverified end.
	ListOpenReplicas func() ([]OpenReplica, error)
}

// DiskIdentity tells the data directories of one server apart. A zero field means unknown.
type DiskIdentity struct {
	ID uint64 `json:"disk_id,string,omitempty"`
	// CreationRevision is a revision that the metastore had before the directory was first used.
	CreationRevision int64 `json:"creation_revision,string,omitempty"`
}

// Counters describe a store's work since Open, and its current contents.
type Counters struct {
	AppendCount        uint64
	SyncCount          uint64
	DiskBytes          uint64
	DamagedExtentCount uint64
}

// Store is one process's replica store. It is safe for concurrent use.
type Store struct {
	config       Config
	chunks       *ChunkCache
	grown        chan struct{}
	stopped      chan struct{}
	queueChanged wakeup.Signal

	mutex      sync.Mutex
	logs       map[uint64]logIndex // by incarnation
	sealed     map[uint64]bool     // by incarnation
	files      []*journalFile      // all but the spare files
	spareFiles []*journalFile      // without extents, to be recycled
	activeFile *journalFile        // the only one that can gain extents, or nil
	// acknowledgedPositions holds, by incarnation, the highest one of any append.
	acknowledgedPositions map[uint64]uint64
	damage                damageRecord
	// removingFiles are in neither list, and still on the disk.
	removingFiles []*journalFile
	// hasCopied is the result of HasCopiedSinceExpiry. It needs no lock.
	hasCopied atomic.Bool
	// retiresActiveFile is set when the active file was found damaged, or has expired.
	retiresActiveFile bool
	recent            recentBytes
	queue             appendGroup
	isJournalIdle     bool      // the journal goroutine waits for queueChanged
	syncStart         time.Time // of the group being synced, or zero
	counters          Counters
	isClosed          bool

	// unwrittenFiles were created, or may have been, since the last successful write. Only runJournal uses them.
	unwrittenFiles []*journalFile
}

// Open indexes the journal in config.Directory and starts to accept appends.
func Open(config Config) (*Store, error) {
	config.FileBytes = cmp.Or(config.FileBytes, defaultFileBytes)
	s := &Store{
		config:                config,
		chunks:                NewChunkCache(config.CacheBytes),
		grown:                 make(chan struct{}, 1),
		stopped:               make(chan struct{}),
		logs:                  map[uint64]logIndex{},
		sealed:                map[uint64]bool{},
		acknowledgedPositions: map[uint64]uint64{},
	}
	if err := s.scanJournal(); err != nil {
		return nil, fmt.Errorf("open replica store %s: %w", config.Directory, err)
	}
	s.queueChanged = config.WakeupMode.NewSignal()
	go s.runJournal()
	_ = s.writeDamageRecord(context.Background()) // A store on a full disk still serves reads, and ReclaimSpace retries.
	return s, nil
}

// SetServerID replaces Config.ServerID. Call it before any other method.
func (s *Store) SetServerID(serverID uint64) { s.config.ServerID = serverID }

// Close finishes the queued appends and refuses further ones.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.queueChanged.Send()
	<-s.stopped
	return nil
}

// GetCounters returns the current counters.
func (s *Store) GetCounters() Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counters := s.counters
	counters.DiskBytes = uint64(sumFileBytes(s.files) + sumFileBytes(s.spareFiles))
	for _, log := range s.logs {
		for _, candidate := range log {
			if candidate.isDamaged {
				counters.DamagedExtentCount++
			}
		}
	}
	return counters
}

// Inventory is what a store holds of one log.
type Inventory struct {
	ProcessID uint64
	// Synced includes ranges that failed verification later; Intact does not.
	Synced, Intact RangeSet
	// AcknowledgedPosition is the highest one that this process received. It is not stored.
	AcknowledgedPosition uint64
	Disk                 DiskIdentity
	// UnverifiedEndPosition is the end of the records of open segments that torn or damaged entries may hide, or zero.
	UnverifiedEndPosition uint64
}

func (s *Store) inspectLog(incarnation uint64, seal bool) Inventory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if seal {
		s.sealed[incarnation] = true
	}
	log := s.logs[incarnation]
	return Inventory{
		ProcessID: s.config.ProcessID, Synced: log.listRanges(true), Intact: log.listRanges(false),
		AcknowledgedPosition: s.acknowledgedPositions[incarnation], Disk: s.config.Disk, UnverifiedEndPosition: s.damage.findUnverifiedEnd(incarnation),
	}
}
