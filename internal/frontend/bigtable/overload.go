package bigtable

import (
	"cmp"
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

// Google's clients queue calls without limit, and retry Unavailable. So a lasting overload refuses reads and single-row
// writes at their headers, with a code that they do not retry. See journal/gateway-shedding.md.

const (
	// maxCallCount bounds the calls in progress. Further ones get errTooManyCalls.
	maxCallCount = 10_000
	// The gateway is full from fullCallCount calls. If it stays so during a turnover of minTurnoverCount, which a stall
	// lacks, reads are shed for sheddingDuration, from maxSheddingCallCount calls.
	fullCallCount, minTurnoverCount        = maxCallCount * 9 / 10, 2 * maxCallCount
	maxSheddingCallCount, sheddingDuration = 1000, 5 * time.Second
	// They are also shed if they may have spent latePercent of their timeout in the socket, and once that has happened, after maxSheddingDelay.
	latePercent, maxSheddingDelay = 90, 250 * time.Millisecond
	// overloadMemory is how long a full gateway or a late read counts as evidence of overload.
	overloadMemory = 2 * time.Second
	// writeSheddingDelay is the time in which shedding reads may end the overload.
	writeSheddingDelay = time.Second
)

var (
	errTooManyCalls     = status.Errorf(codes.Unavailable, "server is overloaded: %d calls are in progress", maxCallCount)
	tooManyCallsRefusal = newRefusal(errTooManyCalls)
	errUnsentReplies    = status.Error(codes.Unavailable, "the connection has too many replies that its caller has not read")
	unsentRefusal       = newRefusal(errUnsentReplies)
	shedReadRefusal     = newRefusal(status.Error(codes.ResourceExhausted, "the gateway is overloaded"))
	// The headers of a write do not show whether an earlier attempt has applied.
	shedWriteRefusal = newRefusal(markOutcomeUnknown(errors.New("the gateway is overloaded")))
)

type refusal struct {
	code    codes.Code
	encoded pingconn.Refusal
}

func newRefusal(err error) refusal {
	converted := convertError(err)
	return refusal{converted.Code(), pingconn.NewRefusal(converted.Code(), converted.Message())}
}

// overloadControl decides which calls to refuse.
type overloadControl struct {
	// callCount counts the calls in progress, and turnoverCount those that have succeeded or that a queue has refused.
	callCount, turnoverCount atomic.Int64

	mutex         sync.Mutex
	reads, writes shedder
	// Calls have met the conditions for shedding reads from overloadStart to overloadEnd.
	overloadStart, overloadEnd time.Time
}

// shedder is the evidence of overload for one kind of call.
type shedder struct {
	// Until these times the gateway counts as full, sheds, and has late calls.
	fullEnd, sheddingEnd, lateEnd time.Time
	// fullTurnoverCount is turnoverCount when it became full.
	fullTurnoverCount int64
}

// load is what a call finds at its arrival.
type load struct {
	callCount, turnoverCount             int64
	readDelay, earlierReadDelay, timeout time.Duration
}

func (l load) isLate() bool { return l.readDelay+l.earlierReadDelay > l.timeout/100*latePercent }

// checkCall is a pingconn.CheckCall. An attempt with a cookie has begun, and passes.
func (s *Server) checkCall(call pingconn.Call) pingconn.Refusal {
	unsentLimit := getUnsentLimit(s.budget)
	if isSentOnce(call.FullMethodName) { // No client retries it, so reads are refused first.
		unsentLimit += unsentLimit / 2
	}
	if call.Unsent.ExceedsShare(unsentLimit) && !call.HasCookie {
		return unsentRefusal.encoded
	}
	isRead := call.FullMethodName == bigtablepb.Bigtable_ReadRows_FullMethodName
	if !isRead && (call.FullMethodName != bigtablepb.Bigtable_MutateRow_FullMethodName || call.HasCookie) {
		return nil
	}
	// A handler can outlast its stream.
	current := load{max(call.OpenCallCount, s.callCount.Load()), s.turnoverCount.Load(), call.ReadDelay, call.EarlierReadDelay, cmp.Or(call.Timeout, client.DefaultTimeout)}
	var refusal refusal
	switch isShed := s.shouldShed(current, isRead); {
	case isShed && isRead:
		refusal = shedReadRefusal
	case isShed:
		refusal = shedWriteRefusal
	case current.callCount >= maxCallCount:
		refusal = tooManyCallsRefusal
	default:
		return nil
	}
	s.callDurations.WithLabelValues(path.Base(call.FullMethodName), refusal.code.String()).Observe(0)
	return refusal.encoded
}

// shouldShed considers a write only once the overload has lasted for writeSheddingDelay. It needs evidence of its own from then on.
func (c *overloadControl) shouldShed(current load, isRead bool) bool {
	if current.callCount < maxSheddingCallCount && current.readDelay <= maxSheddingDelay && !current.isLate() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	// Otherwise up to maxCallCount calls would be admitted after each refused backlog, and expire in the run queue.
	if current.isLate() && current.readDelay+current.earlierReadDelay > maxSheddingDelay && current.callCount >= maxSheddingCallCount {
		c.reads.sheddingEnd = now.Add(sheddingDuration)
	}
	if !c.reads.shouldShed(current, now) {
		return false
	}
	if now.Sub(c.overloadEnd) > overloadMemory {
		c.overloadStart = now
	}
	c.overloadEnd = now
	return isRead || now.Sub(c.overloadStart) >= writeSheddingDelay && c.writes.shouldShed(current, now)
}

func (s *shedder) shouldShed(current load, now time.Time) bool {
	if current.isLate() || current.readDelay > maxSheddingDelay && now.Before(s.lateEnd) {
		s.lateEnd = now.Add(overloadMemory)
		return true
	}
	if current.callCount >= fullCallCount {
		if !now.Before(s.fullEnd) && !now.Before(s.sheddingEnd.Add(overloadMemory)) {
			s.fullTurnoverCount = current.turnoverCount
		}
		if s.fullEnd = now.Add(overloadMemory); current.turnoverCount-s.fullTurnoverCount >= minTurnoverCount {
			s.sheddingEnd = now.Add(sheddingDuration)
		}
	}
	return current.callCount >= maxSheddingCallCount && now.Before(s.sheddingEnd)
}
