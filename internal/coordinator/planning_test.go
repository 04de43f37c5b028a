package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// makeServers returns live servers with ids 1 to count, one per machine.
func makeServers(count int) (servers []*pb.Server) {
	for id := uint64(1); id <= uint64(count); id++ {
		servers = append(servers, &pb.Server{Id: id, Incarnation: id, Name: fmt.Sprint("server-", id), MachineId: fmt.Sprint(id), Live: true})
	}
	return servers
}

// makePlanner returns a planner whose live servers carry regions.
func makePlanner(servers []*pb.Server, regions []ratedRegion) *planner {
	loads := make([]load, len(servers)+1)
	for _, region := range regions {
		loads[region.Route.ServerId].addRegions(1, region.requestRate)
	}
	var candidates []*candidate
	for _, server := range servers {
		if server.Live {
			candidates = append(candidates, &candidate{Server: server, load: loads[server.Id], isPreferred: server.State == pb.Server_STATE_ACTIVE})
		}
	}
	return newPlanner(servers, candidates)
}

// makeRegions creates regionCount regions on servers, each with one file.
func makeRegions(servers []*pb.Server, regionCount int) (regions []ratedRegion) {
	var routes []*pb.Route
	for index := range regionCount {
		route := &pb.Route{RegionId: uint64(index + 1), TableId: 1, Epoch: 1, Version: 1}
		if index > 0 {
			route.StartKey = fmt.Appendf(nil, "%010d", index)
			routes[index-1].EndKey = route.StartKey
		}
		routes = append(routes, route)
	}
	for _, region := range makePlanner(servers, nil).planCreation(routes, &pb.Schema{Version: 1}) {
		file := &pb.StoredFile{Number: region.Route.RegionId, SizeBytes: 100, ReplicaServerIds: region.Manifest.ReplicaServerIds}
		region.Manifest.Files = []*pb.FileReference{{File: file}}
		regions = append(regions, ratedRegion{Region: region})
	}
	return regions
}

func selectOwnedRegions(regions []ratedRegion, serverID uint64) []ratedRegion {
	return slices.DeleteFunc(slices.Clone(regions), func(region ratedRegion) bool { return region.Route.ServerId != serverID })
}

func TestCreationIsEvenAndInterleaved(t *testing.T) {
	regions := makeRegions(makeServers(60), 8000)
	ownedCounts, copyCounts := map[uint64]int{}, map[uint64]int{}
	for index, region := range regions {
		if index == 60 {
			require.Len(t, ownedCounts, 60)
		}
		ownedCounts[region.Route.ServerId]++
		for _, serverID := range region.Manifest.ReplicaServerIds {
			copyCounts[serverID]++
		}
	}
	for serverID, count := range ownedCounts {
		require.InDelta(t, 133.5, count, 0.5)
		require.InDelta(t, 400, copyCounts[serverID], 3)
	}
}

func TestRecoverySpreadsOverTwelveSuccessors(t *testing.T) {
	servers := makeServers(60)
	regions := makeRegions(servers, 8000)
	servers[0].Live = false
	owned := selectOwnedRegions(regions, 1)
	plan := makePlanner(servers, regions).planRecovery(owned, recoveryPlan{})
	require.Len(t, plan.replacements, len(owned))
	require.Len(t, plan.addedLoads, 12)
	for _, added := range plan.addedLoads {
		require.LessOrEqual(t, added.regionCount, 15, "the mean is 11")
	}
	for _, region := range plan.replacements {
		require.Contains(t, region.Manifest.Files[0].File.ReplicaServerIds, region.Route.ServerId)
		require.Equal(t, uint64(2), region.Route.Epoch)
		successorID := placement.SelectSuccessor(region.Route.RegionId, 1, region.Manifest.ReplicaServerIds, func(uint64) bool { return true })
		require.Equal(t, successorID, region.Route.ServerId)
	}

	// Without a successor, the load decides among the holders.
	for _, region := range owned {
		region.Manifest.ReplicaServerIds = nil
	}
	busyID := plan.replacements[0].Route.ServerId
	regions[busyID-1].requestRate = 50_000
	require.Equal(t, plan.addedLoads, makePlanner(servers, regions).planRecovery(owned, plan).addedLoads, "prepared owners are kept")
	require.NotContains(t, makePlanner(servers, regions).planRecovery(owned, recoveryPlan{}).addedLoads, busyID)
}

func TestRecoveryWaitsForFilesUnlessEveryHolderIsDeclaredLost(t *testing.T) {
	servers := makeServers(20)
	regions := makeRegions(servers, 1)
	holderIDs := regions[0].Manifest.ReplicaServerIds
	for _, serverID := range holderIDs {
		servers[serverID-1].Live = false
	}
	for index, serverID := range holderIDs {
		plan := makePlanner(servers, regions).planRecovery(regions, recoveryPlan{})
		require.Empty(t, plan.replacements)
		require.ElementsMatch(t, holderIDs[index:], plan.awaitedIDs)
		servers[serverID-1].DataLossAccepted = true
	}
	replacement := makePlanner(servers, regions).planRecovery(regions, recoveryPlan{}).replacements[0]
	require.Empty(t, replacement.Manifest.Files)
	require.Equal(t, replacement.Route.ServerId, replacement.Manifest.ReplicaServerIds[0])
	require.Len(t, regions[0].Manifest.Files, 1, "the mirror's record is not modified")
}

