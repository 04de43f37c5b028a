package grpcserver

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxBatchBytes bounds the messages of other streams that a new reply waits for.
	maxBatchBytes  = 64 << 10
	maxOutputBytes = 4 * maxBatchBytes
	// lingerTimeout is the time for the caller to close a drained connection. A socket that the
	// server closes with unread input is reset, which can discard the last replies.
	lingerTimeout = time.Second
)

// outputState is the sending half of a Conn.
type outputState struct {
	// output holds the frames of the next write, and batch those of the current one.
	output, batch bytes.Buffer
	outputTaken   sync.Cond
	// isWriting is set while one goroutine owns batch. It writes until no output is left.
	isWriting bool

	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	// The window of a stream is streamWindowBytes plus its windowChangeBytes.
	sendWindowBytes, streamWindowBytes int64
	// scheduledStreams have queued messages, and send one frame each in turn.
	scheduledStreams []*Stream
}

// acquireWriter reports whether the caller must write, because no other goroutine does.
func (c *Conn) acquireWriter() (isAcquired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isAcquired, c.isWriting = !c.isWriting, true
	return isAcquired
}

// flushInBackground is flushOutput for a caller that has further work, whose frames may then join the batch.
func (c *Conn) flushInBackground() {
	if c.acquireWriter() {
		go func() { c.writeBatches(c.takeOutput()) }()
	}
}

// flushOutput starts to write all frames that the windows permit. It does not block.
func (c *Conn) flushOutput() {
	if !c.acquireWriter() {
		return
	}
	batch := c.takeOutput()
	if batch == nil {
		return
	}
	if batch = batch[c.raw.tryWrite(batch):]; len(batch) == 0 {
		batch = c.takeOutput()
	}
	if batch != nil {
		go c.writeBatches(batch)
	}
}

func (c *Conn) writeBatches(batch []byte) {
	for ; batch != nil; batch = c.takeOutput() {
		if _, err := c.secured.Write(batch); err != nil {
			c.closeConn()
		}
	}
}

// takeOutput returns the next batch, or else clears isWriting and returns nil.
func (c *Conn) takeOutput() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.scheduledStreams) > 0 && c.sendWindowBytes > 0 && c.output.Len() < maxBatchBytes {
		next := c.scheduledStreams[0]
		c.scheduledStreams[0], c.scheduledStreams, next.isScheduled = nil, c.scheduledStreams[1:], false
		c.writeData(next)
	}
	c.batch.Reset()
	c.output, c.batch = c.batch, c.output
	c.outputTaken.Signal()
	if c.isWriting = c.batch.Len() > 0; c.isWriting {
		return c.batch.Bytes()
	}
	if c.isDraining && len(c.streams) == 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only if the socket is closed.
	}
	return nil
}

// waitForOutputSpace and the methods below require the mutex.
func (c *Conn) waitForOutputSpace() {
	for c.isWriting && c.output.Len() > maxOutputBytes && c.GetCloseTime() == nil {
		c.outputTaken.Wait()
	}
}

func (c *Conn) scheduleStream(stream *Stream) {
	if !stream.isScheduled && len(stream.queue) > 0 {
		c.scheduledStreams, stream.isScheduled = append(c.scheduledStreams, stream), true
	}
}

// writeData writes one frame of the stream's first message. A stream without a window waits for an update.
func (c *Conn) writeData(stream *Stream) {
	windowBytes := min(c.streamWindowBytes+stream.windowChangeBytes, c.sendWindowBytes, maxFrameBytes)
	if len(stream.queue) == 0 || windowBytes <= 0 {
		return
	}
	prefix, body := stream.queue[0].takeBytes(int(windowBytes))
	length := len(prefix) + len(body)
	c.sendWindowBytes, stream.windowChangeBytes = c.sendWindowBytes-int64(length), stream.windowChangeBytes-int64(length)
	// The framer would copy the payload twice.
	header := append(c.output.AvailableBuffer(), 0, byte(length>>8), byte(length), byte(http2.FrameData), 0)
	c.output.Write(append(binary.BigEndian.AppendUint32(header, stream.id), prefix...))
	c.output.Write(body)
	if stream.queue[0].isSent() {
		stream.releaseMessage()
		stream.writeTrailersIfDue()
	}
	c.scheduleStream(stream)
}

func (c *Conn) addHeader(name, value string) {
	_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
}

// writeHeaders writes the fields of addHeader.
func (c *Conn) writeHeaders(streamID uint32, endsStream bool) {
	fragment := c.headerBlock.Next(maxFrameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0,
	})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(maxFrameBytes)
		_ = c.framer.WriteContinuation(streamID, c.headerBlock.Len() == 0, fragment)
	}
}
