package planning_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

// stopServers gives the regions of servers to their successors, and leaves their homes.
func (s *simulation) stopServers(servers ...*pb.Server) {
	for _, server := range servers {
		server.Live = false
	}
	for _, server := range servers {
		for _, recovered := range s.makePlanner().PlanRecovery(planningtest.SelectOwnedRegions(s.listRatedRegions(), server.Id), planning.RecoveryPlan{}).NewRegions {
			region := s.regions[slices.IndexFunc(s.regions, func(old *simulatedRegion) bool { return old.Route.RegionId == recovered.Route.RegionId })]
			region.RatedRegion.Region, region.homeID = recovered, recovered.Manifest.ReplicaServerIds[0]
		}
	}
}

func TestSuccessorsOfATenthAndOfARackShedTheirExcess(t *testing.T) {
	const serverCount, meanCount = 60, 133
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s := newSimulation(t, seed, serverCount, 6)
		s.addTable(1, serverCount*meanCount, 0.1*s.getCapacity(), 0.2)
		getMaxShare := func() float64 { return float64(slices.Max(s.countRegions(0))) / meanCount }
		order := s.random.Perm(serverCount)
		for _, index := range order[:6] {
			s.stopServers(s.servers[index])
			s.runPass()
			require.LessOrEqual(t, getMaxShare(), 1.47)
		}
		earlierShare, earlierMoveCount := getMaxShare(), s.moveCount
		s.stopServers(slices.DeleteFunc(slices.Clone(s.servers), func(server *pb.Server) bool { return !server.Live || server.Rack != s.servers[order[6]].Rack })...)
		peakShare := getMaxShare()
		s.runFor(2 * passInterval)
		t.Logf("share=%.2f after %d moves; with the rack %.2f, and %.2f after %d more", earlierShare, earlierMoveCount, peakShare, getMaxShare(), s.moveCount-earlierMoveCount)
		require.LessOrEqual(t, getMaxShare(), 1.5)
		require.Zero(t, s.runFor(20*time.Second))
		require.Zero(t, s.copyCount)
	}
}

func TestRestartInASmallClusterShedsNothing(t *testing.T) {
	runSeeds(t, []int{4, 5, 6, 7}, func(t *testing.T, s *simulation) {
		s.addTable(1, 200*len(s.servers), 0, 0)
		s.stopServers(s.servers[0])
		require.False(t, slices.ContainsFunc(s.runPass().Moves, func(move planning.Move) bool { return move.KeepsReplicas }))
	})
}
