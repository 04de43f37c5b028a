package pending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Digest is a hash of what a resend has in common with its first attempt.
type Digest uint64

// Write is the change of one row by a Call.
type Write struct {
	// Digest is zero for a write that is not tracked.
	Digest   Digest
	Mutation *client.Mutation
	// IsMatched is set by BeginCall if it gave Mutation the id of an unconfirmed record.
	// A success may then be that of an earlier call, with no effect of this one.
	IsMatched bool
	// Err is the outcome that the caller is sent. It must be set before Finish.
	Err error

	record    *record
	matchedID row.RequestID
}

// Call is a gRPC call from before its first write until its reply is confirmed.
type Call struct {
	tracker    *Tracker
	writes     []Write
	stream     context.Context
	connection *pingconn.Conn
	finished   chan struct{}

	// Finish sets the remaining fields. replyTime is that of the tick replyTick.
	records            []*record
	replyTick          uint64
	replyTime, dueTime time.Time
}

// BeginCall gives each mutation a request id that a resend will get too. If mayBeResend
// is set, that is the id of an unconfirmed record with its digest, if there is one.
// ctx must be that of a call on a pingconn.Conn.
func (t *Tracker) BeginCall(ctx context.Context, writes []Write, mayBeResend bool) (*Call, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(interface{ Context() context.Context })
	c := &Call{tracker: t, writes: writes, stream: stream.Context(), connection: pingconn.GetConn(ctx), finished: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for event := t.findAwaitedEvent(writes); event != nil && ctx.Err() == nil; event = t.findAwaitedEvent(writes) {
		t.mutex.Unlock()
		select {
		case <-event:
		case <-ctx.Done():
		}
		t.mutex.Lock()
	}
	// A caller cancels an attempt before it sends the next, which may have begun already.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if recordCount := t.file.countRecords(); recordCount+len(writes) > maxRecordCount {
		return nil, fmt.Errorf("callers have not confirmed the replies to %d writes, limit %d: %w", recordCount, maxRecordCount, admission.ErrExhausted)
	}
	for index := range writes {
		if err := t.addWrite(c, &writes[index], mayBeResend); err != nil {
			c.writes = writes[:index]
			t.finishCall(c)
			return nil, err
		}
	}
	return c, nil
}

// findAwaitedEvent returns nil once every attempt that writes may repeat has an unconfirmed record.
func (t *Tracker) findAwaitedEvent(writes []Write) <-chan struct{} {
	now := time.Now()
	if now.Sub(t.tickTime) > pauseThreshold {
		return t.ticked
	}
	for index := range writes {
		for _, running := range t.runningCalls[writes[index].Digest] {
			if running.isAbandoned(now) {
				return running.finished
			}
		}
	}
	return nil
}

// isAbandoned compares the deadline, because its timer may not have fired yet after a pause.
func (c *Call) isAbandoned(now time.Time) bool {
	deadline, hasDeadline := c.stream.Deadline()
	return c.stream.Err() != nil || hasDeadline && now.After(deadline)
}

func (t *Tracker) addWrite(c *Call, write *Write, mayBeResend bool) (err error) {
	if write.Digest == 0 {
		return nil
	}
	if matches := t.unconfirmed[write.Digest]; len(matches) > 0 && mayBeResend {
		// Equal writes take the records in turn.
		t.unconfirmed[write.Digest] = append(matches[1:], matches[0])
		write.IsMatched, write.matchedID = true, matches[0].getID()
		write.Mutation.WithRequestID(client.RequestID(write.matchedID))
		return nil
	}
	write.record, err = t.file.allocateRecord()
	if err != nil {
		return err
	}
	write.record.setDigest(write.Digest)
	extension.ObserveRequestID(write.Mutation, write.record.setID)
	if running := t.runningCalls[write.Digest]; len(running) == 0 || running[len(running)-1] != c {
		t.runningCalls[write.Digest] = append(running, c)
	}
	return nil
}

// Finish must follow the writes and precede the end of the gRPC call.
func (c *Call) Finish() {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.tracker.finishCall(c)
}

func (t *Tracker) finishCall(c *Call) {
	for _, write := range c.writes {
		isUnknown := errors.Is(write.Err, client.ErrOutcomeUnknown)
		if write.IsMatched && isUnknown {
			c.records = t.takeUnconfirmed(c.records, write.Digest, write.matchedID)
		}
		if write.record == nil {
			continue
		}
		setList(t.runningCalls, write.Digest, slices.DeleteFunc(t.runningCalls[write.Digest], func(running *Call) bool { return running == c }))
		if write.record.getID().IsZero() || write.Err != nil && !isUnknown {
			t.file.freeRecord(write.record)
		} else {
			c.records = append(c.records, write.record)
		}
	}
	close(c.finished)
	if c.isAbandoned(time.Now()) {
		t.addUnconfirmed(c.records)
	} else if len(c.records) > 0 {
		timeout := maxConfirmationTimeout
		if deadline, hasDeadline := c.stream.Deadline(); hasDeadline {
			timeout = min(timeout, max(minConfirmationTimeout, deadline.Sub(t.tickTime)-pauseThreshold))
		}
		c.replyTick, c.replyTime, c.dueTime = t.tick, t.tickTime, t.tickTime.Add(timeout)
		t.repliedCalls = append(t.repliedCalls, c)
	}
	c.writes, c.stream = nil, nil
}

// takeUnconfirmed moves a record to taken, unless it has expired or another call took it.
func (t *Tracker) takeUnconfirmed(taken []*record, digest Digest, id row.RequestID) []*record {
	matches := t.unconfirmed[digest]
	index := slices.IndexFunc(matches, func(candidate unconfirmedRecord) bool { return candidate.getID() == id })
	if index < 0 {
		return taken
	}
	taken = append(taken, matches[index].record)
	matches[index] = matches[0]
	setList(t.unconfirmed, digest, matches[1:])
	return taken
}

func setList[Element any](lists map[Digest][]Element, digest Digest, list []Element) {
	if len(list) > 0 {
		lists[digest] = list
	} else {
		delete(lists, digest)
	}
}
