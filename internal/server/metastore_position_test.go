package server_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestServersStopAndStayDownWhileTheMetastoreLacksTheirHistory(t *testing.T) {
	for name, isRunning := range map[string]bool{"running": true, "crashed": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
				setEpoch := func(id uint64) {
					_, err := metastore.CommitTxn(t.Context(), f.Metastore, &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut("cluster/epoch", &pb.Counter{Value: id})}})
					require.NoError(t, err)
				}
				names := slices.Sorted(maps.Keys(f.Servers))
				// An ordinary restart of the coordinators stops no server.
				require.NoError(t, metastore.NewStore(f.Metastore).StartEpoch(t.Context()))
				current := &pb.Counter{}
				_, err := metastore.ReadRecord(t.Context(), f.Metastore, "cluster/epoch", current)
				require.NoError(t, err)
				expectedRows := f.putRows(3, "acknowledged")
				time.Sleep(5 * time.Second)

				if !isRunning {
					for _, name := range names {
						f.KillServer(name)
					}
				}
				setEpoch(current.Value + 1) // As after a start on disks from before the current epoch.
				time.Sleep(5 * time.Second)
				for _, name := range names {
					if isRunning {
						require.ErrorIs(t, f.StopServer(name), metastore.ErrRolledBack)
					}
					f.SpawnServer(name)
					require.ErrorContains(t, f.AwaitServer(name), "start them on their current disks")
					f.KillServer(name)
				}

				setEpoch(current.Value)
				for _, name := range names {
					f.StartServer(name)
				}
				require.Equal(t, expectedRows, f.scanTable())
			})
		})
	}
}
