package planning_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var (
	firstSeed = flag.Uint64("balance.first-seed", 1, "first seed of the balancer's simulations")
	seedCount = flag.Uint64("balance.seeds", 3, "number of seeds of each simulation")
)

// reliefDuration is 15 s, less one window that the load fills only in part.
const reliefDuration = 12 * time.Second

// runSeeds gives test a noisy cluster of each size for each seed. The racks vary with the seed.
func runSeeds(t *testing.T, serverCounts []int, test func(*testing.T, *simulation)) {
	for _, serverCount := range serverCounts {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("servers=%d,seed=%d", serverCount, seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, seed, serverCount, []int{0, 2, 3, 6, 4, 5, 7, 11}[seed%8])
				s.noise = 0.1
				test(t, s)
			})
		}
	}
}

func (s *simulation) getCapacity() float64 { return float64(serverCapacity * len(s.servers)) }

func TestHotRangeInABusyClusterIsRelieved(t *testing.T) {
	runSeeds(t, []int{4, 12, 60}, func(t *testing.T, s *simulation) {
		regions := s.addTable(1, 16*len(s.servers), 0.75*s.getCapacity(), 0)
		require.Zero(t, s.runFor(20*time.Second))
		regions[s.random.IntN(len(regions))].offeredRate += 0.68 * serverCapacity
		s.runFor(reliefDuration)
		require.Less(t, s.getMaxDemand(), 1.03)
		s.runUntilRest(2*restPassCount, restPassCount)
		require.Less(t, s.getMaxDemand(), 1.0)
		require.Less(t, s.moveCount, 60)
	})
}

func TestPartsMoveAlthoughTheSplitInterruptsTheSaturation(t *testing.T) {
	runSeeds(t, []int{4}, func(t *testing.T, s *simulation) {
		s.addTable(1, 64, 0.75*s.getCapacity(), 0)[0].offeredRate += 0.68 * serverCapacity
		for range 5 {
			if s.runPass(); s.splitCount > 0 {
				break
			}
		}
		s.utilizations = map[uint64][2]float64{}
		plan := s.runPass()
		require.NotEmpty(t, plan.Moves)
		require.Greater(t, plan.Moves[0].Region.Route.RegionId, uint64(64))
		require.Equal(t, "its owner is hot", plan.Moves[0].Reason)
	})
}

func TestClusterAtItsCapacitySplitsNoOrdinaryRegion(t *testing.T) {
	runSeeds(t, []int{4, 12}, func(t *testing.T, s *simulation) {
		regions := s.addTable(1, 16*len(s.servers), 0.93*s.getCapacity(), 0)
		for index := 0; index < len(regions); index += len(s.servers) {
			regions[index].offeredRate *= 1.2
		}
		s.runFor(5 * time.Minute)
		require.Zero(t, s.splitCount)
		require.Less(t, s.moveCount, 10)
	})
}

func TestRowThatSaturatesItsServerIsIsolated(t *testing.T) {
	runSeeds(t, []int{4, 30}, func(t *testing.T, s *simulation) {
		hot := s.addTable(1, 40*len(s.servers), 0.1*s.getCapacity(), 0.3)[0]
		hot.offeredRate, hot.HottestRowShare = 1.4*serverCapacity, 0.99
		s.runFor(reliefDuration)
		require.Equal(t, 1, s.countRegions(0)[hot.Route.ServerId-1])
		require.Equal(t, 1, s.splitCount)
		s.runUntilRest(20, restPassCount)

		// A load that comes and goes moves nothing, and the server is filled when it has ended.
		row := s.regions[slices.IndexFunc(s.regions, func(region *simulatedRegion) bool { return region.HottestRowShare == 1 })]
		for range 5 {
			row.offeredRate = 1.4 * serverCapacity
			require.Zero(t, s.runFor(20*time.Second))
			row.offeredRate = 0
			require.Zero(t, s.runFor(time.Minute))
		}
		s.runUntilRest(restPassCount, restPassCount)
		require.InDelta(t, 40, s.countRegions(0)[hot.Route.ServerId-1], 6)
	})
}

