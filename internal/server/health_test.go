package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestHealthCheckFailsWhileFullMemtablesAwaitTheCoordinators(t *testing.T) {
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 4 << 20 }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		key := formatFillKey(0)
		owner := f.Servers[f.findOwner(key)]
		writeRow := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := f.table.Mutate(ctx, newPut(key, newRandomValue(fillValueBytes)))
			return err
		}
		for range 200 {
			require.NoError(t, writeRow())
			require.NoError(t, owner.CheckHealth(), "while flushes complete")
		}

		for _, name := range coordinatorNames {
			f.KillCoordinator(name)
		}
		err := writeRow()
		for err == nil {
			err = writeRow()
		}
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.ErrorContains(t, owner.CheckHealth(), "no flush has completed")
		require.NoError(t, owner.CheckReads())

		for _, name := range coordinatorNames {
			f.StartCoordinator(name)
		}
		f.waitUntil("the owner is healthy", func() bool { return owner.CheckHealth() == nil })
		require.NoError(t, writeRow())
	})
}
