package region

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// maxIngestedFileCount is the number of unmerged files at which a region's ingestions wait for its
// compactions. Each one adds a file, and stores the whole manifest again.
const maxIngestedFileCount = 80

// ErrIngestionAborted means that an ingestion has applied nothing and never will. A
// new one with the same rows may succeed.
var ErrIngestionAborted = errors.New("ingestion was aborted")

// errClockSetBack ends an ingestion that no timestamp can order before the writes since its beginning.
var errClockSetBack = fmt.Errorf("a clock repair during the upload may have changed the timestamps of later writes, which a repetition would replace: %w", ErrInvalid)

// Ingestion writes sorted rows to one file, without the log or a memtable. Commit
// makes that file the region's next write. It is not safe for concurrent use.
type Ingestion struct {
	// UploadID identifies the ingestion to FindReceipt.
	UploadID uint64
	// Guard, unless nil, can refuse the commit, while other writes pause.
	Guard Guard
	// ClockRepairMark is that of the manifest at the ingestion's beginning.
	ClockRepairMark int64
	// LastDeletionTimestamp is the region's clock at its last deletion or restore before the ingestion's beginning.
	LastDeletionTimestamp int64

	region *Region
	job    *job
	cancel context.CancelFunc
	// schema and beginTime are the rules under which the rows are validated and encoded.
	schema    *pb.Schema
	beginTime regionclock.WriteTime
	// cellTimestamp is that of the cells that have none of their own.
	cellTimestamp int64
	sink          *rowSink
	combiner      merge.Combiner
	lastKey       []byte
	rowCount      int64
	// announcedRanges is sorted and disjoint.
	announcedRanges []row.Range
	// isRowDeleted is set if no stored cell of lastKey will remain.
	isRowDeleted bool
	// pinFutureCells sets these.
	beginSources                       *sourceSet
	beginReadPoint, maxStoredTimestamp int64
	// deletionTimestamp is deletedNow once a mutation has deleted its row.
	deletionTimestamp int64
	// deletedKeys samples the mutations that delete anything.
	deletedKeys deletionSample
	// isTimestampPersistent is set by PersistTimestamp.
	isTimestampPersistent bool
	// receiptTimestamp is the last result of AdvanceReceiptTimestamp.
	receiptTimestamp int64
	// admissionTime is when the ingestion got its buffers, or zero after ReleaseBuffers.
	admissionTime time.Time
}

// BeginIngestion starts a file whose cells without a timestamp get the current one, so
// they replace no write that is acknowledged later. The caller must Release the result.
func (r *Region) BeginIngestion(ctx context.Context) (*Ingestion, error) {
	waitContext, cancel := context.WithTimeout(ctx, ingestionMemoryTimeout)
	defer cancel()
	memory, err := r.engine.reserveIngestionBuffers(waitContext)
	if err != nil {
		return nil, fmt.Errorf("ingest into region %d: other ingestions hold %d bytes: %w", r.id, r.engine.memory.ingestions.Load(), ErrOverloaded)
	}
	begun, manifest, err := r.newIngestion()
	if err != nil {
		memory.releaseAll()
		return nil, err
	}
	ctx, begun.cancel = syncutil.LinkContexts(ctx, r.lifetime)
	begun.job = r.engine.newJob(ctx, r.keys, manifest, pb.FilePurpose_FILE_PURPOSE_BULK)
	begun.sink = begun.job.newRowSink(manifest.Schema, &r.engine.memory.ingestions, ingestionBufferBytes)
	begun.sink.memory, begun.admissionTime = memory, time.Now()
	if err := r.reserveTimestamp(ctx, begun.beginTime); err != nil {
		begun.Release()
		return nil, fmt.Errorf("ingest into region %d: %s: %w", r.id, err.Error(), ErrUnavailable)
	}
	return begun, nil
}

func (r *Region) newIngestion() (*Ingestion, *pb.Manifest, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	manifest, now := r.manifest, r.clock.GetWriteTime()
	switch err := cmp.Or(r.state.checkOwned(), r.writeLoad.checkGrowth()); {
	case err != nil:
		return nil, nil, err
	case r.engine.countUnmergedFiles(manifest) >= maxIngestedFileCount:
		return nil, nil, fmt.Errorf("ingest into region %d: its %d files are waiting for a compaction: %w", r.id, len(manifest.Files), ErrOverloaded)
	case now.ClusterTime == 0:
		return nil, nil, fmt.Errorf("ingest into region %d: %w", r.id, errNoClusterTime)
	}
	begun := &Ingestion{UploadID: rand.Uint64(), ClockRepairMark: manifest.ClockRepairMark, region: r, schema: manifest.Schema, beginTime: now, cellTimestamp: now.CellTimestamp}
	set := r.sources.Load()
	if begun.LastDeletionTimestamp = max(manifest.LastDeletionTimestamp, set.active.lastDeletionTimestamp); set.frozen != nil {
		begun.LastDeletionTimestamp = max(begun.LastDeletionTimestamp, set.frozen.lastDeletionTimestamp)
	}
	return begun, manifest, begun.pinFutureCells()
}

