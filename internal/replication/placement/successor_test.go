package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestSuccessorsAreSpreadAndStable(t *testing.T) {
	const regionCount = 1000
	servers := makeServers(3)
	owner, regionCounts := servers[1], map[uint64]int{}
	for regionID := range uint64(regionCount) {
		successorID := SelectSuccessor(regionID, owner, servers)
		successor, other := servers[successorID-1], servers[3-successorID]
		regionCounts[successorID]++
		assert.Equal(t, successor.Id, SelectSuccessor(regionID, owner, []*pb.Server{successor, owner}))
		assert.Equal(t, other.Id, SelectSuccessor(regionID, owner, []*pb.Server{owner, other}))
	}
	assert.InDeltaMapValues(t, map[uint64]int{1: regionCount / 2, 3: regionCount / 2}, regionCounts, regionCount/20)
	assert.Zero(t, SelectSuccessor(7, owner, []*pb.Server{owner}))
}

func TestSuccessorIsInAnotherRack(t *testing.T) {
	servers := assignRacks(makeServers(3), "aab")
	for regionID := range uint64(100) {
		assert.EqualValues(t, 3, SelectSuccessor(regionID, servers[0], servers))
		assert.EqualValues(t, 2, SelectSuccessor(regionID, servers[0], servers[:2]))
	}
}
