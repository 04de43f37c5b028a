package wal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

// recoverSmallLog returns the request for all of a recovered log, and the holders of its only segment.
func (c *testCluster) recoverSmallLog() (*pb.ReadLogRequest, []*testNode) {
	log := c.startLog(c.nodes[0])
	incarnation := c.nodes[0].record.Incarnation
	log.writeRecords(10, 100)
	c.killNode(c.nodes[0])
	c.fenceNode(c.nodes[0])
	require.NoError(c, log.recoverLog())
	segment := log.getStoredState().ClosedSegments[0]
	holders := slices.DeleteFunc(slices.Clone(c.nodes[1:]), func(node *testNode) bool { return !slices.Contains(segment.ServerIds, node.record.Id) })
	return &pb.ReadLogRequest{Incarnation: incarnation, StartPosition: segment.StartPosition, EndPosition: segment.EndPosition}, holders
}

func TestReadFromASoleHolderFailsAtItsFence(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		request, holders := c.recoverSmallLog()
		c.fabric.Isolate(holders[0].name)
		time.AfterFunc(10*time.Millisecond, func() { c.fenceNode(holders[0]) })
		startTime := time.Now()
		_, _, err := c.coordinator.readChunk(c.Context(), logstore.ReadLog, []uint64{holders[0].record.Id}, request)
		var awaitError *AwaitError
		require.ErrorAs(c, err, &awaitError)
		require.False(c, awaitError.isCorrupt)
		require.Less(c, time.Since(startTime), hedgeDelay/2)
	})
}

func TestShortReadSoonLeavesALateHolder(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		request, holders := c.recoverSmallLog()
		c.fabric.Isolate(holders[0].name)
		startTime := time.Now()
		_, _, err := c.coordinator.readChunk(c.Context(), logstore.ReadLog, []uint64{holders[0].record.Id, holders[1].record.Id}, request)
		require.NoError(c, err)
		require.Less(c, time.Since(startTime), 2*minHedgeDelay)
	})
}

func TestLogIsReadFromASlowHolderLast(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		request, holders := c.recoverSmallLog()
		var servers []*pb.Server
		for _, holder := range holders {
			servers = append(servers, proto.CloneOf(holder.record))
		}
		servers[0].DemotionCause = "slow"
		c.coordinator.Directory.SetServers(servers)
		_, sourceID, err := c.coordinator.readChunk(c.Context(), logstore.ReadLog, []uint64{servers[0].Id, servers[1].Id}, request)
		require.NoError(c, err)
		require.Equal(c, servers[1].Id, sourceID)
	})
}
