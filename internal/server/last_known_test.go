package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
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
	runCluster(t, memcluster.Options{ConfigureServer: configure}, func(_ *testing.T, f *fixture) {
		f.Fabric.Isolate(name)
		isFailing.Store(true) // The catalog's deltas fail, while the registration and the heartbeats pass.
		f.setSchema(client.TableSchema{Key: "{" + marker + "}", Columns: marker + " text"})
		f.Fabric.Heal()
		f.requireDescriptionsContain(name, marker, func(index int) { isFailing.Store(index < 100) })
	})
}

// requireDescriptionsContain asks a server for the table 200 times in 20 s, each after a call of prepare.
func (f *fixture) requireDescriptionsContain(serverName, expected string, prepare func(index int)) {
	connection, describedCount := f.connectToServer(serverName), 0
	for index := range 200 {
		prepare(index)
		ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
		if response, err := clientrpc.ListTables.Call(ctx, connection, &pb.ListTablesRequest{LastKnownTable: tableName}); err == nil {
			require.Contains(f.t, response.String(), expected)
			describedCount++
		}
		<-ctx.Done()
		cancel()
	}
	require.Positive(f.t, describedCount)
}

// The expiry of an incarnation without regions seals no log, so its replicas renew its lease.
func TestExpiredIncarnationWithoutRegionsDescribesNoTable(t *testing.T) {
	const marker = "column_of_the_new_schema"
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		name := "server-4"
		require.NotEqual(t, name, f.findOwner("a"))
		f.Fabric.Isolate(name)
		f.setSchema(client.TableSchema{Key: "{" + marker + "}", Columns: marker + " text"})
		f.Fabric.Heal()
		f.Fabric.Partition([]string{name}, coordinatorNames)
		f.requireDescriptionsContain(name, marker, func(index int) {
			if index == 100 {
				f.Fabric.Heal()
			}
		})
	})
}

func TestExpiredIncarnationWithoutRegionsRefusesNoGrantedRight(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		const name = "server-4"
		require.NotEqual(t, name, f.findOwner("a"))
		catalog := f.Servers[name].GetCatalog()
		request := encodeGet(clientrpc.Target{TableID: catalog.GetTableByName(tableName).Id, RouteVersion: catalog.GetVersion(), Key: []byte("a")})
		f.Fabric.Isolate(name)
		grant := &pb.AdminRequest_SetGrant{SetGrant: &pb.SetGrant{Client: "billing", Right: pb.Right_RIGHT_READ}}
		_, err := f.Coordinators[coordinatorNames[0]].CallAdmin(t.Context(), &pb.AdminRequest{Table: tableName, Operation: grant})
		require.NoError(t, err)
		f.Fabric.Heal()
		f.Fabric.Partition([]string{name}, coordinatorNames)
		connection := rpc.NewClient(f.loadCredentials("clients/billing").NewClientNetwork(f.GetClientConfig().Network), name+memcluster.ClientPort)
		defer connection.Close()
		for range 100 {
			err := f.callMethod(connection, rpc.MethodGet, request)
			require.Equal(t, rpc.CodeWrongServer, rpc.GetCode(err), "%v", err)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestClientWithoutARightIsRefusedAfterItsCachedOwnerHasLostAllRegions(t *testing.T) {
	runSecuredCluster(t, func(t *testing.T, f *securedFixture) {
		require.NoError(t, f.table.Grant(t.Context(), "billing", client.RightRead))
		table := f.openClientAs("clients/billing").Table(tableName)
		for _, target := range []string{"server-4", f.findOwner("a")} {
			_, err := table.Get(t.Context(), []byte("a"), nil)
			require.NoError(t, err)
			require.NoError(t, f.table.MoveRegion(t.Context(), []byte("a"), target))
			_, err = table.Mutate(t.Context(), newPut("a", "v"))
			require.ErrorIs(t, err, client.ErrPermissionDenied)
		}
	})
}

func TestSeedWithoutARegionDescribesATable(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const seedName = "server-4"
		require.NotEqual(t, seedName, f.findOwner("a"))
		describeWithNewClient := func() {
			config := f.GetClientConfig()
			config.Seeds, config.Timeout = []string{seedName + memcluster.ClientPort}, 2*time.Second
			opened, err := client.Open(config)
			require.NoError(t, err)
			defer opened.Close()
			_, err = opened.Table(tableName).DescribeLastKnown(t.Context())
			require.NoError(t, err)
		}
		for name := range f.Servers {
			f.DelayLinks(name, coordinatorNames, 40*time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		describeWithNewClient()
		_, err := clientrpc.ListTables.Call(t.Context(), f.connectToServer(seedName), &pb.ListTablesRequest{LastKnownTable: tableName})
		require.NoError(t, err, "a client of release 0.6.0 may know no other server")
		for _, name := range coordinatorNames {
			f.KillCoordinator(name)
		}
		time.Sleep(5 * time.Second)
		describeWithNewClient()
	})
}

// Each new client tries the servers in another order.
func TestDescriptionWaitsOnceForLateCoordinators(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		for name := range f.Servers {
			f.DelayLinks(name, coordinatorNames, 40*time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		for range 20 {
			table := f.OpenClient().Table(tableName)
			start := time.Now()
			_, err := table.DescribeLastKnown(t.Context())
			require.NoError(t, err)
			require.Less(t, time.Since(start), 100*time.Millisecond, "two waits, in simulated time")
		}
	})
}
