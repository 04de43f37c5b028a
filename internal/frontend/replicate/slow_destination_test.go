package replicate

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSingleRunEndsIfItsLastStoreIsSlow(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(f, f.runOnce())
		f.putRow(f.source.table, "1", "second")
		for name := range f.destination.Servers {
			f.destination.Fabric.SetLinkDelay(memcluster.ClientHost, name, finalStoreTimeout, finalStoreTimeout)
		}
		ctx, cancel := context.WithTimeout(f.Context(), 3*time.Minute)
		defer cancel()
		require.NoError(f, Run(ctx, f.source.client, f.destination.client, tableName, newOptions(true)))
		require.NoError(f, ctx.Err())
		f.requireEqualTables()
	})
}
