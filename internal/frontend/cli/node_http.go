package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-grid/regiondb/internal/frontend/console"
)

var errJoining = errors.New("joining the cluster, which needs a majority of the coordinators")

// httpServer serves a node's console, metrics and health check. Until
// openConsole, it answers every request with status 503.
type httpServer struct {
	server  http.Server
	process *nodeProcess
	console atomic.Pointer[console.Console]
}

func (p *nodeProcess) startHTTPServer() (*httpServer, error) {
	listener, err := net.Listen("tcp", p.httpListen)
	if err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	if tlsConfig := p.credentials.NewHTTPConfig(); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	s := &httpServer{process: p}
	s.server = http.Server{
		Handler: p.requireOwnHost(s), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelDebug),
	}
	go s.server.Serve(listener) //nolint:errcheck // It returns only after Close.
	return s, nil
}

func (s *httpServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if handler := s.console.Load(); handler != nil {
		handler.ServeHTTP(response, request)
	} else {
		http.Error(response, errJoining.Error(), http.StatusServiceUnavailable)
	}
}

// openJoiningConsole shows what the coordinators await while a server cannot join.
func (s *httpServer) openJoiningConsole(cluster console.Cluster) {
	s.openConsole(console.Config{Cluster: cluster, CheckHealth: func() error { return errJoining }, Metrics: prometheus.NewRegistry()})
}

func (s *httpServer) openConsole(config console.Config) {
	config.NodeName = s.process.name
	s.process.addCertificateChecks(&config)
	s.console.Store(console.New(config))
}

// Close may be called more than once.
func (s *httpServer) Close() {
	s.server.Close()
}
