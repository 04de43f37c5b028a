package region

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// pendingReply is a reply that waits for the log.
type pendingReply struct {
	// recordTimestamp is zero if the reply has no record of its own and waits
	// only for the earlier ones, as a duplicate waits for its original.
	recordTimestamp int64
	// releaseUptime is zero, or the clock.GetUptime before which the record is neither visible nor acknowledged.
	releaseUptime time.Duration
	// readKey is nil unless the record is the outcome of a read, at its own TTL clock, of cells that can expire.
	readKey []byte
	// readExpiryTime is that of the resolution of such a record.
	readExpiryTime int64
	// ignoresFullLog exempts the reply from failPendingReplies.
	ignoresFullLog bool
	// queueReply sets these.
	expiryLimit, changeTime int64
	done                    func(row.Result, error)
	result                  dedup.Result
}

func (p pendingReply) getRecordTime() regionclock.RecordTime {
	return regionclock.RecordTime{Timestamp: p.recordTimestamp, ExpiryLimit: p.expiryLimit}
}

func (p pendingReply) sendReply(err error) {
	switch {
	case p.done == nil:
	case err != nil:
		p.done(row.Result{}, err)
	default:
		p.done(p.result.Decode())
	}
}

// pendingQueue is a ring of replies in log order. The first one has a record.
type pendingQueue struct {
	// replies has a length that is zero or a power of two.
	replies      []pendingReply
	first, count int
}

func (q *pendingQueue) isEmpty() bool { return q.count == 0 }

func (q *pendingQueue) peekReply() *pendingReply { return &q.replies[q.first] }

func (q *pendingQueue) getReply(offset int) *pendingReply {
	return &q.replies[(q.first+offset)&(len(q.replies)-1)]
}

// getRemainingWait returns the time until the releaseUptime of the first reply, or zero.
func (q *pendingQueue) getRemainingWait() time.Duration {
	if q.isEmpty() || q.peekReply().releaseUptime == 0 {
		return 0
	}
	return max(q.peekReply().releaseUptime-clock.GetUptime(), 0)
}

func (q *pendingQueue) pushReply(pushed pendingReply) {
	if q.count == len(q.replies) {
		grown := make([]pendingReply, max(2*q.count, 2))
		copy(grown[copy(grown, q.replies[q.first:]):], q.replies[:q.first])
		q.replies, q.first = grown, 0
	}
	q.replies[(q.first+q.count)&(len(q.replies)-1)] = pushed
	q.count++
}

func (q *pendingQueue) popReply() pendingReply {
	popped := q.replies[q.first]
	q.replies[q.first] = pendingReply{}
	q.first, q.count = (q.first+1)&(len(q.replies)-1), q.count-1
	return popped
}

// shrinkRing frees the ring that a burst of writes has left.
func (q *pendingQueue) shrinkRing() {
	const maxIdleLength = 64
	if q.isEmpty() && len(q.replies) > maxIdleLength {
		*q = pendingQueue{}
	}
}

// queueReply has reply delivered once its own record and every earlier one is
// durable. It reports false if they are already. The caller holds the mutex.
func (r *Region) queueReply(reply pendingReply) bool {
	if reply.recordTimestamp == 0 && r.pending.isEmpty() {
		return false
	}
	reply.expiryLimit, reply.changeTime = r.clock.GetLastTime().ExpiryLimit, r.changeClock.GetTime()
	if r.commitWait > 0 {
		if releaseUptime := clock.GetUptime() + r.commitWait; reply.releaseUptime == 0 || releaseUptime > reply.releaseUptime {
			reply.releaseUptime = releaseUptime
		}
	}
	r.pending.pushReply(reply)
	return true
}

// completeRecord is the log's callback for the oldest pending record. The log calls it on one
// goroutine for all regions, so it does not wait for the mutex behind this region's writers.
func (r *Region) completeRecord(err error) {
	if err != nil {
		r.mutex.Lock()
		r.failAndUnlock(err)
		return
	}
	if r.durableRecordCount.Add(1) > 1 { // A call of completeDurableRecords is in progress.
		return
	}
	switch {
	case r.submitterCount.Load() == 0:
		r.mutex.Lock()
	case !r.mutex.TryLock():
		go r.resumeCompletion()
		return
	}
	r.completeDurableRecords()
}

