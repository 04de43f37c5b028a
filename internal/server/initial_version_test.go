package server_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestNewClusterGetsAVersionThatItsCoordinatorsSupport(t *testing.T) {
	for _, maxVersion := range []clusterversion.Version{clusterversion.V3, clusterversion.Latest + 1} {
		synctest.Test(t, func(t *testing.T) {
			cluster := memcluster.Start(t, memcluster.Options{})
			listener, err := cluster.Fabric.GetHost("other-release").Listen("other-release:1")
			require.NoError(t, err)
			peerServer := rpc.NewServer(slog.New(slog.DiscardHandler))
			defer peerServer.Close()
			noderpc.GetOwnStatus.Handle(peerServer, func(context.Context, *pb.Empty) (*pb.CoordinatorStatus, error) {
				return &pb.CoordinatorStatus{Version: &pb.NodeVersion{MinClusterVersion: 1, MaxClusterVersion: uint32(maxVersion)}}, nil
			})
			peerServer.Serve(listener)
			require.NoError(t, metastore.NewStore(cluster.Metastore).SetCoordinator(t.Context(), []*pb.Coordinator{
				{Name: "coordinator-1", PeerAddress: "coordinator-1:1"},
				{Name: "coordinator-2", PeerAddress: "coordinator-2:1"},
				{Name: "coordinator-3", PeerAddress: "other-release:1"},
			}, 0))

			cluster.StartServer("server-1")
			require.Equal(t, min(maxVersion, clusterversion.Latest), cluster.Servers["server-1"].GetClusterVersion())
		})
	}
}
