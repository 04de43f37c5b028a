package region

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// readState is all that the reads of a region share with its writes and jobs. It is stored
// under the region's mutex, and loaded without any lock.
type readState struct {
	// sources is nil after Close.
	sources atomic.Pointer[sourceSet]
	durable regionclock.Durable
}

// acquireSources pins the current set and returns it with a read point that
// was current at the same moment. The set is nil after Close.
func (r *readState) acquireSources() (*sourceSet, int64) {
	for {
		set := r.sources.Load()
		if set == nil {
			return nil, 0
		}
		if readPoint, isPinned := r.tryPinSources(set); isPinned {
			return set, readPoint
		}
	}
}

// tryPinSources fails if set has been replaced: the read point may then cover
// writes that are only in the memtable of the next set.
func (r *readState) tryPinSources(set *sourceSet) (readPoint int64, isPinned bool) {
	count := set.referenceCount.Load()
	if count == 0 || !set.referenceCount.CompareAndSwap(count, count+1) {
		return 0, false
	}
	readPoint = r.durable.GetReadPoint()
	if r.sources.Load() != set {
		set.releaseReference()
		return 0, false
	}
	return readPoint, true
}

// acquireFiles is acquireSources without the memtables, which a long job would keep alive
// after their flush.
func (r *readState) acquireFiles() (*sourceSet, int64) {
	set, readPoint := r.acquireSources()
	if set == nil {
		return nil, 0
	}
	defer set.releaseReference()
	files := &sourceSet{manifest: set.manifest, schema: set.schema, files: set.files, lagging: set.lagging}
	files.referenceCount.Store(1)
	for _, listed := range files.files {
		listed.referenceCount.Add(1)
	}
	return files, readPoint
}

// getExpiryTime returns the TTL clock that every row of set has reached. Load readPoint first.
func (r *readState) getExpiryTime(set *sourceSet, readPoint int64) int64 {
	expiryTime := r.durable.GetExpiryTime(set.manifest, readPoint)
	if set.lagging.isPendingAt(readPoint) {
		return min(expiryTime, set.lagging.expiryTime)
	}
	return expiryTime
}

// findNewestDamage returns the index in manifest of the newest open file with damage, or -1.
func (r *readState) findNewestDamage(manifest *pb.Manifest, damage storedfile.Damage) int {
	if set := r.sources.Load(); set != nil {
		for _, listed := range slices.Backward(set.files) {
			if listed.stored.GetDamage() == damage {
				return slices.IndexFunc(manifest.Files, listed.canServe)
			}
		}
	}
	return -1
}

// visitFiles calls visit for the current files, newest first, until it fails.
func (r *readState) visitFiles(visit func(*sstable.Reader) error) error {
	set, _ := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	for _, listed := range slices.Backward(set.files) {
		if err := visit(listed.reader); err != nil {
			return err
		}
	}
	return nil
}

// Warm loads the indexes and filters of every file.
func (r *readState) Warm(ctx context.Context) error {
	return r.visitFiles(func(reader *sstable.Reader) error { return reader.Warm(ctx) })
}

// WarmPartly is Warm without the indexes and filters of large files. In standbys they would
// double a server's, and in a takeover they would delay it. The scheduler loads them after
// Start, and reads load what is missing.
func (r *readState) WarmPartly(ctx context.Context) {
	_ = r.visitFiles(func(reader *sstable.Reader) error {
		_ = reader.WarmPartly(ctx) // The read that needs a damaged block reports it.
		return nil
	})
}

// warmKeys loads the blocks of the files that hold keys. It reads no memtable, so it may
// run beside the update of a standby. request only lends its scratch memory.
func (r *readState) warmKeys(keys [][]byte, request *merge.Request) {
	request.Selection, request.Access = &row.Selection{}, merge.AccessPoint
	request.MayBlock, request.RefusesWideRow, request.BypassesIndexCache = true, true, true
	var deltas []row.Delta
	for _, key := range keys {
		request.SetKey(key)
		_ = r.visitFiles(func(reader *sstable.Reader) (err error) {
			deltas, err = reader.Get(request, deltas[:0])
			if len(deltas) > 0 && deltas[len(deltas)-1].Flags&row.Complete != 0 {
				return errRowFound
			}
			return err
		})
	}
}
