package region

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/storedfile"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// Counters describes the work of an engine since its start.
type Counters struct {
	FlushCount, FlushFailureCount, FlushedBytes             uint64
	CompactionCount, CompactionFailureCount, CompactedBytes uint64
	// ReadCount counts gets and scan pages.
	ReadCount, MergedSourceCount, SkippedEntryCount    uint64
	WriteCount, DuplicateWriteCount, RefusedWriteCount uint64
	// These are gauges. CompactionDebtBytes is the input of the compactions that
	// are due.
	CompactionDebtBytes, MemtableBytes, RequestBytes, FileCount, FileBytes uint64
	// StandbyBytes is the memory of the standbys' memtables and request ids, and of the feeds.
	StandbyBytes uint64
	// JobBytes is the memory of flushes and compactions, and RetiredBytes that of the flushed
	// memtables that views keep alive.
	JobBytes, RetiredBytes uint64
	Cache                  blockcache.Counters
}

type engineCounters struct {
	flushCount, flushFailureCount, flushedBytes             atomic.Uint64
	compactionCount, compactionFailureCount, compactedBytes atomic.Uint64
}

// regionCounters are per region, so that requests share no cache line.
type regionCounters struct {
	readCount, mergedSourceCount, skippedEntryCount, scannedRowCount atomic.Uint64
	writeCount, duplicateWriteCount, refusedWriteCount               atomic.Uint64
	scanMicroseconds                                                 atomic.Uint64
}

type compactionProgress struct {
	*job
	inputBytes uint64
}

// getReport returns nil for a nil receiver.
func (p *compactionProgress) getReport() *pb.CompactionReport {
	if p == nil {
		return nil
	}
	return &pb.CompactionReport{InputBytes: p.inputBytes, WrittenBytes: p.writtenBytes.Load(), ElapsedMilliseconds: time.Since(p.startTime).Milliseconds()}
}

func (c *regionCounters) addTo(totals *Counters) {
	totals.ReadCount += c.readCount.Load()
	totals.MergedSourceCount += c.mergedSourceCount.Load()
	totals.SkippedEntryCount += c.skippedEntryCount.Load()
	totals.WriteCount += c.writeCount.Load()
	totals.DuplicateWriteCount += c.duplicateWriteCount.Load()
	totals.RefusedWriteCount += c.refusedWriteCount.Load()
}

// GetRequestCount returns ReadCount plus WriteCount. Unlike GetCounters it locks no region.
func (e *Engine) GetRequestCount() uint64 {
	e.mutex.Lock()
	count, regions := e.closedTotals.ReadCount+e.closedTotals.WriteCount, e.regions
	e.mutex.Unlock()
	for _, r := range regions {
		count += r.counters.readCount.Load() + r.counters.writeCount.Load()
	}
	return count
}

// GetCounters returns the current counters.
func (e *Engine) GetCounters() Counters {
	e.mutex.Lock()
	totals, regions := e.closedTotals, e.regions
	e.mutex.Unlock()
	for _, r := range regions {
		r.counters.addTo(&totals)
		manifest := r.GetManifest()
		totals.CompactionDebtBytes += r.compactor.getDebtBytes(manifest)
		totals.FileCount += uint64(len(manifest.Files))
		totals.FileBytes += compaction.SumReferencedBytes(manifest.Files)
	}
	totals.StandbyBytes = uint64(e.memory.standbys.Load() + e.memory.feeds.Load())
	totals.JobBytes, totals.RetiredBytes = uint64(e.memory.jobs.Load()), uint64(e.memory.retired.Load())
	own := &e.counters
	totals.FlushCount, totals.FlushFailureCount, totals.FlushedBytes = own.flushCount.Load(), own.flushFailureCount.Load(), own.flushedBytes.Load()
	totals.CompactionCount, totals.CompactionFailureCount = own.compactionCount.Load(), own.compactionFailureCount.Load()
	totals.CompactedBytes, totals.Cache = own.compactedBytes.Load(), e.cache.GetCounters()
	totals.MemtableBytes, totals.RequestBytes = uint64(e.memory.memtables.Load()), uint64(e.memory.requestIDs.Load())
	return totals
}

// GetReport describes the region to the balancer. The caller knows about
// replicas and sets UnderReplicatedFileCount.
func (r *Region) GetReport() *pb.RegionReport {
	sizes := r.getFileSizes()
	keyDistribution := r.keySample.describeKeys()
	buffers, hasUnreadableFile := r.getBufferState(), r.findNewestDamage(r.GetManifest(), storedfile.DamageUnreadable) >= 0
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &pb.RegionReport{
		RegionId: r.id, Epoch: r.epoch, SchemaVersion: r.manifest.Schema.Version,
		FileCount: uint64(len(sizes.manifest.Files)), FileBytes: sizes.totalBytes, MarkedBytes: sizes.markedBytes,
		MemtableBytes: uint64(buffers.activeBytes + buffers.frozenBytes),
		ReadCount:     r.counters.readCount.Load(), WriteCount: r.counters.writeCount.Load(),
		ScannedRowCount: r.counters.scannedRowCount.Load(), HasUnreadableFile: hasUnreadableFile, Compaction: r.compactor.progress.Load().getReport(),
		OtherWindowBytes: sizes.otherWindowBytes, ScanMicroseconds: r.counters.scanMicroseconds.Load(), KeyDistribution: keyDistribution,
	}
}

// fileSizes saves each report the passes over the files of an unchanged manifest.
type fileSizes struct {
	manifest                                  *pb.Manifest
	totalBytes, otherWindowBytes, markedBytes uint64
}

func (r *Region) getFileSizes() *fileSizes {
	sizes, manifest := r.reportedSizes.Load(), r.GetManifest()
	if sizes == nil || sizes.manifest != manifest {
		sizes = &fileSizes{
			manifest, compaction.SumReferencedBytes(manifest.Files), r.engine.config.Policy.SumOtherWindowBytes(manifest),
			compaction.SumReferencedBytes(manifest.Files[:compaction.SelectMarkedFiles(manifest).End]),
		}
		r.reportedSizes.Store(sizes)
	}
	return sizes
}

// countScan takes a zero startTime for a scan that may not block, which is too short to measure.
func (r *Region) countScan(startKey []byte, rowCount int, startTime time.Time) {
	r.counters.scannedRowCount.Add(uint64(rowCount))
	if startTime.IsZero() {
		return
	}
	microseconds := time.Since(startTime).Microseconds()
	r.counters.scanMicroseconds.Add(uint64(microseconds))
	if cost := uint64(pb.GetScanCost(float64(rowCount), float64(microseconds))); cost > rand.Uint64N(keySampleInterval) {
		r.keySample.addCandidate(startKey, max(cost, keySampleInterval), true)
	}
}

func (r *Region) countRead(set *sourceSet, key []byte, stats merge.Stats) {
	readCount := r.counters.readCount.Add(1)
	r.keySample.offerKey(readCount, key)
	if readCount%hotMemoryInterval == 0 {
		r.listReadMemory(set)
	}
	r.counters.mergedSourceCount.Add(uint64(stats.SourceCount))
	if cost := compaction.EstimateAvoidableCost(stats.SourceCount, stats.SkippedCount); cost > 0 {
		r.counters.skippedEntryCount.Add(uint64(stats.SkippedCount))
		r.compactor.avoidableReadCost.Add(cost)
	}
	r.engine.config.Background.RecordRead()
}
