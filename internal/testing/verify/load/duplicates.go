package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// duplicatingStore sends each write again through second after delay, with the same request id.
// The history has both calls as one, so a write that applies twice is not linearizable.
type duplicatingStore struct {
	Store
	second Store
	delay  time.Duration
}

// MutateRows takes one write.
func (s duplicatingStore) MutateRows(ctx context.Context, writes []Write) []Reply {
	var second Reply
	var duplicate sync.WaitGroup
	duplicate.Go(func() {
		clock.Sleep(ctx, s.delay)
		second = s.second.MutateRows(ctx, writes)[0]
	})
	first := s.Store.MutateRows(ctx, writes)[0]
	duplicate.Wait()
	if first.Err == nil && second.Err == nil && first.Result != second.Result {
		return []Reply{{Err: fmt.Errorf("two calls with one request id returned %+v and %+v", first.Result, second.Result)}}
	}
	for _, outcome := range []history.Outcome{history.OutcomeError, history.OutcomeOK, history.OutcomeUnknown} {
		for _, reply := range []Reply{first, second} {
			if classifyError(reply.Err) == outcome {
				return []Reply{reply}
			}
		}
	}
	return []Reply{first}
}

// writeThroughTwoClients sends an ordinary write if the run has no request ids or no native clients.
func (w *worker) writeThroughTwoClients(ctx context.Context) error {
	write, writer := w.drawWrite(), w.session
	write.RequestID = w.load.issueRequestID()
	if second, isNative := w.load.tableSession.store.(nativeStore); isNative && !w.load.options.HasClockSkew {
		writer.store = duplicatingStore{w.store, second, drawPause(w.random, time.Millisecond<<w.random.IntN(8))}
	}
	return writer.writeRows(ctx, write)
}
