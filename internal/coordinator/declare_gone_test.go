package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestDeclarationOfTheLastCopyMustAcceptTheLoss(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		declareGone := func(names ...string) (string, error) {
			return f.client.DeclareGone(t.Context(), client.Declaration{Names: names})
		}
		f.writeFilesAndLog()
		_, err := declareGone("server-1")
		require.ErrorContains(t, err, "server-1 is live")
		_, err = declareGone("server-7")
		require.ErrorContains(t, err, "server-7")
		consequence, err := declareGone("coordinator-1")
		require.NoError(t, err)
		require.Contains(t, consequence, "Nothing was changed")

		names := killFirstRegionsHolders(f)
		consequence, err = declareGone(names[:2]...)
		require.NoError(t, err)
		require.Contains(t, consequence, "at least 1 other server.")
		_, err = declareGone(names[2])
		require.ErrorContains(t, err, "Acknowledged writes can be lost")
		time.Sleep(5 * time.Second)
		require.Nil(t, f.listRegions()[0].Report)

		status, err := f.client.GetStatusOrOutage(t.Context())
		require.NoError(t, err)
		require.Equal(t, "regiondb node declare-gone --accept-data-loss "+names[2], status.Remedy.Command)
		_, err = f.client.DeclareGone(t.Context(), status.Remedy.Declaration)
		require.NoError(t, err)
		f.waitUntilHealthy()
	})
}

func TestStatusAnswersWhileEveryCoordinatorIsDown(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3"} {
			f.KillCoordinator(name)
		}
		start := time.Now()
		status, err := f.client.GetStatusOrOutage(t.Context())
		require.NoError(t, err)
		require.Less(t, time.Since(start), 3*time.Second)
		require.Empty(t, status.Leader)
		require.Len(t, status.Coordinators, 3)
		require.Nil(t, status.Remedy)
	})
}
