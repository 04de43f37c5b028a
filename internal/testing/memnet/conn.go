package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// windowBytes is the amount of unread data at which a writer blocks.
const windowBytes = 1 << 20

// pipe is one direction of a connection.
type pipe struct {
	direction
	segments     []segment
	unreadBytes  int
	readerClosed bool
	wasReset     bool
	changed      signal
}

// segment is one write. Empty data marks the end of the stream.
type segment struct {
	data    []byte
	arrival time.Time
}

func (p *pipe) reset() {
	p.segments, p.wasReset = nil, true
	p.changed.notifyAll()
}

type conn struct {
	fabric                      *Fabric
	input, output               *pipe
	local, remote               address
	readDeadline, writeDeadline time.Time
}

func (c *conn) checkState(deadline time.Time) error {
	switch {
	case c.input.readerClosed:
		return net.ErrClosed
	case c.input.wasReset:
		return syscall.ECONNRESET
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	for {
		if err := c.checkState(c.readDeadline); err != nil {
			return 0, err
		}
		wakeTime := c.readDeadline
		if len(c.input.segments) > 0 && !c.fabric.isBlocked(c.input.direction) {
			arrival := c.input.segments[0].arrival
			if !arrival.After(time.Now()) {
				return c.input.readSegment(buffer)
			}
			if wakeTime.IsZero() || arrival.Before(wakeTime) {
				wakeTime = arrival
			}
		}
		c.fabric.waitForSignal(&c.input.changed, nil, wakeTime)
	}
}

func (p *pipe) readSegment(buffer []byte) (int, error) {
	first := &p.segments[0]
	if len(first.data) == 0 {
		return 0, io.EOF
	}
	byteCount := copy(buffer, first.data)
	first.data = first.data[byteCount:]
	if len(first.data) == 0 {
		*first = segment{}
		p.segments = p.segments[1:]
	}
	p.unreadBytes -= byteCount
	p.changed.notifyAll()
	return byteCount, nil
}

func (c *conn) Write(data []byte) (int, error) {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	writtenBytes := 0
	for {
		if err := c.checkState(c.writeDeadline); err != nil {
			return writtenBytes, err
		}
		writtenBytes += c.writeAvailable(data[writtenBytes:])
		if writtenBytes == len(data) {
			return writtenBytes, nil
		}
		if c.output.readerClosed && !c.fabric.isBlocked(c.input.direction) {
			return writtenBytes, syscall.EPIPE
		}
		c.fabric.waitForSignal(&c.output.changed, nil, c.writeDeadline)
	}
}

// TryWrite implements transport.NonBlockingWriter.
func (c *conn) TryWrite(data []byte) (byteCount int, done bool) {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	if c.checkState(c.writeDeadline) != nil {
		return 0, false
	}
	byteCount = c.writeAvailable(data)
	return byteCount, byteCount == len(data)
}

func (c *conn) writeAvailable(data []byte) int {
	byteCount := min(len(data), windowBytes-c.output.unreadBytes)
	if byteCount > 0 {
		c.sendSegment(bytes.Clone(data[:byteCount]))
	}
	return byteCount
}

func (c *conn) sendSegment(data []byte) {
	arrival := time.Now().Add(c.fabric.drawDelay(c.output.direction))
	c.output.segments = append(c.output.segments, segment{data, arrival})
	c.output.unreadBytes += len(data)
	c.output.changed.notifyAll()
}

func (c *conn) Close() error {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if c.input.readerClosed {
		return
	}
	c.fabric.conns = slices.DeleteFunc(c.fabric.conns, func(other *conn) bool { return other == c })
	c.input.readerClosed = true
	c.input.changed.notifyAll()
	c.sendSegment(nil)
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	c.readDeadline = deadline
	c.input.changed.notifyAll()
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.fabric.mutex.Lock()
	defer c.fabric.mutex.Unlock()
	c.writeDeadline = deadline
	c.output.changed.notifyAll()
	return nil
}
