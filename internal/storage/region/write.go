package region

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// write is a row mutation or, if mutation is nil, the deletion of keys.
type write struct {
	id       row.RequestID
	key      []byte
	mutation *row.Mutation
	keys     row.Range
	guard    Guard
	done     func(row.Result, error)
	// deletionCheck is that of record.
	deletionCheck []byte
	// These are those of RowWrite.
	hasGeneratedID, hasSequentialID bool
	// releaseUptime is that of pendingReply.
	releaseUptime time.Duration
	// retryUptime is zero, or when the millisecond ends for which the write is deferred.
	// hasAwaitedMillisecond is set after that, because a write waits only once.
	retryUptime           time.Duration
	hasAwaitedMillisecond bool
	// resolution is set once a mutation that reads its row has been evaluated.
	resolution *resolution
	// readExpiryTime is that of the resolution that the record has.
	readExpiryTime int64
	// memory is what a deferred write holds from its resolution to its reply.
	memory *admission.Reservation
	// deferredOutcome is that of RowWrite. A deferred write and its original share it.
	deferredOutcome chan bool
	// delta is nil, or the effect of mutation; see prebuildDelta.
	delta     *row.Delta
	scratch   *writeScratch
	sizeBytes int

	// The outcome; see recordOutcome.
	refusal  error
	reply    pendingReply
	isQueued bool
}

// Guard is nil, or runs under the region's mutex just before a write is logged. Its error
// refuses the write. It must not block.
type Guard func() error

// Mutate applies mutation to one row. It never blocks, and reads its arguments
// only during the call. Writes to a region apply in call order. done runs once,
// with no lock held, inside the call or later; it must not block.
func (r *Region) Mutate(id row.RequestID, key []byte, mutation *row.Mutation, done func(row.Result, error)) {
	r.submitWrites([]write{r.newRowWrite(id, key, mutation, done)})
}

// MaxGroupSize bounds the time for which MutateGroup holds the region's mutex.
const MaxGroupSize = 32

// RowWrite holds the arguments of Mutate.
type RowWrite struct {
	ID       row.RequestID
	Key      []byte
	Mutation *row.Mutation
	Done     func(row.Result, error)
	Guard    Guard
	// HasGeneratedID is set if a client generated ID for a batch, so that no other row has it.
	// HasSequentialID is set if it also follows the previous one; see row.RequestID.IsSuccessorOf.
	HasGeneratedID, HasSequentialID bool
	// MutateGroup sets IsLogged if the mutation is in the log, so that no later write
	// to the region survives without it. Otherwise it was refused, or it is deferred.
	IsLogged bool
	// DeferredOutcome is nil unless the mutation is deferred. It then receives the final IsLogged, once.
	DeferredOutcome <-chan bool
}

// MutateGroup is Mutate for each of at most MaxGroupSize writes. It takes the mutex
// once, because handing it from one processor to another costs more than a write.
func (r *Region) MutateGroup(group []RowWrite) {
	var writes [MaxGroupSize]write
	for index, member := range group {
		writes[index] = r.newRowWrite(member.ID, member.Key, member.Mutation, member.Done)
		writes[index].guard, writes[index].hasGeneratedID, writes[index].hasSequentialID = member.Guard, member.HasGeneratedID, member.HasSequentialID
	}
	r.submitWrites(writes[:len(group)])
	for index := range group {
		group[index].IsLogged, group[index].DeferredOutcome = writes[index].reply.done != nil, writes[index].deferredOutcome
	}
}

func (r *Region) newRowWrite(id row.RequestID, key []byte, mutation *row.Mutation, done func(row.Result, error)) write {
	err := r.checkKey(key)
	if err == nil {
		err = cmp.Or(mutation.Validate(), id.Validate())
	}
	return write{id: id, key: key, mutation: mutation, done: done, refusal: err}
}

// DeleteRange deletes the part of keys in the region, which must contain
// keys.Start. done runs as for Mutate, with the end of the deleted range. For a
// duplicate that is the original's end, which may predate a split or merge.
func (r *Region) DeleteRange(id row.RequestID, keys row.Range, check change.DeletionCheck, guard Guard, done func(endKey []byte, err error)) {
	if err := errors.Join(id.Validate(), keys.Validate(), r.checkContains(keys.Start)); err != nil {
		done(nil, err)
		return
	}
	r.submitWrites([]write{{id: id, keys: keys.Intersect(r.keys).Clone(), deletionCheck: check.Append(nil), guard: guard, done: func(result row.Result, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case len(result.Cells) != 1:
			done(nil, fmt.Errorf("request id %x was used for a row mutation: %w", id, ErrInvalid))
		default:
			done(result.Cells[0].Value, nil)
		}
	}}})
}

// submitWrites executes or defers, in order, each write that has no refusal yet.
func (r *Region) submitWrites(writes []write) {
	for index := range writes {
		if submitted := &writes[index]; submitted.refusal == nil {
			submitted.scratch = r.engine.writeScratches.Get().(*writeScratch)
			submitted.delta = submitted.scratch.prebuildDelta(submitted)
		}
	}
	r.submitterCount.Add(1)
	r.mutex.Lock()
	for index := range writes {
		if submitted := &writes[index]; submitted.refusal == nil {
			reply, err := pendingReply{}, ErrWouldBlock
			if len(r.deferred) == 0 {
				reply, err = r.executeWrite(submitted, submitted.scratch)
			}
			if err != nil && errors.Is(err, ErrWouldBlock) {
				err = r.deferWrite(submitted)
			}
			r.recordOutcome(submitted, reply, err)
		}
	}
	r.mutex.Unlock()
	r.submitterCount.Add(-1)
	for index := range writes {
		if scratch := writes[index].scratch; scratch != nil {
			r.engine.releaseWriteScratch(scratch)
		}
		writes[index].sendImmediateReply()
	}
}

// recordOutcome queues reply if it must wait for the log. The zero reply without a
// refusal means that the write is deferred. The caller holds the mutex.
func (r *Region) recordOutcome(finished *write, reply pendingReply, refusal error) {
	finished.refusal = refusal
	if refusal != nil {
		r.counters.refusedWriteCount.Add(1)
		return
	}
	finished.reply = reply
	if reply.done != nil {
		finished.isQueued = r.queueReply(reply)
	}
}

// sendImmediateReply delivers a refusal, or a reply that recordOutcome did not queue.
func (w *write) sendImmediateReply() {
	if w.refusal != nil {
		w.done(row.Result{}, w.refusal)
	} else if !w.isQueued {
		w.reply.sendReply(nil)
	}
}
