package region

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
)

// The thresholds of the memtables, for memoryLedger.getMemtableBytes. Above flushPercent the
// largest ones are flushed. From refusalPercent to memtablePercent the share of refused writes
// rises from none to all; for the tables that write little, from starvedPercent to writeBufferPercent.
const flushPercent, refusalPercent, memtablePercent = 20, 30, 40

// A write whose request id is over starvationAge old is not refused below starvedPercent. Its client retries it
// ever less often, so newer writes would take all the memory that flushes free. The light tables' refusals begin there.
const starvationAge, starvedPercent = 2 * time.Second, 42

// MaxManifestBytes is the size of its manifest from which a region refuses writes. That is half of
// a transaction of the metastore, which the flushes and the takeovers that may follow must fit.
const MaxManifestBytes = 8 << 20

// Newer writes leave them 1/requestIDReserveDivisor more than the excess request ids take, because
// only time frees those, and their count lags by a tick.
const requestIDReserveDivisor = 6

// stalledFlushDuration without a completed flush distinguishes an outage from back pressure.
const stalledFlushDuration = 5 * time.Second

// writeLoad is a region's part in filling the memtables and the disk. It refuses the region's writes
// when they are nearly full.
type writeLoad struct {
	engine   *Engine
	regionID uint64
	// recentBytes decays with the bytes that the server writes, not with time, so a
	// table stays heavy while its writes are refused.
	recentBytes atomic.Int64
	// isLight is set if the region's table has written under half as much as the heaviest.
	isLight atomic.Bool
	// exceedsFreeSpace is set if the disk could not hold a rewrite of the region's files.
	exceedsFreeSpace atomic.Bool
	// manifestBytes is the encoded size of the last planned manifest.
	manifestBytes atomic.Int64
	// tombstones is set by the scheduler.
	tombstones tombstoneLoad
}

// SetSpaceError makes all writes but deletions fail with err, and purges urgent. Nil ends that.
func (e *Engine) SetSpaceError(err error) { e.spaceError.Store(&err) }

// SetLogSpaceError makes deletions fail with err too, and the replies that wait for the log
// at the time of the call with err and ErrLogFull. Nil ends the refusal.
func (e *Engine) SetLogSpaceError(err error) {
	if err == nil {
		e.logSpaceError.Store(nil)
		return
	}
	e.logSpaceError.Store(new(err))
	pendingErr := fmt.Errorf("%w: %w", ErrLogFull, err)
	for _, r := range e.listRegions() {
		r.failPendingReplies(pendingErr)
	}
}

// IsOutOfSpace reports whether the last SetSpaceError had an error.
func (e *Engine) IsOutOfSpace() bool { return e.checkSpace() != nil }

func (e *Engine) checkSpace() error {
	if err := e.spaceError.Load(); err != nil {
		return *err
	}
	return nil
}

// compareWithFreeSpace stops a region that outgrows its splits while it can still be rewritten.
// The children of a split free no shared file until all of them are.
func (e *Engine) compareWithFreeSpace(regions []*Region) {
	if e.config.GetFreeBytes == nil {
		return
	}
	freeBytes, isLimit := e.config.GetFreeBytes()
	for _, r := range regions {
		r.writeLoad.exceedsFreeSpace.Store(isLimit && r.schedule.storedBytes > freeBytes)
	}
}

// checkGrowth returns an error if the region may not store more.
func (l *writeLoad) checkGrowth() error {
	if err := cmp.Or(l.checkManifestSize(), l.engine.checkSpace()); err != nil || !l.exceedsFreeSpace.Load() {
		return err
	}
	return fmt.Errorf("region %d is larger than the free space of its disk, and is waiting for a split: %w", l.regionID, ErrOverloaded)
}

func (l *writeLoad) checkManifestSize() error {
	if sizeBytes := l.manifestBytes.Load(); sizeBytes > MaxManifestBytes {
		return fmt.Errorf("the file list of region %d has %d bytes, limit %d, and is waiting for a compaction: %w", l.regionID, sizeBytes, MaxManifestBytes, ErrOverloaded)
	}
	return nil
}

