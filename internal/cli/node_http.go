package cli

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kobalt-grid/regiondb/internal/pb"
	"github.com/kobalt-grid/regiondb/internal/security"
	"github.com/kobalt-grid/regiondb/internal/transport"
)

// serveHTTP serves the node's health check, metrics and profiles until the
// returned server is closed.
func (p *nodeProcess) serveHTTP(checkHealth func() error, metrics prometheus.Gatherer) (*http.Server, error) {
	restricted := http.NewServeMux()
	restricted.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	restricted.HandleFunc("GET /debug/pprof/", pprof.Index)
	restricted.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	restricted.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	routes := http.NewServeMux()
	routes.HandleFunc("/healthz", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkHealth(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	routes.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		if err := security.Authorize(transport.GetTLSIdentity(request.TLS), pb.Right_RIGHT_READ, nil); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		restricted.ServeHTTP(response, request)
	})
	listener, err := net.Listen("tcp", p.httpListen)
	if err != nil {
		return nil, err
	}
	if config := p.credentials.NewHTTPConfig(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It returns only after Close.
	return server, nil
}
