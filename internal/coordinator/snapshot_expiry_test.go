package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSnapshotExpiresAtItsLastExpiryTime(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		for _, name := range []string{"expiring", "kept"} {
			require.NoError(t, f.table.CreateSnapshot(ctx, name))
			require.NoError(t, f.client.SetSnapshotExpiry(ctx, name, time.Now().Add(5*time.Second)))
		}
		require.NoError(t, f.client.SetSnapshotExpiry(ctx, "expiring", time.Now().Add(15*time.Second)))
		require.NoError(t, f.client.SetSnapshotExpiry(ctx, "kept", time.Time{}))
		time.Sleep(14 * time.Second)
		require.Len(t, f.listSnapshots(), 2)
		f.waitUntil("one snapshot expires", func() bool { return len(f.listSnapshots()) == 1 })
		require.Equal(t, "kept", f.listSnapshots()[0].Name)
		require.ErrorIs(t, f.client.SetSnapshotExpiry(ctx, "expiring", time.Time{}), client.ErrNotFound)
	})
}
