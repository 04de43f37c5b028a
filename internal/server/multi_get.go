package server

import (
	"errors"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// maxConcurrentGetCount bounds the file reads that one multi-get has in flight.
	maxConcurrentGetCount = 32
	// concurrentGetBytes is the memory of each of them. Larger rows are read in turn.
	concurrentGetBytes = 32 << 10
)

// appendMultiGet reads cached rows in turn. From a row that would block, it reads
// a window of rows concurrently. It may omit the last outcomes, and the client
// sends those entries again.
func (r *reader) appendMultiGet(reply, payload []byte) ([]byte, error) {
	var err error
	r.entries, err = clientrpc.DecodeBatch(r.entries[:0], payload)
	if err != nil {
		return reply, err
	}
	from := r.from
	if from.mayBlock() {
		reply = r.borrowLargeBuffer()
	} else if len(r.entries) > maxInlineRows {
		return reply, region.ErrWouldBlock
	}
	r.from = caller{identity: from.identity}
	defer func() { r.from = from }()
	for entries := r.entries; len(entries) > 0 && len(reply) <= clientrpc.MaxBatchReplyBytes && err == nil; {
		reply, err = r.appendGetOutcome(reply, entries[0])
		if errors.Is(err, region.ErrWouldBlock) && from.mayBlock() {
			reply, entries, err = r.appendConcurrentGets(reply, from, entries)
		} else {
			entries = entries[1:]
		}
	}
	if len(reply) > 0 && from.mayBlock() {
		return reply, nil
	}
	return reply, err
}

// appendGetOutcome fails, and leaves reply unchanged, if the get would block or lacks memory.
func (r *reader) appendGetOutcome(reply, entry []byte) ([]byte, error) {
	extended, mark := clientrpc.BeginOutcome(reply)
	extended, err := r.appendGet(extended, entry)
	if errors.Is(err, region.ErrWouldBlock) || errors.Is(err, admission.ErrExhausted) {
		return reply, err
	}
	return clientrpc.EndOutcome(extended, mark, err), nil
}

// appendConcurrentGets reads the first entries, and appends their outcomes until
// reply is full. It reads large rows in turn, because one of them can fill the reply,
// and the others would be held in memory only to be discarded.
func (r *reader) appendConcurrentGets(reply []byte, from caller, entries [][]byte) (extended []byte, rest [][]byte, err error) {
	getCount := min(len(entries), maxConcurrentGetCount)
	windowBytes := getCount * (rpc.GoroutineBytes + concurrentGetBytes)
	if err := r.memory.Charge(windowBytes); err != nil {
		return reply, entries, err
	}
	outcomes := r.server.readSmallRows(from, entries[:getCount])
	nonBlockingCaller := r.from
	r.from = from
	for index := 0; index < getCount && len(reply) <= clientrpc.MaxBatchReplyBytes && err == nil; index++ {
		if outcome := outcomes[index]; outcome != nil {
			reply, windowBytes = append(reply, outcome...), windowBytes-len(outcome)
		} else {
			reply, err = r.appendGetOutcome(reply, entries[index])
		}
	}
	r.from = nonBlockingCaller
	if err == nil {
		r.memory.Refund(windowBytes)
	}
	return reply, entries[getCount:], err
}

// readSmallRows returns the outcomes of entries, with nil for a large row.
func (s *Server) readSmallRows(from caller, entries [][]byte) [][]byte {
	outcomes := make([][]byte, len(entries))
	var gets sync.WaitGroup
	for index, entry := range entries {
		gets.Go(func() {
			r := readerPool.Get().(*reader)
			defer readerPool.Put(r)
			r.server, r.from, r.memory = s, from, admission.NewAllowance(concurrentGetBytes)
			outcomes[index], _ = r.appendGetOutcome(nil, entry)
		})
	}
	gets.Wait()
	return outcomes
}
