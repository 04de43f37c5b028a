package bigtable

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/grpcserver"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
)

const (
	// maxCallCount bounds the calls in progress. Further ones are refused.
	maxCallCount = 10_000
	// defaultBudgetBytes is the default of Config.Budget.
	defaultBudgetBytes = 256 << 20
	// healthBudgetBytes is for the requests of the health service, which must not wait for other calls.
	healthBudgetBytes = 4 << 20
	// drainTimeout is how long Close lets calls run, and replyTimeout how long it
	// then lets them report their failure.
	drainTimeout, replyTimeout = 5 * time.Second, time.Second

	userAgentHeader, encodingHeader = "user-agent", "grpc-encoding"
)

// Config configures a Server.
type Config struct {
	// StateDirectory holds the pending writes. The next process must get the same one.
	StateDirectory string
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
	pendingWrites *pending.Tracker
	cluster       *client.Client
	delegates     delegatedClients
	granularities granularityCache
	logger        *slog.Logger
	rpcServer     *grpcserver.Server
	serving       sync.WaitGroup
	health        *health.Server
	budget        *admission.Budget
	// callCount is the number of calls in progress.
	callCount     atomic.Int64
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
	cluster, err := client.Open(config.Client)
	if err != nil {
		return nil, err
	}
	pendingWrites, err := pending.Open(config.StateDirectory)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the state directory: %w", err), cluster.Close())
	}
	s := &Server{pendingWrites: pendingWrites, cluster: cluster, logger: config.Logger, health: health.NewServer()}
	s.budget = cmp.Or(config.Budget, admission.NewBudget(defaultBudgetBytes))
	s.registerMetrics()
	s.delegates.config, s.delegates.byName = config.Client, map[string]*client.Client{}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	s.rpcServer = &grpcserver.Server{
		Listener: listener, Credentials: security, Handlers: map[string]grpcserver.Handler{},
		HeaderNames: []string{userAgentHeader, encodingHeader, attemptHeader},
	}
	s.registerService(&bigtablepb.Bigtable_ServiceDesc, &dataService{Server: s}, s.admitCall)
	s.registerService(&adminpb.BigtableTableAdmin_ServiceDesc, &adminService{Server: s}, s.admitCall)
	s.registerService(&adminpb.BigtableInstanceAdmin_ServiceDesc, &instanceService{}, s.admitCall)
	healthBudget := (&admission.Process{MemoryBytes: admission.BaseBytes}).NewBudget(healthBudgetBytes) // It permits only small requests.
	s.registerService(&healthpb.Health_ServiceDesc, s.health, func(m *method, stream *grpcserver.Stream) *status.Status {
		return m.runCall(stream, healthBudget)
	})
	s.serving.Go(func() {
		if err := s.rpcServer.Serve(); err != nil {
			s.logger.Error("Bigtable port stopped accepting connections", "error", err)
		}
	})
	return s, nil
}

// Close refuses new calls and finishes those in progress. A call that outlasts
// drainTimeout still gets its own status: after a broken connection the caller
// would repeat a write that may have applied.
func (s *Server) Close() {
	s.health.Shutdown()
	failCalls := time.AfterFunc(drainTimeout, s.closeClients)
	defer failCalls.Stop()
	s.rpcServer.Shutdown(drainTimeout + replyTimeout)
	s.closeClients()
	s.serving.Wait()
	if err := s.pendingWrites.Close(); err != nil {
		s.logger.Error("closing the file of pending writes failed", "error", err)
	}
}

func (s *Server) closeClients() {
	s.cluster.Close()
	s.delegates.closeClients()
}

// method is a gRPC method with the service that implements it.
type method struct {
	name    string
	service any
	handler grpc.StreamHandler
}

func (m *method) runCall(stream *grpcserver.Stream, budget *admission.Budget) *status.Status {
	admitted := &admittedStream{stream: stream, memory: budget.Requests.NewReservation()}
	defer admitted.memory.Release()
	return convertError(m.handler(m.service, admitted))
}

func (s *Server) registerService(description *grpc.ServiceDesc, service any, runCall func(*method, *grpcserver.Stream) *status.Status) {
	registerMethod := func(name string, handler grpc.StreamHandler) {
		registered := &method{name, service, handler}
		s.rpcServer.Handlers["/"+description.ServiceName+"/"+name] = func(stream *grpcserver.Stream) *status.Status { return runCall(registered, stream) }
	}
	for _, streaming := range description.Streams {
		registerMethod(streaming.StreamName, streaming.Handler)
	}
	for _, unary := range description.Methods {
		registerMethod(unary.MethodName, convertUnaryHandler(unary.Handler))
	}
}

func convertUnaryHandler(handler grpc.MethodHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		ctx, cancel := reserveReplyTime(stream.Context())
		defer cancel()
		response, err := handler(service, ctx, stream.RecvMsg, nil)
		if err != nil {
			return err
		}
		return queueResponse(grpcserver.GetStream(ctx), response)
	}
}

func (s *Server) admitCall(m *method, stream *grpcserver.Stream) (result *status.Status) {
	startTime := time.Now()
	defer s.callCount.Add(-1)
	if s.callCount.Add(1) > maxCallCount {
		result = status.Newf(codes.Unavailable, "server is overloaded: %d calls are in progress", maxCallCount)
	} else {
		result = m.runCall(stream, s.budget)
	}
	s.callDurations.WithLabelValues(m.name, result.Code().String()).Observe(time.Since(startTime).Seconds())
	return result
}
