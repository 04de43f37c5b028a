package bigtable

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// Fixed flow control windows spare the pings that would estimate them. That of a
	// stream bounds what a call buffers while it waits for memory.
	streamWindowBytes, connectionWindowBytes = 64 << 10, 8 << 20
	// defaultBudgetBytes is the default of Config.Budget.
	defaultBudgetBytes = 256 << 20
	// minPingInterval admits the keepalive pings of the official clients.
	minPingInterval = 5 * time.Second
	// drainTimeout is how long Close lets calls run, and replyTimeout how long it
	// then lets them report their failure.
	drainTimeout, replyTimeout = 5 * time.Second, time.Second
)

// StateLifetime says which callers cannot outlast Config.StateDirectory. The others need cookies to write.
type StateLifetime int

// The lifetimes.
const (
	StateOutlivesAllCallers StateLifetime = iota
	StateOutlivesLoopbackCallers
	StateOutlivesNoCaller
)

// Config configures a Server.
type Config struct {
	// StateDirectory holds the pending writes. The next process must get the same one.
	StateDirectory string
	StateLifetime  StateLifetime
	// ExclusiveAddresses are the HOST:PORT addresses that reach only this gateway, without an HTTP/2 proxy, besides that of a loopback listener.
	ExclusiveAddresses []string
	// HasSingleProxy says that no call passes more than one HTTP/2 proxy.
	HasSingleProxy bool
	// Client configures the native client, which needs a node's rights if TLS is set.
	Client client.Config
	// TLS secures the port. Nil selects plaintext.
	TLS *tls.Config
	// Budget bounds the memory of the calls.
	Budget *admission.Budget
	Logger *slog.Logger
}

// Server is a gateway.
type Server struct {
	pendingWrites      *pending.Tracker
	stateLifetime      StateLifetime
	exclusiveAddresses []string
	hasSingleProxy     bool
	stopFollowing      context.CancelFunc
	delegates          delegatedClients
	granularities      granularityCache
	identities         identityCache
	familyHistories    familyHistories
	logger             *slog.Logger
	rpcServer          *grpc.Server
	serving            sync.WaitGroup
	health             *health.Server
	budget             *admission.Budget
	bulkLimiter        processors.Limiter
	// writeTimes maps a writerKey to the time.Time of its last applied write with a cookie.
	writeTimes sync.Map
	overloadControl
	registry      *prometheus.Registry
	callDurations *prometheus.HistogramVec
}

// The services answer each method that they do not define with
// codes.Unimplemented and its name.
type (
	dataService struct {
		bigtablepb.UnimplementedBigtableServer
		*Server
	}
	adminService struct {
		adminpb.UnimplementedBigtableTableAdminServer
		*Server
	}
	instanceService struct {
		adminpb.UnimplementedBigtableInstanceAdminServer
	}
)

// Start serves on listener until Close, which also closes listener.
func Start(listener net.Listener, config Config) (*Server, error) {
	s := &Server{logger: config.Logger, health: health.NewServer(), delegates: delegatedClients{config: config.Client}}
	s.stateLifetime, s.exclusiveAddresses, s.hasSingleProxy = config.StateLifetime, config.ExclusiveAddresses, config.HasSingleProxy
	certificate := s.delegates.loadCertificate()
	err := s.delegates.replaceClients()
	if err != nil {
		return nil, err
	}
	s.pendingWrites, err = pending.Open(config.StateDirectory)
	if err != nil {
		s.delegates.closeClients()
		return nil, fmt.Errorf("open the state directory: %w", err)
	}
	s.budget = cmp.Or(config.Budget, admission.NewBudget(defaultBudgetBytes))
	s.registerMetrics()
	ctx, cancel := context.WithCancel(context.Background())
	s.stopFollowing = cancel
	s.serving.Go(func() { s.delegates.followCertificate(ctx, certificate) })
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	s.rpcServer = grpc.NewServer(append(s.listTransportOptions(), grpc.Creds(pingconn.WrapCredentials(security, s.checkCall)))...)
	s.registerService(bigtablepb.Bigtable_ServiceDesc, &dataService{Server: s})
	s.registerService(adminpb.BigtableTableAdmin_ServiceDesc, &adminService{Server: s})
	s.registerService(adminpb.BigtableInstanceAdmin_ServiceDesc, &instanceService{})
	healthpb.RegisterHealthServer(s.rpcServer, s.health)
	s.serving.Go(func() {
		if err := s.rpcServer.Serve(listener); err != nil {
			s.logger.Error("Bigtable port stopped accepting connections", "error", err)
		}
	})
	return s, nil
}

