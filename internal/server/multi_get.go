package server

import (
	"errors"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// maxConcurrentGetCount bounds the file reads that one multi-get has in flight.
const maxConcurrentGetCount = 32

// appendMultiGet reads cached rows in turn. From a row that would block, it reads
// a window of rows concurrently. It may omit the last outcomes, and the client
// sends those entries again.
func (r *reader) appendMultiGet(reply, payload []byte) ([]byte, error) {
	var err error
	if r.entries, err = clientrpc.DecodeBatch(r.entries[:0], payload); err != nil {
		return reply, err
	}
	from := r.from
	if len(r.entries) > maxInlineRows && !from.mayBlock() {
		return reply, region.ErrWouldBlock
	}
	r.from = caller{identity: from.identity}
	for entries := r.entries; len(entries) > 0 && len(reply) <= clientrpc.MaxBatchReplyBytes; {
		if extended, isAnswered := r.appendGetOutcome(reply, entries[0]); isAnswered {
			reply, entries = extended, entries[1:]
			continue
		}
		if !from.mayBlock() {
			return reply, region.ErrWouldBlock
		}
		reply, entries = r.appendConcurrentGets(reply, from, entries)
	}
	return reply, nil
}

// appendGetOutcome reports false if the get would block or has refused a wide row.
func (r *reader) appendGetOutcome(reply, entry []byte) (extended []byte, isAnswered bool) {
	reply, mark := clientrpc.BeginOutcome(reply)
	reply, err := r.appendGet(reply, entry)
	if errors.Is(err, region.ErrWouldBlock) || errors.Is(err, merge.ErrWideRow) {
		return nil, false
	}
	return clientrpc.EndOutcome(reply, mark, err), true
}

// appendConcurrentGets reads the first entries, and appends their outcomes until
// reply is full. It reads wide rows in turn, because one of them can fill the reply,
// and the others would be held in memory only to be discarded.
func (r *reader) appendConcurrentGets(reply []byte, from caller, entries [][]byte) (extended []byte, rest [][]byte) {
	outcomes := r.server.readNarrowRows(from, entries)
	nonBlockingCaller := r.from
	r.from = from
	for index := 0; index < len(outcomes) && len(reply) <= clientrpc.MaxBatchReplyBytes; index++ {
		if outcomes[index] != nil {
			reply = append(reply, outcomes[index]...)
		} else {
			reply, _ = r.appendGetOutcome(reply, entries[index])
		}
	}
	r.from = nonBlockingCaller
	return reply, entries[len(outcomes):]
}

// readNarrowRows returns the outcomes of the first entries, with nil for a wide row.
// Its goroutines count against the queue's limit.
func (s *Server) readNarrowRows(from caller, entries [][]byte) [][]byte {
	getCount := min(len(entries), maxConcurrentGetCount)
	if cost := int64(getCount * queuedRequestOverhead); s.queue.reserveBytes(cost) {
		defer s.queue.releaseBytes(cost)
	} else {
		getCount = 1
	}
	outcomes := make([][]byte, getCount)
	var gets sync.WaitGroup
	for index, entry := range entries[:getCount] {
		gets.Go(func() {
			r := readerPool.Get().(*reader)
			defer readerPool.Put(r)
			r.server, r.from, r.refusesWideRow = s, from, true
			outcomes[index], _ = r.appendGetOutcome(nil, entry)
			r.refusesWideRow = false
		})
	}
	gets.Wait()
	return outcomes
}