// GetMaxStoredTimestamp returns an upper bound of the timestamps of the region's cells at the ingestion's beginning.
func (i *Ingestion) GetMaxStoredTimestamp() int64 { return i.maxStoredTimestamp }

// GetTimestamp returns the timestamp of the cells that have none of their own.
func (i *Ingestion) GetTimestamp() int64 { return i.cellTimestamp }

// LimitTimestamp lowers GetTimestamp to that of an aborted ingestion of the same rows, so that the
// writes since its beginning stay newer. It must precede AddRows.
func (i *Ingestion) LimitTimestamp(abortedTimestamp int64) error {
	abortedTimestamp = row.RoundDown(abortedTimestamp, i.beginTime.Granularity)
	if abortedTimestamp > i.cellTimestamp {
		return errClockSetBack
	}
	i.cellTimestamp = abortedTimestamp
	return nil
}

// CheckClockRepair follows LimitTimestamp. It fails if a repair since the aborted ingestion, whose
// ClockRepairMark was abortedMark, has set back a clock that had reached its timestamp.
func (i *Ingestion) CheckClockRepair(abortedMark int64) error {
	if i.ClockRepairMark > abortedMark && i.ClockRepairMark >= i.cellTimestamp {
		return errClockSetBack
	}
	return nil
}

