package client

import (
	"bytes"
	"context"
	"iter"
	"math"
	"sort"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxConcurrentPartitionCount bounds the partitions that an aggregation reads at once.
	maxConcurrentPartitionCount = 32
	// aggregatePageBytes is the size of the selected rows that one request reduces. A get
	// can wait for one such page; see journal/queries.md. A server of this release also bounds its time.
	aggregatePageBytes, selectPageBytes = largestPageBytes, 2 << 20
	// smallSelectPageBytes replaces selectPageBytes while memory is short.
	smallSelectPageBytes = 64 << 10
	// groupChunkBytes is the size of unread groups at which a partition waits for the caller.
	groupChunkBytes = 256 << 10
)

// partitionedRead divides a key range into partitions at the cached region boundaries, and
// reads each as a scan does. The partitions are disjoint and cover the range whatever
// the regions are by then, so a stale boundary cannot skip or repeat a row.
type partitionedRead struct {
	table     *Table
	selection Selection
	// ranges, unless nil, are sorted and disjoint, and have all keys that are needed.
	ranges    []row.Range
	isReverse bool
	// isSequential requests each page only when the caller needs it. firstPageRows, unless 0, then bounds the first.
	isSequential  bool
	firstPageRows int
	// method answers the payload of appendRequest with groups, which summarize a page.
	method        rpc.Method
	appendRequest func(scan *clientrpc.ScanRequest, payload []byte) []byte
	// chargeMemory is aggregate.Select.ChargeMemory.
	chargeMemory func(byteCount int) (hasRoom bool)
}

func (p *partitionedRead) chargePages(byteCount int) (hasRoom bool) {
	return p.chargeMemory == nil || p.chargeMemory(byteCount)
}

// reservePage charges the largest page for which there is room, or else a small one.
func (p *partitionedRead) reservePage() (pageBytes int) {
	if p.chargePages(selectPageBytes) {
		return selectPageBytes
	}
	p.chargePages(smallSelectPageBytes - selectPageBytes)
	return smallSelectPageBytes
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

// findRanges returns the part of p.ranges that keys overlaps.
func (p *partitionedRead) findRanges(keys row.Range) []row.Range {
	ranges := p.ranges[sort.Search(len(p.ranges), func(index int) bool { return p.ranges[index].EndsAfter(keys.Start) }):]
	return ranges[:sort.Search(len(ranges), func(index int) bool { return !keys.EndsAfter(ranges[index].Start) })]
}

// clipKeys returns the keys from the first to the last of ranges, or those of the first maxCount in the order of the read.
func (p *partitionedRead) clipKeys(keys Range, maxCount int) (_ Range, hasKeys bool) {
	ranges := p.findRanges(row.Range(keys))
	if count := min(len(ranges), maxCount); count == 0 {
		return keys, p.ranges == nil && !keys.IsEmpty()
	} else if p.isReverse {
		ranges = ranges[len(ranges)-count:]
	} else {
		ranges = ranges[:count]
	}
	return keys.Intersect(Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}), true
}

// takePartition removes the next partition from keys, which is a result of clipKeys.
func (p *partitionedRead) takePartition(ctx context.Context, keys *Range) (_ *scanCursor, serverID uint64, hasRest bool, _ error) {
	destination, err := p.table.findRoute(ctx, keys.Start)
	partition, _ := p.clipKeys(*keys, aggregate.MaxRangeCount)
	if rest, found := p.table.skipRegion(partition, p.isReverse); found && p.isReverse {
		partition.Start = rest.End
		destination, err = p.table.findRoute(ctx, partition.Start)
	} else if found {
		partition.End = rest.Start
	}
	if hasRest = !bytes.Equal(partition.Start, keys.Start); hasRest {
		*keys, hasRest = p.clipKeys(Range{Start: keys.Start, End: partition.Start}, math.MaxInt)
	} else if hasRest = !bytes.Equal(partition.End, keys.End); hasRest {
		*keys, hasRest = p.clipKeys(Range{Start: partition.End, End: keys.End}, math.MaxInt)
	}
	cursor := &scanCursor{table: p.table, options: ScanOptions{Selection: &p.selection, Reverse: p.isReverse}, keys: partition}
	return cursor, destination.location.ServerID, hasRest, err
}

