package grpcserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"
)

const (
	// These are the defaults of HTTP/2.
	defaultWindowBytes, maxFrameBytes, headerTableBytes = 1<<16 - 1, 16 << 10, 4 << 10
	// connectionWindowBytes is restored as data arrives, so that no stream blocks another.
	connectionWindowBytes = 8 << 20
	// A header above maxHeaderBytes ends the connection. Clients copy table names into headers unchecked.
	maxHeaderBytes = 1 << 20
	// maxStreamCount bounds the streams of a connection, also those without a running handler.
	maxStreamCount   = 20_000
	handshakeTimeout = 20 * time.Second
)

// Conn is the server's end of an HTTP/2 connection.
type Conn struct {
	server *Server
	// secured is socket after the handshake of the credentials.
	socket, secured net.Conn
	raw             *rawSocket
	framer          *http2.Framer

	// These belong to the goroutine that reads.
	input       *bufio.Reader
	peerContext context.Context
	decoder     *hpack.Decoder
	headers     requestHeaders
	// usedWindowBytes is the part of connectionWindowBytes that is not restored yet.
	usedWindowBytes uint32

	// mutex guards the fields below, the writing half of framer, and the streams.
	mutex sync.Mutex
	outputState
	pingState
	streams      map[uint32]*Stream
	lastStreamID uint32
	isDraining   bool
	closeTime    atomic.Pointer[time.Time]
}

func newConn(server *Server, socket net.Conn) *Conn {
	c := &Conn{server: server, socket: socket, input: bufio.NewReaderSize(nil, maxFrameBytes), streams: map[uint32]*Stream{}}
	c.framer = http2.NewFramer(&c.output, c.input)
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.framer.SetReuseFrames()
	c.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) { c.headers.addField(field, server.HeaderNames) })
	c.decoder.SetMaxStringLength(maxHeaderBytes)
	c.encoder, c.outputTaken.L = hpack.NewEncoder(&c.headerBlock), &c.mutex
	c.sendWindowBytes, c.streamWindowBytes, c.isWriting = defaultWindowBytes, defaultWindowBytes, true
	// No write to output can fail.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount})
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	return c
}

// GetCloseTime returns nil while the connection is open.
func (c *Conn) GetCloseTime() *time.Time { return c.closeTime.Load() }

func (c *Conn) serveFrames() {
	defer c.closeConn()
	err := c.runHandshake()
	for err == nil {
		var frame http2.Frame
		if frame, err = c.framer.ReadFrame(); err == nil {
			err = c.handleFrame(frame)
		}
		c.flushOutput()
	}
}

func (c *Conn) runHandshake() error {
	deadlineErr := c.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	secured, info, err := c.server.Credentials.ServerHandshake(c.socket)
	if err != nil || deadlineErr != nil {
		return errors.Join(err, deadlineErr)
	}
	c.secured, c.raw = secured, newRawSocket(secured)
	c.input.Reset(secured)
	if c.raw != nil {
		c.input.Reset(c.raw)
	}
	c.peerContext = peer.NewContext(context.Background(), &peer.Peer{Addr: secured.RemoteAddr(), AuthInfo: info})
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.input, preface); err != nil {
		return err
	}
	if !bytes.Equal(preface, []byte(http2.ClientPreface)) {
		return fmt.Errorf("connection starts with %q, expected the preface of HTTP/2", preface)
	}
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	c.writeBatches(c.takeOutput()) // Until now, frames were only queued.
	return nil
}

// handleFrame fails if the caller has violated the protocol.
func (c *Conn) handleFrame(frame http2.Frame) error {
	c.mutex.Lock()
	c.waitForOutputSpace()
	started, err := c.applyFrame(frame)
	if err != nil {
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeProtocol, []byte(err.Error()))
	}
	c.mutex.Unlock()
	if started != nil {
		c.server.startHandler(started)
	}
	return err
}

// applyFrame returns a stream if its handler must start.
func (c *Conn) applyFrame(frame http2.Frame) (started *Stream, err error) {
	stream := c.streams[frame.Header().StreamID] // It is nil after the end of a call, which the caller learns later.
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		c.headers = requestHeaders{isRequestEnded: frame.StreamEnded()}
		return c.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.decodeHeaders(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		if c.usedWindowBytes += frame.Length; c.usedWindowBytes >= connectionWindowBytes/4 {
			_ = c.framer.WriteWindowUpdate(0, c.usedWindowBytes)
			c.usedWindowBytes = 0
		}
		if stream != nil {
			return stream.receiveData(frame), nil
		}
	case *http2.RSTStreamFrame:
		if stream != nil {
			stream.closeStream()
		}
	case *http2.WindowUpdateFrame:
		if stream != nil {
			stream.windowChangeBytes += int64(frame.Increment)
			c.scheduleStream(stream)
		} else if frame.StreamID == 0 {
			c.sendWindowBytes += int64(frame.Increment)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return nil, errors.Join(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		c.receivePing(frame)
	}
	return nil, nil
}

func (c *Conn) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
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
	case !isLast:
		return nil, nil
	case streamID%2 == 0 || streamID <= c.lastStreamID:
		return nil, fmt.Errorf("new stream has id %d, expected an odd one above %d", streamID, c.lastStreamID)
	case c.isDraining || len(c.streams) >= maxStreamCount || c.GetCloseTime() != nil:
		return nil, c.framer.WriteRSTStream(streamID, http2.ErrCodeRefusedStream)
	}
	c.lastStreamID = streamID
	return c.openStream(streamID), nil
}

// refuseNewStreams tells the caller to close the connection after its calls.
func (c *Conn) refuseNewStreams() {
	c.mutex.Lock()
	c.isDraining = true
	_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	c.mutex.Unlock()
	c.flushOutput()
}

func (c *Conn) closeConn() {
	c.mutex.Lock()
	c.closeTime.CompareAndSwap(nil, new(time.Now()))
	for _, stream := range c.streams {
		stream.closeStream()
	}
	c.outputTaken.Broadcast()
	c.mutex.Unlock()
	c.socket.Close()
}