func TestHotRowOnAnIdleServerMovesNothing(t *testing.T) {
	runSeeds(t, []int{4, 30}, func(t *testing.T, s *simulation) {
		hot := s.addTable(1, 16*len(s.servers), 0.01*s.getCapacity(), 0)[0]
		hot.offeredRate, hot.HottestRowShare = 0.08*serverCapacity, 0.99
		require.Zero(t, s.runFor(time.Minute))
	})
}

func TestNewTableUnderLoadSpreadsOverAllServers(t *testing.T) {
	runSeeds(t, []int{4, 6, 60}, func(t *testing.T, s *simulation) {
		s.addTable(1, 1, 60_000, 0)
		s.runFor(reliefDuration)
		require.NotContains(t, s.countRegions(1), 0)
		s.runUntilRest(restPassCount, restPassCount)
		require.LessOrEqual(t, len(s.regions), 4*len(s.servers))
	})
}

func TestSmallMachineIsRelieved(t *testing.T) {
	runSeeds(t, []int{4, 12}, func(t *testing.T, s *simulation) {
		s.addTable(1, 50*len(s.servers), 0.3*s.getCapacity(), 0.2)
		s.capacities[1] = serverCapacity / 4
		s.runFor(reliefDuration)
		require.Less(t, s.getMaxDemand(), 1.0)
		s.runUntilRest(2*restPassCount, restPassCount)
	})
}

func TestSlowMachineIsRelievedAlthoughItsServerGetsAThirdOfTheProcessors(t *testing.T) {
	runSeeds(t, []int{12, 60}, func(t *testing.T, s *simulation) {
		s.addTable(1, 50*len(s.servers), 0.65*s.getCapacity(), 0.2)
		s.capacities[1], s.foreignShare = serverCapacity/2, 0.65
		s.runFor(reliefDuration)
		require.Less(t, s.getMaxDemand(), 1.0)
		s.runUntilRest(2*restPassCount, restPassCount)
	})
}

func TestBalancerIgnoresHarmlessLoads(t *testing.T) {
	runSeeds(t, []int{4, 6, 60}, func(t *testing.T, s *simulation) {
		// The main job's meters are in random order, so its regions are less skewed than they are.
		regions := s.addTable(1, 133*len(s.servers), 0.55*s.getCapacity(), 0.35)
		s.noise = 0.3
		require.Zero(t, s.runFor(2*time.Minute), "skewed traffic")

		for _, region := range regions[:30] {
			region.offeredRate += serverCapacity
			require.Zero(t, s.runFor(passInterval), "a scan that passes through small regions")
			region.offeredRate -= serverCapacity
		}

		for _, region := range regions {
			region.offeredRate *= 4
		}
		require.Zero(t, s.runFor(time.Minute), "an overload of all servers")
	})
}

func TestRegionsThatAreToReturnMakeNoServerHot(t *testing.T) {
	s := newSimulation(t, 1, 12, 0)
	for _, region := range s.addTable(1, 240, 0.2*s.getCapacity(), 0) {
		if region.Route.ServerId == 2 {
			region.Route.ServerId = 1
		}
	}
	s.buildInput()
	planner, input := s.buildInput()
	require.NotEmpty(t, new(planning.Balancer).PlanPass(planner, input).Moves)
	for _, region := range input.Regions {
		region.HomeID = region.Manifest.ReplicaServerIds[0]
	}
	require.Empty(t, new(planning.Balancer).PlanPass(planner, input).Moves)
}

func TestEachTableIsEvenAfterServersAreAdded(t *testing.T) {
	runSeeds(t, []int{4, 12, 40}, func(t *testing.T, s *simulation) {
		oldCount := len(s.servers)
		regionCounts := map[uint64]int{1: 6 * oldCount, 2: 6 * oldCount, 3: 6 * oldCount, 4: 3 * oldCount / 2, 5: 2}
		for _, tableID := range slices.Sorted(maps.Keys(regionCounts)) {
			s.addTable(tableID, regionCounts[tableID], 20*float64(regionCounts[tableID]), 0)
		}
		s.addServers(oldCount/2, 3)
		s.runUntilRest(60, 50)
		for tableID := range uint64(len(regionCounts) + 1) {
			counts := s.countRegions(tableID)
			require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, "table %d: %v", tableID, counts)
		}
		require.Less(t, s.moveCount, len(s.regions)/2, "a third of the regions must move")
	})
}

