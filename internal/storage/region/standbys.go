package region

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// StandbyLifetime is how long a standby outlives its last update.
const StandbyLifetime = 8 * time.Second

// A standby whose feed has stopped is not promoted once it lags behind the others of its owner by more than
// 1/lagDivisor of the holders' cache of chunks, or by maxLagBytes. Each such promotion would read the log by itself,
// without a bound on their memory, whereas replays share one read.
const lagDivisor, maxLagBytes = 4, 64 << 20

// ErrNoStandby means that the region has no standby here, or one of another feed.
var ErrNoStandby = errors.New("region has no standby")

// Standbys holds an engine's standbys, at most one per region. A standby answers no
// request and counts as no copy: only Promote returns its region. Without one, Open
// computes the same state more slowly. The methods are safe for concurrent use.
type Standbys struct {
	engine *Engine
	// requestBytes is the part of memoryLedger.standbys that request ids take.
	requestBytes atomic.Int64

	mutex   sync.Mutex
	entries map[uint64]*standbyEntry
	// latestPositions has the highest log position of an update, by the incarnation of an entry's owner.
	latestPositions map[uint64]uint64
}

// standbyEntry belongs to the goroutine with lock. Its region and feedID never change.
type standbyEntry struct {
	standby
	lock      cancelableLock
	isRemoved bool
	idleTime  time.Duration
	hotKeys   [][]byte
	// warmManifest is the last one whose indexes and filters were loaded.
	warmManifest *pb.Manifest
	requestBytes int64
}

// NewStandbys returns an empty set, which needs RunMaintenance.
func (e *Engine) NewStandbys() *Standbys {
	return &Standbys{engine: e, entries: map[uint64]*standbyEntry{}, latestPositions: map[uint64]uint64{}}
}

// ApplyUpdate applies an update of a Feed. After an error the feed has no standby.
func (s *Standbys) ApplyUpdate(ctx context.Context, update *pb.StandbyUpdate) error {
	entry := s.lockEntry(ctx, update.RegionId)
	if entry != nil && update.Route != nil && (entry.route.Epoch > update.Route.Epoch || entry.feedID == 0 && entry.route.Epoch == update.Route.Epoch) {
		// The update is from a former owner. Or the region is about to move here, and would
		// find no standby while a new one loads.
		entry.lock.releaseLock()
		return ErrNoStandby
	}
	if entry != nil && entry.feedID != update.FeedId {
		if update.Route != nil {
			s.discardEntry(entry)
		}
		entry.lock.releaseLock()
		entry = nil
	}
	var err error
	if entry == nil && update.Route != nil {
		entry, err = s.addEntry(update.Route, update.Manifest, update.FeedId, nil)
	}
	if entry == nil {
		return errors.Join(ErrNoStandby, err)
	}
	defer entry.lock.releaseLock()
	scratch := s.engine.writeScratches.Get().(*writeScratch)
	defer s.engine.releaseWriteScratch(scratch)
	if err := errors.Join(entry.applyUpdate(update, &scratch.foldCombiner), s.checkMemory(entry)); err != nil {
		s.discardEntry(entry)
		return fmt.Errorf("update the standby of region %d: %w", update.RegionId, err)
	}
	entry.idleTime = 0
	s.recordPosition(entry)
	if len(entry.hotKeys) < keySampleCount {
		entry.hotKeys = append(entry.hotKeys, update.HotKeys...)
	}
	return nil
}

// recordPosition returns by how many bytes of log entry lags behind the latest standby of its owner.
func (s *Standbys) recordPosition(entry *standbyEntry) (lagBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latestPosition := max(s.latestPositions[entry.route.Incarnation], entry.logPosition)
	s.latestPositions[entry.route.Incarnation] = latestPosition
	return int64(latestPosition - entry.logPosition)
}

// checkLag fails if the promotion of entry would read much more of a log than those of the other standbys.
func (s *Standbys) checkLag(entry *standbyEntry, route *pb.Route, manifest *pb.Manifest) error {
	lagBytes, limitBytes := s.recordPosition(entry), min(s.engine.memory.getShareBytes(ReplayCachePercent)/lagDivisor, maxLagBytes)
	if lagBytes > limitBytes && len(ListInheritedLogs(manifest, route)) > 0 {
		return fmt.Errorf("it lags by %d bytes of log, limit %d", lagBytes, limitBytes)
	}
	return nil
}

// checkMemory fails if the standbys exceed their budget and entry is one of the larger
// ones. Its owner then flushes the region to start a new feed.
func (s *Standbys) checkMemory(entry *standbyEntry) error {
	usedBytes, limitBytes := s.engine.memory.standbys.Load(), s.engine.memory.getShareBytes(writeBufferPercent)-s.engine.memory.memtables.Load()
	if usedBytes <= limitBytes {
		return nil
	}
	if buffers := entry.region.getBufferState(); (buffers.activeBytes+buffers.frozenBytes+entry.requestBytes)*int64(s.GetCount()) < usedBytes {
		return nil
	}
	return fmt.Errorf("standbys use %d bytes, limit %d: %w", usedBytes, limitBytes, ErrOverloaded)
}

// WarmRegion loads the request ids, indexes and filters of a region that is about to move
// here, into a standby without a feed unless the region has one.
func (s *Standbys) WarmRegion(ctx context.Context, route *pb.Route, manifest *pb.Manifest) (err error) {
	entry := s.lockEntry(ctx, route.RegionId)
	if entry != nil && entry.route.Epoch < route.Epoch {
		s.discardEntry(entry)
		entry.lock.releaseLock()
		entry = nil
	}
	if entry == nil {
		entry, err = s.addEntry(route, manifest, 0, nil)
		if entry == nil {
			return err
		}
	}
	entry.idleTime = 0
	entry.lock.releaseLock()
	return entry.region.Warm(ctx)
}

