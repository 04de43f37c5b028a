package region

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// The bounds of a server's replays, in percent of Config.MemoryBytes. See journal/replay-admission.md.
const (
	// ReplayBufferPercent bounds the log records that are fetched for regions that wait to be opened.
	ReplayBufferPercent = 20
	// ReplayCachePercent bounds the log chunks that are cached for the replays of all servers.
	ReplayCachePercent = 6
	// No replay begins while the write buffers exceed replayPercent. That is above writeBufferPercent,
	// so neither writes nor standbys can keep a replay waiting.
	replayPercent = 60
	// unflushableReplayPercent replaces replayPercent while no flush can succeed. Writes are refused
	// then, and the last of three servers can serve reads from the memtables of all.
	unflushableReplayPercent = 3 * memtablePercent
)

const (
	// A record takes up to replayExpansionFactor times its size as a row, a change and a request id.
	replayExpansionFactor = 2
	replayCheckInterval   = 10 * time.Millisecond
)

// replayGate admits the replays of an engine in the order of their arrival.
type replayGate struct {
	// waiterSlot is held by the first replay that waits for memory.
	waiterSlot cancelableLock
	// admittedBytes is the memory that the running replays may take.
	admittedBytes atomic.Int64
}

// AdmitReplay waits until the engine has memory for an Open that replays up to recordBytes of log
// records. Call finish when that Open has returned. The replay's own size does not delay it, so a
// region of any size opens, and the bound is exceeded by at most one region.
func (e *Engine) AdmitReplay(ctx context.Context, recordBytes int64) (finish func(), err error) {
	if recordBytes == 0 {
		return func() {}, nil
	}
	gate := &e.replayGate
	select {
	case gate.waiterSlot <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer gate.waiterSlot.releaseLock()
	for !e.hasReplayMemory() {
		if !clock.Sleep(ctx, replayCheckInterval) {
			return nil, ctx.Err()
		}
	}
	// The earlier owner has refused writes from memtablePercent on.
	expectedBytes := min(recordBytes*replayExpansionFactor, e.memory.getShareBytes(memtablePercent))
	gate.admittedBytes.Add(expectedBytes)
	e.memory.updateCache(e.cache)
	return func() { gate.admittedBytes.Add(-expectedBytes) }, nil
}

// hasReplayMemory counts only memory that is freed without a further replay.
func (e *Engine) hasReplayMemory() bool {
	memory := &e.memory
	// The excess request ids and the standbys are each bounded together with the memtables, but not with each other.
	usedBytes := max(memory.sumWriteBytes(), memory.memtables.Load()+memory.standbys.Load()) + e.replayGate.admittedBytes.Load()
	if usedBytes <= memory.getShareBytes(replayPercent) {
		return true
	}
	for _, r := range e.listRegions() {
		if r.GetUndecidedLog() != 0 { // It cannot flush until a replay has replaced it.
			state := r.getBufferState()
			usedBytes -= state.activeBytes + state.frozenBytes
		}
	}
	if e.GetImpairment() != "" || e.config.LacksFileReplicas != nil && e.config.LacksFileReplicas() {
		return usedBytes <= memory.getShareBytes(unflushableReplayPercent)
	}
	return usedBytes <= memory.getShareBytes(replayPercent)
}
