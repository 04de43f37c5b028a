// Package pingconn controls the HTTP/2 pings of a gRPC server's connections, which gRPC
// does not expose. It wraps each connection above TLS, and follows its frames.
//
//   - A ping follows each watched reply. A caller that acknowledges it has read everything before it.
//   - Calls can be refused before gRPC parses them.
//   - The server's resets of streams can have another code than CANCEL.
//   - The server's own acknowledgments are late. A caller pings after a reply, to measure
//     the link, unless a ping is outstanding. Prompt acknowledgments would therefore add
//     a round trip to nearly every call (journal/gateway-speed.md).
package pingconn

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// ackDelay is far below the keepalive timeouts of Google's clients, which are 10 s or more.
const ackDelay = 250 * time.Millisecond

// WrapCredentials returns credentials that make each connection of a server a Conn.
func WrapCredentials(base credentials.TransportCredentials, checkCall CheckCall) credentials.TransportCredentials {
	return wrappedCredentials{base, checkCall, new(atomic.Int64), new(atomic.Int64)}
}

type wrappedCredentials struct {
	credentials.TransportCredentials
	checkCall                  CheckCall
	openCallCount, unsentBytes *atomic.Int64
}

func (w wrappedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := wrapSocket(raw)
	secured, info, err := w.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	conn := newConn(secured, newCallFilter(w.checkCall, w.openCallCount))
	conn.filter.totalUnsentBytes = w.unsentBytes
	if socket, isTCP := socket.(*rawSocket); isTCP {
		socket.onRead = conn.recordRead
	}
	return conn, info, nil
}

// Conn is the server's end of an HTTP/2 connection.
type Conn struct {
	net.Conn
	replyWatcher
	peerSettings
	filter *callFilter
	// readErr follows the filtered bytes.
	readErr  error
	received frameScanner
	backlog  readBacklog
	openTime time.Time

	sendTimes sendTimes
	// probeTimer is nil before StartProbing.
	probeTimer    atomic.Pointer[time.Timer]
	probeInterval atomic.Int64
	// headerProbes has a channel for each stream whose headers ConfirmHeaders waits to be written.
	headerProbes sync.Map
	// messageProbes has a *messageProbe for each stream in ConfirmMessage.
	messageProbes sync.Map

	writeMutex sync.Mutex
	sent       frameScanner
	// dueFrames wait for the end of the frame that gRPC is writing.
	dueFrames    []byte
	isAckDelayed bool
	// output is the buffer of the last write.
	output []byte

	state                                  atomic.Int32
	isDraining, avoidsCancel, mayHaveProxy atomic.Bool
}

// State says whether and how a connection has ended.
type State int32

// The states. A connection that the server has begun to drain ends as StateBroken.
const (
	StateOpen State = iota
	StateClosedByCaller
	StateBroken
)

func newConn(base net.Conn, filter *callFilter) *Conn {
	conn := &Conn{
		Conn: base, filter: filter, replyWatcher: replyWatcher{byStream: map[uint32]func(bool){}},
		received: frameScanner{skipBytes: len(http2.ClientPreface)}, openTime: time.Now(),
	}
	checkCall := filter.checkCall
	filter.checkCall = func(call Call) Refusal {
		if conn.expectsSizeUpdate.Load() {
			return nil
		}
		return checkCall(call)
	}
	return conn
}

