package server

import (
	"errors"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// maxConcurrentReadCount bounds the file reads that one batch has in flight.
	maxConcurrentReadCount = 32
	// concurrentReadBytes is the memory of each of them. Larger entries are read in turn.
	concurrentReadBytes = 32 << 10
)

func (r *reader) appendMultiGet(reply, payload []byte) ([]byte, error) {
	return r.appendReadBatch(reply, payload, (*reader).appendGet)
}

// appendReadBatch reads cached entries in turn. From an entry that would block, it reads
// a window of entries concurrently. It may omit the last outcomes, and the client
// sends those entries again.
func (r *reader) appendReadBatch(reply, payload []byte, method readMethod) ([]byte, error) {
	var err error
	r.entries, err = clientrpc.DecodeBatch(r.entries[:0], payload)
	if err != nil {
		return reply, err
	}
	if r.from.mayBlock() && len(r.entries) > maxInlineRows && r.from.batchSlot == nil {
		if err := r.server.acquireBatchSlot(r.server.readBatchLimiter, &r.from); err != nil {
			return reply, err
		}
		defer r.from.batchSlot.releaseSlot()
	}
	from := r.from
	if from.mayBlock() {
		reply = r.borrowLargeBuffer()
	} else if len(r.entries) > maxInlineRows {
		return reply, region.ErrWouldBlock
	}
	r.from.ctx = nil
	defer func() { r.from.ctx = from.ctx }()
	for entries := r.entries; len(entries) > 0 && len(reply) <= clientrpc.MaxBatchReplyBytes && err == nil; {
		reply, err = r.appendReadOutcome(reply, entries[0], method)
		if errors.Is(err, region.ErrWouldBlock) && from.mayBlock() {
			from.batchSlot.releaseSlot()
			reply, entries, err = r.appendConcurrentReads(reply, from, entries, method)
		} else {
			entries = entries[1:]
		}
	}
	if len(reply) > 0 && from.mayBlock() {
		return reply, nil
	}
	return reply, err
}

// appendReadOutcome fails, and leaves reply unchanged, if the read would block, lacks memory or is shed.
// The client takes any outcome for the beginning of its read, so a batch is shed as a whole.
func (r *reader) appendReadOutcome(reply, entry []byte, method readMethod) ([]byte, error) {
	extended, mark := clientrpc.BeginOutcome(reply)
	extended, err := r.callMethod(method, extended, entry)
	if errors.Is(err, region.ErrWouldBlock) || errors.Is(err, admission.ErrExhausted) || rpc.IsShed(err) {
		return reply, err
	}
	return clientrpc.EndOutcome(extended, mark, err), nil
}

// appendConcurrentReads reads the first entries, and appends their outcomes until
// reply is full. It reads large entries in turn, because one of them can fill the reply,
// and the others would be held in memory only to be discarded.
func (r *reader) appendConcurrentReads(reply []byte, from caller, entries [][]byte, method readMethod) (extended []byte, rest [][]byte, err error) {
	readCount := min(len(entries), maxConcurrentReadCount)
	windowBytes := readCount * (rpc.GoroutineBytes + concurrentReadBytes)
	if err := r.memory.Charge(windowBytes); err != nil {
		return reply, entries, err
	}
	from.terms.HasBegun = from.terms.HasBegun || len(reply) > 0
	outcomes, isShed := r.server.readSmallEntries(from, entries[:readCount], method)
	if isShed {
		r.memory.Uncharge(windowBytes)
		return reply, entries, rpc.ErrShed
	}
	nonBlockingCaller := r.from
	r.from = from
	r.from.terms.HasBegun = true
	for index := 0; index < readCount && len(reply) <= clientrpc.MaxBatchReplyBytes && err == nil; index++ {
		if outcome := outcomes[index]; outcome != nil {
			reply, windowBytes = append(reply, outcome...), windowBytes-len(outcome)
		} else {
			reply, err = r.appendReadOutcome(reply, entries[index], method)
		}
	}
	r.from = nonBlockingCaller
	if err == nil {
		r.memory.Uncharge(windowBytes)
	}
	return reply, entries[readCount:], err
}

// readSmallEntries returns the outcomes of entries, with nil for a large or shed one. isShed is set if all are shed.
func (s *Server) readSmallEntries(from caller, entries [][]byte, method readMethod) (outcomes [][]byte, isShed bool) {
	outcomes, errs := make([][]byte, len(entries)), make([]error, len(entries))
	var reads sync.WaitGroup
	for index, entry := range entries {
		reads.Go(func() {
			r := readerPool.Get().(*reader)
			defer readerPool.Put(r)
			r.server, r.from, r.memory = s, from, admission.NewAllowance(concurrentReadBytes)
			outcomes[index], errs[index] = r.appendReadOutcome(nil, entry, method)
		})
	}
	reads.Wait()
	return outcomes, !slices.ContainsFunc(errs, func(err error) bool { return !rpc.IsShed(err) })
}
