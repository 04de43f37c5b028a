package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/testing/planningtest"
)

// An owner of release 0.6.0 ignores KeepsReplicas, and refuses a set with fewer than three live servers.
func TestReliefBesideADeadHolderNamesThreeLiveReplicas(t *testing.T) {
	const serverCount, hotID, deadID = 6, 1, 2
	servers := planningtest.MakeServers(serverCount)
	regions := planningtest.MakeRegions(servers, 20*serverCount)
	servers[deadID-1].Live = false
	planner := planningtest.MakePlanner(servers, regions)
	input := planning.BalanceInput{Servers: planner.Eligible, SplitLimits: planning.SplitLimits{WindowBytes: 1 << 40, RegionBytes: 1 << 40}}
	for _, rated := range regions {
		region := &planning.Region{RatedRegion: rated, SizeBytes: 1 << 30, OwnerID: rated.Route.ServerId, HomeID: rated.Route.ServerId}
		if region.OwnerID == hotID {
			region.RequestRate, region.PreviousRate = 1000, 1000
		}
		input.Regions = append(input.Regions, region)
	}
	moves := slices.DeleteFunc(new(planning.Balancer).PlanPass(planner, input).Moves, func(move planning.Move) bool {
		return !move.KeepsReplicas || !slices.Contains(move.ReplicaIDs, deadID)
	})
	require.NotEmpty(t, moves)
	for _, move := range moves {
		request := newMoveRequest(planner, move)
		require.True(t, request.KeepsReplicas)
		require.Len(t, request.ReplicaServerIds, placement.ReplicaCount)
		require.Equal(t, move.Target.Id, request.ReplicaServerIds[0])
		require.NotContains(t, request.ReplicaServerIds, uint64(deadID))
	}
}
