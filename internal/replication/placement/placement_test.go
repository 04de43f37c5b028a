package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// makeServers returns live servers with ids 1 to count, one per machine.
func makeServers(count int) []*pb.Server {
	servers := make([]*pb.Server, count)
	for index := range servers {
		servers[index] = &pb.Server{Id: uint64(index + 1), MachineId: fmt.Sprint("machine-", index), Live: true}
	}
	return servers
}

func TestCopysetsHaveTwelvePeersAndEqualLoad(t *testing.T) {
	servers := makeServers(60)
	ring := NewRing(servers)
	copysets, copyCounts := map[string]bool{}, map[uint64]int{}
	for _, owner := range servers {
		peers := map[uint64]bool{}
		for seed := range uint64(12) {
			replicas := ring.SelectReplicas(owner.Id, nil, nil, seed)
			require.Equal(t, owner.Id, replicas[0])
			peers[replicas[1]], peers[replicas[2]] = true, true
			copysets[fmt.Sprint(slices.Sorted(slices.Values(replicas)))] = true
			for _, serverID := range replicas {
				copyCounts[serverID]++
			}
		}
		require.Len(t, peers, 12)
	}
	require.Len(t, copysets, 120)
	for _, copyCount := range copyCounts {
		require.Equal(t, 36, copyCount)
	}
}

func TestKeptPeerIsCompletedToItsCopyset(t *testing.T) {
	servers := makeServers(60)
	original := SelectReplicas(servers, 9, nil, nil, 0)
	for seed := range uint64(6) {
		require.Equal(t, original, SelectReplicas(servers, 9, original[:2], nil, seed))
	}
}

func TestRacksAreDistinctWhenPossible(t *testing.T) {
	servers := makeServers(40)
	servers[0].Rack, servers[1].Rack = "b", "c"
	for _, server := range servers[2:] {
		server.Rack = "a"
	}
	require.ElementsMatch(t, []uint64{20, 1, 2}, SelectReplicas(servers, 20, nil, nil, 3))
}

func TestRemovingServerIsSelectedLast(t *testing.T) {
	servers := makeServers(4)
	servers[1].State = pb.Server_STATE_REMOVING
	require.ElementsMatch(t, []uint64{1, 3, 4}, SelectReplicas(servers, 1, []uint64{2, 3}, nil, 0))
	servers[3].Live = false
	require.Equal(t, []uint64{1, 3, 2}, SelectReplicas(servers, 1, []uint64{2, 3}, nil, 0))
}

func TestReplicaSetsAreLiveDistinctAndMaximal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := makeServers(rapid.IntRange(0, 30).Draw(t, "serverCount"))
		for _, server := range servers {
			server.MachineId = fmt.Sprint(rapid.IntRange(0, 6).Draw(t, "machine"))
			server.Rack = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "rack")
			server.Live = rapid.Bool().Draw(t, "live")
		}
		anyID := rapid.Uint64Range(1, 31)
		ownerID, excludedID := anyID.Draw(t, "ownerID"), anyID.Draw(t, "excludedID")
		replicas := SelectReplicas(servers, ownerID, rapid.SliceOfN(anyID, 0, 4).Draw(t, "keep"),
			func(serverID uint64) bool { return serverID == excludedID }, rapid.Uint64().Draw(t, "seed"))

		availableCount := CountMachines(servers, func(server *pb.Server) bool { return server.Id != excludedID })
		require.Len(t, replicas, min(ReplicaCount, availableCount))
		require.NotContains(t, replicas, excludedID)
		require.Equal(t, len(replicas),
			CountMachines(servers, func(server *pb.Server) bool { return slices.Contains(replicas, server.Id) }))
		if ownerID <= uint64(len(servers)) && servers[ownerID-1].Live && ownerID != excludedID {
			require.Equal(t, ownerID, replicas[0])
		}
	})
}
