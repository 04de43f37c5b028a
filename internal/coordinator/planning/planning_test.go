package planning_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

var startTime = time.Unix(0, 0)

var unlimitedSplits = planning.SplitLimits{WindowBytes: math.MaxUint64, RegionBytes: math.MaxUint64}

func TestCreationIsEvenAndInterleaved(t *testing.T) {
	regions := planningtest.MakeRegions(planningtest.MakeServers(60), 8000)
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
	servers := planningtest.MakeServers(60)
	regions := planningtest.MakeRegions(servers, 8000)
	servers[0].Live = false
	owned := planningtest.SelectOwnedRegions(regions, 1)
	plan := planningtest.MakePlanner(servers, regions).PlanRecovery(owned, planning.RecoveryPlan{})
	require.Len(t, plan.NewRegions, len(owned))
	require.Len(t, plan.AddedLoads, 12)
	for _, added := range plan.AddedLoads {
		require.LessOrEqual(t, added.RegionCount, 15, "the mean is 11")
	}
	for _, region := range plan.NewRegions {
		require.Contains(t, region.Manifest.Files[0].File.ReplicaServerIds, region.Route.ServerId)
		require.Equal(t, uint64(2), region.Route.Epoch)
		replicas := slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool { return !slices.Contains(region.Manifest.ReplicaServerIds, server.Id) })
		successorID := placement.SelectSuccessor(region.Route.RegionId, servers[0], replicas)
		require.Equal(t, successorID, region.Route.ServerId)
	}

	// Without a successor, the load decides among the holders.
	for _, region := range owned {
		region.Manifest.ReplicaServerIds = nil
	}
	busyID := plan.NewRegions[0].Route.ServerId
	regions[busyID-1].RequestRate = 50_000
	require.Equal(t, plan.AddedLoads, planningtest.MakePlanner(servers, regions).PlanRecovery(owned, plan).AddedLoads, "prepared owners are kept")
	require.NotContains(t, planningtest.MakePlanner(servers, regions).PlanRecovery(owned, planning.RecoveryPlan{}).AddedLoads, busyID)
}

func TestRecoveryWaitsForFilesUnlessEveryHolderIsDeclaredLost(t *testing.T) {
	servers := planningtest.MakeServers(20)
	regions := planningtest.MakeRegions(servers, 1)
	holderIDs := regions[0].Manifest.ReplicaServerIds
	for _, serverID := range holderIDs {
		servers[serverID-1].Live = false
	}
	for index, serverID := range holderIDs {
		plan := planningtest.MakePlanner(servers, regions).PlanRecovery(regions, planning.RecoveryPlan{})
		require.Empty(t, plan.NewRegions)
		require.ElementsMatch(t, holderIDs[index:], plan.AbsentHolderIDs)
		servers[serverID-1].DataLossAccepted = true
	}
	replacement := planningtest.MakePlanner(servers, regions).PlanRecovery(regions, planning.RecoveryPlan{}).NewRegions[0]
	require.Empty(t, replacement.Manifest.Files)
	require.Equal(t, replacement.Route.ServerId, replacement.Manifest.ReplicaServerIds[0])
	require.Len(t, regions[0].Manifest.Files, 1, "the mirror's record is not modified")
}

func TestRecoveryUsesDrainingServerOnlyWithoutAlternative(t *testing.T) {
	servers := planningtest.MakeServers(3)
	regions := planningtest.MakeRegions(servers, 1)
	servers[0].Live, servers[1].State = false, pb.Server_STATE_DRAINING
	getOwner := func() uint64 {
		return planningtest.MakePlanner(servers, regions).PlanRecovery(regions, planning.RecoveryPlan{}).NewRegions[0].Route.ServerId
	}
	require.Equal(t, uint64(3), getOwner())
	servers[2].Live = false
	require.Equal(t, uint64(2), getOwner())
}

func TestRecoveryPrefersADrainingServerToOneWithAFailedDisk(t *testing.T) {
	servers := planningtest.MakeServers(3)
	regions := planningtest.MakeRegions(servers, 1)
	servers[0].Live, servers[1].HasFailedDisk = false, true
	servers[1].State, servers[2].State = pb.Server_STATE_DRAINING, pb.Server_STATE_DRAINING
	plan := planningtest.MakePlanner(servers, regions).PlanRecovery(regions, planning.RecoveryPlan{})
	require.Equal(t, uint64(3), plan.NewRegions[0].Route.ServerId)
}

