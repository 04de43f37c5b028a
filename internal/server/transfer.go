package server

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// maxTransferCount bounds the memory of transfers, which hold about 3 MiB each.
	maxTransferCount     = 16
	maxTransferStepBytes = 224 << 10
	transferIDBytes      = 8
	// transferStepTimeout ends a transfer whose client or bucket has stalled.
	transferStepTimeout = time.Minute
)

// transferService copies the files of backups. A transfer advances by one step for each
// call of its client, which so limits its rate and sees its progress.
type transferService struct {
	server       *Server
	runningCount atomic.Int32
	// The scope of a transfer is the context of the connection that was authorized to begin it.
	// The request of a later step is its data.
	transfers sessionTable[[]byte]
}

// transfer runs on the goroutine of its first call, and ends with that call's connection.
type transfer struct {
	session[[]byte]
	service *transferService
	owner   *incarnation
	ctx     context.Context
	id      uint64
	// bucket is nil if the objects pass through the client.
	bucket       *objectstore.Bucket
	watchdog     *time.Timer
	encodedReply []byte
}

func (s *Server) serveTransfers(port *rpc.Server) {
	service := &transferService{server: s}
	port.Handle(rpc.MethodBeginTransfer, func(call *rpc.Call) { s.enqueueCall(call, service.serveTransfer) })
	port.Handle(rpc.MethodContinueTransfer, func(call *rpc.Call) { enqueueStep(s, call, service.serveStep) })
}

func (s *transferService) serveTransfer(from caller, payload []byte, responder rpc.Responder) {
	t := &transfer{service: s, owner: s.server.current.Load(), id: rand.Uint64() | 1}
	t.current = &step[[]byte]{responder: responder}
	reply, err := s.runTransfer(from, payload, t)
	if t.current == nil {
		return
	}
	if err == nil {
		err = t.sendMessage(reply)
	}
	if err != nil {
		t.current.responder.ReplyError(err)
	}
}

func (s *transferService) runTransfer(from caller, payload []byte, t *transfer) (*pb.TransferReply, error) {
	runningCount := s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	if runningCount > maxTransferCount {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "the server has %d transfers in progress", maxTransferCount)
	}
	defer s.server.beginBurst()()
	request := &pb.TransferRequest{}
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "decode the transfer request: %w", err)
	}
	ctx, cancel := syncutil.LinkContexts(from.ctx, t.owner.ctx)
	defer cancel()
	t.ctx, t.watchdog = ctx, time.AfterFunc(transferStepTimeout, cancel)
	defer t.watchdog.Stop()
	defer s.transfers.openSession(sessionKey{from.ctx, t.id}, &t.session)()
	return t.executeRequest(request)
}

func (s *transferService) serveStep(from caller, payload []byte, next *step[[]byte]) {
	if len(payload) < transferIDBytes {
		next.responder.ReplyError(rpc.Errorf(rpc.CodeInvalid, "transfer step has %d bytes, expected at least %d", len(payload), transferIDBytes))
		return
	}
	next.request = payload[transferIDBytes:]
	if !s.transfers.deliverStep(sessionKey{from.ctx, binary.BigEndian.Uint64(payload)}, next) {
		next.responder.ReplyError(rpc.Errorf(rpc.CodeUnavailable, "the transfer has ended"))
	}
}

func (t *transfer) sendMessage(reply *pb.TransferReply) (err error) {
	t.encodedReply, err = (proto.MarshalOptions{}).MarshalAppend(t.encodedReply[:0], reply)
	if err == nil {
		t.sendReply(t.encodedReply)
	}
	return err
}

func (t *transfer) paceBytes(byteCount int) error {
	return t.owner.server.background.AcquireBytes(t.ctx, background.ClassBulk, byteCount)
}

// awaitStep announces a step of byteCount with data, and returns the data of the next call.
func (t *transfer) awaitStep(byteCount int, data []byte) ([]byte, error) {
	if err := t.paceBytes(byteCount); err != nil {
		return nil, err
	}
	if err := t.sendMessage(&pb.TransferReply{TransferId: t.id, StepBytes: uint32(byteCount), Data: data}); err != nil {
		return nil, err
	}
	select {
	case t.current = <-t.steps:
		t.watchdog.Reset(transferStepTimeout)
		return t.current.request, nil
	case <-t.ctx.Done():
		return nil, t.ctx.Err()
	}
}

// stepReader reads up to unannouncedBytes from source, or from the client if that is nil.
type stepReader struct {
	transfer         *transfer
	source           io.Reader
	unannouncedBytes int64
	// unreadBytes remain of the current step. They are in data if the client sent them.
	unreadBytes int
	data        []byte
}

func (r *stepReader) Read(buffer []byte) (byteCount int, err error) {
	if r.unreadBytes == 0 {
		if r.unannouncedBytes <= 0 {
			return 0, io.EOF
		}
		r.unreadBytes = int(min(r.unannouncedBytes, maxTransferStepBytes))
		r.unannouncedBytes -= int64(r.unreadBytes)
		r.data, err = r.transfer.awaitStep(r.unreadBytes, nil)
		if err != nil {
			return 0, err
		}
	}
	switch {
	case r.source != nil:
		byteCount, err = r.source.Read(buffer[:min(len(buffer), r.unreadBytes)])
	case len(r.data) != r.unreadBytes:
		err = rpc.Errorf(rpc.CodeInvalid, "transfer step has %d bytes of data, expected %d", len(r.data), r.unreadBytes)
	default:
		byteCount = copy(buffer, r.data)
		r.data = r.data[byteCount:]
	}
	r.unreadBytes -= byteCount
	return byteCount, err
}
