package cli

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/console"
	"github.com/kobalt-grid/regiondb/internal/network/security"
)

func TestPlaintextConsoleRefusesForeignHostNames(t *testing.T) {
	process := &nodeProcess{hostName: "db1", nodeFlags: &nodeFlags{httpListen: "0.0.0.0:7301", httpHosts: []string{"db.example.com"}}}
	handler := process.requireOwnHost(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for url, expectedStatus := range map[string]int{
		"http://127.0.0.1:7301/":                 http.StatusOK,
		"http://[::1]:7301/":                     http.StatusOK,
		"http://localhost/":                      http.StatusOK,
		"http://DB1:7301/":                       http.StatusOK,
		"http://db.example.com.:7301/":           http.StatusOK,
		"http://other.example/healthz":           http.StatusOK,
		"https://other.example/":                 http.StatusOK,
		"http://other.example:7301/":             http.StatusForbidden,
		"http://db1.other.example/debug/pprof/":  http.StatusForbidden,
		"http://127.0.0.1.other.example/table?x": http.StatusForbidden,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, url, nil))
		require.Equal(t, expectedStatus, response.Code, url)
	}
}

func TestExpiredCertificateFailsTheHealthCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		_, err := security.CreateCertificates(directory, nil, nil)
		require.NoError(t, err)
		credentials, err := security.Load(filepath.Join(directory, "node"))
		require.NoError(t, err)
		config := console.Config{CheckHealth: func() error { return nil }, CheckReads: func() error { return nil }, Metrics: prometheus.NewRegistry()}
		(&nodeProcess{credentials: credentials}).addCertificateChecks(&config)
		require.NoError(t, config.CheckHealth())

		families, err := config.Metrics.Gather()
		require.NoError(t, err)
		time.Sleep(time.Until(time.Unix(int64(families[0].Metric[0].Gauge.GetValue())+1, 0)))
		require.ErrorContains(t, config.CheckHealth(), "expired")
		require.ErrorContains(t, config.CheckReads(), "expired")
	})
}