// admitWrite refuses a write for lack of memory, or of disk space. A deletion needs space only in the log.
// mutation is nil for the deletion of a range. age is that of the request id, or zero.
func (l *writeLoad) admitWrite(set *sourceSet, mutation *row.Mutation, age time.Duration) error {
	if err := l.engine.logSpaceError.Load(); err != nil {
		return *err
	}
	if err := l.checkManifestSize(); err != nil {
		return err
	}
	if err := l.tombstones.checkDeletion(l.regionID, mutation, age); err != nil {
		return err
	}
	if err := l.checkGrowth(); err != nil && mutation != nil &&
		(slices.ContainsFunc(mutation.Operations, addsCell) || slices.ContainsFunc(mutation.ElseOperations, addsCell)) {
		return err
	}
	if set.active.chargedBytes >= memtable.MaxBytes || l.shouldRefuseWrite(age) {
		l.engine.recordMemoryRefusal()
		return fmt.Errorf("write to region %d: memtables are waiting for a flush: %w", l.regionID, ErrOverloaded)
	}
	return nil
}

// A memoryRefusal is the first write that the memtables refused while the engine had completed flushCount flushes.
type memoryRefusal struct {
	time       time.Time
	flushCount uint64
}

func (e *Engine) recordMemoryRefusal() {
	if first, flushCount := e.memoryRefusal.Load(), e.counters.flushCount.Load(); first == nil || first.flushCount != flushCount {
		e.memoryRefusal.Store(&memoryRefusal{time.Now(), flushCount})
	}
}

// CheckWrites returns the cause for which admitWrite refuses the writes of all regions, unless that is
// the back pressure of flushes that complete.
func (e *Engine) CheckWrites() error {
	if err := e.logSpaceError.Load(); err != nil {
		return *err
	}
	if first := e.memoryRefusal.Load(); first != nil && first.flushCount == e.counters.flushCount.Load() && time.Since(first.time) > stalledFlushDuration &&
		e.memory.sumWriteBytes() > e.memory.getMemtableBytes(refusalPercent) {
		return fmt.Errorf("the memtables are full, and no flush has completed for %v; a flush needs a majority of the coordinators, and three disks", time.Since(first.time).Truncate(time.Second))
	}
	return e.checkSpace()
}

func addsCell(operation row.Operation) bool {
	return operation.Kind != row.DeleteColumn && operation.Kind != row.DeleteFamily && operation.Kind != row.DeleteRow
}

// addRecord counts a logged record.
func (l *writeLoad) addRecord(recordBytes int64) {
	l.recentBytes.Add(recordBytes)
	if largest := &l.engine.largestRecordBytes; recordBytes > largeCellsBytes && recordBytes > largest.Load() {
		largest.Store(recordBytes)
	}
}

// classifyTables updates the writeLoad of regions.
func (e *Engine) classifyTables(regions []*Region) {
	if e.memory.memtables.Load() < e.memory.getMemtableBytes(flushPercent) {
		e.largestRecordBytes.Store(0)
	}
	bytesByTable, largestLoadBytes := map[uint64]int64{}, int64(0)
	for _, r := range regions {
		bytesByTable[r.tableID] += r.writeLoad.recentBytes.Load()
		largestLoadBytes = max(largestLoadBytes, bytesByTable[r.tableID])
	}
	for _, r := range regions {
		r.writeLoad.isLight.Store(bytesByTable[r.tableID] < largestLoadBytes/2)
		if largestLoadBytes > e.memory.getMemtableBytes(memtablePercent) {
			r.writeLoad.recentBytes.Add(-r.writeLoad.recentBytes.Load() / 2)
		}
	}
}

// shouldRefuseWrite applies back-pressure, at random so that it rises smoothly. It
// reaches a light table only when every write of the heavy ones is refused, and not
// because their last one was large.
func (l *writeLoad) shouldRefuseWrite(age time.Duration) bool {
	e := l.engine
	startBytes, endBytes := e.memory.getMemtableBytes(refusalPercent), e.memory.getMemtableBytes(memtablePercent)
	usedBytes := e.memory.sumWriteBytes()
	switch {
	case l.isLight.Load():
		overshootBytes := e.largestRecordBytes.Load()
		startBytes, endBytes = e.memory.getMemtableBytes(starvedPercent)+overshootBytes, e.memory.getMemtableBytes(writeBufferPercent)+overshootBytes
	case age > starvationAge:
		startBytes = e.memory.getMemtableBytes(starvedPercent)
		endBytes = startBytes
	default:
		usedBytes += (usedBytes - e.memory.memtables.Load()) / requestIDReserveDivisor
	}
	return usedBytes > startBytes && rand.Int64N(endBytes-startBytes+1) < usedBytes-startBytes
}
