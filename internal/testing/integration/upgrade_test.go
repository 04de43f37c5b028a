package integration

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

const (
	// earlierExecutableVariable names the binary of earlierRelease, which .ci/upgrade builds.
	earlierExecutableVariable = "REGIONDB_EARLIER_BINARY"
	earlierRelease            = "0.5.0"
	// sameVersionExecutableVariable names that of sameVersionRelease, which has this tree's cluster version.
	sameVersionExecutableVariable = "REGIONDB_SAME_VERSION_BINARY"
	sameVersionRelease            = "0.6.0"
)

func getEarlierExecutable(t *testing.T) string { return getExecutable(t, earlierExecutableVariable) }

func getExecutable(t *testing.T, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Skip(variable + " is not set; .ci/upgrade runs this test")
	}
	return path
}

func runExecutable(t *testing.T, executable string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}

func listVersions(t testing.TB, administrator *client.Client) (clusterVersion clusterversion.Version, releases map[string]string) {
	status, err := administrator.GetStatus(t.Context())
	require.NoError(t, err)
	releases = map[string]string{}
	for _, coordinator := range status.Coordinators {
		releases[coordinator.Name] = coordinator.Version
	}
	for _, server := range status.Servers {
		releases[server.Name] = server.Version
	}
	return clusterversion.Version(status.ClusterVersion), releases
}

func TestEarlierLeaderReceivesNoDefinitionOfVersion4(t *testing.T) {
	f := newFixture(t, localcluster.Options{ServerCount: 3, EarlierExecutable: getEarlierExecutable(t)})
	const deadline = 90 * 24 * time.Hour
	spec := client.TableSpec{Name: "archive", Families: []client.Family{{Name: "f"}}, ErasureDeadline: deadline}
	require.ErrorContains(t, f.client.CreateTable(t.Context(), spec), "upgrade finalize")
	spec.ErasureDeadline = 0
	require.NoError(t, f.client.CreateTable(t.Context(), spec))
	table := f.client.Table(spec.Name)
	require.ErrorContains(t, table.Alter(t.Context(), client.TableChange{ErasureDeadline: new(deadline)}), "upgrade finalize")
	require.ErrorContains(t, table.SetSchema(t.Context(), client.TableSchema{Key: "{id}", Columns: "id text"}), "upgrade finalize")
	info, err := table.Describe(t.Context())
	require.NoError(t, err)
	require.Empty(t, info.Attributes)
}

// switchBinaries restarts each node in names with this tree's binary, or with that of formerRelease.
func (l *load) switchBinaries(formerRelease string, isUpgraded bool, names []string) {
	f, t := l.fixture, l.fixture.t
	t.Helper()
	for _, name := range names {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		f.SetUpgraded(name, isUpgraded)
		require.NoError(t, f.RestartNode(ctx, name, nil))
		cancel()
		l.waitForProgress()
		// Each release then reads the other's files and manifests.
		require.NoError(t, f.table.Flush(t.Context()))
		expectedRelease := map[bool]string{false: formerRelease, true: clusterversion.Release}[isUpgraded]
		require.Eventually(t, func() bool {
			_, releases := listVersions(t, f.client)
			return releases[name] == expectedRelease
		}, waitTimeout, 50*time.Millisecond, name)
	}
}

func TestRollingUpgradeWithinAClusterVersionFailsNoRequest(t *testing.T) {
	executable := getExecutable(t, sameVersionExecutableVariable)
	f := newFixture(t, localcluster.Options{ServerCount: 5, Racks: localcluster.NameRacks(3), EarlierExecutable: executable})
	load := f.startLoad()
	load.switchBinaries(sameVersionRelease, true, f.ListRestartOrder())
	require.NoError(t, f.client.FinalizeUpgrade(t.Context()))
	require.NoError(t, f.table.Compact(t.Context()))
	requireWorkingClient(t, executable, formatSeedsFlag(f.Cluster))
	load.switchBinaries(sameVersionRelease, false, f.ListRestartOrder())
	require.NoError(t, f.table.Compact(t.Context()))
	load.switchBinaries(sameVersionRelease, true, append(f.ListServerNames(), f.ListCoordinatorNames()...))
	load.requireProgressAndHealth()
	load.stopWriters()
	load.requireAcknowledgedRows()
}

