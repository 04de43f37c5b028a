package pending

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
	Digest Digest
	// ExactDigest is zero, or also covers what the caller changes in a resend; see outcomes.go.
	ExactDigest Digest
	Mutation    *client.Mutation
	// MayBeUnread is set if the caller would resend the write after receiving the reply but not reading it.
	MayBeUnread bool
	// IsMatched is set by BeginCall if the write may be a resend. Mutation then has the id of
	// the earlier attempt, and a success may be that attempt's, with no effect of this one.
	IsMatched bool
	// IsWithheld is set with IsMatched if that id is not known. Mutation must not be sent.
	IsWithheld bool
	// IsSettled says that the id of Mutation has applied, or can no longer apply. It must be set before SettleRecords.
	IsSettled bool
	// Err is the outcome that the caller is sent. It must be set before Finish.
	Err error

	record    *mappedRecord
	matchedID row.RequestID
}

// GetMatchedIssueTime returns the time of the earlier attempt's id, or zero unless IsMatched is set.
func (w *Write) GetMatchedIssueTime() int64 { return w.matchedID.GetIssueTime() }

func (w *Write) isUnknown() bool { return errors.Is(w.Err, client.ErrOutcomeUnknown) }

func (w *Write) mayHaveApplied() bool { return w.Err == nil || w.isUnknown() }

// Call is a gRPC call from before its first write until its reply is confirmed or lost.
type Call struct {
	tracker *Tracker
	// number orders the calls of the tracker.
	number     uint64
	writes     []*Write
	digests    []Digest
	stream     context.Context
	streamID   uint32
	connection *pingconn.Conn
	// expiryTime is the earliest time at which the caller's deadline may pass, or zero.
	expiryTime time.Time
	// confirmationDeadline is zero, or expiryTime less the longest possible delay of the request.
	confirmationDeadline time.Time
	finished             chan struct{}
	// liveIssueTime is zero, or a time on the clock of the request ids at which the caller had not given up the call.
	liveIssueTime time.Time
	// isLost is set once the caller may have given up the call.
	isLost, isResolved bool
	// hasReadOutcomes is set by SendOutcomes.
	hasReadOutcomes bool
	// matchedUnread has the unread records that the call repeats.
	matchedUnread []unreadKey

	// Finish sets the remaining fields.
	records      []*mappedRecord
	unreadDigest Digest
	replyTime    time.Time
}

// BeginCall gives each mutation a request id that a resend will get too. For a possible resend,
// that is the id of an unconfirmed record with its digest, if there is one.
// ctx must be that of a call on a pingconn.Conn. With mayIgnoreLateReply, the caller resends after its
// deadline, even if it has then acknowledged the reply.
func (t *Tracker) BeginCall(ctx context.Context, writes []*Write, mayIgnoreLateReply bool) (*Call, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(interface{ Context() context.Context })
	c := &Call{
		tracker: t, writes: writes, stream: stream.Context(), streamID: pingconn.GetStreamID(ctx), connection: pingconn.GetConn(ctx),
		finished: make(chan struct{}),
	}
	if deadline, hasDeadline := c.stream.Deadline(); hasDeadline {
		c.expiryTime = deadline.Add(-min(time.Until(deadline)/10, maxDeadlineError))
		if mayIgnoreLateReply {
			c.confirmationDeadline = c.getEarliestResendTime(time.Now())
		}
	}
	err := t.addCall(ctx, c)
	if err == nil && len(c.digests) > 0 {
		err = t.file.syncRecords()
	}
	if err != nil {
		for _, write := range writes {
			write.Err = err
		}
		c.Finish()
		return nil, err
	}
	return c, nil
}