func TestRecoveryPrefersADrainingServerToAnImpairedOne(t *testing.T) {
	servers := planningtest.MakeServers(3)
	regions := planningtest.MakeRegions(servers, 1)
	servers[0].Live = false
	servers[1].State, servers[2].State = pb.Server_STATE_DRAINING, pb.Server_STATE_DRAINING
	for impairedID, expectedID := range map[uint64]uint64{2: 3, 3: 2} {
		planner := planningtest.MakePlanner(servers, regions)
		planner.Candidates[impairedID].IsImpaired = true
		require.Equal(t, expectedID, planner.PlanRecovery(regions, planning.RecoveryPlan{}).NewRegions[0].Route.ServerId)
	}
}

// planPass plans a pass in which every region is movable, and has had its rate for long.
func planPass(balancer *planning.Balancer, planner *planning.Planner, regions []planning.RatedRegion, sizeBytes uint64, now time.Time) planning.BalancePlan {
	input := planning.BalanceInput{Servers: planner.Eligible, SplitLimits: unlimitedSplits, Time: now}
	for _, region := range regions {
		ownerID := region.Route.ServerId
		input.Regions = append(input.Regions, &planning.Region{RatedRegion: region, PreviousRate: region.RequestRate, OwnerID: ownerID, HomeID: ownerID, SizeBytes: sizeBytes})
	}
	return balancer.PlanPass(planner, input)
}

// runBalancePasses applies moves until the passes of one period plan none, and returns their count.
func runBalancePasses(t require.TestingT, servers []*pb.Server, regions []planning.RatedRegion) (moveCount int) {
	var balancer planning.Balancer
	lastMovePass := 0
	for passIndex := range 200 {
		plan := planPass(&balancer, planningtest.MakePlanner(servers, regions), regions, 0, startTime.Add(time.Duration(passIndex)*planning.HotMemory))
		if len(plan.Moves) > 0 {
			lastMovePass = passIndex
		} else if passIndex > lastMovePass+planning.SuccessorCheckPeriod {
			return moveCount
		}
		stepCounts := map[uint64]int{}
		for _, move := range plan.Moves {
			maxStepCount := planning.MaxMovesPerServer
			switch move.Reason {
			case "region counts are uneven":
				maxStepCount = planning.MaxCountMovesPerServer
			case "its owner is hot":
				maxStepCount = max(2*planning.MaxMovesPerServer, len(servers))
			}
			for _, serverID := range []uint64{move.Region.Route.ServerId, move.Target.Id} {
				stepCounts[serverID]++
				require.LessOrEqual(t, stepCounts[serverID], maxStepCount, move.Reason)
			}
			move.Region.Route.ServerId, move.Region.Manifest.ReplicaServerIds = move.Target.Id, move.ReplicaIDs
		}
		moveCount += len(plan.Moves)
	}
	require.FailNow(t, "the balancer did not converge")
	return 0
}

func TestBalancerToleratesOneFailureAndRefillsFromLocalFiles(t *testing.T) {
	servers := planningtest.MakeServers(60)
	regions := planningtest.MakeRegions(servers, 8000)
	servers[0].Live = false
	plan := planningtest.MakePlanner(servers, regions).PlanRecovery(planningtest.SelectOwnedRegions(regions, 1), planning.RecoveryPlan{})
	for _, region := range plan.NewRegions {
		regions[region.Route.RegionId-1].Region = region
	}
	require.Zero(t, runBalancePasses(t, servers, regions))

	servers[0].Live = true
	require.Equal(t, 133, runBalancePasses(t, servers, regions))
	for _, region := range planningtest.SelectOwnedRegions(regions, 1) {
		require.Contains(t, region.Manifest.ReplicaServerIds, uint64(1))
	}
}