func TestRollingUpgradeAndRollbackFailNoRequest(t *testing.T) {
	earlierExecutable := getEarlierExecutable(t)
	f := newFixture(t, localcluster.Options{ServerCount: 5, Racks: localcluster.NameRacks(3), EarlierExecutable: earlierExecutable})
	load := f.startLoad()
	switchBinaries := func(isUpgraded bool, names ...string) { load.switchBinaries(earlierRelease, isUpgraded, names) }
	requireRefusal := func(expectedCause string) {
		t.Helper()
		require.ErrorContains(t, f.client.FinalizeUpgrade(t.Context()), expectedCause)
		version, _ := listVersions(t, f.client)
		require.Equal(t, clusterversion.V3, version)
	}
	nodes := f.ListRestartOrder()
	requireRefusal("leader has a release before " + clusterversion.Release)
	switchBinaries(true, nodes...)
	require.NoError(t, f.table.Compact(t.Context()))
	require.NoError(t, f.table.CreateSnapshot(t.Context(), "before"))
	switchBinaries(false, "server-2")
	requireRefusal("server-2 has release " + earlierRelease)
	switchBinaries(false, "coordinator-2")
	requireRefusal("has release " + earlierRelease)
	switchBinaries(false, nodes...)
	require.NoError(t, f.table.Compact(t.Context()))
	load.requireProgressAndHealth()

	switchBinaries(true, append(f.ListServerNames(), f.ListCoordinatorNames()...)...)
	require.NoError(t, f.client.FinalizeUpgrade(t.Context()))
	version, _ := listVersions(t, f.client)
	require.Equal(t, clusterversion.Latest, version)
	load.requireProgressAndHealth()

	for _, name := range []string{"server-1", "coordinator-1"} {
		require.NoError(t, f.client.WaitUntilStoppable(t.Context(), name))
		require.NoError(t, f.StopNode(t.Context(), name))
		f.SetUpgraded(name, false)
		require.NoError(t, f.SpawnNode(t.Context(), name))
	}
	const expectedRefusal = "peer has protocol version 5 (cluster version 4), and release 0.5.0 supports cluster versions 1 to 3"
	for _, name := range []string{"server-1", "coordinator-1"} {
		require.Eventually(t, func() bool {
			content, err := os.ReadFile(f.GetLogPath(name))
			return err == nil && strings.Contains(string(content), expectedRefusal)
		}, waitTimeout, 100*time.Millisecond, name)
		require.NoError(t, f.StopNode(t.Context(), name))
		f.SetUpgraded(name, true)
		require.NoError(t, f.StartNode(t.Context(), name))
	}
	load.requireProgressAndHealth()
	load.stopWriters()
	load.requireAcknowledgedRows()

	requireWorkingClient(t, earlierExecutable, formatSeedsFlag(f.Cluster))
	version, _ = listVersions(t, f.client)
	require.Equal(t, clusterversion.Latest, version)
}

func requireWorkingClient(t *testing.T, executable, seeds string) {
	runExecutable(t, executable, "put", seeds, tableName, "earlier", family+":v=client")
	require.Contains(t, runExecutable(t, executable, "scan", seeds, tableName, "--prefix", "earlier"), "client")
	runExecutable(t, executable, "settings", seeds, "--balancer-paused=false")
	serverCount := strings.Count(seeds, ",") + 1
	require.Contains(t, runExecutable(t, executable, "status", seeds), fmt.Sprintf("%d of %d live", serverCount, serverCount))
}

// startClusterWithCommands starts a cluster of executable with one row.
func startClusterWithCommands(t *testing.T, executable, directory string) *localcluster.Cluster {
	runExecutable(t, executable, "cluster", "up", "--dir", directory, "--servers", "4", "--memory-mib", "256")
	t.Cleanup(func() {
		cluster, err := localcluster.LoadCluster(directory)
		require.NoError(t, err)
		require.NoError(t, cluster.KillAll())
	})
	cluster, err := localcluster.LoadCluster(directory)
	require.NoError(t, err)
	runExecutable(t, executable, "table", "create", formatSeedsFlag(cluster), tableName, "--family", family)
	runExecutable(t, executable, "put", formatSeedsFlag(cluster), tableName, "key", family+":v=before")
	return cluster
}

func (l *load) requireProgressAndHealth() {
	l.waitForProgress()
	l.fixture.waitUntilReplicated(len(l.fixture.GetSeeds()))
}

// The metastore's format must keep earlier nodes out when no newer one runs.
func TestCommandsUpgradeAClusterOfTheEarlierRelease(t *testing.T) {
	earlier, current, directory := getEarlierExecutable(t), localclustertest.BuildExecutable(t), t.TempDir()
	cluster := startClusterWithCommands(t, earlier, directory)
	seeds := formatSeedsFlag(cluster)
	restartNode := func(executable, name string) {
		runExecutable(t, current, "node", "check-stop", seeds, name, "--wait", "--timeout", waitTimeout.String())
		runExecutable(t, executable, "cluster", "stop-node", "--dir", directory, name)
		runExecutable(t, executable, "cluster", "start-node", "--dir", directory, name)
	}
	for _, name := range []string{"server-1", "server-2"} {
		restartNode(current, name)
	}
	for _, name := range []string{"server-1", "server-2"} {
		restartNode(earlier, name)
	}
	for _, name := range cluster.ListRestartOrder() {
		restartNode(current, name)
	}
	require.Equal(t, "the cluster version is 4\n", runExecutable(t, current, "upgrade", "finalize", seeds))

	runExecutable(t, current, "cluster", "down", "--dir", directory)
	output, err := exec.CommandContext(t.Context(), earlier, "cluster", "up", "--dir", directory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has release 0.5.0, which does not support cluster version 4")
	runExecutable(t, current, "cluster", "down", "--dir", directory)
	runExecutable(t, current, "cluster", "up", "--dir", directory)
	require.Contains(t, runExecutable(t, earlier, "get", seeds, tableName, "key"), "before")
}
