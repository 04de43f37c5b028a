package server

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// minBulkBytes is the size from which a batch is a bulk write.
	minBulkBytes = 64 << 10
	// bulkWindowBytes bounds what bulk writes have in the log unacknowledged, because
	// every other write waits behind it.
	bulkWindowBytes = 2 << 20
)

var errBulkWindowFull error = rpc.Errorf(rpc.CodeOverloaded, "the log has had %d bytes of earlier batches unacknowledged for %v", bulkWindowBytes, memoryTimeout)

// mutationBatch submits every entry before it waits, so that they share syncs.
type mutationBatch struct {
	server  *Server
	from    caller
	pending sync.WaitGroup
	writes  []batchWrite
	group   *writeGroup
	// previousID is that of the last admitted entry.
	previousID row.RequestID
	// resultBytes sums the large results of writes.
	resultBytes     atomic.Int64
	hasBackPressure atomic.Bool
	// bulkWindow is nil unless the batch is a bulk write.
	bulkWindow *semaphore.Weighted
	// isWindowFull is set once a group has not got its part of bulkWindow. It refuses all later ones.
	isWindowFull bool
}

// writeGroup collects consecutive entries for one region.
type writeGroup struct {
	size        int
	windowBytes int64
	writes      [region.MaxGroupSize]*batchWrite
	rowWrites   [region.MaxGroupSize]region.RowWrite
	// requests is a ring, so that the next entry is decoded beside those of a full group.
	requests     [region.MaxGroupSize + 1]clientrpc.MutateRequest
	requestIndex int
}

var writeGroupPool = sync.Pool{New: func() any { return new(writeGroup) }}

// batchWrite is one entry of a mutationBatch.
type batchWrite struct {
	region              *ownedRegion
	isLogged, isSkipped bool
	// deferredOutcome is that of region.RowWrite, until it has set isLogged.
	deferredOutcome <-chan bool
	// windowBytes is what the last write of a group holds of the bulkWindow until it is done.
	windowBytes int64
	// result and err are valid once the batch has no pending write.
	result []byte
	err    error
}

func (s *Server) newBatchHandler() rpc.Handler {
	bulkWindow := semaphore.NewWeighted(bulkWindowBytes)
	return func(call *rpc.Call) {
		batch := &mutationBatch{server: s}
		if len(call.Payload) >= minBulkBytes {
			batch.bulkWindow = bulkWindow
		}
		s.enqueueCall(call, batch.serveBatch)
	}
}

func (b *mutationBatch) serveBatch(from caller, payload []byte, responder rpc.Responder) {
	entries, err := clientrpc.DecodeBatch(nil, payload)
	if err == nil && len(entries) > 1 {
		err = b.server.acquireBatchSlot(b.server.batchLimiter, &from)
	}
	if err != nil {
		responder.WithQueueDelay(from.limiterDelay).ReplyError(err)
		return
	}
	b.from, b.writes, b.group = from, make([]batchWrite, len(entries)), writeGroupPool.Get().(*writeGroup)
	for index, entry := range entries {
		b.addEntry(index, entry)
	}
	b.submitGroup()
	if !b.hasBackPressure.Load() { // Otherwise the slot's timer paces the next batch, so that new ones queue behind this one's retry.
		from.batchSlot.releaseSlot()
	}
	if len(payload) <= bulkWindowBytes { // A pooled group keeps the payload alive.
		writeGroupPool.Put(b.group)
	}
	b.pending.Wait()
	var reply []byte
	for index := range b.writes {
		reply = b.writes[index].appendOutcome(reply)
		b.from.observeLatency(b.server.metrics.writeLatency, b.from.queueTime, nil)
	}
	responder.WithQueueDelay(b.from.limiterDelay).Reply(reply)
	b.server.logIfSlow("batch write", &b.from)
}

