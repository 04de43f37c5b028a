package grpcserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// minExpiryInterval separates two searches of a connection for expired streams.
const minExpiryInterval = 5 * time.Millisecond

type streamKey struct{}

// callContext is the context of a Stream. Most calls never wait for it, so only Done creates a channel and a timer.
type callContext struct {
	stream   *Stream
	incoming context.Context
	// deadline is zero if the call has none.
	deadline time.Time
	hasEnded atomic.Bool

	// mutex guards the changes of hasEnded and the fields below.
	mutex    sync.Mutex
	err      error
	waitable atomic.Pointer[context.Context]
	cancel   context.CancelFunc
}

// GetStream returns the call from whose context ctx derives, or nil.
func GetStream(ctx context.Context) *Stream {
	stream, _ := ctx.Value(streamKey{}).(*Stream)
	return stream
}

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *callContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancel == nil {
		var waitable context.Context
		if c.deadline.IsZero() || c.err == context.Canceled { //nolint:errorlint // endContext does not wrap it.
			waitable, c.cancel = context.WithCancel(c.incoming)
		} else {
			waitable, c.cancel = context.WithDeadline(c.incoming, c.deadline)
		}
		if c.waitable.Store(&waitable); c.err != nil {
			c.cancel()
		}
	}
	return (*c.waitable.Load()).Done()
}

func (c *callContext) Err() error {
	if c.hasEnded.Load() {
		return c.err
	}
	if waitable := c.waitable.Load(); waitable != nil {
		return (*waitable).Err()
	}
	return nil
}

// Value asks the result of Done, so that a derived context attaches to that without a goroutine.
func (c *callContext) Value(key any) any {
	if _, isStreamKey := key.(streamKey); isStreamKey {
		return c.stream
	}
	if waitable := c.waitable.Load(); waitable != nil {
		return (*waitable).Value(key)
	}
	return c.incoming.Value(key)
}

func (c *callContext) isExpired() bool { return !c.deadline.IsZero() && time.Until(c.deadline) <= 0 }

// endContext runs once. After the deadline it leaves Done to its timer, which gives derived contexts the same error.
func (c *callContext) endContext() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isExpired() {
		c.err = context.DeadlineExceeded
	} else if c.err = context.Canceled; c.cancel != nil {
		c.cancel()
	}
	c.hasEnded.Store(true)
}

// scheduleExpiry and expireStreams require the mutex. One timer serves all streams of the connection.
func (c *Conn) scheduleExpiry(deadline time.Time) {
	if !c.expiryTime.IsZero() && !deadline.Before(c.expiryTime) {
		return
	}
	if c.expiryTime = deadline; c.expiryTimer == nil {
		c.expiryTimer = time.AfterFunc(time.Until(deadline), func() { c.writeFrames(c.expireStreams) })
	} else {
		c.expiryTimer.Reset(time.Until(deadline))
	}
}

func (c *Conn) expireStreams() {
	now := time.Now()
	c.expiryTime = time.Time{}
	for _, stream := range c.streams {
		switch deadline := stream.ctx.deadline; {
		case deadline.IsZero():
		case deadline.After(now):
			c.scheduleExpiry(now.Add(max(deadline.Sub(now), minExpiryInterval)))
		default:
			stream.expireStream()
		}
	}
}
