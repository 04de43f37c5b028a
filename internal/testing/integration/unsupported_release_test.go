package integration

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

// unsupportedExecutablesVariable lists binaries of releases before 0.5.0, which .ci/upgrade builds.
const unsupportedExecutablesVariable = "REGIONDB_UNSUPPORTED_BINARIES"

func runForUnsupportedReleases(t *testing.T, test func(t *testing.T, unsupported string)) {
	executables := filepath.SplitList(os.Getenv(unsupportedExecutablesVariable))
	if len(executables) == 0 {
		t.Skip(unsupportedExecutablesVariable + " is not set; .ci/upgrade runs this test")
	}
	for _, executable := range executables {
		t.Run(filepath.Base(executable), func(t *testing.T) { test(t, executable) })
	}
}

// hashFiles returns the hashes of the files in directory that have content.
func hashFiles(t *testing.T, directory string) map[string]uint64 {
	hashes := map[string]uint64{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if len(content) > 0 {
			hashes[path] = xxhash.Sum64(content)
		}
		return err
	}))
	return hashes
}

func requireUpgradeStep(t *testing.T, executable string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
	require.Error(t, err, "%q: %s", arguments, output)
	require.Contains(t, string(output), clusterversion.UpgradeStep)
}

// requireRunningClusterRefusal tries this release on one node of each kind, which then returns to earlier.
func requireRunningClusterRefusal(t *testing.T, cluster *localcluster.Cluster, directory, earlier string) {
	current := localclustertest.BuildExecutable(t)
	for _, name := range []string{"server-1", "coordinator-1"} {
		runExecutable(t, earlier, "cluster", "stop-node", "--dir", directory, name)
		node, err := cluster.GetNode(name)
		require.NoError(t, err)
		expectedHashes := hashFiles(t, node.DataDirectory)
		requireUpgradeStep(t, current, "cluster", "start-node", "--dir", directory, name)
		require.Equal(t, expectedHashes, hashFiles(t, node.DataDirectory), name)
		runExecutable(t, earlier, "cluster", "start-node", "--dir", directory, name)
	}
	requireUpgradeStep(t, current, "get", formatSeedsFlag(cluster), tableName, "key")
	require.Contains(t, runExecutable(t, earlier, "get", formatSeedsFlag(cluster), tableName, "key"), "before")
}

func TestUnsupportedReleaseIsRefusedWhileItRunsAndRaisedAfterACrash(t *testing.T) {
	runForUnsupportedReleases(t, func(t *testing.T, unsupported string) {
		current, directory := localclustertest.BuildExecutable(t), t.TempDir()
		cluster := startClusterWithCommands(t, unsupported, directory)
		seeds := formatSeedsFlag(cluster)
		requireRunningClusterRefusal(t, cluster, directory, unsupported)

		// Only the servers run.
		for _, name := range cluster.ListCoordinatorNames() {
			runExecutable(t, unsupported, "cluster", "stop-node", "--dir", directory, name)
		}
		requireUpgradeStep(t, current, "cluster", "up", "--dir", directory)
		runExecutable(t, unsupported, "cluster", "down", "--dir", directory)
		runExecutable(t, unsupported, "cluster", "up", "--dir", directory)

		runExecutable(t, unsupported, "put", seeds, tableName, "unflushed", family+":v=logged")
		cluster, err := localcluster.LoadCluster(directory)
		require.NoError(t, err)
		require.NoError(t, cluster.KillAll())
		runExecutable(t, current, "cluster", "up", "--dir", directory)
		require.Contains(t, runExecutable(t, current, "status", seeds, "--json"), `"cluster_version":3`)
		require.Contains(t, runExecutable(t, current, "get", seeds, tableName, "unflushed"), "logged")
		require.Equal(t, "the cluster version is 4\n", runExecutable(t, current, "upgrade", "finalize", seeds))
		requireWorkingClient(t, unsupported, seeds)
	})
}

func TestUnsupportedVersionOfTheEarlierReleaseIsRefused(t *testing.T) {
	runForUnsupportedReleases(t, func(t *testing.T, unsupported string) {
		earlier, directory := getEarlierExecutable(t), t.TempDir()
		cluster := startClusterWithCommands(t, unsupported, directory)
		runExecutable(t, unsupported, "cluster", "down", "--dir", directory)
		runExecutable(t, earlier, "cluster", "up", "--dir", directory)
		requireRunningClusterRefusal(t, cluster, directory, earlier)

		require.Equal(t, "the cluster version is 3\n", runExecutable(t, earlier, "upgrade", "finalize", formatSeedsFlag(cluster)))
		runExecutable(t, earlier, "cluster", "stop-node", "--dir", directory, "server-1")
		runExecutable(t, localclustertest.BuildExecutable(t), "cluster", "start-node", "--dir", directory, "server-1")
	})
}

func formatSeedsFlag(cluster *localcluster.Cluster) string {
	return "--cluster=" + strings.Join(cluster.GetSeeds(), ",")
}
