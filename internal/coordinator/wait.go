package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/clock"
	"github.com/kobalt-grid/regiondb/internal/rpc"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// signal wakes all its watchers at once. The zero value is ready to use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// watch returns a channel that the next notify closes.
func (s *signal) watch() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// mergeContexts returns a context that ends with either parent.
func mergeContexts(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// errRepeat is returned by an attempt that made progress but is not finished.
var errRepeat = errors.New("more steps remain")

// retry calls attempt, with exponential backoff, until it succeeds, the request
// is at fault, or ctx ends. Each attempt must start from the current state.
func retry(ctx context.Context, attempt func() error) error {
	for delay := minRetryDelay; ; {
		err := attempt()
		switch code := rpc.GetCode(err); {
		case code == rpc.CodeOK, code == rpc.CodeInvalid, code == rpc.CodeNotFound, code == rpc.CodeAlreadyExists:
			return err
		case errors.Is(err, errRepeat) && ctx.Err() == nil:
			delay = minRetryDelay
		case clock.Sleep(ctx, delay):
			delay = min(2*delay, maxRetryDelay)
		default:
			return rpc.Errorf(rpc.CodeOutcomeUnknown, "%w; last attempt: %v", ctx.Err(), err)
		}
	}
}
