package grpcserver

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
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
	isWriting  bool
	delayedAck delayedAck

	// encoder indexes no field, so that blocks can be encoded in advance.
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	// The window of a stream is streamWindowBytes plus its windowChangeBytes.
	sendWindowBytes, streamWindowBytes int64
	// scheduledStreams have queued messages, and send one frame each in turn.
	scheduledStreams []*Stream
}

// writeFrames calls addFrames with the mutex, and flushes.
func (c *Conn) writeFrames(addFrames func()) {
	c.mutex.Lock()
	addFrames()
	c.mutex.Unlock()
	c.flushOutput()
}

// flushOutput starts to write all frames that the windows permit. It does not block.
func (c *Conn) flushOutput() {
	batch := c.takeBatch(false)
	if writer, isNonBlocking := c.socket.(transport.NonBlockingWriter); isNonBlocking && batch != nil {
		writtenBytes, isDone := writer.TryWrite(batch)
		if batch = batch[writtenBytes:]; isDone {
			batch = c.takeBatch(true)
		}
	}
	if batch != nil {
		go c.writeBatches(batch)
	}
}

// writeBatches discards the output after an error. The goroutine that reads ends the
// connection, after the acknowledgments that the socket has received.
func (c *Conn) writeBatches(batch []byte) {
	for ; batch != nil; batch = c.takeBatch(true) {
		if _, err := c.socket.Write(batch); err != nil {
			c.recordEnd(StateBroken)
			c.beginLinger()
		}
	}
}

func (c *Conn) beginLinger() {
	if !c.isLingering.Swap(true) {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only if the socket is closed.
	}
}

// takeBatch makes its caller the writer, until it returns nil. It does so at once if another goroutine is the writer.
func (c *Conn) takeBatch(isWriter bool) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting && !isWriter {
		return nil
	}
	c.writeScheduledData()
	c.writeDuePings()
	c.batch.Reset()
	c.output, c.batch = c.batch, c.output
	c.outputTaken.Signal()
	if c.isWriting = c.batch.Len() > 0; c.isWriting {
		return c.batch.Bytes()
	}
	if c.acceptedStreamID <= c.lastStreamID && len(c.streams) == 0 {
		c.beginLinger()
	}
	return nil
}

// waitForOutputSpace and the methods below require the mutex.
func (c *Conn) waitForOutputSpace() {
	for c.isWriting && c.output.Len() > maxOutputBytes {
		c.outputTaken.Wait()
	}
}

func (c *Conn) scheduleStream(stream *Stream) {
	if !stream.isScheduled && len(stream.queue) > 0 {
		c.scheduledStreams, stream.isScheduled = append(c.scheduledStreams, stream), true
	}
}

func (c *Conn) writeScheduledData() {
	for len(c.scheduledStreams) > 0 && c.sendWindowBytes > 0 && c.output.Len() < maxBatchBytes {
		next := c.scheduledStreams[0]
		c.scheduledStreams[0], c.scheduledStreams, next.isScheduled = nil, c.scheduledStreams[1:], false
		c.writeData(next)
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

// addMetadata takes text values.
func (c *Conn) addMetadata(fields metadata.MD) {
	for name, values := range fields {
		for _, value := range values {
			_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true})
		}
	}
}

// writeHeaders writes the added fields.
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

// writeTrailers writes the added fields, and stops a request that has not ended.
func (c *Conn) writeTrailers(streamID uint32, isRequestEnded bool) {
	c.writeHeaders(streamID, true)
	if !isRequestEnded {
		_ = c.framer.WriteRSTStream(streamID, http2.ErrCodeNo)
	}
}
