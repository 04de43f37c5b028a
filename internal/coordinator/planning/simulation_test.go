package planning_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

const (
	passInterval = 2 * time.Second
	// serverCapacity is the rate that a server can serve.
	serverCapacity = 100_000
	// A moved region is pinned for pinnedPassCount passes.
	pinnedPassCount = 3
	// restPassCount passes without a step outlast the memory of a hot server.
	restPassCount = int(planning.HotMemory/passInterval) + 20
)

// simulatedRegion has the load that is offered to a region. The balancer sees only what is served.
type simulatedRegion struct {
	planning.Region
	offeredRate     float64
	pinnedUntilPass int
	// homeID is zero unless the region is to return to another server.
	homeID uint64
}

// simulation closes the loop around the balancer: it applies each plan, and derives the next reports.
type simulation struct {
	t       testing.TB
	random  *rand.Rand
	servers []*pb.Server
	regions []*simulatedRegion
	// noise is the relative standard deviation of each rate and utilization in a report.
	noise float64
	// capacities overrides serverCapacity by server id. isLegacy omits the saturation, as release 0.5.0 does.
	capacities map[uint64]float64
	isLegacy   bool
	// foreignShare of each machine's processor time is spent outside its server's process.
	foreignShare float64
	// withheldShares holds, by server id, the time that its host withholds. That lowers its capacity and its utilization.
	withheldShares map[uint64]float64

	balancer             planning.Balancer
	utilizations         map[uint64][2]float64
	passCount            int
	nextRegionID         uint64
	moveCount, copyCount int
	splitCount           int
}

func newSimulation(t testing.TB, seed uint64, serverCount, rackCount int) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), capacities: map[uint64]float64{}, utilizations: map[uint64][2]float64{}}
	s.addServers(serverCount, rackCount)
	return s
}

func (s *simulation) addServers(count, rackCount int) {
	for _, server := range planningtest.MakeServers(len(s.servers) + count)[len(s.servers):] {
		if rackCount > 0 {
			server.Rack = fmt.Sprint(server.Id % uint64(rackCount))
		}
		s.servers = append(s.servers, server)
	}
}

func (s *simulation) listRatedRegions() (rated []planning.RatedRegion) {
	for _, region := range s.regions {
		rated = append(rated, region.RatedRegion)
	}
	return rated
}

func (s *simulation) makePlanner() *planning.Planner {
	return planningtest.MakePlanner(s.servers, s.listRatedRegions())
}

// addTable divides totalRate among the regions by Zipf's law with exponent, in random order.
func (s *simulation) addTable(tableID uint64, regionCount int, totalRate, exponent float64) (added []*simulatedRegion) {
	var routes []*pb.Route
	var weightSum float64
	for index := range regionCount {
		s.nextRegionID++
		routes, weightSum = append(routes, &pb.Route{RegionId: s.nextRegionID, TableId: tableID}), weightSum+math.Pow(float64(index+1), -exponent)
	}
	ranks := s.random.Perm(regionCount)
	for index, created := range s.makePlanner().PlanCreation(routes, nil) {
		region := &simulatedRegion{offeredRate: totalRate * math.Pow(float64(ranks[index]+1), -exponent) / weightSum}
		region.RatedRegion.Region, region.CanSplit = created, true
		added = append(added, region)
	}
	s.regions = append(s.regions, added...)
	return added
}

// getDemands returns, by server id, the offered rate as a fraction of the capacity.
func (s *simulation) getDemands() map[uint64]float64 {
	demands := map[uint64]float64{}
	for _, region := range s.regions {
		capacity, isOverridden := s.capacities[region.Route.ServerId]
		if !isOverridden {
			capacity = serverCapacity
		}
		demands[region.Route.ServerId] += region.offeredRate / capacity / (1 - s.withheldShares[region.Route.ServerId])
	}
	return demands
}

