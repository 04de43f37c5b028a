package region

import (
	"context"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

const (
	// An open ingestion holds these buffers, besides its index and filters.
	ingestionBufferBytes = 4 << 20
	// When a server's ingestions hold these shares of their limit, further ones
	// wait, then they are asked to commit, and then they are aborted.
	ingestionBeginPercent, ingestionCommitPercent, ingestionAbortPercent = 60, 80, 100
	// ingestionMemoryTimeout ends the wait of a new ingestion before its client takes the connection for silent.
	ingestionMemoryTimeout = 4 * time.Second
	// ingestionMemoryCheckInterval is that of the first waiter. The limit also changes with the other accounts.
	ingestionMemoryCheckInterval = 20 * time.Millisecond
	// While another waits, an ingestion is asked to commit once it has had its buffers for ingestionTimeSlice.
	ingestionTimeSlice = 5 * time.Second
)

// reserveIngestionBuffers waits in arrival order, so the next file of a run cannot pass an ingestion that its commit was for.
func (e *Engine) reserveIngestionBuffers(ctx context.Context) (jobMemory, error) {
	memory := jobMemory{engine: e, bufferAccount: &e.memory.ingestions}
	select {
	case e.ingestionWaiterSlot <- struct{}{}:
		defer func() { <-e.ingestionWaiterSlot }()
	case <-ctx.Done():
		return memory, ctx.Err()
	}
	for e.memory.ingestions.Load() > e.memory.getIngestionLimitBytes(ingestionBeginPercent) {
		if !clock.Sleep(ctx, ingestionMemoryCheckInterval) {
			return memory, ctx.Err()
		}
	}
	memory.setBufferBytes(ingestionBufferBytes)
	return memory, nil
}

// ReleaseBuffers gives the memory of an ingestion without rows to others. ReserveBuffers must precede its first row.
func (i *Ingestion) ReleaseBuffers() {
	i.sink.memory.releaseAll()
	i.admissionTime = time.Time{}
}

// ReserveBuffers waits for the memory that ReleaseBuffers has given up, if any.
func (i *Ingestion) ReserveBuffers() (err error) {
	if !i.admissionTime.IsZero() {
		return nil
	}
	if i.sink.memory, err = i.region.engine.reserveIngestionBuffers(i.job.ctx); err != nil {
		return ErrClosed
	}
	i.admissionTime = time.Now()
	return nil
}

// ShouldCommit reports whether more rows risk an abort for lack of memory, or would keep another ingestion waiting.
func (i *Ingestion) ShouldCommit() bool {
	hasWaiter := len(i.region.engine.ingestionWaiterSlot) > 0
	return i.exceedsMemory(ingestionCommitPercent, 0) || hasWaiter && time.Since(i.admissionTime) >= ingestionTimeSlice
}

// exceedsMemory reports whether the server's ingestions hold over limitPercent of their limit
// plus exemptBytes. The buffers of one are always exempt, so that it can run on any server.
func (i *Ingestion) exceedsMemory(limitPercent, exemptBytes int64) bool {
	memory := &i.region.engine.memory
	return memory.ingestions.Load() > memory.getIngestionLimitBytes(limitPercent)+ingestionBufferBytes+exemptBytes
}
