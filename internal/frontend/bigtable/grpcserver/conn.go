package grpcserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	// These are the defaults of HTTP/2.
	defaultWindowBytes, maxFrameBytes, headerTableBytes = 1<<16 - 1, 16 << 10, 4 << 10
	// connectionWindowBytes is restored as data arrives, so that no stream blocks another.
	connectionWindowBytes = 8 << 20
	// emptyTableUpdate is the HPACK instruction that sets the size of the dynamic table to zero.
	emptyTableUpdate = 0x20
	inputBufferBytes = 32 << 10
	// A header above maxHeaderBytes ends the connection. Clients copy table names into headers unchecked.
	maxHeaderBytes = 1 << 20
	// maxStreamCount bounds the streams of a connection, also those without a running handler. It is no
	// setting, because a caller would then queue calls where readBacklog does not see them.
	maxStreamCount   = 20_000
	handshakeTimeout = 2 * time.Minute
)

// Conn is the server's end of an HTTP/2 connection.
type Conn struct {
	replyWatcher
	peerSettings
	sendTimes sendTimes
	server    *Server
	socket    net.Conn
	framer    *http2.Framer
	identity  transport.Identity
	openTime  time.Time

	// These belong to the goroutine that reads.
	input   *bufio.Reader
	decoder *hpack.Decoder
	headers requestHeaders
	// usedWindowBytes is the part of connectionWindowBytes that is not restored yet.
	usedWindowBytes uint32
	// ackPayloads and hasGoAway wait for the other frames of their read.
	ackPayloads []uint64
	hasGoAway   bool
	backlog     readBacklog

	// mutex guards the fields below, the writing half of framer, and the streams.
	mutex sync.Mutex
	outputState
	streams map[uint32]*Stream
	// lastStreamID is the highest that the caller has opened. Those above acceptedStreamID are refused.
	lastStreamID, acceptedStreamID uint32
	// expiryTime is zero, or when expiryTimer fires.
	expiryTime  time.Time
	expiryTimer *time.Timer

	state                                 atomic.Int32
	isDraining, isLingering, mayHaveProxy atomic.Bool
}

// State says whether and how a connection has ended.
type State int32

// The states. A connection that the server has begun to drain ends as StateBroken.
const (
	StateOpen State = iota
	StateClosedByCaller
	StateBroken
)

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func newConn(server *Server, accepted net.Conn, config *tls.Config) *Conn {
	c := &Conn{server: server, openTime: time.Now(), streams: map[uint32]*Stream{}, acceptedStreamID: math.MaxInt32}
	c.socket = transport.AdoptAcceptedConn(accepted, unacknowledgedTimeout, config, c.recordRead)
	c.byStream, c.headers.keptNames = map[uint32]func(bool){}, server.HeaderNames
	c.input = bufio.NewReaderSize(readerFunc(c.readSocket), inputBufferBytes)
	c.framer = http2.NewFramer(&c.output, c.input)
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.framer.SetReuseFrames()
	c.decoder = hpack.NewDecoder(headerTableBytes, c.headers.addField)
	c.decoder.SetMaxStringLength(maxHeaderBytes)
	c.encoder, c.outputTaken.L = hpack.NewEncoder(&c.headerBlock), &c.mutex
	c.sendWindowBytes, c.streamWindowBytes = defaultWindowBytes, defaultWindowBytes
	c.isWriting = true // The frames wait for the handshake. No write to output can fail.
	_ = c.framer.WriteSettings()
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	return c
}

// GetConn returns the connection of the call from whose context ctx derives.
func GetConn(ctx context.Context) *Conn { return GetStream(ctx).conn }

// GetIdentity returns the authenticated caller.
func (c *Conn) GetIdentity() transport.Identity { return c.identity }

// GetRemoteAddress returns the caller's end of the socket.
func (c *Conn) GetRemoteAddress() net.Addr { return c.socket.RemoteAddr() }

// GetState returns the current state.
func (c *Conn) GetState() State { return State(c.state.Load()) }

func (c *Conn) recordEnd(state State) { c.state.CompareAndSwap(int32(StateOpen), int32(state)) }

// RecordAuthority takes the target that the caller dialed. Unless that is the connection's local address,
// a TCP proxy may close the connection while the caller runs, so only a GOAWAY gives StateClosedByCaller.
func (c *Conn) RecordAuthority(authority string) {
	if !c.IsOwnAddress(authority) {
		c.mayHaveProxy.Store(true)
	}
}

// IsOwnAddress reports whether authority is the connection's local address.
func (c *Conn) IsOwnAddress(authority string) bool {
	address := c.socket.LocalAddr().String()
	host, port, _ := net.SplitHostPort(address)
	return authority == address || authority == "localhost:"+port && net.ParseIP(host).IsLoopback()
}

func (c *Conn) serveFrames() {
	defer c.closeConn()
	for err := c.readPreface(); err == nil; {
		var frame http2.Frame
		if frame, err = c.framer.ReadFrame(); err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil && c.GetState() == StateOpen {
			c.writeFrames(func() { _ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeProtocol, []byte(err.Error())) })
		}
	}
}