func (s *simulation) getMaxDemand() (maxDemand float64) {
	for _, demand := range s.getDemands() {
		maxDemand = max(maxDemand, demand)
	}
	return maxDemand
}

func (s *simulation) addNoise(value float64) float64 {
	return value * max(0, 1+s.noise*s.random.NormFloat64())
}

// buildInput ends a window of the reports.
func (s *simulation) buildInput() (*planning.Planner, planning.BalanceInput) {
	s.passCount++
	planner, demands := s.makePlanner(), s.getDemands()
	input := planning.BalanceInput{
		Servers: planner.Eligible, SplitLimits: unlimitedSplits, Time: startTime.Add(time.Duration(s.passCount) * passInterval), ReportInterval: passInterval,
	}
	for _, server := range planner.Eligible {
		// The noise of a server is less than that of its regions.
		windows := [2]float64{demands[server.Id] * (1 + s.noise/4*s.random.NormFloat64()), s.utilizations[server.Id][0]}
		s.utilizations[server.Id] = windows
		if !s.isLegacy {
			server.Saturation = planning.Saturation{Utilization: min(windows[0], windows[1], 1), PeakUtilization: min(max(windows[0], windows[1]), 1), ProcessorCount: 4, IsQueueing: min(windows[0], windows[1]) > 1}
			server.Saturation.IsDelaying = server.Saturation.IsQueueing
			server.Saturation.Utilization *= (1 - s.foreignShare) * (1 - s.withheldShares[server.Id])
			server.Saturation.PeakUtilization *= (1 - s.foreignShare) * (1 - s.withheldShares[server.Id])
		}
	}
	for _, region := range s.regions {
		region.OwnerID, region.HomeID, region.IsPinned = region.Route.ServerId, cmp.Or(region.homeID, region.Route.ServerId), s.passCount < region.pinnedUntilPass
		region.MayBeHandedOver = true
		region.PreviousRate, region.RequestRate = region.RequestRate, s.addNoise(region.offeredRate/max(1, demands[region.OwnerID]))
		input.Regions = append(input.Regions, &region.Region)
	}
	return planner, input
}

// runPass returns the plan that it has applied.
func (s *simulation) runPass() planning.BalancePlan {
	plan := s.balancer.PlanPass(s.buildInput())
	if len(plan.IsPlanned) == 0 {
		return plan
	}
	require.Len(s.t, plan.IsPlanned, len(plan.Moves)+len(plan.Splits), "a region has two steps")
	regionsByID := map[uint64]*simulatedRegion{}
	for _, region := range s.regions {
		regionsByID[region.Route.RegionId] = region
	}
	for _, move := range plan.Moves {
		region := regionsByID[move.Region.Route.RegionId]
		require.False(s.t, region.IsPinned && (!move.KeepsReplicas || move.GetHomeID() != region.HomeID))
		if region.homeID = move.GetHomeID(); region.homeID == move.Target.Id {
			region.homeID = 0
		}
		require.Equal(s.t, move.GetHomeID(), move.ReplicaIDs[0])
		s.copyCount += len(slices.DeleteFunc(slices.Clone(move.ReplicaIDs), func(serverID uint64) bool { return slices.Contains(region.Manifest.ReplicaServerIds, serverID) }))
		if region.Route.ServerId != move.Target.Id {
			region.Route.ServerId, region.pinnedUntilPass = move.Target.Id, s.passCount+pinnedPassCount
		}
		region.Manifest.ReplicaServerIds = move.ReplicaIDs
	}
	for _, split := range plan.Splits {
		s.splitRegion(regionsByID[split.Region.Route.RegionId], split.PartCount)
	}
	s.moveCount, s.splitCount = s.moveCount+len(plan.Moves), s.splitCount+len(plan.Splits)
	return plan
}