func (b *mutationBatch) addEntry(index int, entry []byte) {
	w, group := &b.writes[index], b.group
	request := &group.requests[group.requestIndex]
	distance, payload, err := clientrpc.DecodePredecessorDistance(entry, index)
	w.err = err
	if err != nil {
		return
	}
	memory, err := b.server.decodeMutation(&b.from, payload, request)
	if memory.GetSize() > 0 {
		defer func() {
			b.submitGroup()
			*request = clientrpc.MutateRequest{}
			memory.Release()
		}()
	}
	w.err = err
	if w.err != nil {
		return
	}
	var previous *batchWrite
	if distance > 0 {
		previous = &b.writes[index-distance]
	}
	w.isSkipped = previous != nil && !b.waitUntilLogged(previous)
	if w.isSkipped {
		return
	}
	w.region, w.err = b.server.admitWrite(&b.from, &request.Target, request.WriterToken)
	if w.err != nil {
		return
	}
	// A region that was opened again may have lost the previous write.
	w.isSkipped = previous != nil && previous.region != w.region
	if w.isSkipped {
		return
	}
	if group.size == region.MaxGroupSize || group.size > 0 && group.writes[0].region != w.region {
		b.submitGroup()
	}
	if b.bulkWindow != nil {
		group.windowBytes = min(group.windowBytes+int64(len(entry)), bulkWindowBytes)
	}
	hasGeneratedID := !clientrpc.HasCallerID(entry)
	group.writes[group.size] = w
	group.rowWrites[group.size] = region.RowWrite{
		ID: request.ID, Key: request.Target.Key, Mutation: &request.Mutation, Guard: b.server.newWriterGuard(request.Target.TableID, request.WriterToken),
		HasGeneratedID: hasGeneratedID, HasSequentialID: hasGeneratedID && request.ID.IsSuccessorOf(b.previousID),
		Done: func(result row.Result, err error) {
			b.recordOutcome(w, result.Append(nil), w.region.checkWriteOutcome(err))
			if w.windowBytes > 0 {
				b.bulkWindow.Release(w.windowBytes)
			}
			b.pending.Done()
		},
	}
	b.previousID = request.ID
	group.size, group.requestIndex = group.size+1, (group.requestIndex+1)%len(group.requests)
}

// recordOutcome drops a large result that the memory budget does not permit in the reply.
// The client then sends that entry again, as after checkResultFits.
func (b *mutationBatch) recordOutcome(w *batchWrite, result []byte, err error) {
	if w.result, w.err = result, err; err != nil && errors.Is(err, region.ErrOverloaded) {
		b.hasBackPressure.Store(true)
	}
	if len(result) > maxRetainedBytes {
		resultBytes := b.resultBytes.Add(int64(len(result)))
		if err := b.server.config.Budget.CheckSize("the reply", int(resultBytes)); err != nil {
			w.result, w.err = nil, rpc.Errorf(rpc.CodeOutcomeUnknown, "%w", err)
		}
	}
}

func (b *mutationBatch) submitGroup() {
	group := b.group
	if group.size == 0 {
		return
	}
	if b.acquireWindow(group.windowBytes) {
		group.writes[group.size-1].windowBytes = group.windowBytes
		b.pending.Add(group.size)
		group.writes[0].region.MutateGroup(group.rowWrites[:group.size])
	} else {
		for _, refused := range group.writes[:group.size] {
			refused.err = errBulkWindowFull
		}
	}
	for index := range group.size {
		group.writes[index].isLogged, group.writes[index].deferredOutcome = group.rowWrites[index].IsLogged, group.rowWrites[index].DeferredOutcome
		group.writes[index], group.rowWrites[index] = nil, region.RowWrite{}
	}
	group.size, group.windowBytes = 0, 0
}

// acquireWindow waits at most memoryTimeout, because the batch holds request memory, and the
// records in the window can wait for a third machine without limit.
func (b *mutationBatch) acquireWindow(byteCount int64) bool {
	if byteCount > 0 && !b.isWindowFull && !b.bulkWindow.TryAcquire(byteCount) {
		b.from.batchSlot.releaseSlot()
		ctx, cancel := context.WithTimeout(b.from.ctx, memoryTimeout)
		defer cancel()
		start := time.Now()
		b.isWindowFull = b.bulkWindow.Acquire(ctx, byteCount) != nil
		b.from.limiterDelay += time.Since(start)
	}
	return !b.isWindowFull
}

// waitUntilLogged reports false if w may never reach the log.
func (b *mutationBatch) waitUntilLogged(w *batchWrite) bool {
	b.submitGroup()
	if w.deferredOutcome != nil {
		b.from.batchSlot.releaseSlot()
		w.isLogged, w.deferredOutcome = <-w.deferredOutcome, nil
	}
	return w.isLogged
}

func (w *batchWrite) appendOutcome(reply []byte) []byte {
	if w.isSkipped {
		return clientrpc.AppendSkippedOutcome(reply)
	}
	reply, mark := clientrpc.BeginOutcome(reply)
	err := cmp.Or(w.err, checkResultFits(len(reply), w.result))
	if err == nil {
		reply = append(reply, w.result...)
	}
	return clientrpc.EndOutcome(reply, mark, err)
}