// AddSplitPart adds a standby without a feed for a part of parent, which is quiesced. route has the part's id
// and keys, and the parent's epoch. The standby shares the parent's request ids, and expires if the split fails.
func (s *Standbys) AddSplitPart(parent *Region, route *pb.Route, manifest *pb.Manifest) error {
	entry, err := s.addEntry(route, manifest, 0, parent)
	if entry != nil {
		entry.lock.releaseLock()
	}
	return err
}

// Promote is Engine.Open from the region's standby, which it consumes even if it fails.
func (s *Standbys) Promote(ctx context.Context, route *pb.Route, manifest *pb.Manifest, resumeLog ResumeLog) (*Region, error) {
	entry := s.lockEntry(ctx, route.RegionId)
	if entry == nil {
		return nil, ErrNoStandby
	}
	s.removeEntry(entry)
	entry.lock.releaseLock()
	err := s.checkLag(entry, route, manifest)
	if err == nil {
		err = entry.catchUp(ctx, route, manifest, resumeLog)
	}
	if err != nil {
		entry.region.Close()
		return nil, fmt.Errorf("promote the standby of region %d: %w", route.RegionId, err)
	}
	return entry.region, nil
}

// GetCount returns the number of standbys.
func (s *Standbys) GetCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.entries)
}

// RunMaintenance warms and expires the standbys until ctx ends.
func (s *Standbys) RunMaintenance(ctx context.Context) {
	for clock.WaitForTick(ctx, tickInterval) {
		var warmings []func()
		var request merge.Request
		var overheadBytes int64
		hasStandby := map[uint64]bool{}
		s.visitEntries(ctx, func(entry *standbyEntry) {
			entry.idleTime += tickInterval
			if entry.idleTime > StandbyLifetime {
				s.discardEntry(entry)
				return
			}
			s.expireRequests(entry)
			hasStandby[entry.route.Incarnation] = true
			r, keys := entry.region, entry.hotKeys
			overheadBytes += r.getOverheadBytes()
			if entry.warmManifest != r.manifest {
				warmings = append(warmings, func() { r.WarmPartly(ctx) })
			}
			if len(keys) > 0 {
				warmings = append(warmings, func() { r.warmKeys(keys, &request) })
			}
			entry.warmManifest, entry.hotKeys = r.manifest, nil
		})
		s.engine.memory.standbyOverhead.Store(overheadBytes)
		s.mutex.Lock()
		maps.DeleteFunc(s.latestPositions, func(incarnation, _ uint64) bool { return !hasStandby[incarnation] })
		s.mutex.Unlock()
		// No lock is held, so a promotion does not wait for these reads.
		for _, warm := range warmings {
			if ctx.Err() == nil {
				warm()
			}
		}
	}
}

// Close discards the standbys. No other call may be in progress.
func (s *Standbys) Close() { s.visitEntries(context.Background(), s.discardEntry) }

func (s *Standbys) expireRequests(entry *standbyEntry) {
	// The owner's ids have the same budget, so that a takeover does not shorten the window.
	window := s.engine.selectRequestWindow(s.requestBytes.Load())
	clusterTime, _ := s.engine.config.Clock.ReadTime()
	s.chargeRequests(entry, entry.region.requestIDs.ExpireEntries(tickInterval, window, clusterTime))
}

func (s *Standbys) chargeRequests(entry *standbyEntry, sizeBytes int64) {
	s.requestBytes.Add(sizeBytes - entry.requestBytes)
	s.engine.memory.standbys.Add(sizeBytes - entry.requestBytes)
	entry.requestBytes = sizeBytes
}

// visitEntries calls visit with the lock of each entry in turn.
func (s *Standbys) visitEntries(ctx context.Context, visit func(*standbyEntry)) {
	s.mutex.Lock()
	regionIDs := slices.Sorted(maps.Keys(s.entries))
	s.mutex.Unlock()
	for _, regionID := range regionIDs {
		if entry := s.lockEntry(ctx, regionID); entry != nil {
			visit(entry)
			entry.lock.releaseLock()
		}
	}
}

// lockEntry returns nil if the region has no standby or ctx ends.
func (s *Standbys) lockEntry(ctx context.Context, regionID uint64) *standbyEntry {
	s.mutex.Lock()
	entry := s.entries[regionID]
	s.mutex.Unlock()
	if entry == nil {
		return nil
	}
	select {
	case entry.lock <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	if entry.isRemoved {
		entry.lock.releaseLock()
		return nil
	}
	return entry
}

// addEntry returns a new, locked entry, or nil if a concurrent call has added one.
func (s *Standbys) addEntry(route *pb.Route, manifest *pb.Manifest, feedID uint64, parent *Region) (*standbyEntry, error) {
	opened, err := s.engine.openFiles(route, manifest, &s.engine.memory.standbys, parent)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[route.RegionId] != nil {
		opened.Close()
		return nil, nil
	}
	entry := &standbyEntry{standby: standby{region: opened, route: route, feedID: feedID}, lock: make(cancelableLock, 1)}
	entry.lock <- struct{}{}
	s.entries[route.RegionId] = entry
	return entry, nil
}

// removeEntry and discardEntry require the entry's lock.
func (s *Standbys) removeEntry(entry *standbyEntry) {
	entry.isRemoved = true
	s.chargeRequests(entry, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.entries, entry.region.id)
}

func (s *Standbys) discardEntry(entry *standbyEntry) {
	s.removeEntry(entry)
	entry.region.Close()
}