func (t *Tracker) addCall(ctx context.Context, c *Call) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.isLost = !c.connection.WatchReply(c.streamID, c.endReply)
	t.indexCall(c)
	if t.arrivals.recordCall(c) {
		c.liveIssueTime = time.UnixMicro(0) // The first request id then waits for probeCaller.
	}
	for time.Since(t.tickTime) > pauseThreshold && ctx.Err() == nil {
		t.awaitEvent(ctx, t.ticked)
	}
	t.resolveAbandonedCalls(ctx, c)
	if err := t.importLiveRecords(ctx, c.writes); err != nil {
		return err
	}
	// A caller cancels an attempt before it sends the next, which may have begun already.
	if err := ctx.Err(); err != nil {
		return err
	}
	if recordCount := t.file.countRecords(); recordCount+len(c.writes) > maxRecordCount {
		return fmt.Errorf("callers have not confirmed the replies to %d writes, limit %d: %w", recordCount, maxRecordCount, admission.ErrExhausted)
	}
	for _, write := range c.writes {
		if err := t.widenRecords(write); err != nil {
			return err
		}
	}
	t.matchUnread(c)
	t.prioritizeUnsettledRecords(c.writes)
	for _, write := range c.writes {
		if err := t.addWrite(write); err != nil {
			return err
		}
		if write.record != nil {
			extension.ObserveRequestID(write.Mutation, func(id row.RequestID) error {
				write.record.storeID(id)
				return c.checkCallerLiveness(ctx, id)
			})
		}
	}
	return nil
}

// indexCall adds c to t.calls, whose lists ascend by number.
func (t *Tracker) indexCall(c *Call) {
	t.callCount++
	c.number = t.callCount
	for index := range c.writes {
		digest := c.writes[index].Digest
		if equal := t.calls[digest]; digest != 0 && (len(equal) == 0 || equal[len(equal)-1] != c) {
			t.calls[digest], c.digests = append(equal, c), append(c.digests, digest)
		}
	}
}

// listEarlierCalls yields each unresolved call that precedes c, once for each digest that they share. Thousands of
// calls may be equal, so a visit must allocate nothing and read no clock. The mutex must be held throughout.
func (t *Tracker) listEarlierCalls(c *Call) iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for _, digest := range c.digests {
			for _, other := range t.calls[digest] {
				if other.number >= c.number {
					break
				}
				if !yield(other) {
					return
				}
			}
		}
	}
}

// awaitEvent releases the mutex while it waits, and returns false if ctx ends first.
func (t *Tracker) awaitEvent(ctx context.Context, event <-chan struct{}) bool {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}

// resolveAbandonedCalls gives unconfirmed records to each earlier equal call that the caller of c may be
// resending. A caller may have left another connection without the gateway
// noticing, so that one must answer a ping, which also delivers its cancellations.
func (t *Tracker) resolveAbandonedCalls(ctx context.Context, c *Call) {
	silent := t.probeOtherConnections(ctx, c)
	if ctx.Err() != nil {
		return
	}
	abandoned, now := map[*Call]bool{}, time.Now()
	for other := range t.listEarlierCalls(c) {
		if other.isLost = other.isLost || slices.Contains(silent, other.connection); other.isAbandonedAt(now) {
			abandoned[other] = true
		}
	}
	for other := range abandoned {
		if t.awaitEvent(ctx, other.finished) {
			t.resolveCall(other, false)
		}
	}
}

