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

// assignRacks deals servers out to the racks that the characters of names stand for.
func assignRacks(servers []*pb.Server, names string) []*pb.Server {
	for index, server := range servers {
		server.Rack = string(names[index%len(names)])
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
			replicas := ring.PlaceReplicas(Request{OwnerID: owner.Id, Seed: seed}).ServerIDs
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

func TestEqualRacksHaveEqualLoadAndManyPeers(t *testing.T) {
	for _, racks := range []string{"ab", "abc", "abcd", "abcdef"} {
		servers := assignRacks(makeServers(24), racks)
		ring, copyCounts := NewRing(servers), map[uint64]int{}
		for _, owner := range servers {
			peers := map[uint64]bool{}
			for seed := range uint64(CopysetCount) {
				result := ring.PlaceReplicas(Request{OwnerID: owner.Id, Seed: seed})
				require.Equal(t, min(len(racks), ReplicaCount), result.RackCount)
				peers[result.ServerIDs[1]], peers[result.ServerIDs[2]] = true, true
				for _, serverID := range result.ServerIDs {
					copyCounts[serverID]++
				}
			}
			require.GreaterOrEqual(t, len(peers), 8, "racks %s", racks)
		}
		for _, copyCount := range copyCounts {
			require.Equal(t, CopysetCount*ReplicaCount, copyCount, "racks %s", racks)
		}
	}
}

func TestKeptPeerIsCompletedToItsCopyset(t *testing.T) {
	ring := NewRing(makeServers(60))
	original := ring.PlaceReplicas(Request{OwnerID: 9}).ServerIDs
	for seed := range uint64(CopysetCount) {
		require.Equal(t, original, ring.PlaceReplicas(Request{OwnerID: 9, CurrentIDs: original[:2], Seed: seed}).ServerIDs)
	}
}

func TestPlaceReplicas(t *testing.T) {
	// Each character of racks and states describes one server. Server 1 is the owner.
	testCases := []struct {
		name, racks, states              string
		currentIDs, expectedIDs          []uint64
		isLogSegment                     bool
		isUnderReplicated, violatesRacks bool
	}{
		{name: "a set in three racks stays", racks: "abcabc", currentIDs: []uint64{6, 1, 2}, expectedIDs: []uint64{1, 6, 2}},
		{name: "a copy moves to the third rack", racks: "aabc", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 3, 4}, violatesRacks: true},
		{name: "one copy moves to the second rack", racks: "aaab", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 4}, violatesRacks: true},
		{name: "two racks need not be even", racks: "aabb", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a dead rack leaves a violation", racks: "aabc", states: "...d", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}, violatesRacks: true},
		{name: "a removed rack leaves none", racks: "aabc", states: "...r", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a substitute is in the rack of the dead server", racks: "abcabc", states: "..d...", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 6}, isUnderReplicated: true},
		{name: "a removing server is replaced", states: ".r..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 3, 4}},
		{name: "a removing server is the last resort", states: ".r.d", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a slow server does not justify its rack", racks: "aabc", states: "...s", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}, violatesRacks: true},
		{name: "a log segment stays on a slow server", states: ".s..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}, isLogSegment: true},
		{name: "a file stays on a slow server", states: ".s..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a file leaves the second slow server", states: ".ss.", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 4}},
		{name: "a high disk keeps its copy", states: ".h..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a normal disk precedes a high one", states: "..hh.h", currentIDs: []uint64{1, 2}, expectedIDs: []uint64{1, 2, 5}, isUnderReplicated: true},
		{name: "a high disk precedes a full one", states: "..ffhf", currentIDs: []uint64{1, 2}, expectedIDs: []uint64{1, 2, 5}, isUnderReplicated: true},
		{name: "a copy leaves a full disk for a normal one", states: ".f..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 3, 4}},
		{name: "a copy does not leave a full disk for a high one", states: ".f.h", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
		{name: "a high disk justifies its rack", racks: "abac", states: "...h", currentIDs: []uint64{1, 2}, expectedIDs: []uint64{1, 2, 4}, isUnderReplicated: true},
		{name: "a full disk does not justify its rack", racks: "abac", states: "...f", currentIDs: []uint64{1, 2}, expectedIDs: []uint64{1, 2, 3}, isUnderReplicated: true},
		{name: "a copy does not leave a full rack", racks: "abca", states: ".f..", currentIDs: []uint64{1, 2, 3}, expectedIDs: []uint64{1, 2, 3}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			servers := makeServers(max(len(testCase.racks), len(testCase.states)))
			if testCase.racks != "" {
				assignRacks(servers, testCase.racks)
			}
			for index, state := range testCase.states {
				setState(servers[index], state)
			}
			for seed := range uint64(CopysetCount) {
				result := NewRing(servers).PlaceReplicas(Request{OwnerID: 1, CurrentIDs: testCase.currentIDs, IsLogSegment: testCase.isLogSegment, Seed: seed})
				require.Equal(t, testCase.expectedIDs, result.ServerIDs)
				require.Equal(t, testCase.isUnderReplicated, result.IsUnderReplicated)
				require.Equal(t, testCase.violatesRacks, result.ViolatesRacks)
			}
		})
	}
}

// setState takes the initial of dead, removing, slow, high or full.
func setState(server *pb.Server, state rune) {
	switch state {
	case 'd':
		server.Live = false
	case 'r':
		server.State = pb.Server_STATE_REMOVING
	case 's':
		server.DemotionCause = "slow"
	case 'h':
		server.DiskState = pb.DiskState_DISK_STATE_HIGH
	case 'f':
		server.DiskState = pb.DiskState_DISK_STATE_FULL
	}
}

func TestReplicaSetsAreLiveDistinctMaximalAndStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := makeServers(rapid.IntRange(0, 30).Draw(t, "serverCount"))
		machineRacks := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "b", "c"}), 7, 7).Draw(t, "racks")
		for _, server := range servers {
			machineIndex := rapid.IntRange(0, 6).Draw(t, "machine")
			server.MachineId, server.Rack = fmt.Sprint(machineIndex), machineRacks[machineIndex]
			setState(server, rapid.RuneFrom([]rune("..ddrshf")).Draw(t, "state"))
		}
		anyID := rapid.Uint64Range(1, 31)
		ownerID, excludedID := anyID.Draw(t, "ownerID"), anyID.Draw(t, "excludedID")
		ring, request := NewRing(servers), Request{
			OwnerID: ownerID, CurrentIDs: rapid.SliceOfN(anyID, 0, 4).Draw(t, "currentIDs"), Seed: rapid.Uint64().Draw(t, "seed"),
			IsExcluded: func(serverID uint64) bool { return serverID == excludedID }, IsLogSegment: rapid.Bool().Draw(t, "isLogSegment"),
		}
		result := ring.PlaceReplicas(request)
		replicas := result.ServerIDs

		availableCount := CountMachines(servers, func(server *pb.Server) bool { return server.Id != excludedID })
		require.Len(t, replicas, min(ReplicaCount, availableCount))
		require.NotContains(t, replicas, excludedID)
		require.Equal(t, len(replicas),
			CountMachines(servers, func(server *pb.Server) bool { return slices.Contains(replicas, server.Id) }))
		if ownerID <= uint64(len(servers)) && servers[ownerID-1].Live && ownerID != excludedID {
			require.Equal(t, ownerID, replicas[0])
		}
		healthy := slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool {
			return !server.Live || server.Id == excludedID || server.IsDemoted() ||
				server.State == pb.Server_STATE_REMOVING || server.DiskState == pb.DiskState_DISK_STATE_FULL
		})
		require.GreaterOrEqual(t, result.RackCount, min(ReplicaCount, countDistinct(healthy, GetFailureDomain)))
		request.CurrentIDs, request.Seed = replicas, request.Seed+1
		require.Equal(t, replicas, ring.PlaceReplicas(request).ServerIDs)
	})
}

func TestHighDisksEverywhereCauseNoSearchOfTheWholeRing(t *testing.T) {
	servers, testedCount := makeServers(1000), 0
	request := Request{OwnerID: servers[0].Id, IsExcluded: func(uint64) bool { testedCount++; return false }}
	expected := NewRing(servers).PlaceReplicas(request)
	expectedCount := testedCount
	for _, server := range servers {
		server.DiskState = pb.DiskState_DISK_STATE_HIGH
	}
	testedCount = 0
	require.Equal(t, expected, NewRing(servers).PlaceReplicas(request))
	require.Equal(t, expectedCount, testedCount)
}
