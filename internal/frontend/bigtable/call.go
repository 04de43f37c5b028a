package bigtable

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/grpcserver"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// admittedStream is a call with one request, whose memory it reserves.
type admittedStream struct {
	*grpcserver.Stream
	server       *Server
	getDurations func(codes.Code) prometheus.Observer
	startTime    time.Time
	ctx          context.Context
	cancel       func()
	memory       admission.Reservation
}

// Context implements grpc.ServerStream.
func (s *admittedStream) Context() context.Context { return s.ctx }

// listMethods returns the handlers of a service by method name. A unary method is the same on the wire as a stream.
func listMethods(description grpc.ServiceDesc, interceptor grpc.UnaryServerInterceptor) map[string]grpc.StreamHandler {
	handlers := map[string]grpc.StreamHandler{}
	for _, method := range description.Streams {
		handlers[method.StreamName] = method.Handler
	}
	for _, method := range description.Methods {
		handlers[method.MethodName] = func(service any, stream grpc.ServerStream) error {
			ctx, cancel := reserveReplyTime(stream.Context())
			defer cancel()
			response, err := method.Handler(service, ctx, stream.RecvMsg, interceptor)
			if err != nil {
				return err
			}
			return grpcserver.GetStream(ctx).QueueProto(response.(proto.Message))
		}
	}
	return handlers
}

// registerHealthService admits every call, so that an overloaded process is not taken for a dead one.
func (s *Server) registerHealthService() {
	for name, handler := range listMethods(healthpb.Health_ServiceDesc, nil) {
		s.rpcServer.Handlers["/"+healthpb.Health_ServiceDesc.ServiceName+"/"+name] = func(stream *grpcserver.Stream) {
			s.workers.StartTask(func() { stream.Finish(grpcserver.EncodeStatus(convertError(handler(s.health, stream)))) })
		}
	}
}

func (s *Server) registerService(description grpc.ServiceDesc, service any) {
	for name, handler := range listMethods(description, s.interceptUnaryCall) {
		startInline, getDurations := inlineStarters[name], s.selectDurations(name)
		s.rpcServer.Handlers["/"+description.ServiceName+"/"+name] = func(stream *grpcserver.Stream) {
			call, err := s.beginCall(stream, getDurations)
			if err != nil {
				call.finishCall(err)
			} else if startInline == nil || !startInline(call) {
				call.continueCall(func() error { return handler(service, call) })
			}
		}
	}
}

// interceptUnaryCall follows the decoding of the request.
func (s *Server) interceptUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	if _, isData := info.Server.(*dataService); !isData {
		err = checkKnownFields(request.(proto.Message))
	}
	if err == nil && isSentOnce(info.FullMethod) {
		err = s.preventRepetition(ctx)
	}
	if err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

// beginCall does not block. finishCall must follow, also after an error.
func (s *Server) beginCall(stream *grpcserver.Stream, getDurations func(codes.Code) prometheus.Observer) (*admittedStream, error) {
	ctx, cancel := watchRevocation(stream.Context())
	if mayLeaveReplyUnread(ctx) {
		stream.GetConn().StartProbing(ctx)
		stream.GetConn().RecordAuthority(getHeader(ctx, authorityHeader))
	}
	call := &admittedStream{stream, s, getDurations, time.Now(), ctx, cancel, s.budget.Requests.NewReservation()}
	if s.callCount.Add(1) > maxCallCount {
		return call, errTooManyCalls
	}
	return call, nil
}

// continueCall runs the rest of the call on a goroutine that may block.
func (s *admittedStream) continueCall(runCall func() error) {
	s.server.workers.StartTask(func() { s.finishCall(runCall()) })
}

// finishCall does not block.
func (s *admittedStream) finishCall(err error) {
	if s.ctx.Err() != nil && convertError(err).Code() == codes.Unavailable {
		err = cmp.Or(authorizeCluster(s.ctx, pb.Right_RIGHT_NONE), err)
	}
	s.memory.Release()
	s.cancel()
	s.server.callCount.Add(-1)
	result := grpcserver.Success
	if err == nil {
		s.server.successCount.Add(1)
	} else if known, isEncoded := errors.AsType[*encodedError](err); isEncoded {
		result = known.encoded
	} else {
		result = grpcserver.EncodeStatus(convertCallError(s.ctx, err))
	}
	s.getDurations(result.Code).Observe(time.Since(s.startTime).Seconds())
	s.Finish(result)
}
