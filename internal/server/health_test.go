package server_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestHealthCheckFailsWhileFullDisksRefuseWrites(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		for index, name := range []string{"server-1", "server-2"} {
			f.Disks[name].SetCapacity(smallDiskBytes)
			filler, err := f.Disks[name].CreateFile("/filler")
			require.NoError(t, err)
			_, err = filler.Write(make([]byte, smallDiskBytes*7/8))
			require.NoError(t, errors.Join(err, filler.Close()))
			time.Sleep(5 * time.Second)
			_, err = f.table.Mutate(t.Context(), newPut("row", "value"))
			require.Equal(t, index == 1, errors.Is(err, client.ErrNoSpace), "%v", err)
			for serverName, node := range f.Servers {
				require.Equal(t, err == nil, node.CheckHealth() == nil, "%s: %v", serverName, node.CheckHealth())
				require.NoError(t, node.CheckReads(), serverName)
			}
		}
		f.Disks["server-2"].SetCapacity(100 * smallDiskBytes)
		for name, node := range f.Servers {
			f.waitUntil(name+" is healthy", func() bool { return node.CheckHealth() == nil })
		}
	})
}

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