// sumSquaredCounts returns the second and third terms of the objective.
func (s *simulation) sumSquaredCounts(tableCount int) (sums [2]int) {
	for tableID := range uint64(tableCount + 1) {
		for _, count := range s.countRegions(tableID) {
			sums[1-min(tableID, 1)] += count * count
		}
	}
	return sums
}

// scrambleCluster creates tables of random sizes and loads, and gives them to a part of the servers.
func (s *simulation) scrambleCluster(maxUtilization float64) (tableCount int) {
	tableCount = 1 + s.random.IntN(8)
	for tableID := range uint64(tableCount) {
		totalRate := s.random.Float64() * maxUtilization * s.getCapacity() / float64(tableCount)
		regions := s.addTable(tableID+1, 1+s.random.IntN(8*len(s.servers)), totalRate, s.random.Float64())
		donorCount := 1 + (len(regions)+s.random.IntN(3*len(regions)))/4
		for _, region := range regions {
			donor := regions[s.random.IntN(min(donorCount, len(regions)))]
			region.Route.ServerId, region.Manifest.ReplicaServerIds = donor.Route.ServerId, donor.Manifest.ReplicaServerIds
			if s.random.IntN(50) == 0 {
				region.HottestRowShare = s.random.Float64()
			}
		}
	}
	return tableCount
}

func TestEachPassWithoutLoadLowersTheObjective(t *testing.T) {
	runSeeds(t, []int{4, 9, 40}, func(t *testing.T, s *simulation) {
		tableCount := s.scrambleCluster(0)
		for range 60 {
			before, plan := s.sumSquaredCounts(tableCount), s.runPass()
			after := s.sumSquaredCounts(tableCount)
			if slices.ContainsFunc(plan.Moves, func(move planning.Move) bool { return move.Target.Id != move.Region.OwnerID }) {
				require.Negative(t, slices.Compare(after[:], before[:]))
			}
		}
		require.Zero(t, s.runFor(time.Minute))
		for tableID := range uint64(tableCount + 1) {
			counts := s.countRegions(tableID)
			require.LessOrEqual(t, float64(slices.Max(counts)-slices.Min(counts)), 2*max(1, planning.CountTolerance*float64(slices.Max(counts))), "table %d: %v", tableID, counts)
		}
	})
}

func TestBalancerComesToRestFromAnyState(t *testing.T) {
	runSeeds(t, []int{4, 5, 7, 12, 30}, func(t *testing.T, s *simulation) {
		s.isLegacy = s.random.IntN(4) == 0
		s.scrambleCluster(1)
		s.runUntilRest(4*restPassCount, restPassCount)
		require.Less(t, s.moveCount, 2*len(s.regions))
	})
}

func TestThousandServersComeToRest(t *testing.T) {
	s := newSimulation(t, *firstSeed, 1000, 20)
	s.noise = 0.1
	s.scrambleCluster(0.5)
	s.runUntilRest(200, 10)
	require.Less(t, s.moveCount, 2*len(s.regions))
}

// getWorstFailure returns the highest results of failServers over crashes, evictions with a crash of a successor, and racks.
func (s *simulation) getWorstFailure() (maxShare float64, coldCount int) {
	racks := map[string][]*pb.Server{}
	addResult := func(share float64, count int) { maxShare, coldCount = max(maxShare, share), max(coldCount, count) }
	for index, server := range s.servers {
		racks[server.Rack] = append(racks[server.Rack], server)
		if index%5 == 0 {
			owned := s.regions[slices.IndexFunc(s.regions, func(region *simulatedRegion) bool { return region.Route.ServerId == server.Id })]
			addResult(s.failServers([]*pb.Server{server}))
			addResult(s.failServers([]*pb.Server{server}, []*pb.Server{s.servers[owned.Manifest.ReplicaServerIds[1]-1]}))
		}
	}
	for _, rack := range racks {
		if len(racks) > 1 {
			addResult(s.failServers(rack))
		}
	}
	return maxShare, coldCount
}

