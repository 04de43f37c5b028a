package protection

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

func TestCheckCallsNoOwnerThatWasFencedSinceItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableID, address = 1, "owner:1"
		newOwner := func(isLive bool) []*pb.Server {
			return []*pb.Server{{Id: 1, Incarnation: 1, PeerAddress: address, Live: isLive}}
		}
		delta := &pb.CatalogDelta{
			Version: 1, HasTables: true, Servers: newOwner(true),
			Tables: []*pb.Table{{Id: tableID, Attributes: map[string][]byte{row.ProtectionAttribute: []byte("true")}}},
		}
		bounds := [][]byte{nil, []byte("b"), []byte("c"), []byte("d"), nil}
		for index := range len(bounds) - 1 {
			delta.Routes = append(delta.Routes, &pb.Route{
				TableId: tableID, RegionId: uint64(index + 1), Epoch: 1, ServerId: 1, StartKey: bounds[index], EndKey: bounds[index+1], Version: 1,
			})
		}
		replica := catalog.NewReplica()
		require.NoError(t, replica.Apply(delta))

		fabric, owner := memnet.New(1), rpc.NewServer(slog.New(slog.DiscardHandler))
		defer owner.Close()
		var callCount atomic.Int64
		noderpc.FindRow.Handle(owner, func(ctx context.Context, _ *pb.FindRowRequest) (*pb.FindRowResponse, error) {
			if callCount.Add(1) == 1 {
				_ = replica.Apply(&pb.CatalogDelta{SinceVersion: 1, Version: 2, Servers: newOwner(false)}) // Otherwise callCount rises.
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		listener, err := fabric.GetHost("owner").Listen(address)
		require.NoError(t, err)
		owner.Serve(listener)
		peers := rpc.NewPool(fabric.GetHost("caller"))
		defer peers.Close()

		err = CheckRange(t.Context(), peers, replica.GetSnapshot, tableID, row.Range{End: []byte("a")})
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
		require.EqualValues(t, 1, callCount.Load())
	})
}
