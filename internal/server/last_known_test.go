package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSilentCoordinatorStallsNoReadOfKeyTimes(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("001#1750000000", "1"))
		var otherHosts []string
		for name := range f.Servers {
			otherHosts = append(otherHosts, name)
		}
		for index, silentName := range coordinatorNames {
			f.setSchema(client.TableSchema{Key: "{id:3}#{time:unix}", Columns: typedColumns, SkipsOtherKeys: index%2 == 0})
			f.Fabric.Partition([]string{silentName}, otherHosts)
			for range 50 {
				start := time.Now()
				rowCount, err := f.table.CountKeyTimes(t.Context(), client.Range{}, client.TimeRange{Start: 1})
				require.NoError(t, err)
				require.EqualValues(t, 1, rowCount)
				require.Less(t, time.Since(start), 200*time.Millisecond, "in simulated time")
				time.Sleep(20 * time.Millisecond)
			}
			f.Fabric.Heal()
			time.Sleep(15 * time.Second)
		}
	})
}

func TestNewIncarnationDescribesNoTableFromItsFormerCatalog(t *testing.T) {
	const name, marker = "server-4", "column_of_the_new_schema"
	var isFailing atomic.Bool
	configure := func(config *server.Config) {
		if config.Record.Name == name {
			config.PeerNetwork = markerNetwork{config.PeerNetwork, []byte(marker), &isFailing}
		}
	}
	runCluster(t, memcluster.Options{ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.Fabric.Isolate(name)
		isFailing.Store(true) // The catalog's deltas fail, while the registration and the heartbeats pass.
		f.setSchema(client.TableSchema{Key: "{" + marker + "}", Columns: marker + " text"})
		f.Fabric.Heal()
		connection, describedCount := f.connectToServer(name), 0
		for index := range 200 {
			isFailing.Store(index < 100)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			if response, err := clientrpc.ListTables.Call(ctx, connection, &pb.ListTablesRequest{LastKnownTable: tableName}); err == nil {
				require.Contains(t, response.String(), marker)
				describedCount++
			}
			<-ctx.Done()
			cancel()
		}
		require.Positive(t, describedCount)
	})
}
