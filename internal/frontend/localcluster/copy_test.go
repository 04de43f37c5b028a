package localcluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestCopyOfADirectoryLeavesTheOriginalAlone(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	options := localcluster.Options{Directory: filepath.Join(root, "original"), Executable: localclustertest.BuildExecutable(t), ServerCount: 3, CoordinatorCount: 1}
	copyOptions := options
	copyOptions.Directory = filepath.Join(root, "copy")
	original := localclustertest.StartCluster(t, options)
	createTable := func(cluster *localcluster.Cluster) {
		administrator, err := cluster.OpenClient()
		require.NoError(t, err)
		defer administrator.Close()
		require.NoError(t, administrator.CreateTable(ctx, client.TableSpec{Name: "readings", Families: []client.Family{{Name: "m"}}}))
	}
	runningDescription, err := os.ReadFile(filepath.Join(options.Directory, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(root, "running"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "running", "cluster.json"), runningDescription, 0o644))
	copyOfRunning, err := localcluster.LoadCluster(filepath.Join(root, "running"))
	require.NoError(t, err)
	require.NoError(t, copyOfRunning.KillAll())
	require.True(t, original.IsNodeRunning("server-1"))

	require.NoError(t, original.StopAll(ctx))
	require.NoError(t, os.CopyFS(copyOptions.Directory, os.DirFS(options.Directory)))
	copied := localclustertest.StartCluster(t, copyOptions)
	createTable(copied)
	_, err = localcluster.StartCluster(ctx, options)
	require.ErrorContains(t, err, "is in use")
	require.NoError(t, copied.StopAll(ctx))
	createTable(localclustertest.StartCluster(t, options))
}

func TestDirectoryThatMovedWhileItsNodesRunIsRefused(t *testing.T) {
	root := t.TempDir()
	options := localcluster.Options{Directory: filepath.Join(root, "original"), Executable: localclustertest.BuildExecutable(t), ServerCount: 3, CoordinatorCount: 1}
	localclustertest.StartCluster(t, options)
	movedDirectory := filepath.Join(root, "moved")
	require.NoError(t, os.Rename(options.Directory, movedDirectory))
	_, err := localcluster.LoadCluster(movedDirectory)
	require.NoError(t, os.Rename(movedDirectory, options.Directory))
	require.ErrorContains(t, err, "still runs in "+options.Directory)
}