func TestRecoveryUsesDrainingServerOnlyWithoutAlternative(t *testing.T) {
	servers := makeServers(3)
	regions := makeRegions(servers, 1)
	servers[0].Live, servers[1].State = false, pb.Server_STATE_DRAINING
	getOwner := func() uint64 {
		return makePlanner(servers, regions).planRecovery(regions, recoveryPlan{}).replacements[0].Route.ServerId
	}
	require.Equal(t, uint64(3), getOwner())
	servers[2].Live = false
	require.Equal(t, uint64(2), getOwner())
}

func TestBatchesAreBoundedInCountAndBytes(t *testing.T) {
	regions := make([]metastore.Region, maxBatchRegionCount+3)
	regions[maxBatchRegionCount+1].Route = &pb.Route{StartKey: make([]byte, maxBatchBytes)}
	regions[maxBatchRegionCount+2].Route = &pb.Route{RegionId: 1}
	require.Equal(t, []batch{{0, 400}, {400, 401}, {401, 402}, {402, 403}}, divideIntoBatches(regions))
}

func TestUnloadingNeedsThreeHealthyMachinesInTheMajority(t *testing.T) {
	for _, testCase := range []struct {
		serverCount, impairedCount int
		expected                   bool
	}{{3, 1, false}, {4, 1, true}, {5, 2, true}, {6, 3, false}, {60, 60, false}} {
		isHealthy := func(server *pb.Server) bool { return server.Id > uint64(testCase.impairedCount) }
		require.Equal(t, testCase.expected, hasHealthyMajority(makeServers(testCase.serverCount), isHealthy), "%+v", testCase)
	}
}

func TestRequestRateFollowsCountsWithinOneEpoch(t *testing.T) {
	var sample *serverSample
	now := time.Unix(0, 0)
	addReport := func(epoch, readCount uint64) float64 {
		now = now.Add(2 * time.Second)
		sample = buildSample(&pb.ServerReport{Regions: []*pb.RegionReport{{RegionId: 1, Epoch: epoch, ReadCount: readCount}}}, nil, sample, now)
		return sample.requestRate
	}
	require.Zero(t, addReport(1, 5000))
	require.InDelta(t, 100, addReport(1, 5200), 0.01)
	require.InDelta(t, 200, addReport(1, 5800), 0.01)
	require.Zero(t, addReport(2, 9000))
}

// runBalancePasses applies moves until a pass plans none, and returns their count.
func runBalancePasses(t require.TestingT, servers []*pb.Server, regions []ratedRegion) (moveCount int) {
	var plan balancePlan
	for range 200 {
		var movable []*balanceRegion
		for _, region := range regions {
			movable = append(movable, &balanceRegion{ratedRegion: region})
		}
		plan = planBalance(makePlanner(servers, regions).preferred, movable, defaultSplitBytes, plan.isEqualizing)
		if len(plan.moves) == 0 {
			return moveCount
		}
		stepCounts := map[uint64]int{}
		for _, move := range plan.moves {
			for _, serverID := range []uint64{move.region.Route.ServerId, move.target.Id} {
				stepCounts[serverID]++
				require.LessOrEqual(t, stepCounts[serverID], maxMovesPerServer)
			}
			move.region.Route.ServerId = move.target.Id
		}
		moveCount += len(plan.moves)
	}
	require.FailNow(t, "the balancer did not converge")
	return 0
}

func TestBalancerToleratesOneFailureAndRefillsFromLocalFiles(t *testing.T) {
	servers := makeServers(60)
	regions := makeRegions(servers, 8000)
	servers[0].Live = false
	plan := makePlanner(servers, regions).planRecovery(selectOwnedRegions(regions, 1), recoveryPlan{})
	for _, region := range plan.replacements {
		regions[region.Route.RegionId-1].Region = region
	}
	require.Zero(t, runBalancePasses(t, servers, regions))

	servers[0].Live = true
	require.Equal(t, 133, runBalancePasses(t, servers, regions))
	for _, region := range selectOwnedRegions(regions, 1) {
		require.Contains(t, region.Manifest.ReplicaServerIds, uint64(1))
	}
}

func TestBalancerConvergesFromAnyAssignment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := makeServers(rapid.IntRange(1, 12).Draw(t, "serverCount"))
		regions := makeRegions(servers, rapid.IntRange(1, 150).Draw(t, "regionCount"))
		maxRate := rapid.SampledFrom([]float64{0, 500, 20_000}).Draw(t, "maxRate")
		for index := range regions {
			regions[index].Route.ServerId = rapid.Uint64Range(1, uint64(len(servers))).Draw(t, "owner")
			regions[index].requestRate = rapid.Float64Range(0, maxRate).Draw(t, "rate")
		}
		runBalancePasses(t, servers, regions)
		require.Zero(t, runBalancePasses(t, servers, regions))
		if meanCount := float64(len(regions)) / float64(len(servers)); maxRate == 0 {
			for _, server := range servers {
				require.InDelta(t, meanCount, len(selectOwnedRegions(regions, server.Id)), max(1, countTolerance*meanCount))
			}
		}
	})
}

func TestMoveCopiesToASlowServerOnlyIfNoOtherExists(t *testing.T) {
	for serverCount, isNeeded := range map[int]bool{3: true, 4: false} {
		servers := makeServers(serverCount)
		servers[2].Slowness = "it is slow"
		replicaIDs := makePlanner(servers, nil).selectCopyset(2, []uint64{1, 2, 3}, 0)
		require.Len(t, replicaIDs, 3)
		require.Equal(t, isNeeded, slices.Contains(replicaIDs, servers[2].Id))
	}
}
