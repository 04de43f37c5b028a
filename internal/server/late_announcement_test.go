package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestFailoverIgnoresTheManifestOfAnEarlierMove(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		readRegion := func(regionID uint64) metastore.Region {
			stored, err := metastore.NewStore(f.Metastore).GetRegions(t.Context(), []uint64{regionID})
			require.NoError(t, err)
			return stored[0]
		}
		f.mutateRow(newPut("r", "moved"))
		owner := f.waitForSuccessor()
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("r"), owner))
		moved := readRegion(f.Servers[owner].GetCatalog().FindTargetRoute(f.newTarget("r")).RegionId)
		require.NotZero(t, moved.Route.MoveId)
		moved.Manifest.Logs = nil

		// The higher epoch has the effect of a catalog that lacks the move.
		successor, announced := f.findServerRecord(f.waitForSuccessor()), proto.CloneOf(moved.Route)
		announced.Epoch, announced.Incarnation = announced.Epoch+1, successor.Incarnation
		peer := rpc.NewClient(f.Fabric.GetHost(memcluster.ClientHost), successor.PeerAddress)
		defer peer.Close()
		_, err := noderpc.PrepareRegions.Call(t.Context(), peer, &pb.PrepareRegionsRequest{Routes: []*pb.Route{announced}, Manifest: moved.Manifest})
		require.NoError(t, err)
		f.mutateRow(newPut("r", "logged"))
		f.KillServer(owner)
		require.Equal(t, "logged", f.getValue("r"))
		require.Equal(t, successor.Incarnation, readRegion(moved.Route.RegionId).Route.Incarnation)
	})
}
