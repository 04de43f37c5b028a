package integration

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestClusterUpOnAnExistingCluster(t *testing.T) {
	executable, directory := localclustertest.BuildExecutable(t), t.TempDir()
	upArguments := []string{"cluster", "up", "--dir", directory}
	loadCluster := func() *localcluster.Cluster {
		cluster, err := localcluster.LoadCluster(directory)
		require.NoError(t, err)
		return cluster
	}
	runExecutable(t, executable, append(upArguments, "--servers=4", "--coordinators=1", "--memory-mib=256", "--tls")...)
	t.Cleanup(func() { require.NoError(t, loadCluster().KillAll()) })
	for flag, expectedMessage := range map[string]string{
		"--memory-mib=384": "run cluster down first", "--tls=false": "created with true", "--coordinators=3": "created with 1",
		"--racks=2": "created with 0", "--direct": "created with false",
	} {
		output, err := exec.CommandContext(t.Context(), executable, append(upArguments, flag)...).CombinedOutput()
		require.Error(t, err, flag)
		require.Contains(t, string(output), expectedMessage)
	}

	seeds := loadCluster().GetSeeds()
	connection := []string{"--cluster", strings.Join(seeds[1:], ","), "--certs", loadCluster().GetCertificateDirectory()}
	runExecutable(t, executable, append([]string{"node", "remove", "server-1"}, connection...)...)
	require.Contains(t, runExecutable(t, executable, upArguments...), "REGIONDB_CLUSTER="+connection[1]+"\n")
	runExecutable(t, executable, "cluster", "down", "--dir", directory)
	runExecutable(t, executable, append(upArguments, "--memory-mib=384")...)
	require.False(t, loadCluster().IsNodeRunning("server-1"))
	node, err := loadCluster().GetNode("server-2")
	require.NoError(t, err)
	arguments, err := os.ReadFile("/proc/" + strconv.Itoa(node.PID) + "/cmdline")
	require.NoError(t, err)
	require.Contains(t, string(arguments), "--memory-mib\x00384\x00")
}
