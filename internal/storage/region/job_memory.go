package region

import (
	"context"
	"fmt"
	"sync/atomic"
)

const (
	// jobBufferBytes covers a job's read-ahead and the chunks on their way to the replicas.
	jobBufferBytes = 3 << 20
	// A row or fragment above largeCellsBytes has largeCellsCopyCount copies while it is
	// written: as read, as merged, as encoded and as compressed.
	largeCellsBytes     = 256 << 10
	largeCellsCopyCount = 4
)

// jobMemory is what one flush, compaction or ingestion has taken from the block cache.
type jobMemory struct {
	engine *Engine
	// bufferBytes is charged to bufferAccount, and cellBytes to the account of jobs.
	bufferAccount          *atomic.Int64
	bufferBytes, cellBytes int64
}

func (m *jobMemory) addBytes(account *atomic.Int64, byteCount int64) {
	account.Add(byteCount)
	m.engine.cache.Reserve(byteCount)
}

// setBufferBytes charges the memory that lasts until the file is finished.
func (m *jobMemory) setBufferBytes(byteCount int64) {
	if byteCount != m.bufferBytes {
		m.addBytes(m.bufferAccount, byteCount-m.bufferBytes)
		m.bufferBytes = byteCount
	}
}

// reserveCells replaces the charge for the previous cells by one for cellBytes. The large
// cells of all jobs share largeCellsPercent of the budget; those that exceed it are written alone.
func (m *jobMemory) reserveCells(ctx context.Context, cellBytes int) error {
	m.releaseCells()
	if cellBytes <= largeCellsBytes {
		return nil
	}
	byteCount := largeCellsCopyCount * int64(cellBytes)
	if err := m.engine.largeCellsMemory.Acquire(ctx, min(byteCount, m.engine.memory.getShareBytes(largeCellsPercent))); err != nil {
		return err
	}
	m.cellBytes = byteCount
	m.addBytes(&m.engine.memory.jobs, byteCount)
	return nil
}

func (m *jobMemory) releaseCells() {
	if m.cellBytes > 0 {
		m.addBytes(&m.engine.memory.jobs, -m.cellBytes)
		m.engine.largeCellsMemory.Release(min(m.cellBytes, m.engine.memory.getShareBytes(largeCellsPercent)))
		m.cellBytes = 0
	}
}

func (m *jobMemory) releaseAll() {
	m.releaseCells()
	m.setBufferBytes(0)
}

// retireBuffer releases a buffer that the region no longer lists. Its memory stays charged
// until no view has it. The caller holds a reference to a sourceSet with buffer.
func (e *Engine) retireBuffer(buffer *writeBuffer) {
	if buffer != nil {
		e.releaseBuffer(buffer)
		buffer.retiredAccount = &e.memory.retired
		e.memory.retired.Add(buffer.chargedBytes)
	}
}

func (b *writeBuffer) addReferences(count int32) {
	if b != nil && b.referenceCount.Add(count) == 0 && b.retiredAccount != nil {
		b.retiredAccount.Add(-b.chargedBytes)
	}
}

// CheckPinMemory returns ErrOverloaded if views keep so many flushed memtables alive that
// no further view may outlive its request.
func (e *Engine) CheckPinMemory() error {
	if retiredBytes, limitBytes := e.memory.retired.Load(), e.memory.getShareBytes(retiredPercent); retiredBytes > limitBytes {
		return fmt.Errorf("pinned rows hold %d bytes of flushed memtables, limit %d: %w", retiredBytes, limitBytes, ErrOverloaded)
	}
	return nil
}

// acquireFiles is acquireSources without the memtables, which a long job would keep alive
// after their flush.
func (r *Region) acquireFiles() (*sourceSet, int64) {
	set, readPoint := r.acquireSources()
	if set == nil {
		return nil, 0
	}
	defer set.releaseReference()
	files := &sourceSet{manifest: set.manifest, schema: set.schema, files: set.files}
	files.referenceCount.Store(1)
	for _, listed := range files.files {
		listed.referenceCount.Add(1)
	}
	return files, readPoint
}
