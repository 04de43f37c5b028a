package pingconn

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// After StartProbing, the time from an acknowledgment to the next ping is within these bounds.
	minProbeInterval, maxProbeInterval = 50 * time.Millisecond, 500 * time.Millisecond
	// The latest maxBoundCount bounds are kept, which are at least minBoundInterval apart.
	maxBoundCount, minBoundInterval = 512, 50 * time.Millisecond
)

// sendTimes bounds when the caller began each stream, which a delay hides from the server.
// A stream that follows the acknowledgment of a ping was begun after that ping.
type sendTimes struct {
	mutex        sync.Mutex
	lastStreamID uint32
	// bounds ascend in both fields.
	bounds []sendTimeBound
}

// sendTimeBound says that the streams above streamID were begun after time.
type sendTimeBound struct {
	streamID uint32
	time     time.Time
}

func (s *sendTimes) recordStream(streamID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastStreamID = max(s.lastStreamID, streamID)
}

func (s *sendTimes) recordAck(pingTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch last := len(s.bounds) - 1; {
	case last >= 0 && s.bounds[last].streamID == s.lastStreamID:
		s.bounds[last].time = pingTime
	case last < 0 || pingTime.Sub(s.bounds[last].time) >= minBoundInterval:
		s.bounds = append(s.bounds[max(0, len(s.bounds)+1-maxBoundCount):], sendTimeBound{s.lastStreamID, pingTime})
	}
}

// GetEarliestSendTime returns a time before which the caller did not begin the stream with streamID.
// A gRPC client begins none before it has the server's settings.
func (c *Conn) GetEarliestSendTime(streamID uint32) time.Time {
	c.sendTimes.mutex.Lock()
	defer c.sendTimes.mutex.Unlock()
	for _, bound := range slices.Backward(c.sendTimes.bounds) {
		if bound.streamID < streamID {
			return bound.time
		}
	}
	return c.openTime
}

// StartProbing pings the caller whenever the connection is idle, which keeps GetEarliestSendTime recent.
// The interval is a quarter of the shortest timeout of any ctx. Calls must not be concurrent.
func (c *Conn) StartProbing(ctx context.Context) {
	interval := maxProbeInterval
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		interval = min(max(time.Until(deadline)/4, minProbeInterval), interval)
	}
	if timer := c.probeTimer.Load(); timer == nil {
		c.probeInterval.Store(int64(interval))
		c.probeTimer.Store(time.AfterFunc(interval, func() { c.SendProbe() }))
	} else if int64(interval) < c.probeInterval.Load() {
		c.probeInterval.Store(int64(interval))
		timer.Reset(interval)
	}
}

// recordPingTime follows the acknowledgment of a ping that was sent after pingTime.
func (c *Conn) recordPingTime(pingTime time.Time) {
	c.sendTimes.recordAck(pingTime)
	if timer := c.probeTimer.Load(); timer != nil {
		timer.Reset(time.Duration(c.probeInterval.Load()))
	}
}
