package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// batchWindowSize bounds the entries that one round considers.
	batchWindowSize = 4 * clientrpc.MaxBatchSize
	// batchFrameBytes is the request size after which a frame takes no more entries.
	batchFrameBytes = 1 << 20
	// The owners of up to sampledEntryCount entries decide whether a batch waits for a turn.
	sampledEntryCount = 16
)

// batchEntry is one row of a MultiGet or MutateBatch, or one range of a MultiScan.
type batchEntry struct {
	key   []byte
	write *writeState // nil for a read
	route route       // of the last attempt
	// predecessor is the previous write of key in the last attempt's frame, or nil.
	predecessor *batchEntry
	// isBeforeKey is the Before of the entry's target.
	isBeforeKey bool

	isDone bool
	reply  []byte
	err    error
}

// batchFrame is one request to one server.
type batchFrame struct {
	call    *blockingCall
	entries []*batchEntry
	err     error
}

// framePosition locates a write in its round. frame is nil if the write is held back.
type framePosition struct {
	frame *batchFrame
	index int
}

// entryEncoder appends the request of the entry at index to payload.
type entryEncoder func(payload []byte, index int, target clientrpc.Target) []byte

// batch completes its entries in rounds. A round sends at most one frame to each
// server and awaits them all. Each failed entry is then routed again by itself.
type batch struct {
	operation
	callerContext context.Context
	method        rpc.Method
	entries       []batchEntry
	encode        entryEncoder
	// hasTurns is set from waitForTurns until the next round has sent its frames.
	hasTurns bool
	turns    []*rpc.Turn
	// unresolvedKeys holds the rows of the writes that ended with an unknown outcome.
	// A delayed attempt of such a write could overwrite any later one.
	unresolvedKeys map[string]bool

	replyBytes int

	// retryRoute and retry belong to the round's entry that is due first.
	retryRoute *route
	retry      retryPlan
}

// newBatch returns a batch without entries. The caller must call releaseBatch.
func (t *Table) newBatch(ctx context.Context, method rpc.Method) batch {
	window := rpc.WindowReadBatch
	if method == rpc.MethodMutateBatch {
		window = rpc.WindowWriteBatch
	}
	progress := &bulkProgress{window: window}
	progress.hasBegun.Store(findBulkProgress(ctx, method).isBegun())
	return batch{operation: operation{table: t, ctx: ctx, progress: progress}, method: method, callerContext: ctx}
}

func (b *batch) releaseBatch() {
	b.finishTurns()
	b.releaseContext()
}

// sendBatch is sendEntries for a new batch.
func (t *Table) sendBatch(ctx context.Context, method rpc.Method, entries []batchEntry, maxReplyBytes int, encode entryEncoder) (replyBytes int) {
	b := t.newBatch(ctx, method)
	defer b.releaseBatch()
	return b.sendEntries(entries, maxReplyBytes, encode)
}

// sendEntries sets the reply or the error of every entry that is not done. It stops
// early once the replies exceed maxReplyBytes, and returns their size.
func (b *batch) sendEntries(entries []batchEntry, maxReplyBytes int, encode entryEncoder) (replyBytes int) {
	t, ctx := b.table, b.callerContext
	b.entries, b.encode = entries, encode
	for first := 0; first < len(entries) && b.replyBytes <= maxReplyBytes; {
		if entries[first].isDone {
			first++
			continue
		}
		err := b.runRound(first)
		switch {
		case err != nil:
			for index := range entries[first:] {
				b.abandonEntry(&entries[first+index], err)
			}
		case entries[first].isDone && b.ctx.Err() == nil:
			// The default timeout and the backoff follow the stall of the first unfinished
			// entry. A long batch that progresses has some refusal in most rounds.
			b.releaseContext()
			b.operation = operation{table: t, ctx: ctx, progress: b.progress}
		case b.retryRoute != nil:
			b.waitForRetry(b.retryRoute, b.retry)
		}
	}
	return b.replyBytes
}

func (e *batchEntry) getTarget() clientrpc.Target {
	return clientrpc.Target{Key: e.key, Before: e.isBeforeKey}
}

func (e *batchEntry) finishEntry(reply []byte, err error) {
	if !e.isDone {
		e.isDone, e.reply, e.err = true, reply, e.write.markOutcome(err)
	}
}