// completeDurableRecords sends replies until durableRecordCount is zero. One acquisition of the
// mutex completes all durable records, so it keeps up with any number of writers. The caller
// holds the mutex, which the call releases.
func (r *Region) completeDurableRecords() {
	var buffer [2]pendingReply
	for completed := buffer[:0]; ; completed = completed[:0] {
		var recordCount int32
		var waitDuration time.Duration
		for durableCount := r.durableRecordCount.Load(); recordCount < durableCount; recordCount++ {
			if waitDuration = r.pending.getRemainingWait(); waitDuration > 0 {
				break
			}
			completed = r.popDurableReplies(completed)
		}
		r.mutex.Unlock()
		for _, reply := range completed {
			reply.sendReply(nil)
		}
		if r.durableRecordCount.Add(-recordCount) == 0 {
			return
		}
		if waitDuration > 0 {
			time.AfterFunc(waitDuration, r.resumeCompletion)
			return
		}
		r.mutex.Lock()
	}
}

// resumeCompletion takes the mutex for completeDurableRecords.
func (r *Region) resumeCompletion() {
	r.mutex.Lock()
	r.completeDurableRecords()
}

// popDurableReplies publishes the oldest pending record, and appends the replies that waited for it.
func (r *Region) popDurableReplies(replies []pendingReply) []pendingReply {
	if r.pending.isEmpty() { // The region has closed or failed.
		return replies
	}
	completed := r.pending.popReply()
	if invariants.Enabled {
		invariants.Assert(completed.recordTimestamp > r.durable.GetReadPoint(), "region %d: read point went from %d to %d", r.id, r.durable.GetReadPoint(), completed.recordTimestamp)
	}
	r.durable.PublishTime(completed.getRecordTime())
	r.changeClock.MarkDurable(completed.changeTime)
	replies = append(replies, completed)
	for !r.pending.isEmpty() && r.pending.peekReply().recordTimestamp == 0 {
		replies = append(replies, r.pending.popReply())
	}
	return replies
}

// failPendingReplies sends err instead of the replies that wait for the log. Their records stay
// pending, and become visible if the log acknowledges them.
func (r *Region) failPendingReplies(err error) {
	var failed []pendingReply
	r.mutex.Lock()
	for range r.pending.count {
		reply := r.pending.popReply()
		if reply.done != nil && !reply.ignoresFullLog {
			failed = append(failed, reply)
			reply.done, reply.result = nil, nil
		}
		if reply.recordTimestamp != 0 || reply.done != nil {
			r.pending.pushReply(reply)
		}
	}
	r.mutex.Unlock()
	for _, reply := range failed {
		reply.sendReply(err)
	}
}

// RunAfterPendingWrites calls callback once every record logged so far is visible, or the
// region has ended. callback must not block.
func (r *Region) RunAfterPendingWrites(callback func()) {
	r.mutex.Lock()
	isQueued := r.queueReply(pendingReply{ignoresFullLog: true, done: func(row.Result, error) { callback() }})
	r.mutex.Unlock()
	if !isQueued {
		callback()
	}
}

// waitUntilDurable returns when every record logged so far is durable.
func (r *Region) waitUntilDurable(ctx context.Context) error {
	outcome := make(chan error, 1)
	r.mutex.Lock()
	err := r.state.checkOwned()
	isQueued := err == nil && r.queueReply(pendingReply{done: func(_ row.Result, err error) { outcome <- err }})
	r.mutex.Unlock()
	if !isQueued {
		return err
	}
	select {
	case err := <-outcome:
		if errors.Is(err, ErrLogFull) { // The caller has no record whose outcome could be unknown.
			return fmt.Errorf("an earlier %s: %w", err.Error(), ErrUnavailable)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