func TestNoSuccessorOwnsOverItsShare(t *testing.T) {
	runSeeds(t, []int{12, 60}, func(t *testing.T, s *simulation) {
		s.addTable(1, 100*len(s.servers), 0, 0)
		require.Zero(t, s.runFor(20*time.Second), "a new table")
		maxShare, coldCount := s.getWorstFailure()
		t.Logf("new table: share=%.2f without standby=%d", maxShare, coldCount)
		require.LessOrEqual(t, maxShare, 1.5)
		require.Less(t, coldCount, 15)

		// Release 0.3.0 used as few as one of a server's copysets.
		copysets := map[uint64][][]uint64{}
		for _, region := range s.regions {
			ownerID := region.Route.ServerId
			if len(copysets[ownerID]) <= int(ownerID%3) {
				copysets[ownerID] = append(copysets[ownerID], region.Manifest.ReplicaServerIds)
			}
			region.Manifest.ReplicaServerIds = copysets[ownerID][s.random.IntN(len(copysets[ownerID]))]
		}
		maxShare, coldCount = s.getWorstFailure()
		t.Logf("narrow table: share=%.2f without standby=%d", maxShare, coldCount)
		s.runUntilRest(200, 10)
		maxShare, coldCount = s.getWorstFailure()
		t.Logf("after %d moves and %d copies: share=%.2f without standby=%d", s.moveCount, s.copyCount, maxShare, coldCount)
		require.LessOrEqual(t, maxShare, 1.5)
		require.Less(t, coldCount, 15)
	})
}

func BenchmarkPlanPass(b *testing.B) {
	for _, size := range []struct{ serverCount, tableCount, addedCount int }{{120, 1, 0}, {120, 1, 12}, {120, 1000, 0}, {120, 1000, 12}, {1000, 1, 0}, {1000, 1, 20}} {
		b.Run(fmt.Sprintf("%+v", size), func(b *testing.B) {
			s := newSimulation(b, 1, size.serverCount, 6)
			for index, region := range s.addTable(1, 100_000, 0.3*s.getCapacity(), 0.2) {
				region.Route.TableId = uint64(index * size.tableCount / 100_000)
			}
			s.addServers(size.addedCount, 6)
			s.buildInput()
			planner, input := s.buildInput()
			for b.Loop() {
				new(planning.Balancer).PlanPass(planner, input)
			}
		})
	}
}

func TestServerIsFilledAgainAfterATransientShortageOfProcessors(t *testing.T) {
	runSeeds(t, []int{4, 12}, func(t *testing.T, s *simulation) {
		s.addTable(1, 50*len(s.servers), 0.3*s.getCapacity(), 0.2)
		s.capacities[1] = serverCapacity / 10
		s.runFor(time.Minute)
		require.Less(t, s.countRegions(0)[0], 25)
		delete(s.capacities, 1)
		s.runUntilRest(2*restPassCount, restPassCount)
		require.InDelta(t, 50, s.countRegions(0)[0], 8)
	})
}

func TestClusterNearItsCapacityComesToRest(t *testing.T) {
	for _, utilization := range []float64{0.8, 0.9, 0.97, 1.05} {
		runSeeds(t, []int{4, 12}, func(t *testing.T, s *simulation) {
			regionCount := len(s.addTable(1, 16*len(s.servers), utilization*s.getCapacity(), 0.8))
			s.runFor(10 * time.Minute)
			require.Less(t, s.runFor(30*time.Minute), regionCount/8, "utilization=%v", utilization)
			require.Less(t, len(s.regions), 2*regionCount, "utilization=%v", utilization)
		})
	}
}

func TestReliefOfALongNearlyFullServerEstimatesNoDemandAtFirst(t *testing.T) {
	for rateFactor, expectedDemand := range map[float64]float64{1.07: 0.87, 1.4: 0.85} {
		s := newSimulation(t, 1, 12, 0)
		regions := s.addTable(1, 40*len(s.servers), 0.86*s.getCapacity(), 0)
		scaleRates := func(factor float64) {
			for _, region := range regions {
				if region.Route.ServerId == 1 {
					region.offeredRate *= factor
				}
			}
		}
		scaleRates(1.11)
		require.Zero(t, s.runFor(2*time.Minute))
		scaleRates(rateFactor)
		s.runFor(reliefDuration)
		require.InDelta(t, expectedDemand, s.getDemands()[1], 0.05, "rateFactor=%v", rateFactor)
	}
}

