package coordinator_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestBalancerMergesEmptiedRegionsOnlyAfterTheirChangesAreDiscarded(t *testing.T) {
	const regionCount, retention = 3, 4 * time.Minute
	runCluster(t, memcluster.Options{ServerCount: 3}, regionCount, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(retention)}))
		value := make([]byte, 1200<<10)
		for index := range regionCount {
			_, _ = rand.Read(value)
			_, err := f.table.Mutate(t.Context(), client.NewMutation(formatKey(index*keysPerRegion)).Set(family, "q", value))
			require.NoError(t, err)
		}
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
		time.Sleep(retention)
		require.Len(t, f.requireAllOpen(), regionCount)
		time.Sleep(2 * retention)
		require.Len(t, f.requireAllOpen(), 1)
	})
}
