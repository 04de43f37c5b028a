package cli

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kobalt-grid/regiondb/internal/console"
)

// serveHTTP serves the node's console, metrics and health check until stop is
// called.
func (p *nodeProcess) serveHTTP(config console.Config) (stop func(), err error) {
	listener, err := net.Listen("tcp", p.httpListen)
	if err != nil {
		return nil, err
	}
	if tlsConfig := p.credentials.NewHTTPConfig(); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	config.NodeName = p.name
	handler := console.New(config)
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelDebug),
	}
	go server.Serve(listener) //nolint:errcheck // It returns only after Close.
	return func() {
		server.Close()
		handler.Close()
	}, nil
}
