package grpcserver

import "time"

// A probe follows minBacklogStreamCount calls that were read without a wait for the socket.
const minBacklogStreamCount = 64

// readBacklog measures how long requests wait before they are read, which their timeouts do not show. The
// acknowledgment of a ping waits behind them. It belongs to the goroutine that reads.
type readBacklog struct {
	// isBehind is set if the last read did not wait. firstStreamID is that of the last wait or acknowledgment.
	isBehind      bool
	firstStreamID uint32
	// probed is nil, or the result of a SendProbe at probeTime.
	probed    <-chan struct{}
	probeTime time.Time
	delay     time.Duration
}

// GetReadDelay returns a lower bound of the time for which the current call has waited to be read. It is only for Server.AdmitCall.
func (c *Conn) GetReadDelay() time.Duration { return c.backlog.delay }

func (c *Conn) recordRead(hasWaited bool) {
	if c.backlog.isBehind = true; hasWaited {
		c.backlog = readBacklog{firstStreamID: c.lastStreamID}
	}
}

// probeBacklog precedes each read.
func (c *Conn) probeBacklog() {
	b := &c.backlog
	select {
	case <-b.probed:
		b.firstStreamID, b.probed, b.delay = c.lastStreamID, nil, 0
	default:
	}
	if b.probed != nil {
		b.delay = time.Since(b.probeTime)
	} else if b.isBehind && c.lastStreamID-b.firstStreamID >= 2*minBacklogStreamCount { // A caller's ids are odd.
		b.probed, b.probeTime = c.SendProbe(), time.Now()
	}
}