func (s *Server) listTransportOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxSmallRequestBytes), // It applies only to the health service.
		grpc.ForceServerCodecV2(passthroughCodec{encoding.GetCodecV2("proto")}),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			if info.FullMethodName == bigtablepb.Bigtable_ReadChangeStream_FullMethodName {
				ctx = context.WithValue(ctx, callTimeKey{}, time.Now())
			}
			// The Node client takes a stream that is reset with CANCEL for one that has all its rows.
			if hasUserAgent(ctx, nodeUserAgent) {
				pingconn.GetConn(ctx).AvoidCancelCode()
			}
			if mayLeaveReplyUnread(ctx) {
				pingconn.GetConn(ctx).StartProbing(ctx)
				pingconn.GetConn(ctx).RecordAuthority(getHeader(ctx, authorityHeader))
			}
			return ctx, nil
		}),
		// A worker keeps its stack, which a new goroutine would grow on each call.
		grpc.NumStreamWorkers(uint32(8 * runtime.GOMAXPROCS(0))),
	}
}

// Close refuses new calls and finishes those in progress. A call that outlasts
// drainTimeout still gets its own status: after a broken connection the caller
// would repeat a write that may have applied.
func (s *Server) Close() {
	s.health.Shutdown()
	failCalls := time.AfterFunc(drainTimeout, s.closeClients)
	defer failCalls.Stop()
	disconnect := time.AfterFunc(drainTimeout+replyTimeout, s.rpcServer.Stop)
	defer disconnect.Stop()
	s.rpcServer.GracefulStop()
	s.closeClients()
	s.serving.Wait()
	if err := s.pendingWrites.Close(); err != nil {
		s.logger.Error("closing the file of pending writes failed", "error", err)
	}
}

func (s *Server) closeClients() {
	s.stopFollowing()
	s.delegates.closeClients()
}

// registerService runs each method through admitCall. Unary methods become streams,
// which are the same on the wire, so that gRPC does not read their requests.
func (s *Server) registerService(description grpc.ServiceDesc, service any) {
	streams := slices.Clone(description.Streams)
	for _, method := range description.Methods {
		streams = append(streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: s.convertUnaryHandler(method.Handler)})
	}
	for index, method := range streams {
		streams[index].Handler = func(service any, stream grpc.ServerStream) error {
			growStack(false)
			defer pingconn.EndCall(stream.Context())
			startTime := time.Now()
			result := convertCallError(stream.Context(), s.admitCall(method.Handler, service, stream))
			s.callDurations.WithLabelValues(method.StreamName, result.Code().String()).Observe(time.Since(startTime).Seconds())
			return result.Err()
		}
	}
	description.Methods, description.Streams = nil, streams
	s.rpcServer.RegisterService(&description, service)
}

// growStack gives a new goroutine the stack of a get at once. Growing in steps, with more frames to
// adjust, took an eighth of an overloaded gateway's time. Without shouldClear, the frame costs nothing else.
//
//go:noinline
func growStack(shouldClear bool) {
	if shouldClear {
		runtime.KeepAlive(new([callOverheadBytes]byte))
	}
}

func (s *Server) convertUnaryHandler(handler grpc.MethodHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		ctx, cancel := reserveReplyTime(stream.Context())
		defer cancel()
		response, err := handler(service, ctx, stream.RecvMsg, s.interceptUnaryCall)
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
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

func (s *Server) admitCall(handler grpc.StreamHandler, service any, stream grpc.ServerStream) error {
	callCount := s.callCount.Add(1)
	defer s.callCount.Add(-1)
	if callCount > maxCallCount {
		return errTooManyCalls
	}
	ctx, cancel := watchRevocation(stream.Context())
	defer cancel()
	admitted := &admittedStream{stream, ctx, s.budget.Requests.NewReservation(), &s.bulkLimiter}
	defer admitted.memory.Release()
	err := handler(service, admitted)
	if err == nil || status.Code(err) == codes.ResourceExhausted || rpc.IsShed(err) {
		s.turnoverCount.Add(1)
	}
	if ctx.Err() != nil && convertError(err).Code() == codes.Unavailable {
		return cmp.Or(authorizeCluster(ctx, pb.Right_RIGHT_NONE), err)
	}
	return err
}
