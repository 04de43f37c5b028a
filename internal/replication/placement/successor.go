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

// HoldsMostBytes reports whether serverID has at least half of the bytes of the files of manifest.
// Without files, it reports whether serverID is in the replica set.
func HoldsMostBytes(manifest *pb.Manifest, serverID uint64) bool {
	if len(manifest.Files) == 0 {
		return slices.Contains(manifest.ReplicaServerIds, serverID)
	}
	var totalBytes, heldBytes uint64
	for _, reference := range manifest.Files {
		totalBytes += reference.File.SizeBytes
		if slices.Contains(reference.File.ReplicaServerIds, serverID) {
			heldBytes += reference.File.SizeBytes
		}
	}
	return 2*heldBytes >= totalBytes
}

// ComputeSuccessorLimit returns the count at which a successor leaves further regions to their other holder, if
// serverCount servers are to own regionCount regions. That holder has no standby, but no server's queue stalls the cluster.
func ComputeSuccessorLimit(regionCount, serverCount int) int {
	const maxFactor, minExcessCount = 1.45, 16
	meanCount := float64(regionCount) / float64(max(serverCount, 1))
	return int(max(maxFactor*meanCount, meanCount+minExcessCount))
}
