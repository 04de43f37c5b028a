package region

import (
	"context"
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
	m.engine.memory.updateCache(m.engine.cache)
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
