package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestAdvertisedAddressBelongsToOneLiveServer(t *testing.T) {
	const takenAddress = "server-1" + memcluster.ClientPort
	configure := func(config *server.Config) {
		if config.Record.Name == "added" {
			config.Record.ClientAddress = takenAddress
		}
	}
	runCluster(t, memcluster.Options{ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.SpawnServer("added")
		require.ErrorContains(t, f.AwaitServer("added"), `belongs to the live server "server-1"`)
		f.KillServer("added")

		f.KillServer("server-1")
		f.StartServer("added")
		// Two servers that register at the same time both pass the check.
		require.NoError(t, metastore.NewStore(f.Metastore).UpdateServer(t.Context(), f.findServerRecord("server-2").Id, func(record *pb.Server) error {
			record.ClientAddress = takenAddress
			return nil
		}))
		response, err := f.Coordinators[coordinatorNames[0]].CallAdmin(t.Context(), &pb.AdminRequest{Operation: &pb.AdminRequest_GetStatus{}})
		require.NoError(t, err)
		for _, status := range response.Status.Servers {
			isShared := status.Server.Name == "added" || status.Server.Name == "server-2"
			require.Equal(t, isShared, status.Impairment != "", "%v", status)
		}
	})
}

func TestUnreachableServerWithoutRegionsBlocksNoGrant(t *testing.T) {
	configure := func(config *server.Config) {
		if config.Record.Name == "added" {
			config.Record.PeerAddress = "added:999"
		}
	}
	runCluster(t, memcluster.Options{ConfigureServer: configure}, func(t *testing.T, f *fixture) {
		f.StartServer("added")
		time.Sleep(20 * time.Second)
		require.Contains(t, f.getStatus().Summary, "added")
		ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
		defer cancel()
		_, err := f.Coordinators[coordinatorNames[0]].CallAdmin(ctx, &pb.AdminRequest{
			Table: tableName, Operation: &pb.AdminRequest_SetGrant{SetGrant: &pb.SetGrant{Client: "x", Right: pb.Right_RIGHT_READ}},
		})
		require.NoError(t, err)
		for _, name := range []string{"server-4", "added"} {
			require.NoError(t, f.client.RemoveServer(t.Context(), name))
		}
	})
}
