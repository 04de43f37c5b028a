// Package placement selects the servers that hold the copies of a file or a
// log segment. Its functions are pure.
//
// Invariants:
//   - A replica set has at most ReplicaCount servers, all live and on distinct
//     machines. It is smaller only when fewer machines qualify.
//   - A server that is being removed is selected only as the owner, or when no
//     other machine qualifies.
//
// Replica sets come from a small number of copysets. Servers are ordered on a
// ring by a hash of their id, and the copysets are the servers at offsets
// {0, 1, 4} and {0, 2, 7} from every ring index. All differences between those
// offsets are distinct, so each server is in 6 copysets with 12 distinct peers:
// its load spreads over 12 servers when it dies, and only 2n of the possible
// three-server failures lose data. A server that joins or leaves changes only
// the copysets within 7 indexes of its own.
package placement

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ReplicaCount is the number of copies of every file and log segment.
const ReplicaCount = 3

// CopysetCount is the number of copysets that contain one server.
const CopysetCount = 6

// copysetOffsets holds, for each copyset of a server, the ring offsets of the
// two other members.
var copysetOffsets = [CopysetCount][2]int{{1, 4}, {2, 7}, {-1, 3}, {-2, 5}, {-4, -3}, {-7, -5}}

// Ring is an immutable ordering of servers. Build one to select many replica
// sets from the same membership.
type Ring struct {
	servers []*pb.Server
	indexes map[uint64]int
}

// NewRing orders servers. Servers that are not live keep their index, so that
// a failure does not change the copysets of the others.
func NewRing(servers []*pb.Server) *Ring {
	ring := &Ring{servers: slices.Clone(servers), indexes: make(map[uint64]int, len(servers))}
	slices.SortFunc(ring.servers, func(a, b *pb.Server) int {
		return cmp.Compare(hashServerID(a.Id), hashServerID(b.Id))
	})
	for index, server := range ring.servers {
		ring.indexes[server.Id] = index
	}
	return ring
}

func hashServerID(serverID uint64) uint64 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], serverID)
	return xxhash.Sum64(encoded[:])
}

// SelectReplicas is NewRing(servers).SelectReplicas.
func SelectReplicas(servers []*pb.Server, ownerID uint64, keep []uint64, isExcluded func(serverID uint64) bool, seed uint64) []uint64 {
	return NewRing(servers).SelectReplicas(ownerID, keep, isExcluded, seed)
}

// SelectReplicas returns up to ReplicaCount live servers on distinct machines,
// and on distinct racks when possible. The owner comes first if it is live and
// not excluded, followed by the servers of keep that qualify, in their order.
// isExcluded may be nil. Consecutive seeds rotate through the owner's copysets.
func (r *Ring) SelectReplicas(ownerID uint64, keep []uint64, isExcluded func(serverID uint64) bool, seed uint64) []uint64 {
	if len(r.servers) == 0 {
		return nil
	}
	set := replicaSet{isExcluded: isExcluded}
	set.addServer(r.getServer(ownerID), allowRemoving)
	for _, serverID := range keep {
		set.addServer(r.getServer(serverID), distinctMachine)
	}
	for _, rule := range [...]constraint{distinctRack, distinctMachine, allowRemoving} {
		for server := range r.iterateCandidates(r.indexes[ownerID], set, rule, seed) {
			set.addServer(server, rule)
			if set.size == ReplicaCount {
				return set.listServerIDs()
			}
		}
	}
	return set.listServerIDs()
}

// getServer returns the server with serverID, or nil.
func (r *Ring) getServer(serverID uint64) *pb.Server {
	if index, found := r.indexes[serverID]; found {
		return r.servers[index]
	}
	return nil
}

// getCopyset returns the two other members of a copyset of the server at
// ownerIndex. The number wraps around.
func (r *Ring) getCopyset(ownerIndex int, number uint64) (members [2]*pb.Server) {
	count := len(r.servers)
	for index, offset := range copysetOffsets[number%CopysetCount] {
		members[index] = r.servers[((ownerIndex+offset)%count+count)%count]
	}
	return members
}

// iterateCandidates yields servers in order of preference: a copyset that
// completes set, then the owner's other peers, then the rest of the ring.
func (r *Ring) iterateCandidates(ownerIndex int, set replicaSet, rule constraint, seed uint64) iter.Seq[*pb.Server] {
	var complete [][2]*pb.Server
	for number := range uint64(CopysetCount) {
		if members := r.getCopyset(ownerIndex, number); set.isCompletedBy(members, rule) {
			complete = append(complete, members)
		}
	}
	return func(yield func(*pb.Server) bool) {
		if len(complete) > 0 {
			if members := complete[seed%uint64(len(complete))]; !yield(members[0]) || !yield(members[1]) {
				return
			}
		}
		for number := range uint64(CopysetCount) {
			if members := r.getCopyset(ownerIndex, seed+number); !yield(members[0]) || !yield(members[1]) {
				return
			}
		}
		for offset := range r.servers {
			if !yield(r.servers[(ownerIndex+offset)%len(r.servers)]) {
				return
			}
		}
	}
}

// CountMachines returns the number of distinct machines of the live servers
// for which isCounted returns true.
func CountMachines(servers []*pb.Server, isCounted func(*pb.Server) bool) int {
	machines := map[string]struct{}{}
	for _, server := range servers {
		if server.Live && isCounted(server) {
			machines[server.MachineId] = struct{}{}
		}
	}
	return len(machines)
}
