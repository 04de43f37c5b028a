package bigtable

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

// Google's clients queue calls without limit, and retry Unavailable. So a lasting overload refuses reads at their
// headers, with a code that they do not retry. See journal/goodput.md.

const (
	// maxCallCount bounds the calls in progress. Further ones get errTooManyCalls.
	maxCallCount = 10_000
	// The gateway is full from fullCallCount calls. If it stays so while minTurnoverCount succeed, which in a stall none
	// does, reads are shed for sheddingDuration, from maxSheddingCallCount calls.
	fullCallCount, minTurnoverCount        = maxCallCount * 9 / 10, 2 * maxCallCount
	maxSheddingCallCount, sheddingDuration = 1000, 5 * time.Second
	// They are also shed after half of their timeout in the socket, and once that has happened, after maxSheddingDelay.
	maxSheddingDelay = 250 * time.Millisecond
	// overloadMemory is how long a full gateway or a late read counts as evidence of overload.
	overloadMemory = 2 * time.Second
)

var (
	errTooManyCalls     = status.Errorf(codes.Unavailable, "server is overloaded: %d calls are in progress", maxCallCount)
	tooManyCallsRefusal = pingconn.NewRefusal(codes.Unavailable, status.Convert(errTooManyCalls).Message())
	shedReadRefusal     = pingconn.NewRefusal(codes.ResourceExhausted, "the gateway is overloaded")
)

// readShedder decides which reads to refuse.
type readShedder struct {
	// callCount is the number of calls in progress.
	callCount, successCount atomic.Int64

	startTime time.Time
	mutex     sync.Mutex
	// These are offsets from startTime, until which the gateway counts as full, sheds, and has late reads.
	fullEnd, sheddingEnd, lateEnd time.Duration
	// fullSuccessCount is successCount when it became full.
	fullSuccessCount int64
}

// checkCall is a pingconn.CheckCall. It leaves a write to admitCall, because its status depends on its earlier attempts.
func (s *Server) checkCall(call pingconn.Call) pingconn.Refusal {
	callCount := max(call.OpenCallCount, s.callCount.Load()) // A handler can outlast its stream.
	switch {
	case call.FullMethodName != bigtablepb.Bigtable_ReadRows_FullMethodName:
		return nil
	case s.shouldShed(callCount, call.ReadDelay, cmp.Or(call.Timeout, client.DefaultTimeout)):
		s.callDurations.WithLabelValues("ReadRows", codes.ResourceExhausted.String()).Observe(0)
		return shedReadRefusal
	case callCount >= maxCallCount:
		s.callDurations.WithLabelValues("ReadRows", codes.Unavailable.String()).Observe(0)
		return tooManyCallsRefusal
	default:
		return nil
	}
}

func (r *readShedder) shouldShed(callCount int64, readDelay, timeout time.Duration) bool {
	isLate := readDelay > timeout/2
	if callCount < maxSheddingCallCount && !isLate && readDelay <= maxSheddingDelay {
		return false
	}
	now := time.Since(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isLate || readDelay > maxSheddingDelay && now < r.lateEnd {
		r.lateEnd = now + overloadMemory
		return true
	}
	if callCount >= fullCallCount {
		if now >= r.fullEnd {
			r.fullSuccessCount = r.successCount.Load()
		}
		if r.fullEnd = max(r.fullEnd, now+overloadMemory); r.successCount.Load()-r.fullSuccessCount >= minTurnoverCount {
			r.sheddingEnd, r.fullEnd = now+sheddingDuration, now+sheddingDuration+overloadMemory
		}
	}
	return callCount >= maxSheddingCallCount && now < r.sheddingEnd
}
