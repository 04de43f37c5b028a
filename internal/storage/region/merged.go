package region

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

const (
	// A region whose reads see backlogFileCount files has a backlog. Tiering rarely
	// leaves that many.
	backlogFileCount = 12
	// minMergedFileCount is the least number of files that is worth a mergedFile.
	minMergedFileCount = 4
	// What a backlog adds to a read and to a scanned row, in the unit of
	// compactedByteCost. Requests wait for it, so it weighs foregroundWeight times
	// as much as the work of a job.
	backlogReadCost, backlogRowCost, foregroundWeight = 1000, 200, 16
	// mergedIdleTimeout is the time without a read after which a mergedFile is dropped.
	mergedIdleTimeout = time.Minute
)

// mergedFile is the result of a compaction that is kept in memory and never
// committed. Reads use it instead of its inputs while compaction is paused, failing
// or busy with other regions. It needs no disk space, replica or metastore.
type mergedFile struct {
	// output has no reference.
	output *file
	// inputs are adjacent, oldest first. They are only compared, never read.
	inputs    []*file
	schema    *pb.Schema
	sizeBytes int64
}

// locateInputs returns the files of set that m replaces. The interval is empty if
// m is nil, or if a compaction or a schema change has made it obsolete.
func (m *mergedFile) locateInputs(set *sourceSet) fileInterval {
	if m == nil || m.schema.Version != set.schema.Version {
		return fileInterval{}
	}
	start := slices.Index(set.files, m.inputs[0])
	end := start + len(m.inputs)
	if start < 0 || end > len(set.files) || !slices.Equal(set.files[start:end], m.inputs) {
		return fileInterval{}
	}
	return fileInterval{start, end}
}

func (m *mergedFile) getSize() int64 {
	if m == nil {
		return 0
	}
	return m.sizeBytes
}

// mergeFilesInMemory merges as many of the newest files as fit in maxBytes.
func (r *Region) mergeFilesInMemory(ctx context.Context, maxBytes int64) error {
	set, readPoint := r.acquireSources()
	if set == nil {
		return ErrClosed
	}
	defer set.releaseReference()
	start, expectedBytes, err := set.selectMergedFiles(maxBytes)
	if err != nil || len(set.files)-start < minMergedFileCount {
		return err
	}
	writer := sstable.NewMemoryWriter(expectedBytes, r.engine.config.BlockBytes)
	sink := &rowSink{Writer: writer.Writer, destination: &lazyFile{ctx: ctx}, memory: jobMemory{engine: r.engine}, pacer: r.engine.pacer, isPaced: true, sliceStartTime: time.Now()}
	retention := merge.Retention{Schema: set.schema, Now: r.getExpiryTime(set, readPoint)}
	if err := merge.Compact(ctx, set.listFileSources(start, len(set.files)), set.listFileSources(0, start), retention, sink); err != nil {
		return err
	}
	reader, sizeBytes, err := writer.Open(r.engine.cache)
	if err != nil {
		return err
	}
	output := newFile(nil, reader)
	defer output.releaseReference()
	r.setMergedFile(&mergedFile{output: output, inputs: set.files[start:], schema: set.schema, sizeBytes: sizeBytes})
	return nil
}

// selectMergedFiles returns the lowest start for which files[start:] fit in maxBytes.
func (s *sourceSet) selectMergedFiles(maxBytes int64) (start int, expectedBytes int64, err error) {
	for start = len(s.files); start > 0 && s.manifest.SchemaChange == nil; start-- {
		properties, err := s.files[start-1].reader.GetProperties()
		if err != nil {
			return 0, 0, err
		}
		if expectedBytes+properties.EstimateMemoryBytes() > maxBytes {
			break
		}
		expectedBytes += properties.EstimateMemoryBytes()
	}
	return start, expectedBytes, nil
}

// setMergedFile publishes merged, which may be nil or obsolete.
func (r *Region) setMergedFile(merged *mergedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.sources.Load(); previous != nil {
		r.sources.Store(r.engine.newSourceSet(previous.manifest, previous.active, previous.frozen, previous.files, merged))
		previous.releaseReference()
	}
}

// mergeSchedule holds values of getBacklogCost, and belongs to the scheduler.
type mergeSchedule struct {
	// initialCost is from when the backlog began or the last merge started.
	initialCost uint64
	// lastCost has not changed for idleTime.
	lastCost uint64
	idleTime time.Duration
}

// getBacklogCost returns what a backlog would have added to all reads so far.
func (r *Region) getBacklogCost() uint64 {
	return r.counters.readCount.Load()*backlogReadCost + r.counters.scannedRowCount.Load()*backlogRowCost
}

// dropIdleMergedFile runs once per tick.
func (r *Region) dropIdleMergedFile() {
	schedule := &r.schedule.merge
	if cost := r.getBacklogCost(); cost != schedule.lastCost {
		schedule.lastCost, schedule.idleTime = cost, 0
	} else if schedule.idleTime += tickInterval; schedule.idleTime >= mergedIdleTimeout {
		if set := r.sources.Load(); set != nil && set.merged != nil {
			r.setMergedFile(nil)
		}
	}
}

// startMerge merges in memory the backlog whose reads have paid most, if they have
// paid for the merge and no compaction is removing the backlog.
func (s *scheduler) startMerge(regions []*Region) {
	var chosen *Region
	var highestCost uint64
	var maxBytes int64
	freeBytes := s.engine.config.MergedBytes - sumMergedBytes(regions)
	for _, r := range regions {
		set, schedule, totalCost := r.sources.Load(), &r.schedule, r.getBacklogCost()
		if set == nil || len(set.fileSources) < backlogFileCount || schedule.jobs[compactionJob].isRunning {
			schedule.merge.initialCost = totalCost
			continue
		}
		availableBytes, paidCost := freeBytes+set.merged.getSize(), totalCost-schedule.merge.initialCost
		price := min(int64(sumReferencedBytes(set.manifest.Files)), availableBytes) * compactedByteCost / foregroundWeight
		if availableBytes > 0 && paidCost > max(highestCost, uint64(price)) && schedule.jobs[mergeJob].canStart(time.Now()) {
			chosen, highestCost, maxBytes = r, paidCost, availableBytes
		}
	}
	if chosen != nil && s.runningCounts[mergeJob] == 0 {
		chosen.schedule.merge.initialCost += highestCost
		s.startJob(chosen, mergeJob, func() error { return chosen.mergeFilesInMemory(chosen.lifetime, maxBytes) })
	}
}

func sumMergedBytes(regions []*Region) (totalBytes int64) {
	for _, r := range regions {
		if set := r.sources.Load(); set != nil {
			totalBytes += set.merged.getSize()
		}
	}
	return totalBytes
}