// fetchSequentially is fetchChunks on the caller's goroutine.
func (p *partitionedRead) fetchSequentially(ctx context.Context, keys Range, yield func([]byte, error) bool) {
	var identity tableIdentity
	for hasRest, pageRows := true, p.firstPageRows; hasRest; {
		cursor, _, hasMore, err := p.takePartition(ctx, &keys)
		cursor.identity = identity
		for isLast := false; err == nil && !isLast; pageRows = 0 {
			var encoded []byte
			cursor.options.PageRows = pageRows
			pageBytes := p.reservePage()
			encoded, isLast, err = p.appendPage(ctx, cursor, pageBytes, nil)
			if p.chargePages(-pageBytes); err == nil && !yield(encoded, nil) {
				return
			}
		}
		if identity, hasRest = cursor.identity, hasMore; err != nil {
			yield(nil, err)
			return
		}
	}
}

// fetchChunks yields the encoded results of the pages of keys, in the order of the read.
func (p *partitionedRead) fetchChunks(ctx context.Context, keys Range) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var heldBytes int
		defer func() { p.chargePages(-heldBytes) }()
		yieldCharged := func(encoded []byte, err error) bool {
			p.chargePages(cap(encoded) - heldBytes)
			heldBytes = cap(encoded)
			return yield(encoded, err)
		}
		keys, hasRest := p.clipKeys(keys, math.MaxInt)
		if p.firstPageRows == 0 {
			ctx = beginBulkRead(ctx)
		}
		if hasRest && p.isSequential {
			p.fetchSequentially(ctx, keys, yieldCharged)
			return
		}
		var workers syncutil.WorkerGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var identity tableIdentity
		slots := map[uint64]serverSlot{}
		for queue := []chan groupChunk(nil); hasRest || len(queue) > 0; queue = queue[1:] {
			for hasRest && len(queue) < maxConcurrentPartitionCount {
				cursor, serverID, hasMore, err := p.takePartition(ctx, &keys)
				if hasRest = hasMore; err != nil {
					yield(nil, err)
					return
				}
				if slots[serverID] == nil {
					slots[serverID] = make(serverSlot, 1)
				}
				chunks, slot := make(chan groupChunk), slots[serverID]
				workers.StartTask(func() { p.readPartition(ctx, cursor, slot, chunks) })
				queue = append(queue, chunks)
			}
			for chunk := range queue[0] {
				if chunk.identity != (tableIdentity{}) && (chunk.err == nil || len(chunk.encoded) > 0) && !yieldCharged(chunk.encoded, identity.checkUnchanged(chunk.identity)) {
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
	// Without room, the partition sends what it has, if only an empty chunk, and so waits until the caller has reached it.
	for isLast, isReached := false, false; !isLast && ctx.Err() == nil; isReached = true {
		var chunk groupChunk
		for hasRoom := true; hasRoom && !isLast && len(chunk.encoded) < groupChunkBytes; {
			slot.runRequest(func() {
				pageBytes, previousBytes := p.reservePage(), cap(chunk.encoded)
				if hasRoom = pageBytes == selectPageBytes; hasRoom || isReached {
					chunk.encoded, isLast, chunk.err = p.appendPage(ctx, cursor, pageBytes, chunk.encoded)
				}
				p.chargePages(cap(chunk.encoded) - previousBytes - pageBytes)
			})
		}
		chunk.identity = cursor.identity
		select {
		case chunks <- chunk:
		case <-ctx.Done():
		}
		p.chargePages(-cap(chunk.encoded))
	}
}

// appendPage appends the groups of the next page, and advances cursor past it.
func (p *partitionedRead) appendPage(ctx context.Context, cursor *scanCursor, pageBytes int, encoded []byte) (extended []byte, isLast bool, err error) {
	request := cursor.newRequest(cursor.keys, aggregatePageBytes)
	if p.method == rpc.MethodSelect {
		request.MaxBytes = pageBytes
	}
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
