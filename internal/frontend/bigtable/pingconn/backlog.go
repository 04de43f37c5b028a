package pingconn

import "time"

// A probe follows minBacklogStreamCount calls that were read without a wait for the socket.
const minBacklogStreamCount = 64

// readBacklog measures how long requests wait before they are read, which their timeouts do not show. The
// acknowledgment of a ping waits behind them. It belongs to the goroutine that reads.
type readBacklog struct {
	// isBehind is set if the last read did not wait. streamCount counts the calls since the last wait or acknowledgment.
	isBehind    bool
	streamCount int
	// probed is nil, or the result of a SendProbe at probeTime.
	probed    <-chan struct{}
	probeTime time.Time
	delay     time.Duration
	// earlierDelay is how long the previous probe took, unless a read has waited since.
	earlierDelay time.Duration
}

func (c *Conn) recordRead(hasWaited bool) {
	if c.backlog.isBehind = true; hasWaited {
		c.backlog = readBacklog{}
	}
}

// probeBacklog follows each read.
func (c *Conn) probeBacklog() {
	b := &c.backlog
	select {
	case <-b.probed:
		b.streamCount, b.probed, b.delay, b.earlierDelay = 0, nil, 0, time.Since(b.probeTime)
	default:
	}
	if b.probed != nil {
		b.delay = time.Since(b.probeTime)
	} else if b.isBehind && b.streamCount >= minBacklogStreamCount {
		b.probed, b.probeTime = c.SendProbe(), time.Now()
	}
}