func TestIdleServersRelieveAMajorityThatQueues(t *testing.T) {
	runSeeds(t, []int{12}, func(t *testing.T, s *simulation) {
		for _, region := range s.addTable(1, 40*len(s.servers), 0.5*s.getCapacity(), 0) {
			if region.Route.ServerId <= 7 {
				region.offeredRate *= 2.2
			}
		}
		s.runFor(time.Minute) // A server can need a second relief.
		require.Less(t, s.getMaxDemand(), 1.0)
	})
}

func TestBusyServerWithoutAQueueKeepsAboutTheMeanLoad(t *testing.T) {
	s := newSimulation(t, 1, 12, 0)
	for _, region := range s.addTable(1, 40*len(s.servers), 0.68*s.getCapacity(), 0) {
		if region.Route.ServerId == 1 {
			region.offeredRate *= 1.28
		}
	}
	require.Positive(t, s.runFor(time.Minute))
	require.InDelta(t, 0.7, s.getDemands()[1], 0.05)
}

// Noise alone would start this relief at a random time, or never.
func TestServerThatStaysBusyIsRelievedAfterAMinute(t *testing.T) {
	s := newSimulation(t, 1, 12, 0)
	for _, region := range s.addTable(1, 40*len(s.servers), 0.78*s.getCapacity(), 0) {
		if region.Route.ServerId == 1 {
			region.offeredRate *= 1.18
		}
	}
	require.Zero(t, s.runFor(50*time.Second))
	require.Positive(t, s.runFor(20*time.Second))
	require.InDelta(t, 0.79, s.getDemands()[1], 0.03)
}

func TestServerWhoseHostWithholdsTimeIsRelievedAndLaterFilled(t *testing.T) {
	runSeeds(t, []int{6, 60}, func(t *testing.T, s *simulation) {
		s.addTable(1, 50*len(s.servers), 0.6*s.getCapacity(), 0.2)
		s.withheldShares, s.foreignShare = map[uint64]float64{1: 0.55}, 0.65
		s.runFor(reliefDuration)
		require.Less(t, s.getMaxDemand(), 1.0)
		s.withheldShares = nil
		s.runUntilRest(2*restPassCount, restPassCount)
		require.InDelta(t, 50, s.countRegions(0)[0], 8)
	})
}

// A copy from a hot server takes minutes, so the other moves must relieve it.
func TestHotServerIsRelievedWithoutWaitingForCopies(t *testing.T) {
	for rateFactor, maxDemand := range map[float64]float64{5: 0.25, 14: 0.6, 19: 0.7} {
		runSeeds(t, []int{60}, func(t *testing.T, s *simulation) {
			for _, region := range s.addTable(1, 133*len(s.servers), 0.1*s.getCapacity(), 0) {
				if region.SizeBytes = 500 << 20; region.Route.ServerId == 1 {
					region.offeredRate *= rateFactor
				}
			}
			s.stopServers(s.servers[s.regions[0].Manifest.ReplicaServerIds[1]-1])
			s.isLegacy = s.random.IntN(2) == 0 // Its reports then show no saturation.
			var copiedRate float64
			for range reliefDuration / passInterval {
				for _, move := range s.runPass().Moves {
					if move.Region.OwnerID == 1 && !move.KeepsReplicas {
						copiedRate += s.regions[move.Region.Route.RegionId-1].offeredRate
					}
				}
			}
			remainingDemand := s.getDemands()[1] + copiedRate/serverCapacity
			s.runFor(time.Minute)
			t.Logf("rateFactor=%v: demand=%.2f before any copy has ended; %d moves, %d copies", rateFactor, remainingDemand, s.moveCount, s.copyCount)
			require.Less(t, remainingDemand, maxDemand, "rateFactor=%v", rateFactor)
		})
	}
}
