package cli

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestServerReportsPortInUseWithoutCoordinators(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	for flag, otherFlags := range map[string][]string{
		"--listen":      {"--peer-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"},
		"--peer-listen": {"--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"},
		"--http-listen": {"--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"},
	} {
		_, err := executeCommand(t, append([]string{"server", "--data-dir", t.TempDir(), "--coordinators", address, flag, address}, otherFlags...)...)
		require.ErrorContains(t, err, address+": bind: address already in use", flag)
	}
}

func TestHealthCheckFailsUntilServerHasJoined(t *testing.T) {
	response := httptest.NewRecorder()
	new(httpServer).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/healthz", nil))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Contains(t, response.Body.String(), "coordinators")
}

func TestMain(m *testing.M) { localclustertest.RunTests(m) }

func TestRemovedServerExitsWithItsOwnStatus(t *testing.T) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{ServerCount: 4, CoordinatorCount: 1})
	require.NoError(t, cluster.StopNode(t.Context(), "server-4"))
	node, err := cluster.GetNode("server-4")
	require.NoError(t, err)
	coordinator, err := cluster.GetNode("coordinator-1")
	require.NoError(t, err)
	process := exec.CommandContext(t.Context(), localclustertest.BuildExecutable(t), "server",
		"--name", node.Name, "--machine-id", node.Name, "--data-dir", node.DataDirectory, "--coordinators", coordinator.Address,
		"--listen", node.Address, "--peer-listen", node.Peer.Listen, "--http-listen", node.HTTPAddress)
	require.NoError(t, process.Start())
	administrator, err := cluster.OpenClient()
	require.NoError(t, err)
	defer administrator.Close()
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + node.HTTPAddress + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 10*time.Millisecond)

	require.NoError(t, administrator.RemoveServer(t.Context(), node.Name))
	require.Error(t, process.Wait())
	require.Equal(t, supersededExitStatus, process.ProcessState.ExitCode())
}
