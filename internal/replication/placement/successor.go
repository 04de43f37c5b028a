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
	var buffer [ReplicaCount]*pb.Server
	var key [16]byte
	var maxWeight uint64
	binary.LittleEndian.PutUint64(key[:], regionID)
	for _, server := range ListSuccessorChoices(owner, append(buffer[:0], candidates...)) {
		binary.LittleEndian.PutUint64(key[8:], server.Id)
		if weight := xxhash.Sum64(key[:]); weight >= maxWeight {
			successorID, maxWeight = server.Id, weight
		}
	}
	return successorID
}

// ListSuccessorChoices reduces candidates, in place, to those that SelectSuccessor selects with equal probability.
func ListSuccessorChoices(owner *pb.Server, candidates []*pb.Server) []*pb.Server {
	isInOtherRack := func(server *pb.Server) bool { return server.Rack != owner.GetRack() }
	needsOtherRack := slices.ContainsFunc(candidates, isInOtherRack)
	return slices.DeleteFunc(candidates, func(server *pb.Server) bool {
		return server.Id == owner.GetId() || needsOtherRack && !isInOtherRack(server)
	})
}
