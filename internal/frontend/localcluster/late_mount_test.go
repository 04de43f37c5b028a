package localcluster_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

// The new directory stands for a mount. See journal/bug-H3042-late-mount-damages-coordinator-disks.md.
func TestCoordinatorExitsWhenItsDirectoryChanges(t *testing.T) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: localclustertest.BuildExecutable(t), ServerCount: 3, CoordinatorCount: 1,
	})
	node, err := cluster.GetNode("coordinator-1")
	require.NoError(t, err)
	require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".hidden"))
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	require.Eventually(t, func() bool { return !cluster.IsNodeRunning(node.Name) }, 30*time.Second, 50*time.Millisecond)
	log, err := os.ReadFile(cluster.GetLogPath(node.Name))
	require.NoError(t, err)
	require.Contains(t, string(log), "is on another disk than at the start")
}
