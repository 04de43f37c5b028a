package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestClusterAtVersion3RestoresOnlyFilesOfVersion3(t *testing.T) {
	runWithTable(t, func(newer fixture) {
		newer.createBackup()
		cluster := memcluster.Start(newer.T, memcluster.Options{ServerCount: 4, CoordinatorCount: 1, ClusterVersion: clusterversion.V3})
		connection := cluster.OpenClient()
		older := fixture{newer.T, cluster, connection, connection.Table(sourceName), objectstore.Directory(newer.TempDir())}
		older.createSource()
		older.createBackup()
		require.Equal(older, older.scanRows(sourceName), older.restoreRows("own", RestoreOptions{}))

		older.store = newer.store
		older.requireRestoreFailure("copy", RestoreOptions{}, "run `regiondb upgrade finalize`")
		cluster.FinalizeUpgrade()
		require.Equal(older, newer.scanRows(sourceName), older.restoreRows("copy", RestoreOptions{}))
	})
}
