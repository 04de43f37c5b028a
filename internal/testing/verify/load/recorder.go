package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// recentKeyCount is the number of acknowledged writes whose keys are remembered.
	recentKeyCount = 64
	// A queue sheds a call only after sheddingWait, or a quarter of its timeout; see docs/operations.md.
	sheddingWait = 500 * time.Millisecond
)

// errDroppedFamily marks the refusal of a write with NamesUnusedFamily.
var errDroppedFamily = errors.New("family is dropped")

// recorder collects the history. It is safe for concurrent use.
type recorder struct {
	mutex      sync.Mutex
	history    history.History
	recentKeys [recentKeyCount]string
	writeCount int
	// registers holds the last Register seen in each row, so that most
	// compare-and-sets succeed.
	registers map[string]string
}

func (r *recorder) getTime() time.Duration { return time.Since(r.history.StartTime) }

func (r *recorder) recordEvent(kind, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Events = append(r.history.Events, history.Event{Time: r.getTime(), Kind: kind, Detail: detail})
}

// recordOperation completes operation with the current time and err.
func (r *recorder) recordOperation(operation history.Operation, err error) {
	operation.Return, operation.Outcome = r.getTime(), classifyError(err)
	if err != nil {
		operation.Error, operation.Refusal = err.Error(), classifyRefusal(err, operation.Return-operation.Call)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
	switch {
	case err != nil:
	case operation.Kind == history.KindMutate:
		r.recentKeys[r.writeCount%recentKeyCount] = operation.Key
		r.writeCount++
		changed, _ := history.Row{Register: r.registers[operation.Key]}.ApplyMutation(operation.Mutation)
		r.registers[operation.Key] = changed.Register
	case operation.Kind == history.KindGet:
		r.registers[operation.Key] = operation.Row.Register
	}
}

// appendOperation records a complete operation that the workers need not know about.
func (r *recorder) appendOperation(operation history.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
}

// listOperations returns the operations so far, which must not be modified.
func (r *recorder) listOperations() []history.Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.Operations
}

// getRecentKey returns the key of a recently acknowledged write.
func (r *recorder) getRecentKey(index int) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.recentKeys[index%min(r.writeCount, recentKeyCount)]
}

func (r *recorder) getRegister(key string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.registers[key]
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, errWrongAnswer):
		return history.OutcomeWrongAnswer
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.OutcomeUnknown
	case errors.Is(err, errDroppedFamily), errors.Is(err, errAbandoned), errors.Is(err, errExpectedRefusal), errors.Is(err, errFutureClock):
		return history.OutcomeRefused
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrOverloaded),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return history.OutcomeUnavailable
	}
	return history.OutcomeError
}

// checkDeadlineError returns err, or an unexpected error if err is ErrOverloaded although ctx has not ended. The client
// promises to retry an overloaded server until the deadline, unless the call has waited in a queue that sheds load.
func (r *recorder) checkDeadlineError(ctx context.Context, callTime time.Duration, err error) error {
	duration := r.getTime() - callTime
	deadline, hasDeadline := ctx.Deadline()
	mayBeShed := duration >= sheddingWait || hasDeadline && 3*duration >= time.Until(deadline)
	if ctx.Err() == nil && errors.Is(err, client.ErrOverloaded) && (!rpc.IsShed(err) || !mayBeShed) {
		return fmt.Errorf("ErrOverloaded before the deadline of the call: %s", err.Error())
	}
	return err
}

func classifyRefusal(err error, duration time.Duration) history.Refusal {
	switch {
	case duration < maxShortTimeout && errors.Is(err, context.DeadlineExceeded) && rpc.IsShed(err):
		return "" // One of the short timeouts ended in a queue, which needs no fault.
	case errors.Is(err, errFutureClock):
		return history.RefusalFutureClock
	case errors.Is(err, client.ErrNoSpace):
		return history.RefusalNoSpace
	case errors.Is(err, client.ErrOverloaded):
		return history.RefusalOverloaded
	}
	return ""
}

// session is a Store whose calls are recorded under a client name.
type session struct {
	*recorder
	store Store
	name  string
}

func (s session) readRows(ctx context.Context, keys ...string) error {
	call := s.getTime()
	rows, err := s.store.GetRows(ctx, keys)
	for index, key := range keys {
		operation := history.Operation{Kind: history.KindGet, Client: s.name, Call: call, Key: key}
		if err == nil {
			operation.Row = rows[index]
		}
		s.recordOperation(operation, s.checkDeadlineError(ctx, operation.Call, err))
	}
	return err
}

// writeRows returns the first error.
func (s session) writeRows(ctx context.Context, writes ...Write) (err error) {
	call := s.getTime()
	for index, reply := range s.store.MutateRows(ctx, writes) {
		operation := history.Operation{
			Kind: history.KindMutate, Client: s.name, Call: call,
			Key: writes[index].Key, Mutation: writes[index].Mutation, Result: reply.Result, LacksRequestID: reply.LacksRequestID,
		}
		if reply.IsOrdered {
			operation.BatchIndex = index + 1
		}
		s.recordOperation(operation, s.checkDeadlineError(ctx, operation.Call, reply.Err))
		if err == nil {
			err = reply.Err
		}
	}
	return err
}

func (s session) deleteRange(ctx context.Context, keys history.Range) error {
	operation := history.Operation{Kind: history.KindDeleteRange, Client: s.name, Call: s.getTime(), Range: keys}
	err := s.store.DeleteRange(ctx, keys)
	s.recordOperation(operation, s.checkDeadlineError(ctx, operation.Call, err))
	return err
}

// scanRange consumes one row per rowDelay.
func (s session) scanRange(ctx context.Context, keys history.Range, rowDelay time.Duration) error {
	operation := history.Operation{Kind: history.KindScan, Client: s.name, Call: s.getTime(), Range: keys}
	err := s.store.Scan(ctx, keys, func(key string, row history.Row) {
		operation.Rows = append(operation.Rows, history.ScannedRow{Key: key, Row: row, Time: s.getTime()})
		time.Sleep(rowDelay)
	})
	s.recordOperation(operation, s.checkDeadlineError(ctx, operation.Call, err))
	return err
}
