package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/frontend/console"
	"github.com/kobalt-grid/regiondb/internal/network/security"
)

// followCertificate reloads credentials for the life of the process. SIGHUP
// reloads them at once, and never ends the process.
func followCertificate(credentials *security.Credentials, logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go credentials.FollowFiles(context.Background(), signals, logger)
}

// addCertificateChecks adds the certificate's expiry to a node's health and metrics.
func (p *nodeProcess) addCertificateChecks(config *console.Config) {
	if p.credentials == nil {
		return
	}
	for _, check := range []*func() error{&config.CheckHealth, &config.CheckReads} {
		if checkNode := *check; checkNode != nil {
			*check = func() error { return errors.Join(p.credentials.CheckExpiry(), checkNode()) }
		}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metrics.Prefix + "certificate_expiry_timestamp_seconds", Help: "When the node's certificate, or an authority above it, expires.",
	}, func() float64 { return float64(p.credentials.GetExpiry().Unix()) }))
	config.Metrics = prometheus.Gatherers{config.Metrics, registry}
}

// requireOwnHost refuses plaintext requests for a host name that is not this
// node's. Otherwise any web page could read the console by pointing its own name
// at the node. Monitors reach /healthz and /metrics by any name.
func (p *nodeProcess) requireOwnHost(next http.Handler) http.Handler {
	getHostName := func(address string) string {
		return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
	}
	isOwnName := map[string]bool{}
	for _, address := range append([]string{"localhost", p.hostName, p.httpListen}, p.httpHosts...) {
		isOwnName[getHostName(address)] = true
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		host, path := getHostName(request.Host), request.URL.Path
		if request.TLS != nil || isOwnName[host] || net.ParseIP(host) != nil || path == "/healthz" || path == "/metrics" {
			next.ServeHTTP(response, request)
			return
		}
		http.Error(response, fmt.Sprintf("host %q is not a name of this node; use its address, or add the name with --http-host", host), http.StatusForbidden)
	})
}