// probeOtherConnections returns the connections of the earlier equal calls that have not answered a ping.
func (t *Tracker) probeOtherConnections(ctx context.Context, c *Call) (silent []*pingconn.Conn) {
	probes, previous, now := map[*pingconn.Conn]<-chan struct{}{}, c.connection, time.Now()
	for other := range t.listEarlierCalls(c) {
		if other.connection == c.connection || other.connection == previous {
			continue
		}
		if probes[other.connection] == nil {
			if other.isAbandonedAt(now) {
				continue
			}
			probes[other.connection] = other.connection.SendProbe()
		}
		previous = other.connection
	}
	if len(probes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for _, probed := range probes {
		t.awaitEvent(ctx, probed)
	}
	for connection, probed := range probes {
		select {
		case <-probed:
		default:
			silent = append(silent, connection)
		}
	}
	return silent
}

func (c *Call) isAbandoned() bool { return c.isAbandonedAt(time.Now()) }

// isAbandonedAt compares the deadline, because its timer may not have fired yet after a pause.
func (c *Call) isAbandonedAt(now time.Time) bool {
	if c.isLost || !c.expiryTime.IsZero() && now.After(c.expiryTime) {
		return true
	}
	if c.replyTime.IsZero() {
		return c.stream.Err() != nil
	}
	return now.Sub(c.replyTime) > confirmationTimeout
}

// prioritizeUnsettledRecords makes addWrite use the ids that may still apply, even for withheld writes.
// Equal writes of one batch get their ids in ascending order, and the last ones are those that are not settled.
func (t *Tracker) prioritizeUnsettledRecords(writes []*Write) {
	equalWrites := map[Digest][]*Write{}
	for _, write := range writes {
		if len(t.unconfirmed[write.Digest]) > 0 {
			equalWrites[write.Digest] = append(equalWrites[write.Digest], write)
		}
	}
	for digest, equal := range equalWrites {
		var unsettled, settled []unconfirmedRecord
		for _, candidate := range t.unconfirmed[digest] {
			if candidate.mayStillApply() {
				unsettled = append(unsettled, candidate)
			} else {
				settled = append(settled, candidate)
			}
		}
		sentCount := len(equal)
		if equal[0].IsWithheld {
			sentCount = min(sentCount, len(unsettled))
		}
		for _, write := range equal[len(equal)-sentCount:] {
			write.IsWithheld = false
		}
		records := slices.Concat(unsettled, settled)
		slices.SortFunc(records[:min(sentCount, len(records))], func(a, b unconfirmedRecord) int {
			return slices.Compare(a.record[digestBytes:], b.record[digestBytes:])
		})
		t.unconfirmed[digest] = records
	}
}

func (t *Tracker) addWrite(write *Write) (err error) {
	if write.Digest == 0 || write.IsWithheld {
		return nil
	}
	if matches := t.unconfirmed[write.Digest]; len(matches) > 0 {
		// Equal writes take the records in turn.
		t.unconfirmed[write.Digest] = append(matches[1:], matches[0])
		write.IsMatched, write.IsWithheld, write.matchedID = true, !matches[0].hasIssuedID(), matches[0].getID()
		extension.WithSharedID(write.Mutation, write.matchedID, 0)
		return nil
	}
	var content record
	content.setDigest(write.Digest)
	content.setPlaceholderID()
	write.record, err = t.file.allocateRecord(content)
	return err
}

// SettleRecords follows the writes. It sets the Err of each matched write that has none to unknownErr
// if an equal write may still apply, because that may be its first attempt.
func (c *Call) SettleRecords(unknownErr error) {
	if !slices.ContainsFunc(c.writes, func(write *Write) bool { return write.IsMatched }) {
		return
	}
	settledIDs, mayStillApply := map[row.RequestID]bool{}, map[Digest]bool{}
	for _, write := range c.writes {
		if write.IsSettled && !write.IsWithheld {
			settledIDs[write.matchedID] = true
		}
	}
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	for _, digest := range c.digests {
		for _, equal := range c.tracker.unconfirmed[digest] {
			equal.isSettled = equal.isSettled || settledIDs[equal.getID()]
			mayStillApply[digest] = mayStillApply[digest] || equal.mayStillApply()
		}
	}
	for _, write := range c.writes {
		if write.IsMatched && write.Err == nil && mayStillApply[write.Digest] {
			write.Err = unknownErr
		}
	}
}

// checkCallerLiveness fails unless the caller was waiting within maxCallerSilence before the issue of id.
// Otherwise a region could accept id after the caller's resend, whose record is deleted.
func (c *Call) checkCallerLiveness(ctx context.Context, id row.RequestID) error {
	issueTime := time.UnixMicro(id.GetIssueTime())
	if c.liveIssueTime.IsZero() {
		// The monotonic clock may stand still while the machine is suspended.
		sendTime := c.connection.GetEarliestSendTime(c.streamID)
		c.liveIssueTime = issueTime.Add(-max(time.Since(sendTime), time.Since(sendTime.Round(0))))
	}
	if issueTime.Sub(c.liveIssueTime).Abs() <= maxCallerSilence {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if !c.probeCaller(ctx) {
		return fmt.Errorf("the caller has answered no ping within %v or its deadline, and may have resent the call: %w", confirmationTimeout, client.ErrUnavailable)
	}
	c.liveIssueTime = issueTime
	return nil
}

// probeCaller reports whether the caller is waiting for the reply. A ping delivers its earlier cancellation.
func (c *Call) probeCaller(ctx context.Context) bool {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	return c.tracker.awaitEvent(ctx, c.connection.SendProbe()) && !c.connection.HasEnded() && !c.isAbandoned()
}

// Finish must follow the writes and precede the end of the gRPC call.
func (c *Call) Finish() {
	t := c.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range c.writes {
		earlierCount := len(c.records)
		// The caller may resend without reading the unknown outcome, and must then get the id that may still apply.
		keepsRecord := write.MayBeUnread && !c.expiryTime.IsZero() && !write.IsSettled
		if write.IsMatched && write.isUnknown() && !keepsRecord {
			c.records = t.takeUnconfirmed(c.records, write.Digest, write.matchedID)
		}
		switch {
		case write.record == nil:
		case !write.record.hasIssuedID() || !write.mayHaveApplied():
			t.file.freeRecord(write.record)
		case keepsRecord:
			t.addUnconfirmed([]*mappedRecord{write.record})
		default:
			write.record.isSettled, c.records = write.IsSettled, append(c.records, write.record)
		}
		for _, added := range c.records[earlierCount:] {
			added.exactDigest = write.ExactDigest
		}
	}
	c.unreadDigest = c.getUnreadDigest()
	c.isLost = c.isAbandoned()
	c.writes, c.stream, c.replyTime = nil, nil, time.Now()
	close(c.finished)
	t.repliedCalls[c] = true
	if c.isLost || len(c.records) == 0 && c.unreadDigest == 0 {
		t.resolveCall(c, false)
	}
}

func (c *Call) endReply(isReceived bool) {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.isLost = c.isLost || !isReceived || !c.confirmationDeadline.IsZero() && !time.Now().Before(c.confirmationDeadline)
	if !c.replyTime.IsZero() {
		c.tracker.resolveCall(c, !c.isAbandoned())
	}
}

// resolveCall frees the records of a finished call, or makes them unconfirmed.
func (t *Tracker) resolveCall(c *Call, isConfirmed bool) {
	if c.isResolved {
		return
	}
	c.isResolved = true
	c.connection.UnwatchReply(c.streamID)
	delete(t.repliedCalls, c)
	for _, digest := range c.digests {
		setList(t.calls, digest, slices.DeleteFunc(t.calls[digest], func(indexed *Call) bool { return indexed == c }))
	}
	if !isConfirmed || t.addUnread(c) != nil {
		if c.hasReadOutcomes {
			c.narrowRecords()
		}
		t.addUnconfirmed(c.records)
		return
	}
	for _, confirmed := range c.records {
		t.file.freeRecord(confirmed)
	}
}

// takeUnconfirmed moves a record to taken, unless it has expired or another call took it.
func (t *Tracker) takeUnconfirmed(taken []*mappedRecord, digest Digest, id row.RequestID) []*mappedRecord {
	matches := t.unconfirmed[digest]
	index := slices.IndexFunc(matches, func(candidate unconfirmedRecord) bool { return candidate.getID() == id })
	if index < 0 {
		return taken
	}
	taken = append(taken, matches[index].mappedRecord)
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
