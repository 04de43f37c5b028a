package catalog

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const testTableID = 7

func newRoute(regionID uint64, start, end string, serverID uint64, version int64) *pb.Route {
	return &pb.Route{
		RegionId: regionID, TableId: testTableID, StartKey: []byte(start), EndKey: []byte(end),
		Epoch: 1, ServerId: serverID, Incarnation: serverID * 10, Version: version,
	}
}

func newServer(serverID uint64, live bool) *pb.Server {
	return &pb.Server{Id: serverID, Incarnation: serverID * 10, Live: live}
}

// newTestReplica returns version 10: three regions on servers 1, 2 and 2.
func newTestReplica(t *testing.T) *Replica {
	replica := NewReplica()
	require.NoError(t, replica.Apply(&pb.CatalogDelta{
		Version: 10, HasTables: true,
		Tables:  []*pb.Table{{Id: testTableID, Name: "readings", State: pb.Table_STATE_READY}},
		Servers: []*pb.Server{newServer(1, true), newServer(2, true)},
		Routes:  []*pb.Route{newRoute(1, "", "b", 1, 5), newRoute(2, "b", "c", 2, 5), newRoute(3, "c", "", 2, 5)},
	}))
	return replica
}

func TestDeltasBringFollowerToSameState(t *testing.T) {
	leader, follower := newTestReplica(t), NewReplica()
	require.NoError(t, follower.Apply(leader.GetSnapshot().GetDeltaSince(0)))
	merged := newRoute(4, "b", "", 1, 11)
	require.NoError(t, leader.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11, Routes: []*pb.Route{merged}}))
	require.NoError(t, leader.Apply(&pb.CatalogDelta{
		SinceVersion: 11, Version: 12, RemovedServerIds: []uint64{2}, Settings: &pb.Settings{BalancerPaused: true},
	}))

	delta := leader.GetSnapshot().GetDeltaSince(10)
	require.Len(t, delta.Routes, 1)
	require.False(t, delta.HasTables)
	require.NoError(t, follower.Apply(delta))
	snapshot := follower.GetSnapshot()
	require.True(t, proto.Equal(merged, snapshot.FindRoute(testTableID, []byte("z"))))
	require.Len(t, slices.Collect(snapshot.IterateRoutes(testTableID)), 2)
	require.Len(t, snapshot.ListRoutesOf(10, 0), 2)
	require.Len(t, snapshot.ListServers(), 1)
	require.True(t, snapshot.GetSettings().BalancerPaused)
}

func TestRestartedReplicaSendsOnlyChangedRoutes(t *testing.T) {
	follower, restarted := newTestReplica(t), NewReplica()
	full := follower.GetSnapshot().GetDeltaSince(0)
	full.Version, full.Servers = 20, []*pb.Server{newServer(2, true)}
	full.Routes[0] = newRoute(1, "", "b", 2, 15)
	require.NoError(t, restarted.Apply(full))

	delta := restarted.GetSnapshot().GetDeltaSince(10)
	require.Len(t, delta.Routes, 1)
	require.NoError(t, follower.Apply(delta))
	require.Len(t, follower.GetSnapshot().ListRoutesOf(20, 0), 3)
	require.Nil(t, follower.GetSnapshot().GetServer(1))
	require.Equal(t, []uint64{1}, follower.GetSnapshot().GetDeltaSince(10).RemovedServerIds)
}

func TestDroppedTableLosesRoutesOnlyInNewSnapshot(t *testing.T) {
	replica := newTestReplica(t)
	before := replica.GetSnapshot()
	require.NoError(t, replica.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11, HasTables: true}))
	require.Nil(t, replica.GetSnapshot().FindRoute(testTableID, nil))
	require.NotNil(t, before.FindRoute(testTableID, nil))
}

func TestApplyRefusesGapAndInvalidRoute(t *testing.T) {
	replica := newTestReplica(t)
	require.ErrorContains(t, replica.Apply(&pb.CatalogDelta{SinceVersion: 11, Version: 12}), "sinceVersion=11")
	require.ErrorContains(t, replica.Apply(&pb.CatalogDelta{
		SinceVersion: 10, Version: 12, Routes: []*pb.Route{newRoute(9, "c", "b", 1, 12)},
	}), "region 9")
	require.NoError(t, replica.Apply(&pb.CatalogDelta{Version: 9}))
	require.EqualValues(t, 10, replica.GetSnapshot().GetVersion())
}

func TestWaitForVersionBlocksUntilApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := newTestReplica(t)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := replica.WaitForVersion(canceled, 11)
		require.ErrorIs(t, err, context.Canceled)

		var snapshot *Snapshot
		go func() { snapshot, _ = replica.WaitForVersion(t.Context(), 11) }()
		synctest.Wait()
		require.NoError(t, replica.Apply(&pb.CatalogDelta{SinceVersion: 10, Version: 11}))
		synctest.Wait()
		require.EqualValues(t, 11, snapshot.GetVersion())
	})
}