// localAddress carries a Conn into the contexts of its calls.
type localAddress struct {
	net.Addr
	conn *Conn
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// GetConn returns the connection of the call with ctx.
func GetConn(ctx context.Context) *Conn {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(localAddress).conn
}

// GetState returns the current state.
func (c *Conn) GetState() State { return State(c.state.Load()) }

// AvoidCancelCode turns the code CANCEL, with which gRPC resets a stream at its deadline, into INTERNAL_ERROR.
func (c *Conn) AvoidCancelCode() { c.avoidsCancel.Store(true) }

// RecordAuthority takes the target that the caller dialed. Unless that is the connection's local address,
// a TCP proxy may close the connection while the caller runs, so only a GOAWAY gives StateClosedByCaller.
func (c *Conn) RecordAuthority(authority string) {
	if !c.IsOwnAddress(authority) {
		c.mayHaveProxy.Store(true)
	}
}

// IsOwnAddress reports whether authority is the connection's local address.
func (c *Conn) IsOwnAddress(authority string) bool {
	address := c.Conn.LocalAddr().String()
	host, port, _ := net.SplitHostPort(address)
	return authority == address || authority == "localhost:"+port && net.ParseIP(host).IsLoopback()
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	for c.filter.filtered.Len() == 0 && len(buffer) > 0 {
		if c.readErr != nil {
			return 0, c.readErr
		}
		var length int
		length, c.readErr = c.readFrames(buffer)
		c.filter.earlierReadDelay = c.backlog.earlierDelay
		c.filter.filterFrames(buffer[:length], c.backlog.delay)
	}
	return c.filter.filtered.Read(buffer)
}

// readFrames follows the frames as the caller has sent them.
func (c *Conn) readFrames(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.scanPreface(buffer[:length])
	// A caller may write an acknowledgment ahead of a reset that it had queued before.
	var ackPayloads []uint64
	hasGoAway := false
	c.received.scanFrames(buffer[:length], func(head frameHead, _ int) {
		switch isError := head.value != uint64(http2.ErrCodeNo); {
		case head.frameType == http2.FramePing && head.flags.Has(http2.FlagPingAck):
			ackPayloads = append(ackPayloads, head.value)
		case head.frameType == http2.FrameHeaders:
			c.sendTimes.recordStream(head.streamID)
			c.backlog.streamCount++
		case head.frameType == http2.FrameRSTStream && isError:
			c.endReply(head.streamID, false)
		case head.frameType == http2.FrameGoAway && !isError:
			hasGoAway = true
		}
	})
	for _, payload := range ackPayloads {
		if pingTime := c.receiveAck(payload); !pingTime.IsZero() {
			c.recordPingTime(pingTime)
		}
	}
	if len(ackPayloads) > 0 && c.hasDuePing() {
		go c.insertFrame(nil)
	}
	c.probeBacklog()
	if (hasGoAway || errors.Is(err, io.EOF) && !c.mayHaveProxy.Load()) && !c.isDraining.Load() {
		c.state.CompareAndSwap(int32(StateOpen), int32(StateClosedByCaller))
	}
	if err != nil {
		c.recordClose()
	}
	return length, err
}

// Write implements net.Conn. It delays one acknowledgment at a time, and only one that is alone.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.isAckDelayed && c.sent.isBetweenFrames() && isPingAck(data) {
		c.isAckDelayed = true
		frame := [pingFrameBytes]byte(data)
		time.AfterFunc(ackDelay, func() { c.insertFrame(frame[:]) })
		return len(data), nil
	}
	// c.output replaces data[:copiedBytes].
	copiedBytes := 0
	c.output = c.output[:0]
	copyUpTo := func(offset int) { c.output, copiedBytes = append(c.output, data[copiedBytes:offset]...), offset }
	replaceCode := func(endOffset int, code http2.ErrCode) {
		copyUpTo(endOffset)
		c.output[len(c.output)-1] = byte(code)
	}
	c.sent.scanFrames(data, func(head frameHead, endOffset int) {
		if head.frameType == http2.FrameRSTStream {
			c.filter.removeCall(head.streamID)
		}
		if head.frameType == http2.FrameHeaders {
			c.expectsSizeUpdate.Store(false)
		}
		switch {
		case head.frameType == http2.FrameData:
			c.countSentData(head)
		case head.frameType == http2.FrameHeaders && head.flags.Has(http2.FlagHeadersEndStream):
			c.filter.removeCall(head.streamID)
			c.awaitAck(head.streamID, nil)
		case head.frameType == http2.FrameHeaders:
			if probed, isFound := c.headerProbes.LoadAndDelete(head.streamID); isFound {
				c.awaitAck(0, probed.(chan struct{}))
			}
		case head.frameType == http2.FrameRSTStream && head.value == uint64(http2.ErrCodeCancel) && c.avoidsCancel.Load():
			replaceCode(endOffset, http2.ErrCodeInternal)
		case head.frameType == http2.FrameRSTStream && head.value == uint64(http2.ErrCodeProtocol):
			if value, isCarrier := c.filter.refusedCalls.LoadAndDelete(head.streamID); isCarrier {
				// The status of the carrier's own call must precede the reset. If a part of that is written, the call is refused as
				// unprocessed, so that its client repeats it: Internal would deny that an earlier attempt has applied.
				calls, code := value.([]refusedCall), http2.ErrCodeRefusedStream
				if endOffset >= resetFrameBytes {
					copyUpTo(endOffset - resetFrameBytes)
					c.output = appendStatus(c.output, calls[0])
					code = http2.ErrCodeNo
				}
				replaceCode(endOffset, code)
				c.output = appendRefusals(c.output, calls[1:])
			}
		case head.frameType == http2.FrameGoAway:
			c.isDraining.Store(true)
		}
	})
	output := data
	if copiedBytes > 0 {
		copyUpTo(len(data))
		output = c.output
	}
	length, err := c.writeWithDueFrames(output)
	return min(length, len(data)), err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.recordClose()
	return c.Conn.Close()
}

func (c *Conn) recordClose() {
	c.state.CompareAndSwap(int32(StateOpen), int32(StateBroken))
	c.endReplies()
	c.filter.removeAllCalls()
}

// SendProbe does not block. The channel is closed when the caller acknowledges a new ping, or the connection ends.
func (c *Conn) SendProbe() <-chan struct{} {
	probed := make(chan struct{})
	c.awaitAck(0, probed)
	go c.insertFrame(nil)
	return probed
}

// ConfirmHeaders sends the reply headers of the call with ctx, and reports whether the peer has read them before ctx ends.
func (c *Conn) ConfirmHeaders(ctx context.Context) bool {
	streamID, probed := GetStreamID(ctx), make(chan struct{})
	c.headerProbes.Store(streamID, probed) // gRPC writes on another goroutine, so SendProbe could precede the headers.
	defer c.headerProbes.Delete(streamID)
	return grpc.SendHeader(ctx, nil) == nil && c.waitForProbe(ctx, probed)
}

// waitForProbe reports whether the peer has acknowledged the ping of probed before ctx ends.
func (c *Conn) waitForProbe(ctx context.Context, probed <-chan struct{}) bool {
	select {
	case <-probed:
		return !c.HasEnded() && ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (c *Conn) insertFrame(frame []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.dueFrames, c.isAckDelayed = append(c.dueFrames, frame...), c.isAckDelayed && !isPingAck(frame)
	if _, err := c.writeWithDueFrames(nil); err != nil {
		// Read ends the connection, after the acknowledgments that the socket has received.
		c.state.CompareAndSwap(int32(StateOpen), int32(StateBroken))
	}
}

// writeWithDueFrames writes data, which is scanned, and the due frames if it ends a frame.
func (c *Conn) writeWithDueFrames(data []byte) (int, error) {
	if c.sent.isBetweenFrames() {
		if c.dueFrames = c.appendDuePing(c.dueFrames); len(c.dueFrames) > 0 {
			c.output = append(append(c.output[:0], data...), c.dueFrames...)
			data, c.dueFrames = c.output, c.dueFrames[:0]
		}
	}
	if len(data) == 0 {
		return 0, nil
	}
	return c.Conn.Write(data)
}
