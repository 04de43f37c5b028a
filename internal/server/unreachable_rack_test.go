package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// requireWriteAndFlush allows both together the 30 s of the availability guarantee.
func (f *fixture) requireWriteAndFlush() {
	ctx, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
	defer cancel()
	startTime := time.Now()
	_, err := f.table.Mutate(ctx, newPut("row", "value"))
	require.NoError(f.t, err)
	writeDuration := time.Since(startTime)
	require.NoError(f.t, f.table.Flush(ctx))
	f.t.Logf("the write took %v, and its flush %v", writeDuration, time.Since(startTime)-writeDuration)
}

func TestUnreachableSecondRackBlocksNoFlush(t *testing.T) {
	for name, peerAddress := range map[string]string{"closed port": "added:999", "silent host": "silent:999"} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *server.Config) {
				if config.Record.Name == "added" {
					config.Record.Rack, config.Record.PeerAddress = "b", peerAddress
				}
			}
			runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "a"}, ConfigureServer: configure}, func(t *testing.T, f *fixture) {
				f.Fabric.Isolate("silent")
				f.StartServer("added")
				for range 4 {
					f.requireWriteAndFlush()
					time.Sleep(11 * time.Second)
				}
				f.KillServer(f.findOwner("row"))
				f.requireWriteAndFlush()
				require.NotZero(t, f.getStatus().RackViolationCount)
				time.Sleep(time.Minute)
				require.EqualValues(t, 1, f.getStatus().UnderReplicatedCount, "only the log of the unreachable server is not assessed")
			})
		})
	}
}

func TestSecondRackCountsAgainOnceItIsReachable(t *testing.T) {
	runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
		countUnreachable := func() (serverCount int) {
			records, err := metastore.NewStore(f.Metastore).ListServers(t.Context())
			require.NoError(t, err)
			for _, record := range records {
				if record.IsUnreachable {
					serverCount++
				}
			}
			return serverCount
		}
		f.requireWriteAndFlush()
		f.SetRefusing("server-4", true)
		time.Sleep(7 * time.Second)
		require.Zero(t, countUnreachable())
		for range 4 {
			f.requireWriteAndFlush()
			time.Sleep(11 * time.Second)
		}
		require.Equal(t, 1, countUnreachable())
		require.NotZero(t, f.getStatus().RackViolationCount)

		f.SetRefusing("server-4", false)
		time.Sleep(3 * time.Minute)
		require.Zero(t, countUnreachable())
		require.Zero(t, f.getStatus().RackViolationCount)
	})
}
