package placement

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// CopysetCount is the number of copysets that contain one server.
const CopysetCount = 6

// copysetShapes holds pairs of copysets, each as the ring offsets of its second and third member.
// Within a pair, all differences between members are distinct.
var copysetShapes = [][2][2]int{{{1, 4}, {2, 7}}, {{1, 5}, {2, 10}}, {{1, 3}, {4, 11}}, {{1, 3}, {5, 11}}, {{1, 3}, {4, 9}}}

// listCopysetOffsets returns, for each copyset of a server, the ring offsets of the two other members. It uses
// the first shapes that span three of rackCount alternating racks. Substitutes would give some peers two copysets.
func listCopysetOffsets(rackCount int) (offsets [CopysetCount][2]int) {
	sharesRack := func(shape [2]int) bool {
		return rackCount >= ReplicaCount && (shape[0]%rackCount == 0 || shape[1]%rackCount == 0 || (shape[1]-shape[0])%rackCount == 0)
	}
	shapeIndex := slices.IndexFunc(copysetShapes, func(shapes [2][2]int) bool { return !slices.ContainsFunc(shapes[:], sharesRack) })
	for index, shape := range copysetShapes[shapeIndex] {
		offsets[index], offsets[2+index], offsets[4+index] = shape, [2]int{-shape[0], shape[1] - shape[0]}, [2]int{-shape[1], shape[0] - shape[1]}
	}
	return offsets
}

// Ring is an immutable ordering of servers, from which new replicas are drawn.
//
// Its copysets are the servers at offsets {0, 1, 4} and {0, 2, 7} from every index, or others that suit its racks. All
// differences between those offsets are distinct, so each server is in 6 copysets with 12
// distinct peers: its load spreads over 12 servers when it dies, and only 2n of the possible
// three-server failures lose data. A member that does not qualify is replaced by the next
// server that does. The racks alternate, so that those replacements are spread evenly.
type Ring struct {
	servers        []*pb.Server
	indexes        map[uint64]int
	copysetOffsets [CopysetCount][2]int
	// rackCount is the number of racks that a replica set should span, if they were all up.
	rackCount int
	// liveRackCount counts the racks with a live server.
	liveRackCount int
	// hasNormalDisk is set if a live server's disk is neither high nor full.
	hasNormalDisk bool
}

// NewRing orders servers. Servers that are not live keep their index, so that
// a failure does not change the copysets of the others.
func NewRing(servers []*pb.Server) *Ring {
	ring := &Ring{servers: slices.Clone(servers), indexes: make(map[uint64]int, len(servers))}
	slices.SortFunc(ring.servers, func(a, b *pb.Server) int { return cmp.Compare(HashID(a.Id), HashID(b.Id)) })
	rackSizes, ranks := map[string]int{}, make(map[uint64]int, len(servers))
	racks, liveRacks, machineIDs := map[FailureDomain]bool{}, map[FailureDomain]bool{}, map[string]bool{}
	for _, server := range ring.servers {
		ranks[server.Id] = rackSizes[server.Rack]
		rackSizes[server.Rack]++
		if server.Live {
			liveRacks[GetFailureDomain(server)] = true
			ring.hasNormalDisk = ring.hasNormalDisk || server.DiskState != pb.DiskState_DISK_STATE_HIGH && server.DiskState != pb.DiskState_DISK_STATE_FULL
		}
		// A machine whose servers name several racks can hold a copy for only one of them.
		if server.State != pb.Server_STATE_REMOVING && !server.IsGone() && !machineIDs[server.MachineId] {
			racks[GetFailureDomain(server)], machineIDs[server.MachineId] = true, true
		}
	}
	ring.rackCount, ring.liveRackCount = min(len(racks), ReplicaCount), len(liveRacks)
	ring.copysetOffsets = listCopysetOffsets(len(rackSizes))
	// The servers of each rack are at equal distances around the ring.
	getPosition := func(server *pb.Server) float64 {
		return (float64(ranks[server.Id]) + 0.5) / float64(rackSizes[server.Rack])
	}
	slices.SortFunc(ring.servers, func(a, b *pb.Server) int {
		return cmp.Or(cmp.Compare(getPosition(a), getPosition(b)), cmp.Compare(a.Rack, b.Rack))
	})
	for index, server := range ring.servers {
		ring.indexes[server.Id] = index
	}
	return ring
}

// HashID scatters ids, for example to derive a Request.Seed from ids with a common stride.
func HashID(id uint64) uint64 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], id)
	return xxhash.Sum64(encoded[:])
}

// CountRacks returns the number of racks of serverIDs.
func (r *Ring) CountRacks(serverIDs []uint64) int {
	return countDistinct(r.listServers(serverIDs), GetFailureDomain)
}

// ListRackServers returns the servers in the rack of serverID.
func (r *Ring) ListRackServers(serverID uint64) (serverIDs []uint64) {
	member := r.getServer(serverID)
	for _, server := range r.servers {
		if member != nil && isSameRack(server, member) {
			serverIDs = append(serverIDs, server.Id)
		}
	}
	return serverIDs
}

// getServer returns the server with serverID, or nil.
func (r *Ring) getServer(serverID uint64) *pb.Server {
	if index, found := r.indexes[serverID]; found {
		return r.servers[index]
	}
	return nil
}

// listServers omits the ids of servers that have left the cluster.
func (r *Ring) listServers(serverIDs []uint64) []*pb.Server {
	servers := make([]*pb.Server, 0, len(serverIDs))
	for _, serverID := range serverIDs {
		if server := r.getServer(serverID); server != nil {
			servers = append(servers, server)
		}
	}
	return servers
}

// iterateCandidates yields every server, some of them twice, in order of preference as the
// next of members: those that complete a copyset, and then the ring from a member of the
// copyset that seed selects. The copysets are those of ownerID, or else of the first member.
func (r *Ring) iterateCandidates(members []*pb.Server, ownerID, seed uint64) iter.Seq[*pb.Server] {
	return func(yield func(*pb.Server) bool) {
		origin, isKnown := r.indexes[ownerID]
		if !isKnown && len(members) > 0 {
			origin = r.indexes[members[0].Id]
		}
		count := len(r.servers)
		if count == 0 {
			return
		}
		getServerAt := func(offset int) *pb.Server { return r.servers[((origin+offset)%count+count)%count] }
		// The last member completes a copyset that has the origin and the second member.
		isLast := len(members) == ReplicaCount-1
		for number := range uint64(CopysetCount) {
			offsets := r.copysetOffsets[(seed+number)%CopysetCount]
			for index, offset := range offsets {
				if isLast && getServerAt(offset) == members[1] && !yield(getServerAt(offsets[1-index])) {
					return
				}
			}
		}
		start := r.copysetOffsets[seed%CopysetCount][0]
		if isLast {
			start = r.copysetOffsets[seed%CopysetCount][1]
		} else if other := r.copysetOffsets[seed%CopysetCount][1]; isSameRack(getServerAt(start), getServerAt(0)) && !isSameRack(getServerAt(other), getServerAt(0)) {
			start = other // With two racks, a substitute for the first would complete another copyset, and leave this one unused.
		}
		for offset := range count {
			if !yield(getServerAt(start + offset)) {
				return
			}
		}
	}
}
