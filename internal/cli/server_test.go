package cli

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerReportsPortInUseWithoutCoordinators(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	for _, flag := range []string{"--listen", "--peer-listen", "--bigtable-listen", "--http-listen"} {
		_, err := executeCommand(t, "server", "--data-dir", t.TempDir(), "--coordinators", address,
			"--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--bigtable-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", flag, address)
		require.ErrorContains(t, err, address+": bind: address already in use", flag)
	}
}

func TestHealthCheckFailsUntilServerHasJoined(t *testing.T) {
	response := httptest.NewRecorder()
	new(httpServer).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/healthz", nil))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "coordinators")
}