func (c *Conn) readPreface() error {
	preface := make([]byte, len(http2.ClientPreface))
	_ = c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // The read reports a closed socket.
	if _, err := io.ReadFull(c.input, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return fmt.Errorf("connection starts with %q, expected the preface of HTTP/2", preface)
	}
	c.identity = transport.GetIdentity(c.socket)
	err := c.socket.SetReadDeadline(time.Time{})
	go c.writeBatches(c.takeBatch(true))
	return err
}

// readSocket first completes the frames of the previous read, whose replies thus share a write.
func (c *Conn) readSocket(buffer []byte) (int, error) {
	c.applyConfirmations()
	c.probeBacklog()
	c.flushOutput()
	length, err := c.socket.Read(buffer)
	if errors.Is(err, io.EOF) && !c.mayHaveProxy.Load() && !c.isDraining.Load() {
		c.recordEnd(StateClosedByCaller)
	} else if err != nil {
		c.recordEnd(StateBroken)
	}
	return length, err
}

// handleFrame fails if the caller has violated the protocol.
func (c *Conn) handleFrame(frame http2.Frame) error {
	if reset, isReset := frame.(*http2.RSTStreamFrame); isReset && reset.ErrCode != http2.ErrCodeNo {
		c.endReply(reset.StreamID, false)
	}
	c.mutex.Lock()
	c.waitForOutputSpace()
	started, err := c.applyFrame(frame)
	c.mutex.Unlock()
	if started != nil {
		c.server.running.Add(1)
		started.handler(started)
	}
	return err
}

// applyFrame returns a stream if its handler must start.
func (c *Conn) applyFrame(frame http2.Frame) (started *Stream, err error) {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		c.headers.beginBlock(frame.StreamEnded())
		return c.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		if c.usedWindowBytes += frame.Length; c.usedWindowBytes >= connectionWindowBytes/4 {
			_ = c.framer.WriteWindowUpdate(0, c.usedWindowBytes)
			c.usedWindowBytes = 0
		}
		if stream := c.streams[frame.StreamID]; stream != nil { // A caller learns the end of a call later.
			return stream.receiveData(frame), nil
		}
	case *http2.RSTStreamFrame:
		if stream := c.streams[frame.StreamID]; stream != nil {
			stream.closeStream()
		}
	case *http2.WindowUpdateFrame:
		if stream := c.streams[frame.StreamID]; stream != nil {
			stream.windowChangeBytes += int64(frame.Increment)
			c.scheduleStream(stream)
		} else if frame.StreamID == 0 {
			c.sendWindowBytes += int64(frame.Increment)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			c.identifyPeer(frame)
			return nil, errors.Join(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		c.receivePing(frame)
	case *http2.GoAwayFrame:
		c.hasGoAway = c.hasGoAway || frame.ErrCode == http2.ErrCodeNo
	}
	return nil, nil
}

func (c *Conn) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		if c.headerBlock.Len() == 0 { // The next block must begin with a size that is within the setting.
			c.headerBlock.WriteByte(emptyTableUpdate)
		}
	case http2.SettingInitialWindowSize:
		c.streamWindowBytes = int64(setting.Val)
		for _, stream := range c.streams {
			c.scheduleStream(stream)
		}
	default:
	}
	return setting.Valid()
}

// decodeHeaders opens the stream at the end of its headers.
func (c *Conn) decodeHeaders(streamID uint32, fragment []byte, isLast bool) (started *Stream, err error) {
	if _, err = c.decoder.Write(fragment); err == nil && isLast {
		err = c.decoder.Close()
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("decode the headers of stream %d, of up to %d bytes each: %w", streamID, maxHeaderBytes, err)
	case !c.hasSettings:
		return nil, fmt.Errorf("stream %d precedes the caller's settings", streamID)
	case !isLast:
		return nil, nil
	case streamID%2 == 0 || streamID <= c.lastStreamID:
		return nil, fmt.Errorf("new stream has id %d, expected an odd one above %d", streamID, c.lastStreamID)
	}
	if c.lastStreamID = streamID; streamID > c.acceptedStreamID || len(c.streams) >= maxStreamCount {
		return nil, c.framer.WriteRSTStream(streamID, http2.ErrCodeRefusedStream)
	}
	return c.openStream(streamID), nil
}

// drainConn tells the caller to close the connection after its calls. It accepts those that were sent before the caller knew.
func (c *Conn) drainConn() {
	c.isDraining.Store(true)
	writeGoAway := func() { _ = c.framer.WriteGoAway(c.acceptedStreamID, http2.ErrCodeNo, nil) }
	c.writeFrames(writeGoAway)
	<-c.SendProbe()
	c.writeFrames(func() {
		c.acceptedStreamID = min(c.acceptedStreamID, c.lastStreamID)
		writeGoAway()
	})
}

func (c *Conn) closeConn() {
	c.recordEnd(StateBroken)
	c.endReplies()
	c.mutex.Lock()
	for _, stream := range c.streams {
		stream.closeStream()
	}
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	c.mutex.Unlock()
	c.socket.Close()
}
