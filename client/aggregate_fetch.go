package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

const (
	// maxConcurrentPartitionCount bounds the partitions that an aggregation reads at once.
	maxConcurrentPartitionCount = 32
	// aggregatePageBytes is the size of the selected rows that one request reduces. A get
	// can wait for one such page; see journal/queries.md.
	aggregatePageBytes = largestPageBytes
	// groupChunkBytes is the size of unread groups at which a partition waits for the caller.
	groupChunkBytes = 256 << 10
)

// partitionedRead divides a key range into partitions at the cached region boundaries, and
// reads each as a scan does. The partitions are disjoint and cover the range whatever
// the regions are by then, so a stale boundary cannot skip or repeat a row.
type partitionedRead struct {
	table     *Table
	selection Selection
	// method answers the payload of appendRequest with groups, which summarize a page.
	method        rpc.Method
	appendRequest func(scan *clientrpc.ScanRequest, payload []byte) []byte
}

// groupChunk is the encoded groups of consecutive pages, and then any error that ends the partition.
type groupChunk struct {
	encoded  []byte
	identity tableIdentity
	err      error
}

// serverSlot serializes the requests of one server's partitions, so that an aggregation
// uses one processor there and leaves the others to gets.
type serverSlot chan struct{}

// runRequest waits for the slot for at most silenceTimeout, so that a slow disk or an
// unavailable region does not stall the server's other partitions.
func (s serverSlot) runRequest(sendRequest func()) {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
	case <-time.After(silenceTimeout):
	}
	sendRequest()
}

// fetchChunks yields the encoded groups of the pages of keys, in key order.
func (p *partitionedRead) fetchChunks(ctx context.Context, keys Range) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(beginBulkRead(ctx))
		defer cancel()
		var identity tableIdentity
		slots := map[uint64]serverSlot{}
		var queue []chan groupChunk
		for hasRest := true; hasRest || len(queue) > 0; queue = queue[1:] {
			for hasRest && len(queue) < maxConcurrentPartitionCount {
				destination, err := p.table.findRoute(ctx, keys.Start)
				if err != nil {
					yield(nil, err)
					return
				}
				serverID := destination.location.ServerID
				if slots[serverID] == nil {
					slots[serverID] = make(serverSlot, 1)
				}
				cursor := scanCursor{table: p.table, options: ScanOptions{Selection: &p.selection}, keys: keys}
				keys, hasRest = p.table.skipRegion(keys, false)
				if hasRest {
					cursor.keys.End = keys.Start
				}
				chunks, slot := make(chan groupChunk), slots[serverID]
				workers.Go(func() { p.readPartition(ctx, &cursor, slot, chunks) })
				queue = append(queue, chunks)
			}
			for chunk := range queue[0] {
				if (chunk.err == nil || len(chunk.encoded) > 0) && !yield(chunk.encoded, identity.checkUnchanged(chunk.identity)) {
					return
				}
				if chunk.err != nil {
					yield(nil, chunk.err)
					return
				}
			}
			// A canceled partition may have ended without its last chunk.
			if ctx.Err() != nil {
				yield(nil, newContextError(ctx, nil))
				return
			}
		}
	}
}

// readPartition sends the groups of cursor's keys to chunks, and closes it.
func (p *partitionedRead) readPartition(ctx context.Context, cursor *scanCursor, slot serverSlot, chunks chan<- groupChunk) {
	defer close(chunks)
	for isLast := false; !isLast; {
		var chunk groupChunk
		for !isLast && len(chunk.encoded) < groupChunkBytes {
			slot.runRequest(func() { chunk.encoded, isLast, chunk.err = p.appendPage(ctx, cursor, chunk.encoded) })
		}
		chunk.identity = cursor.identity
		select {
		case chunks <- chunk:
		case <-ctx.Done():
			return
		}
	}
}

// appendPage appends the groups of the next page, and advances cursor past it.
func (p *partitionedRead) appendPage(ctx context.Context, cursor *scanCursor, encoded []byte) (extended []byte, isLast bool, err error) {
	request := cursor.newRequest(cursor.keys, aggregatePageBytes)
	reply, destination, err := p.table.sendRouted(ctx, p.method, request.Target, nil, nil,
		func(payload []byte, target clientrpc.Target) []byte {
			request.Target = target
			return p.appendRequest(&request, payload)
		})
	if err != nil {
		return encoded, true, err
	}
	if err := cursor.identity.checkUnchanged(getTableIdentity(destination.target)); err != nil {
		return encoded, true, err
	}
	groups, trailer, err := clientrpc.DecodeScanReply(reply)
	if err != nil {
		return encoded, true, err
	}
	if isLast, err = cursor.advancePast(&trailer); err != nil {
		return encoded, true, err
	}
	return append(encoded, groups...), isLast, nil
}
