package region

import (
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
)

const noPosition = ^uint64(0)

// writeBuffer holds consecutive log records until they are flushed. Apart from
// reads of table, it is guarded by the region's mutex until it is frozen.
type writeBuffer struct {
	table      memtable.Memtable
	requestIDs dedup.Block
	// firstPosition is the first record's position in this owner's log, or
	// noPosition.
	firstPosition uint64
	lastSequence  uint64
	lastTimestamp int64
	// changes and lastChangeTime are zero unless the table has a change retention.
	changes        changelog.Buffer
	lastChangeTime int64
	// chargedBytes is the buffer's part of account: that of the standbys until a promotion, of the
	// memtables until the region drops the buffer, and then that of the retired buffers.
	chargedBytes int64
	account      *atomic.Int64
	// referenceCount counts the sourceSets with the buffer. The last one ends the charge.
	referenceCount atomic.Int32
	// trackRecordEffects sets these.
	hasCells          bool
	maxCellTimestamp  int64
	deletionCount     atomic.Uint64
	deletionTimestamp int64
	// lastDeletionTimestamp is that of the last record with a deletion, and deletionTimestamp that of the first.
	lastDeletionTimestamp int64
	// measuredCount is deletionCount at the last measurement. It belongs to the scheduler.
	measuredCount uint64
	// hiddenBytes is what the deletions hid of the files at the last measurement.
	hiddenBytes atomic.Uint64
	// deletedKeys samples the deletions since the last measurement began, and measuringKeys those of one that is in
	// progress or was canceled. measuredRowBytes is the result of the finished ones. None changes once the buffer is frozen.
	deletedKeys, measuringKeys deletionSample
	measuredRowBytes           uint64
}

// chargeBuffer accounts for the growth of buffer, and wakes the scheduler when
// the buffer or the total crosses its flush threshold.
func (e *Engine) chargeBuffer(buffer *writeBuffer) {
	growth := buffer.table.GetSize() + buffer.changes.GetSize() + int64(cap(buffer.requestIDs.Data)) - buffer.chargedBytes
	if growth == 0 {
		return
	}
	buffer.chargedBytes += growth
	totalBytes := buffer.account.Add(growth)
	if buffer.account != &e.memory.memtables {
		return
	}
	hasCrossed := func(size, threshold int64) bool { return size >= threshold && size-growth < threshold }
	if hasCrossed(totalBytes, e.memory.getShareBytes(flushPercent)) || hasCrossed(buffer.chargedBytes, e.config.FlushBytes) {
		syncutil.SendSignal(e.wakeups)
	}
}

// moveCharge accepts a nil buffer. The caller holds a reference to a sourceSet with it.
func (b *writeBuffer) moveCharge(account *atomic.Int64) {
	if b != nil {
		b.account.Add(-b.chargedBytes)
		b.account = account
		b.account.Add(b.chargedBytes)
	}
}

func (b *writeBuffer) addReferences(count int32) {
	if b != nil && b.referenceCount.Add(count) == 0 {
		b.account.Add(-b.chargedBytes)
	}
}
