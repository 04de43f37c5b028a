package bigtable

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxCallCount bounds the calls in progress. Further ones are refused.
	maxCallCount = 10_000
	// Fixed flow control windows spare the pings that would estimate them.
	streamWindowBytes, connectionWindowBytes = 1 << 20, 8 << 20
	// minPingInterval admits the keepalive pings of the official clients.
	minPingInterval = 5 * time.Second
	// drainTimeout is how long Close lets calls run, and replyTimeout how long it
	// then lets them report their failure.
	drainTimeout, replyTimeout = 5 * time.Second, time.Second
)

// Node is the region server in whose process the API runs.
type Node interface {
	GetCatalog() *catalog.Snapshot
	// CheckHealth fails when the node is cut off, so that its catalog may be old.
	CheckHealth() error
}

// Config configures a Server.
type Config struct {
	// Node is nil in a gateway.
	Node Node
	// Client configures the native client, which needs a node's rights if TLS is set.
	Client client.Config
	// TLS secures the port. Nil selects plaintext.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server is the Bigtable port of a gateway or of a region server.
type Server struct {
	node          Node
	cluster       *client.Client
	delegates     delegatedClients
	granularities granularityCache
	logger        *slog.Logger
	rpcServer     *grpc.Server
	serving       sync.WaitGroup
	// callCount and batchBytes are of the calls in progress.
	callCount, batchBytes atomic.Int64
}

// dataService and adminService answer each method that they do not define with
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
)

// Start serves on listener until Close, which also closes listener.
func Start(listener net.Listener, config Config) (*Server, error) {
	cluster, err := client.Open(config.Client)
	if err != nil {
		return nil, err
	}
	s := &Server{node: config.Node, cluster: cluster, logger: config.Logger}
	s.delegates.config, s.delegates.byName = config.Client, map[string]*client.Client{}
	options := append(listTransportOptions(), grpc.UnaryInterceptor(s.interceptUnary), grpc.StreamInterceptor(s.interceptStream))
	if config.TLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config.TLS)))
	}
	s.rpcServer = grpc.NewServer(options...)
	bigtablepb.RegisterBigtableServer(s.rpcServer, &dataService{Server: s})
	adminpb.RegisterBigtableTableAdminServer(s.rpcServer, &adminService{Server: s})
	s.serving.Go(func() {
		if err := s.rpcServer.Serve(listener); err != nil {
			s.logger.Error("Bigtable port stopped accepting connections", "error", err)
		}
	})
	return s, nil
}

func listTransportOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxRecvMsgSize(row.MaxFrameBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		// A worker keeps its stack, which a new goroutine would grow on each call.
		grpc.NumStreamWorkers(uint32(8 * runtime.GOMAXPROCS(0))),
	}
}

// Close refuses new calls and finishes those in progress. A call that outlasts
// drainTimeout still gets its own status: after a broken connection the caller
// would repeat a write that may have applied.
func (s *Server) Close() {
	failCalls := time.AfterFunc(drainTimeout, s.closeClients)
	defer failCalls.Stop()
	disconnect := time.AfterFunc(drainTimeout+replyTimeout, s.rpcServer.Stop)
	defer disconnect.Stop()
	s.rpcServer.GracefulStop()
	s.closeClients()
	s.serving.Wait()
}

func (s *Server) closeClients() {
	s.cluster.Close()
	s.delegates.closeClients()
}

func (s *Server) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	err = s.runCall(func() error {
		ctx, cancel := reserveReplyTime(ctx)
		defer cancel()
		response, err = handler(ctx, request)
		return err
	})
	return response, err
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return s.runCall(func() error { return handler(service, stream) })
}

// runCall admits a call and converts its error to a status.
func (s *Server) runCall(call func() error) error {
	defer s.callCount.Add(-1)
	if s.callCount.Add(1) > maxCallCount {
		return status.Errorf(codes.Unavailable, "server is overloaded: %d calls are in progress", maxCallCount)
	}
	return convertError(call()).Err()
}
