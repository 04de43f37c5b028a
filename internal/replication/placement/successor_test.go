package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSuccessorsAreSpreadAndStable(t *testing.T) {
	const regionCount, ownerID = 1000, 2
	exclude := func(excludedID uint64) func(uint64) bool {
		return func(serverID uint64) bool { return serverID != excludedID }
	}
	regionCounts := map[uint64]int{}
	for regionID := range uint64(regionCount) {
		successorID := SelectSuccessor(regionID, ownerID, []uint64{1, 2, 3}, exclude(0))
		otherID := 4 - successorID
		regionCounts[successorID]++
		assert.Equal(t, successorID, SelectSuccessor(regionID, ownerID, []uint64{3, 2, 1}, exclude(otherID)))
		assert.Equal(t, otherID, SelectSuccessor(regionID, ownerID, []uint64{1, 2, 3}, exclude(successorID)))
	}
	assert.InDeltaMapValues(t, map[uint64]int{1: regionCount / 2, 3: regionCount / 2}, regionCounts, regionCount/20)
	assert.Zero(t, SelectSuccessor(7, ownerID, []uint64{1, 2}, exclude(1)))
}