// abandonEntry finishes entry with err, which ends the batch. Call it in the order of the entries.
func (b *batch) abandonEntry(entry *batchEntry, err error) {
	if !entry.isDone && b.unresolvedKeys[string(entry.key)] {
		err = fmt.Errorf("%w: %w", ErrUnresolvedRow, err)
	}
	b.failEntry(entry, err)
}

// failEntry finishes entry, and records a row that it leaves unresolved.
func (b *batch) failEntry(entry *batchEntry, err error) {
	entry.finishEntry(nil, err)
	if !errors.Is(entry.err, ErrOutcomeUnknown) && (entry.write == nil || !entry.write.isSharedID) {
		return
	}
	if b.unresolvedKeys == nil {
		b.unresolvedKeys = map[string]bool{}
	}
	b.unresolvedKeys[string(entry.key)] = true
}

// buildFrames encodes the next attempts of the entries from index first. To keep
// their order, the unfinished writes of a row are sent in one frame without a gap.
func (b *batch) buildFrames(first int) (map[*rpc.Client]*batchFrame, error) {
	frames := map[*rpc.Client]*batchFrame{}
	latestWrites := map[string]framePosition{}
	var id row.RequestID
	for index := first; index < min(first+batchWindowSize, len(b.entries)); index++ {
		entry := &b.entries[index]
		if entry.isDone {
			continue
		}
		predecessor, hasPredecessor := latestWrites[string(entry.key)]
		if hasPredecessor && predecessor.frame == nil {
			continue
		}
		var err error
		entry.route, err = b.findRoute(entry.getTarget())
		if err != nil {
			return frames, err
		}
		if err := entry.write.checkTarget(entry.route.target); err != nil {
			b.failEntry(entry, err)
			continue
		}
		if b.unresolvedKeys[string(entry.key)] {
			b.failEntry(entry, ErrUnresolvedRow)
			continue
		}
		frame := frames[entry.route.server.connection]
		if frame == nil && !hasPredecessor {
			frame = &batchFrame{call: b.table.client.acquireCall()}
			frame.call.request = frame.call.request[:0]
			frames[entry.route.server.connection] = frame
		}
		if hasPredecessor && frame != predecessor.frame || len(frame.entries) == clientrpc.MaxBatchSize || len(frame.call.request) >= batchFrameBytes {
			if entry.write != nil {
				latestWrites[string(entry.key)] = framePosition{}
			}
			continue
		}
		payload, mark := clientrpc.BeginEntry(frame.call.request)
		if entry.write != nil {
			if entry.write.id.IsZero() {
				if id.IsZero() {
					id = b.table.client.requestIDs.issueID()
				}
				entry.write.setID(id)
				id = getNextID(id)
			}
			if err := entry.write.checkID(); err != nil {
				return frames, err
			}
			distance := 0
			entry.predecessor = nil
			if hasPredecessor {
				distance, entry.predecessor = len(frame.entries)-predecessor.index, frame.entries[predecessor.index]
			}
			payload = clientrpc.AppendPredecessorDistance(payload, distance)
			if entry.write.isCallerID && !entry.write.isSharedID {
				payload = clientrpc.MarkCallerID(payload)
			}
			latestWrites[string(entry.key)] = framePosition{frame, len(frame.entries)}
		}
		payload = clientrpc.EndEntry(b.encode(payload, index, entry.route.target), mark)
		// A server refuses a frame for its size as a whole, so a large write waits for one of its own.
		if entry.write != nil && len(frame.entries) > 0 && len(payload)-len(frame.call.request) > batchFrameBytes {
			entry.write.discardUnusedID()
			latestWrites[string(entry.key)] = framePosition{}
			continue
		}
		frame.call.request = payload
		frame.entries = append(frame.entries, entry)
	}
	return frames, nil
}

// waitForTurns admits the next round of rowCount rows as a whole. If each frame waited by itself, an overloaded
// cluster would apply a part of every batch and complete none. All batches take their turns in one order.
//
// It should precede the allocation of the entries. Those of thousands of waiting batches would
// lengthen each garbage collection, which delays the gets of the process.
func (b *batch) waitForTurns(rowCount int, getTarget func(index int) clientrpc.Target) (err error) {
	if b.hasTurns || b.progress.isBegun() {
		return nil
	}
	b.hasTurns = true
	cache := b.table.client.router.cache.Load()
	for _, sample := range sampleOwners(cache, b.table.name, min(rowCount, batchWindowSize), getTarget) {
		if owner, _ := cache.findRoute(b.table.name, getTarget(sample.entryIndex)); err == nil && b.needsTurn(&owner) {
			var turn *rpc.Turn
			turn, err = b.waitForTurn(&owner, b.turns)
			b.turns = append(b.turns, turn)
		}
	}
	return err
}

