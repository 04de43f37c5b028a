package placement

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// SelectSuccessor returns the id of the server that keeps the standby of a region and
// receives the region when owner fails, or zero if there is none. candidates are the
// eligible servers of the region's replica set. One in another rack than owner's wins.
//
// It uses rendezvous hashing, so the owner and the coordinators agree without stored
// state, and the choice changes only when the chosen server leaves or another one joins.
func SelectSuccessor(regionID uint64, owner *pb.Server, candidates []*pb.Server) (successorID uint64) {
	isInOtherRack := func(server *pb.Server) bool { return server.Rack != owner.GetRack() }
	needsOtherRack := slices.ContainsFunc(candidates, isInOtherRack)
	var key [16]byte
	var maxWeight uint64
	binary.LittleEndian.PutUint64(key[:], regionID)
	for _, server := range candidates {
		binary.LittleEndian.PutUint64(key[8:], server.Id)
		if weight := xxhash.Sum64(key[:]); server.Id != owner.GetId() && weight >= maxWeight && (!needsOtherRack || isInOtherRack(server)) {
			successorID, maxWeight = server.Id, weight
		}
	}
	return successorID
}