// splitRegion makes parts that are as unequal as a sample of keys leaves them.
func (s *simulation) splitRegion(parent *simulatedRegion, partCount int) {
	s.regions = slices.DeleteFunc(s.regions, func(region *simulatedRegion) bool { return region == parent })
	addPart := func(share float64) *simulatedRegion {
		s.nextRegionID++
		part := &simulatedRegion{offeredRate: share * parent.offeredRate}
		part.Route = &pb.Route{RegionId: s.nextRegionID, TableId: parent.Route.TableId, ServerId: parent.Route.ServerId}
		part.Manifest, part.CanSplit, part.RequestRate = &pb.Manifest{ReplicaServerIds: parent.Manifest.ReplicaServerIds}, true, share*parent.RequestRate
		s.regions = append(s.regions, part)
		return part
	}
	remainingShare := 1.0
	if parent.HottestRowShare*float64(partCount) >= 1 {
		row := addPart(parent.HottestRowShare)
		row.HottestRowShare, row.Route.EndKey, remainingShare = 1, []byte{0}, 1-parent.HottestRowShare
	}
	var weights []float64
	var weightSum float64
	for range max(2, int(remainingShare*float64(partCount))) {
		weight := 0.7 + 0.6*s.random.Float64()
		weights, weightSum = append(weights, weight), weightSum+weight
	}
	for _, weight := range weights {
		addPart(remainingShare * weight / weightSum)
	}
}

// runFor returns the number of steps in duration.
func (s *simulation) runFor(duration time.Duration) (stepCount int) {
	for range duration / passInterval {
		stepCount += len(s.runPass().IsPlanned)
	}
	return stepCount
}

// runUntilRest fails unless quietPassCount consecutive passes without a step begin within maxPassCount passes.
func (s *simulation) runUntilRest(maxPassCount, quietPassCount int) {
	for startPass, lastStepPass := s.passCount, s.passCount; s.passCount-lastStepPass < quietPassCount; {
		if plan := s.runPass(); len(plan.IsPlanned) > 0 {
			lastStepPass = s.passCount
			require.Less(s.t, lastStepPass-startPass, maxPassCount, "the balancer has not converged: %d splits, moves %+v", len(plan.Splits), plan.Moves[:min(len(plan.Moves), 3)])
		}
	}
}

// countRegions returns the counts of the live servers. tableID 0 selects all tables.
func (s *simulation) countRegions(tableID uint64) (counts []int) {
	countsByID := map[uint64]int{}
	for _, region := range s.regions {
		if tableID == 0 || region.Route.TableId == tableID {
			countsByID[region.Route.ServerId]++
		}
	}
	for _, server := range s.servers {
		if server.Live {
			counts = append(counts, countsByID[server.Id])
		}
	}
	return counts
}

// failServers gives the regions of each server in turn to their new owners, and returns the highest count as a
// multiple of the mean, and the regions that did not go to their standby. It restores the cluster.
func (s *simulation) failServers(groups ...[]*pb.Server) (maxShare float64, coldCount int) {
	regions := s.listRatedRegions()
	for _, group := range groups {
		for _, server := range group {
			server.Live = false
			defer func() { server.Live = true }()
		}
		for _, server := range group {
			planner := planningtest.MakePlanner(s.servers, regions)
			for _, region := range planner.PlanRecovery(planningtest.SelectOwnedRegions(regions, server.Id), planning.RecoveryPlan{}).NewRegions {
				if region.Route.ServerId != planner.SelectSuccessor(region.Route.RegionId, server, region.Manifest.ReplicaServerIds) {
					coldCount++
				}
				regions[slices.IndexFunc(regions, func(old planning.RatedRegion) bool { return old.Route.RegionId == region.Route.RegionId })].Region = region
			}
		}
	}
	survivors := planningtest.MakePlanner(s.servers, regions).Eligible
	for _, survivor := range survivors {
		maxShare = max(maxShare, float64(survivor.RegionCount*len(survivors))/float64(len(regions)))
	}
	return maxShare, coldCount
}
