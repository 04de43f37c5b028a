package bigtable

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/health"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/grpcserver"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
)

const (
	// defaultBudgetBytes is the default of Config.Budget.
	defaultBudgetBytes = 256 << 20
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
	// ExclusiveAddresses are the HOST:PORT addresses that reach no other gateway, besides those of the listener.
	ExclusiveAddresses []string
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
	stopFollowing      context.CancelFunc
	delegates          delegatedClients
	granularities      granularityCache
	familyHistories    familyHistories
	logger             *slog.Logger
	rpcServer          *grpcserver.Server
	workers            syncutil.WorkerGroup
	serving            sync.WaitGroup
	health             *health.Server
	budget             *admission.Budget
	bulkLimiter        processors.Limiter
	// writeTimes maps a writerKey to the time.Time of its last applied write with a cookie.
	writeTimes sync.Map
	readShedder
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
	s.stateLifetime, s.exclusiveAddresses = config.StateLifetime, config.ExclusiveAddresses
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
	s.startTime = time.Now()
	s.registerMetrics()
	ctx, cancel := context.WithCancel(context.Background())
	s.stopFollowing = cancel
	s.serving.Go(func() { s.delegates.followCertificate(ctx, certificate) })
	s.rpcServer = &grpcserver.Server{Listener: listener, TLS: config.TLS, Handlers: map[string]grpcserver.Handler{}, HeaderNames: keptHeaders, AdmitCall: s.admitCall}
	// The Node client takes a stream that is reset with CANCEL for one that has all its rows.
	s.rpcServer.AvoidsCancelCode = func(ctx context.Context) bool { return hasUserAgent(ctx, nodeUserAgent) }
	s.registerService(bigtablepb.Bigtable_ServiceDesc, &dataService{Server: s})
	s.registerService(adminpb.BigtableTableAdmin_ServiceDesc, &adminService{Server: s})
	s.registerService(adminpb.BigtableInstanceAdmin_ServiceDesc, &instanceService{})
	s.registerHealthService()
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
	s.workers.Wait()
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
