package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/availability"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// See journal/bug-H420-move-across-a-failed-link.md.
func TestMergeCompletesWhileItsOwnersUseARelay(t *testing.T) {
	runLinkMatrix(t, memcluster.Options{ServerCount: 5}, 2, func(t *testing.T, m *linkMatrix) {
		m.pauseBalancer()
		require.NoError(t, m.table.MoveRegion(t.Context(), formatKey(0), "server-1"))
		require.NoError(t, m.table.MoveRegion(t.Context(), formatKey(keysPerRegion), "server-2"))
		m.cutLinks("server-1", "server-2")
		_, failingCount := m.observeRegions(15 * time.Second)
		require.Zero(t, failingCount)

		ctx, cancel := context.WithTimeout(t.Context(), availability.Deadline)
		defer cancel()
		require.NoError(t, m.table.MergeRegion(ctx, formatKey(0)))
		require.Len(t, m.listRegions(), 1)
		m.requireRows()
	})
}