func TestBalancerConvergesFromAnyAssignment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := planningtest.MakeServers(rapid.IntRange(1, 12).Draw(t, "serverCount"))
		regions := planningtest.MakeRegions(servers, rapid.IntRange(1, 150).Draw(t, "regionCount"))
		maxRate := rapid.SampledFrom([]float64{0, 500, 20_000}).Draw(t, "maxRate")
		for index := range regions {
			regions[index].Route.ServerId = rapid.Uint64Range(1, uint64(len(servers))).Draw(t, "owner")
			regions[index].RequestRate = rapid.Float64Range(0, maxRate).Draw(t, "rate")
		}
		runBalancePasses(t, servers, regions)
		require.Zero(t, runBalancePasses(t, servers, regions))
		if meanCount := float64(len(regions)) / float64(len(servers)); maxRate == 0 {
			for _, server := range servers {
				require.InDelta(t, meanCount, len(planningtest.SelectOwnedRegions(regions, server.Id)), max(1, planning.CountTolerance*meanCount))
			}
		}
	})
}

func TestMoveCopiesToASlowServerOnlyIfNoOtherExists(t *testing.T) {
	for serverCount, isNeeded := range map[int]bool{3: true, 4: false} {
		servers := planningtest.MakeServers(serverCount)
		servers[2].DemotionCause = "it is slow"
		replicaIDs := planningtest.MakePlanner(servers, nil).SelectCopyset(2, []uint64{1, 2}, 0)
		require.Len(t, replicaIDs, 3)
		require.Equal(t, isNeeded, slices.Contains(replicaIDs, servers[2].Id))
		require.Equal(t, []uint64{2, 1, 3}, planningtest.MakePlanner(servers, nil).SelectCopyset(2, []uint64{1, 2, 3}, 0), "an existing copy stays")
	}
}

func TestMoveKeepsAServerThatAcceptsNoConnectionsOnlyIfNoOtherExists(t *testing.T) {
	for serverCount, isNeeded := range map[int]bool{3: true, 4: false} {
		servers := planningtest.MakeServers(serverCount)
		servers[2].IsUnreachable = true
		replicaIDs := planningtest.MakePlanner(servers, nil).SelectCopyset(2, []uint64{1, 2, 3}, 0)
		require.Len(t, replicaIDs, 3)
		require.Equal(t, isNeeded, slices.Contains(replicaIDs, servers[2].Id))
	}
}

func TestOwnerThatAcceptsNoConnectionsStaysInItsReplicaSet(t *testing.T) {
	servers := planningtest.MakeServers(4)
	servers[2].IsUnreachable = true
	require.Contains(t, planningtest.MakePlanner(servers, nil).SelectCopyset(servers[2].Id, []uint64{1, 2, 3}, 0), servers[2].Id)
}

func TestBalancerEvensOutDisksAndThenRests(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const regionCount, regionBytes = 300, 1 << 20
		rackCount := rapid.SampledFrom([]int{1, 2, 3}).Draw(t, "rackCount")
		servers := planningtest.MakeServers(rapid.IntRange(6, 12).Draw(t, "serverCount"))
		// The first server of each rack has a small disk.
		capacities, totalCapacity := map[uint64]uint64{}, uint64(0)
		for index, server := range servers {
			server.Rack, capacities[server.Id] = fmt.Sprint(index%rackCount), 400*regionBytes
			if index < rackCount {
				capacities[server.Id] = rapid.Uint64Range(30, 200).Draw(t, "capacity") * regionBytes
			}
			totalCapacity += capacities[server.Id]
		}
		regions := planningtest.MakeRegions(servers, regionCount)
		plan := planning.BalancePlan{Moves: []planning.Move{{}}}
		var planner *planning.Planner
		var balancer planning.Balancer
		for passCount := 0; len(plan.Moves) > 0; passCount++ {
			require.Less(t, passCount, 100, "the balancer did not converge")
			planner = planningtest.MakePlanner(servers, regions)
			for _, region := range regions {
				for _, serverID := range region.Manifest.ReplicaServerIds {
					planner.Candidates[serverID].Disk.StoredBytes += regionBytes
				}
			}
			for serverID, server := range planner.Candidates {
				server.Disk.FreeBytes = capacities[serverID] - min(server.Disk.StoredBytes, capacities[serverID])
			}
			plan = planPass(&balancer, planner, regions, regionBytes, startTime)
			for _, move := range plan.Moves {
				require.Contains(t, move.ReplicaIDs, move.Target.Id)
				require.Equal(t, rackCount, placement.NewRing(servers).CountRacks(move.ReplicaIDs))
				move.Region.Route.ServerId, move.Region.Manifest.ReplicaServerIds = move.Target.Id, move.ReplicaIDs
			}
		}
		getUtilization := func(server *pb.Server) float64 {
			return float64(planner.Candidates[server.Id].Disk.StoredBytes) / float64(capacities[server.Id])
		}
		// A disk keeps its own regions up to twice the tolerance above the mean of all racks.
		meanUtilization := float64(placement.ReplicaCount*regionCount*regionBytes) / float64(totalCapacity)
		for index, small := range servers[:rackCount] {
			require.Less(t, getUtilization(small), max(meanUtilization, getUtilization(servers[index+rackCount]))+2*planning.UtilizationTolerance+0.01)
		}
	})
}

