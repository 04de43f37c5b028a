package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestOutdatedPreferencesConcentrateNoRegions(t *testing.T) {
	view := clusterView{index: newIndex(), State: &metastore.State{
		Settings: &pb.Settings{},
		Tables:   map[uint64]metastore.Table{1: {Table: &pb.Table{State: pb.Table_STATE_READY}}},
		Servers:  map[uint64]*pb.Server{}, Incarnations: map[uint64]*pb.Incarnation{}, Regions: map[uint64]metastore.Region{},
	}}
	serverIDs := []uint64{1, 2, 3}
	for _, id := range serverIDs {
		view.Servers[id] = &pb.Server{Id: id, Incarnation: id, Live: true, State: pb.Server_STATE_ACTIVE}
		view.Incarnations[id] = &pb.Incarnation{ServerId: id}
	}
	setOwner := func(regionID, serverID uint64) {
		previous := view.Regions[regionID]
		view.Regions[regionID] = metastore.Region{
			Route:    &pb.Route{RegionId: regionID, TableId: 1, ServerId: serverID, Incarnation: serverID},
			Manifest: &pb.Manifest{ReplicaServerIds: serverIDs},
		}
		view.setRegion(previous, false)
		view.setRegion(view.Regions[regionID], true)
		view.updateFormerOwner(previous.Route, view.Regions[regionID])
	}
	listReturningIDs := func() (regionIDs []uint64) {
		for _, region := range view.listDisplacedRegions(view.Servers[1]) {
			regionIDs = append(regionIDs, region.Route.RegionId)
		}
		return regionIDs
	}
	for index, serverID := range []uint64{2, 2, 3, 1, 1, 1} {
		setOwner(uint64(index+1), serverID)
	}
	require.Empty(t, listReturningIDs())
	ownedIDs := []uint64{4, 5, 6}
	for _, regionID := range ownedIDs {
		setOwner(regionID, 3)
	}
	require.Equal(t, ownedIDs, listReturningIDs())
}