// PersistTimestamp returns when a durable record follows the millisecond of GetTimestamp. The writes
// of every later owner are then newer than a repetition of the ingestion, whatever its clock says.
func (i *Ingestion) PersistTimestamp() error {
	r, reserved := i.region, i.beginTime
	reserved.Granularity = max(reserved.Granularity, microsecondsPerMillisecond)
	reserved.CellTimestamp = row.RoundDown(i.cellTimestamp, reserved.Granularity)
	i.isTimestampPersistent = true
	err := r.reserveTimestamp(i.job.ctx, reserved)
	for isLogged := false; err == nil && !isLogged; {
		if isLogged, err = r.logTimeFrom(reserved.CellTimestamp + reserved.Granularity); err == nil {
			err = r.waitUntilDurable(i.job.ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("log the time of an ingestion into region %d: %s: %w", r.id, err.Error(), ErrUnavailable)
	}
	return nil
}

// logTimeFrom reports whether a record has at least minTimestamp. It adds one unless others are pending.
func (r *Region) logTimeFrom(minTimestamp int64) (isLogged bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetWriteTime()
	if now.Timestamp < minTimestamp {
		return false, errClockSetBack
	}
	if r.clock.GetLastTime().Timestamp < minTimestamp {
		if r.appendTimeRecord(now); r.pending.isEmpty() {
			return false, errors.New("writes are paused, or the log refuses them")
		}
	}
	return r.clock.GetLastTime().Timestamp >= minTimestamp, nil
}

// Done is closed when the ingestion can no longer commit.
func (i *Ingestion) Done() <-chan struct{} { return i.job.ctx.Done() }

// Release frees the ingestion's memory, and its file unless that is committed.
func (i *Ingestion) Release() {
	i.sink.memory.releaseAll()
	i.job.releaseFiles()
	if i.beginSources != nil {
		i.beginSources.releaseReference()
		i.beginSources = nil
	}
	i.cancel()
}

// SetDeletionCheck precedes Commit, whose range deletions then have check in the change log.
func (i *Ingestion) SetDeletionCheck(check change.DeletionCheck) { i.job.deletionCheck = check }

// Commit syncs the file on three machines and applies it atomically, as the write
// with id that first deletes the region's rows in deletedRanges. Other writes pause for
// one small flush and one manifest commit.
func (i *Ingestion) Commit(id row.RequestID, deletedRanges []row.Range) error {
	if len(deletedRanges) > 0 && i.region.refusesIngestedRanges() {
		return fmt.Errorf("%w: %s", ErrIngestionAborted, newTombstoneError("range", i.region.id).Error())
	}
	return i.commitFiles(id, deletedRanges, linkedFiles{})
}

// linkedFiles are existing files that an ingestion lists above its own.
type linkedFiles struct {
	references []*pb.FileReference
	// timestampMark is that of their manifest.
	timestampMark int64
	commit        ManifestCommitter
	// findDuplicate, if set, replaces FindIngestion.
	findDuplicate func(row.RequestID) error
}

func (i *Ingestion) commitFiles(id row.RequestID, deletedRanges []row.Range, linked linkedFiles) error {
	r := i.region
	if id.GetIssueTime() <= 0 {
		return fmt.Errorf("request id %x of an ingestion has no issue time: %w", id, ErrInvalid)
	}
	hasDeletion := i.deletedKeys.totalCount > 0 || len(deletedRanges) > 0
	if hasDeletion { // Deletions are measured against files alone.
		if err := r.Flush(i.job.ctx); err != nil {
			return err
		}
	}
	entry := dedup.NewEntry(id, nil)
	// The bounds of the file's reference clip its range tombstones to the region.
	i.sink.SetRangeTombstones(merge.UniteRanges(deletedRanges))
	files, err := i.finishFile(entry)
	if err != nil {
		return err
	}
	files = append(files, linked.references...)
	// The commit fails under any other schema than the ingestion's.
	changes, err := i.job.writeRowChanges(deletedRanges, files, i.getRetention(), change.EncodeRegionClock(max(i.cellTimestamp, linked.timestampMark), i.beginTime.ClusterTime))
	if err != nil {
		return err
	}
	// Reads take every memtable for newer than every file. A compaction may go on, as it
	// replaces only older files.
	if err := r.pauseWrites(i.job.ctx, false); err != nil {
		return err
	}
	defer r.resumeWrites()
	if linked.findDuplicate == nil {
		linked.findDuplicate = r.FindIngestion
	}
	if err := linked.findDuplicate(id); !errors.Is(err, ErrIngestionAborted) {
		return err
	}
	now, err := i.getCommitTime()
	if err != nil {
		return err
	}
	now = now.AdvanceTo(row.RoundUp(linked.timestampMark, now.Granularity))
	receiptTimestamp := i.AdvanceReceiptTimestamp()
	err = r.commitChange(i.job.ctx, manifestUpdate{job: i.job, changes: changes, setsClock: true, datesCells: true, commit: linked.commit, update: func(manifest *pb.Manifest) {
		if len(manifest.Files) == 0 { // The deletions hide nothing, and need no purge.
			files[0].DeletionTimestamp = 0
		}
		manifest.Files = append(manifest.Files, files...)
		if hasDeletion {
			manifest.LastDeletionTimestamp = max(manifest.LastDeletionTimestamp, now.Timestamp)
		}
		now.StoreInManifest(manifest)
		manifest.UploadReceipts = uniteReceipts(manifest.UploadReceipts, &pb.UploadReceipt{UploadId: i.UploadID, Timestamp: receiptTimestamp})
	}})
	if errors.Is(err, ErrIngestionAborted) {
		return err
	} else if err != nil {
		return fmt.Errorf("ingest into region %d: %s: %w", r.id, err.Error(), ErrOutcomeUnknown)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestIDs.AddEntry(entry)
	return nil
}

func (i *Ingestion) finishFile(entry dedup.Entry) ([]*pb.FileReference, error) {
	set, readPoint := i.region.acquireSources()
	if set == nil {
		return nil, ErrClosed
	}
	defer set.releaseReference()
	next := &sortedFile{set: set, olderCount: len(set.files), expiryTime: i.region.getExpiryTime(set, readPoint), deletionTimestamp: i.deletionTimestamp}
	next.followsFlush = true
	next.measureRowBytes = func(written merge.Source) uint64 {
		return i.deletedKeys.measureRowBytes(i.job.ctx, 0, written, set.files)
	}
	next.requestIDs.AddEntry(entry)
	return i.sink.finishFile(next)
}

func (i *Ingestion) getRetention() merge.Retention {
	return merge.Retention{Schema: i.schema, Now: i.beginTime.GetExpiryTime()}
}

// getCommitTime fails if the rules under which the file was written no longer hold.
func (i *Ingestion) getCommitTime() (regionclock.WriteTime, error) {
	r := i.region
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.GetWriteTime()
	if r.isDropped {
		return now, errTableDropped
	}
	if i.Guard != nil {
		if err := i.Guard(); err != nil {
			return now, fmt.Errorf("%w: %w", err, ErrInvalid)
		}
	}
	isRepaired := now.RepairCount != i.beginTime.RepairCount
	if i.isTimestampPersistent && isRepaired {
		return now, errClockSetBack
	}
	if r.manifest.Schema.Version != i.schema.Version || now.Granularity != i.beginTime.Granularity || isRepaired {
		return now, fmt.Errorf("the schema, granularity or clock of region %d was changed: %w", r.id, ErrIngestionAborted)
	}
	return now, nil
}

// FindIngestion returns nil if a Commit with id has applied, and ErrIngestionAborted
// if none has. No Commit with id may be in progress on another goroutine.
func (r *Region) FindIngestion(id row.RequestID) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.state.checkOwned(); err != nil {
		return err
	}
	clusterTime := r.clock.GetWriteTime().ClusterTime
	r.requestIDs.FollowTime(clusterTime)
	if _, isApplied, err := r.requestIDs.FindResult(id, clusterTime); isApplied || err != nil {
		return err
	}
	return ErrIngestionAborted
}
