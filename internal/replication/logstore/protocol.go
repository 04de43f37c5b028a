package logstore

import (
	"context"
	"encoding/binary"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// AppendHeaderBytes is the size of an append frame without its records.
const AppendHeaderBytes = 33

type (
	inspectProcedure = rpc.Procedure[*pb.InspectLogRequest, *pb.InspectLogResponse]
	readProcedure    = rpc.Procedure[*pb.ReadLogRequest, *pb.ReadLogResponse]
)

// PutHeader encodes all of r but its records into the first AppendHeaderBytes
// of frame. The caller keeps the records behind them, and so avoids a copy.
func (r AppendRequest) PutHeader(frame []byte) {
	frame[0] = byte(r.Mode)
	binary.LittleEndian.PutUint64(frame[1:], r.ProcessID)
	binary.LittleEndian.PutUint64(frame[9:], r.Incarnation)
	binary.LittleEndian.PutUint64(frame[17:], r.Position)
	binary.LittleEndian.PutUint64(frame[25:], r.AcknowledgedPosition)
}

func decodeAppendRequest(frame []byte) (AppendRequest, error) {
	if len(frame) < AppendHeaderBytes || AppendMode(frame[0]) > AppendCopy {
		return AppendRequest{}, rpc.Errorf(rpc.CodeInvalid, "append frame of %d bytes has no valid header", len(frame))
	}
	request := AppendRequest{
		Mode:                 AppendMode(frame[0]),
		ProcessID:            binary.LittleEndian.Uint64(frame[1:]),
		Incarnation:          binary.LittleEndian.Uint64(frame[9:]),
		Position:             binary.LittleEndian.Uint64(frame[17:]),
		AcknowledgedPosition: binary.LittleEndian.Uint64(frame[25:]),
		Records:              frame[AppendHeaderBytes:],
	}
	if verifiedBytes := len(verifyRecords(request.Records, request.Incarnation, request.Position)); verifiedBytes < len(request.Records) {
		return AppendRequest{}, rpc.Errorf(rpc.CodeCorrupt, "append to log %d: invalid record at position %d",
			request.Incarnation, request.Position+uint64(verifiedBytes))
	}
	return request, nil
}

// SendAppend sends a frame that PutHeader completed. It behaves like rpc.Client.Send.
func SendAppend(client *rpc.Client, frame []byte, onReply func(payload []byte, err error)) {
	client.Send(rpc.MethodAppendLog, frame, onReply)
}

// CallAppend returns when the store behind client has synced request.Records.
func CallAppend(ctx context.Context, client *rpc.Client, request AppendRequest) error {
	frame := append(bytesutil.AcquireBuffer(AppendHeaderBytes + len(request.Records))[:AppendHeaderBytes], request.Records...)
	defer bytesutil.ReleaseBuffer(frame)
	request.PutHeader(frame)
	_, err := client.Call(ctx, rpc.MethodAppendLog, frame)
	return err
}

// InspectLog returns what the store behind client holds of a log.
func InspectLog(ctx context.Context, client *rpc.Client, request *pb.InspectLogRequest) (Inventory, error) {
	response, err := inspectProcedure{Method: rpc.MethodInspectLog}.Call(ctx, client, request)
	if err != nil {
		return Inventory{}, err
	}
	return Inventory{
		ProcessID: response.ProcessId, Synced: decodeRanges(response.SyncedRanges), Intact: decodeRanges(response.IntactRanges),
		AcknowledgedPosition: response.AcknowledgedPosition, Disk: DiskIdentity{response.DiskId, response.DiskCreationRevision},
		UnverifiedEndPosition: response.UnverifiedEndPosition,
	}, nil
}

// ReadLog reads a non-empty prefix of a range from the store behind client.
func ReadLog(ctx context.Context, client *rpc.Client, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	return readProcedure{Method: rpc.MethodReadLog}.Call(ctx, client, request)
}

// ReadLogPooled is ReadLog whose records the caller passes to bytesutil.ReleaseBuffer.
func ReadLogPooled(ctx context.Context, client *rpc.Client, request *pb.ReadLogRequest) (response *pb.ReadLogResponse, err error) {
	err = readProcedure{Method: rpc.MethodReadLog, BorrowedField: "records"}.CallBorrowing(ctx, client, request, func(borrowed *pb.ReadLogResponse) {
		response, borrowed.Records = borrowed, bytesutil.Append(bytesutil.AcquireBuffer(len(borrowed.Records)), borrowed.Records)
	})
	return response, err
}

// Register serves the store on a peer port.
func (s *Store) Register(server *rpc.Server) {
	server.Handle(rpc.MethodAppendLog, s.handleAppend)
	inspectProcedure{Method: rpc.MethodInspectLog}.Handle(server, s.handleInspect)
	readProcedure{Method: rpc.MethodReadLog, Recycle: func(request *pb.ReadLogRequest, response *pb.ReadLogResponse) {
		if request.Filter == nil {
			bytesutil.ReleaseBuffer(response.Records)
		}
	}}.Handle(server, s.handleRead)
}

func (s *Store) handleAppend(call *rpc.Call) {
	request, err := decodeAppendRequest(call.Payload)
	if err != nil {
		call.ReplyError(err)
		return
	}
	responder := call.Detach()
	err = s.Append(request, func(err error) {
		if err != nil {
			responder.ReplyError(err)
		} else {
			responder.Reply(nil)
		}
	})
	if err != nil {
		responder.ReplyError(err)
	}
}

func (s *Store) handleInspect(ctx context.Context, request *pb.InspectLogRequest) (*pb.InspectLogResponse, error) {
	if request.ServerId != s.config.ServerID {
		return nil, rpc.Errorf(rpc.CodeWrongServer, "inspect log %d: serverID=%d, expected %d",
			request.Incarnation, request.ServerId, s.config.ServerID)
	}
	if request.Seal && s.config.SealLease != nil {
		if err := s.config.SealLease(ctx, request.Incarnation, request.HasSurrendered); err != nil {
			return nil, err
		}
	}
	inventory := s.inspectLog(request.Incarnation, request.Seal)
	return &pb.InspectLogResponse{
		ProcessId:             inventory.ProcessID,
		SyncedRanges:          encodeRanges(inventory.Synced),
		IntactRanges:          encodeRanges(inventory.Intact),
		AcknowledgedPosition:  inventory.AcknowledgedPosition,
		DiskId:                inventory.Disk.ID,
		DiskCreationRevision:  inventory.Disk.CreationRevision,
		UnverifiedEndPosition: inventory.UnverifiedEndPosition,
	}, nil
}

func (s *Store) handleRead(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	span := Range{request.StartPosition, request.EndPosition}
	if span.Start >= span.End {
		return nil, rpc.Errorf(rpc.CodeInvalid, "read log %d: range [%d, %d) is empty", request.Incarnation, span.Start, span.End)
	}
	if request.Filter != nil {
		return s.chunks.SelectRecords(ctx, request, func() ([]byte, error) { return s.readChunk(request.Incarnation, span) })
	}
	isGroupRead := len(request.GroupFilters) > 0
	if isGroupRead { // A group reads each chunk once, so the cache would only turn its buffer into garbage.
		s.chunks.loadSlots <- struct{}{}
		defer func() { <-s.chunks.loadSlots }()
	}
	records, err := s.readChunkInto(bytesutil.AcquireBuffer(s.getChunkCapacity(span)), request.Incarnation, span)
	response := &pb.ReadLogResponse{Records: records, NextPosition: span.Start + uint64(len(records))}
	if isGroupRead {
		response.Records = FilterRecords(records, request.GroupFilters...)
	}
	return response, err
}
