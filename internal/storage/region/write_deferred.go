package region

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The bounds of the writes that wait behind a read-modify-write that reads a file
// or a large row.
const (
	maxDeferredCount      = 8192
	maxDeferredBytes      = 8 << 20
	deferredMemoryTimeout = time.Second
)

// deferWrite queues a copy of original behind the other deferred writes. While
// the queue is not empty, only its goroutine logs records, so the row that it
// reads without the mutex cannot change. The caller holds the mutex.
func (r *Region) deferWrite(original *write) error {
	if err := r.checkWritable(); err != nil {
		return err
	}
	if len(r.deferred) >= maxDeferredCount || r.deferredBytes >= maxDeferredBytes {
		return fmt.Errorf("write to region %d: %d writes are waiting for a file read: %w", r.id, len(r.deferred), ErrOverloaded)
	}
	copied := new(*original)
	copied.key, copied.memory = bytes.Clone(original.key), new(r.engine.config.Budget.Work.NewReservation())
	copied.delta, copied.scratch, copied.retryUptime = nil, nil, 0 // These belong to the attempt that has ended.
	done := original.done
	copied.done = func(result row.Result, err error) {
		done(result, err)
		copied.memory.Release()
	}
	if original.mutation != nil {
		encoded := original.mutation.Append(nil)
		copied.mutation, copied.sizeBytes = &row.Mutation{}, len(copied.key)+len(encoded)
		copied.sizeBytes += row.OperationBytes * (len(original.mutation.Operations) + len(original.mutation.ElseOperations))
		if _, err := copied.mutation.Decode(encoded); err != nil {
			return err
		}
	}
	copied.deferredOutcome = make(chan bool, 1)
	original.deferredOutcome = copied.deferredOutcome
	r.deferred, r.deferredBytes = append(r.deferred, copied), r.deferredBytes+copied.sizeBytes
	if len(r.deferred) == 1 {
		r.engine.workers.Go(r.executeDeferredWrites)
	}
	return nil
}

func (r *Region) executeDeferredWrites() {
	scratch := r.engine.writeScratches.Get().(*writeScratch)
	defer r.engine.releaseWriteScratch(scratch)
	for isLast := false; !isLast; {
		r.mutex.Lock()
		next := r.deferred[0]
		reply, err := r.executeWrite(next, scratch)
		for errors.Is(err, ErrWouldBlock) {
			err = r.unblockWrite(next)
			if err == nil {
				reply, err = r.executeWrite(next, scratch)
			}
		}
		r.deferred[0] = nil
		r.deferred, r.deferredBytes = r.deferred[1:], r.deferredBytes-next.sizeBytes
		isLast = len(r.deferred) == 0
		if done := reply.done; done != nil {
			memory := next.memory.TransferToWrite()
			reply.done = func(result row.Result, err error) {
				done(result, err)
				memory.Release()
			}
		}
		r.recordOutcome(next, reply, err)
		next.mutation, next.resolution = nil, nil
		r.mutex.Unlock()
		next.deferredOutcome <- next.reply.done != nil
		next.sendImmediateReply()
	}
}

// unblockWrite releases the mutex until another attempt of deferred can succeed.
func (r *Region) unblockWrite(deferred *write) error {
	if deferred.retryUptime != 0 {
		r.awaitNextMillisecond(deferred)
		return nil
	}
	if r.writePause == nil {
		return r.resolveWithoutMutex(deferred)
	}
	r.waitForWritePause(deferred)
	return nil
}
