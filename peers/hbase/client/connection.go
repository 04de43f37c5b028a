package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

const (
	// preamble selects protocol version 0 without authentication.
	preamble = "HBas\x00\x50"
	// rpcTimeout is hbase.rpc.timeout.
	rpcTimeout = 5 * time.Second
	// readTimeout is hbase.rpc.read.timeout, which ends a read of a silent server.
	readTimeout = time.Second
)

// remoteError is an exception that a server returned.
type remoteError struct {
	*pb.Exception
}

func (e remoteError) Error() string {
	firstLine, _, _ := bytes.Cut(e.GetStackTrace(), []byte("\n"))
	return fmt.Sprintf("%s: %s", e.GetClassName(), firstLine)
}

func joinHostPort(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// call is one RPC. Cells travel in a cell block after the messages.
type call struct {
	method            string
	priority          uint32
	request, response proto.Message
	requestCells      []byte
	responseCells     cellBlock
}

func (c *call) getTimeout() time.Duration {
	if len(c.requestCells) == 0 {
		return readTimeout
	}
	return rpcTimeout
}

// reply is a response frame after its header, or an error.
type reply struct {
	body []byte
	err  error
}

// connection multiplexes calls over one socket.
type connection struct {
	socket net.Conn

	mutex      sync.Mutex
	lastCallID uint32
	pending    map[uint32]chan reply
	// failure is set once the socket is unusable.
	failure error
}

func dialService(ctx context.Context, address, service string) (*connection, error) {
	// A server returns a get's cells in a cell block only to a client that states its version.
	empty := new("")
	header, err := proto.Marshal(&pb.ConnectionHeader{
		User:           &pb.ConnectionHeader_User{Name: new("bench")},
		Service:        &service,
		CellBlockCodec: new("org.apache.hadoop.hbase.codec.KeyValueCodec"),
		Version:        &pb.ConnectionHeader_Version{Version: new("2.6.4"), Url: empty, Revision: empty, User: empty, Date: empty, Checksum: empty},
	})
	if err != nil {
		return nil, err
	}
	socket, err := (&net.Dialer{Timeout: rpcTimeout}).DialContext(ctx, "tcp4", address)
	if err != nil {
		return nil, err
	}
	if _, err := socket.Write(append(binary.BigEndian.AppendUint32([]byte(preamble), uint32(len(header))), header...)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	c := &connection{socket: socket, pending: map[uint32]chan reply{}}
	go func() { c.failCalls(c.receiveReplies()) }()
	return c, nil
}

func (c *connection) hasFailed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failure != nil
}

// failCalls closes the socket, and fails the pending and all later calls.
func (c *connection) failCalls(err error) {
	c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure = fmt.Errorf("connection to %s: %w", c.socket.RemoteAddr(), err)
	for _, replies := range c.pending {
		replies <- reply{err: c.failure}
	}
	clear(c.pending)
}

func (c *connection) addCall() (uint32, chan reply, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return 0, nil, c.failure
	}
	c.lastCallID++
	replies := make(chan reply, 1)
	c.pending[c.lastCallID] = replies
	return c.lastCallID, replies, nil
}

// removeCall returns nil if the call is not pending.
func (c *connection) removeCall(callID uint32) chan reply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := c.pending[callID]
	delete(c.pending, callID)
	return replies
}

func (c *connection) receiveReplies() error {
	reader := bufio.NewReader(c.socket)
	var length [4]byte
	for {
		if _, err := io.ReadFull(reader, length[:]); err != nil {
			return err
		}
		frame := make([]byte, binary.BigEndian.Uint32(length[:]))
		if _, err := io.ReadFull(reader, frame); err != nil {
			return err
		}
		var header pb.ResponseHeader
		body, err := consumeMessage(frame, &header)
		if err != nil {
			return err
		}
		if header.Exception != nil {
			err = remoteError{header.Exception}
		}
		if replies := c.removeCall(header.GetCallId()); replies != nil {
			replies <- reply{body, err}
		}
	}
}

// invokeCall sends the request and fills in the response.
func (c *connection) invokeCall(ctx context.Context, call *call) error {
	callID, replies, err := c.addCall()
	if err != nil {
		return err
	}
	defer c.removeCall(callID)
	frame, err := encodeFrame(callID, call)
	if err != nil {
		return err
	}
	if err := c.writeFrame(frame); err != nil {
		c.failCalls(err)
	}
	timer := time.NewTimer(call.getTimeout())
	defer timer.Stop()
	select {
	case reply := <-replies:
		if reply.err != nil {
			return reply.err
		}
		call.responseCells, err = consumeMessage(reply.body, call.response)
		return err
	case <-timer.C:
		return fmt.Errorf("%s: no response within %v", call.method, call.getTimeout())
	case <-ctx.Done():
		return ctx.Err()
	}
}

// writeFrame needs no lock: a socket serializes whole writes.
func (c *connection) writeFrame(frame []byte) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(rpcTimeout)); err != nil {
		return err
	}
	_, err := c.socket.Write(frame)
	return err
}

func encodeFrame(callID uint32, call *call) (frame []byte, err error) {
	header := &pb.RequestHeader{
		CallId: &callID, Method: &call.method, HasRequest: new(true), Priority: &call.priority,
		TimeoutMilliseconds: new(uint32(call.getTimeout().Milliseconds())),
	}
	if len(call.requestCells) > 0 {
		header.CellBlock = &pb.CellBlockMeta{Length: new(uint32(len(call.requestCells)))}
	}
	const lengthBytes, typicalMessageBytes = 4, 256
	frame = slices.Grow(frame, typicalMessageBytes+len(call.requestCells))[:lengthBytes]
	for _, message := range []proto.Message{header, call.request} {
		frame = protowire.AppendVarint(frame, uint64(proto.Size(message)))
		frame, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(frame, message)
		if err != nil {
			return nil, err
		}
	}
	frame = append(frame, call.requestCells...)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	return frame, nil
}

// consumeMessage decodes a length-delimited message and returns what follows it.
func consumeMessage(data []byte, message proto.Message) ([]byte, error) {
	encoded, length := protowire.ConsumeBytes(data)
	if length < 0 {
		return nil, fmt.Errorf("decode %T: %w", message, protowire.ParseError(length))
	}
	return data[length:], proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}
