package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestEventsSurviveManyMovesAndALeaderChange(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		for range 210 {
			require.NoError(t, f.table.MoveRegion(t.Context(), []byte("a"), ""))
		}
		time.Sleep(2 * time.Second)
		f.KillCoordinator("coordinator-1")
		f.SetLeader("coordinator-2")
		time.Sleep(5 * time.Second)
		status, err := f.client.GetStatus(t.Context())
		require.NoError(t, err)
		eventCounts := map[string]int{}
		for _, event := range status.Events {
			eventCounts[event.Kind]++
		}
		require.Equal(t, map[string]int{"lead": 2, "create": 1, "move": 200}, eventCounts)
	})
}
