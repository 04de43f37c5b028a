package placement

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// SelectSuccessor returns the eligible server of replicaServerIDs that keeps the standby
// of a region and receives the region when ownerID fails, or zero if there is none.
//
// It uses rendezvous hashing, so the owner and the coordinators agree without stored
// state, and the choice changes only when the chosen server leaves or another one joins.
func SelectSuccessor(regionID, ownerID uint64, replicaServerIDs []uint64, isEligible func(serverID uint64) bool) (successorID uint64) {
	var key [16]byte
	var maxWeight uint64
	binary.LittleEndian.PutUint64(key[:], regionID)
	for _, serverID := range replicaServerIDs {
		binary.LittleEndian.PutUint64(key[8:], serverID)
		if weight := xxhash.Sum64(key[:]); serverID != ownerID && weight >= maxWeight && isEligible(serverID) {
			successorID, maxWeight = serverID, weight
		}
	}
	return successorID
}