func TestReplicasMoveOnlyForFreeSpaceThatMattersAndFewAtATime(t *testing.T) {
	const regionBytes, capacityBytes = 40 << 20, 24 << 30
	testCases := []struct {
		name                                string
		utilization, emptiestUtilization    float64
		pendingCopyCount, expectedMoveCount int
	}{
		{name: "disks far from full", utilization: 0.3, emptiestUtilization: 0.1},
		{name: "a quarter more free space", utilization: 0.68, emptiestUtilization: 0.6},
		{name: "half more free space", utilization: 0.68, emptiestUtilization: 0.52, expectedMoveCount: planning.MaxCopyCount},
		{name: "nearly full disks", utilization: 0.88, emptiestUtilization: 0.82, expectedMoveCount: planning.MaxCopyCount},
		{name: "earlier copies are pending", utilization: 0.88, emptiestUtilization: 0.1, pendingCopyCount: planning.MaxCopyCount},
	}
	for _, testCase := range testCases {
		servers := planningtest.MakeServers(60)
		regions := planningtest.MakeRegions(servers, 6000)
		planner := planningtest.MakePlanner(servers, regions)
		for serverID, server := range planner.Candidates {
			storedBytes := uint64(testCase.utilization * capacityBytes)
			if serverID == servers[0].Id {
				storedBytes, server.CopyCount = uint64(testCase.emptiestUtilization*capacityBytes), testCase.pendingCopyCount
			}
			server.Disk = planning.DiskUsage{StoredBytes: storedBytes, FreeBytes: capacityBytes - storedBytes}
		}
		moves := slices.DeleteFunc(planPass(&planning.Balancer{}, planner, regions, regionBytes, startTime).Moves, func(move planning.Move) bool {
			return !strings.Contains(move.Reason, "fuller")
		})
		require.Len(t, moves, testCase.expectedMoveCount, testCase.name)
	}
}

func TestAddedServersAreFilledWithFewCopiesAndManyPeers(t *testing.T) {
	servers := planningtest.MakeServers(15)
	for index, server := range servers {
		server.Rack = fmt.Sprint(index % 3)
	}
	regions := planningtest.MakeRegions(servers[:12], 1600)
	moveCount, copyCount := 0, 0
	var balancer planning.Balancer
	for plan := (planning.BalancePlan{Moves: []planning.Move{{}}}); len(plan.Moves) > 0; {
		plan = planPass(&balancer, planningtest.MakePlanner(servers, regions), regions, 0, startTime)
		for _, move := range plan.Moves {
			manifest := move.Region.Manifest
			copyCount += len(slices.DeleteFunc(slices.Clone(move.ReplicaIDs), func(serverID uint64) bool { return slices.Contains(manifest.ReplicaServerIds, serverID) }))
			move.Region.Route.ServerId, manifest.ReplicaServerIds, manifest.Files[0].File.ReplicaServerIds = move.Target.Id, move.ReplicaIDs, move.ReplicaIDs
		}
		moveCount += len(plan.Moves)
	}
	require.Less(t, copyCount, moveCount*4/3)
	for _, added := range servers[12:] {
		owned := planningtest.SelectOwnedRegions(regions, added.Id)
		require.InDelta(t, 107, len(owned), 6)
		added.Live = false
		for _, load := range planningtest.MakePlanner(servers, regions).PlanRecovery(owned, planning.RecoveryPlan{}).AddedLoads {
			require.Less(t, load.RegionCount, 107/2)
		}
		added.Live = true
	}
}