// ownerSample is a server and one of its entries. Routes would fill the stack of each waiting batch, which every garbage collection scans.
type ownerSample struct {
	serverID   uint64
	entryIndex int
}

// sampleOwners returns distinct servers in ascending order.
func sampleOwners(cache *locationCache, tableName string, rowCount int, getTarget func(index int) clientrpc.Target) []ownerSample {
	samples := make([]ownerSample, 0, min(rowCount, sampledEntryCount))
	for index := 0; index < rowCount; index += 1 + rowCount/sampledEntryCount {
		owner, _ := cache.findRoute(tableName, getTarget(index))
		samples = append(samples, ownerSample{owner.location.ServerID, index})
	}
	slices.SortFunc(samples, func(a, b ownerSample) int { return cmp.Compare(a.serverID, b.serverID) })
	return slices.CompactFunc(samples, func(a, b ownerSample) bool { return a.serverID == b.serverID })
}

func (b *batch) finishTurns() {
	finishTurns(b.turns)
	b.hasTurns, b.turns = false, nil
}

// runRound exchanges the next attempts of the entries from index first. An error ends the batch.
func (b *batch) runRound(first int) error {
	b.retryRoute = nil
	var frames map[*rpc.Client]*batchFrame
	err := b.waitForTurns(len(b.entries)-first, func(index int) clientrpc.Target { return b.entries[first+index].getTarget() })
	if err == nil {
		frames, err = b.buildFrames(first)
	}
	for _, frame := range frames {
		if err == nil {
			frame.call.sendRequest(&b.operation, b.method, &frame.entries[0].route)
		}
	}
	b.finishTurns()
	for _, frame := range frames {
		if err == nil { // What follows a refusal depends on the other replies.
			frame.err = frame.call.awaitReply(&b.operation)
		}
	}
	for _, frame := range frames {
		if err == nil {
			b.receiveFrame(frame)
		}
		b.table.client.releaseCall(frame.call)
	}
	return err
}

func (b *batch) receiveFrame(frame *batchFrame) {
	var outcomes [][]byte
	frameErr := frame.err
	if frameErr == nil {
		outcomes, frameErr = decodeOutcomes(frame)
	}
	for index, entry := range frame.entries {
		var reply []byte
		err := frameErr
		switch {
		case err != nil:
		case index >= len(outcomes):
			return // The reply reached its size limit.
		case entry.predecessor != nil && clientrpc.IsSkippedOutcome(outcomes[index]):
			entry.write.discardUnusedID()
			continue
		default:
			reply, err = clientrpc.DecodeOutcome(outcomes[index])
		}
		if err == nil {
			b.replyBytes += len(reply)
			entry.finishEntry(reply, nil)
		} else {
			b.scheduleRetry(entry, err)
		}
	}
}

// scheduleRetry finishes entry, or makes the next round due in time for it.
func (b *batch) scheduleRetry(entry *batchEntry, attemptErr error) {
	plan, err := b.planRetry(&entry.route, entry.write, attemptErr)
	if err != nil {
		b.failEntry(entry, err)
		return
	}
	// The round may wait for another entry, whose plan starts no poll.
	if router := &b.table.client.router; plan.shouldPoll && !router.cache.Load().isRerouted(b.table.name, &entry.route) {
		router.poller.recordStall(entry.route.server.connection)
	}
	if b.retryRoute == nil || plan.delay < b.retry.delay {
		b.retryRoute, b.retry = &entry.route, plan
	}
}

// decodeOutcomes divides a frame's reply. Only a read may lack outcomes. The
// error has no code, because it says nothing about what was applied.
func decodeOutcomes(frame *batchFrame) ([][]byte, error) {
	outcomes, err := clientrpc.DecodeBatch(make([][]byte, 0, len(frame.entries)), frame.call.reply)
	isIncomplete := len(outcomes) == 0 || (frame.entries[0].write != nil && len(outcomes) < len(frame.entries))
	if err != nil || isIncomplete {
		return nil, fmt.Errorf("malformed batch reply with %d outcomes for %d entries", len(outcomes), len(frame.entries))
	}
	return outcomes, nil
}
