// Package placement decides which servers hold the copies of a file or a log
// segment, and what is wrong with those that hold them now. Its functions are pure.
//
// Invariants of a selected replica set:
//   - It has at most ReplicaCount servers, all live and on distinct machines. It is
//     smaller only when fewer machines qualify.
//   - No provisional server receives a copy.
//   - It spans as many racks as its healthy candidates allow, and two if any candidates do.
//   - It is a fixed point: given as Request.CurrentIDs, it is selected again.
package placement

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ReplicaCount is the number of copies of every file and log segment.
const ReplicaCount = 3

// Request describes a replica set to create, check or repair.
type Request struct {
	// OwnerID, unless it is zero, dead, provisional, excluded or suspected, is the first member.
	OwnerID uint64
	// CurrentIDs are the servers that have a copy, in order of preference.
	CurrentIDs []uint64
	// IsExcluded selects servers that count as dead, and IsSuspected those that are selected
	// only if no other machine qualifies. Both may be nil.
	IsExcluded, IsSuspected func(serverID uint64) bool
	// IsLogSegment marks data that is small and short-lived. A disk at DISK_STATE_HIGH accepts
	// it, and an existing copy stays on a full disk.
	IsLogSegment bool
	// IsNewFile is set if CurrentIDs have yet to receive the data. A slow one among them is then
	// replaced, whereas an existing copy stays on it.
	IsNewFile bool
	// Consecutive seeds rotate through the owner's copysets.
	Seed uint64
}

// isAvailable accepts a nil server.
func (r Request) isAvailable(server *pb.Server) bool {
	return server.GetLive() && (r.IsExcluded == nil || !r.IsExcluded(server.Id))
}

func (r Request) isSuspected(server *pb.Server) bool {
	return r.IsSuspected != nil && r.IsSuspected(server.Id)
}

// Assessment says what is wrong with the servers that have a copy.
type Assessment struct {
	// IsUnderReplicated is set if they are on fewer than ReplicaCount live machines.
	IsUnderReplicated bool
	// ViolatesRacks is set if two of their machines share a rack while the cluster has a rack
	// without a copy. The copy of a dead server counts for its rack.
	ViolatesRacks bool
}

// Placement is the assessment of Request.CurrentIDs, and their replacement.
type Placement struct {
	Assessment
	// ServerIDs is the best replica set. The current servers that it retains keep their order.
	// It cannot remove a violation of the racks while the rack without a copy is down.
	ServerIDs []uint64
	// RackCount is the number of racks of ServerIDs.
	RackCount int
	// IsConfinedToOneRack is set if ServerIDs is complete and within one rack only because the
	// live servers of the other racks are excluded. New data must not be stored there.
	IsConfinedToOneRack bool
}

// IsComplete reports whether ServerIDs has ReplicaCount servers.
func (p Placement) IsComplete() bool { return len(p.ServerIDs) == ReplicaCount }

// penalty ranks a server as the next member of a replica set. Each bit outweighs all lower
// ones: a third rack justifies a high disk, and neither a full one nor a slow server. A second
// rack, without which the loss of the first would take every copy, justifies them all.
type penalty uint

const (
	penaltyNewCopy penalty = 1 << iota
	penaltyHighDisk
	penaltySharedRack
	penaltyFullDisk
	penaltySlow
	penaltySuspected
	penaltySingleRack
	penaltyRemoving
	penaltyFailedDisk
	penaltyDisqualified
)

// AssessReplicas uses only CurrentIDs and IsExcluded of request.
func (r *Ring) AssessReplicas(request Request) Assessment {
	current := r.listServers(request.CurrentIDs)
	possibleRackCount := min(countDistinct(current, (*pb.Server).GetMachineId), r.rackCount)
	return Assessment{
		IsUnderReplicated: CountMachines(current, request.isAvailable) < ReplicaCount,
		ViolatesRacks:     countDistinct(current, GetFailureDomain) < possibleRackCount,
	}
}

// PlaceReplicas selects the replica set that should replace request.CurrentIDs. After the owner,
// it adds one member at a time: the server with the lowest penalty beside those before it.
// That copies as little as possible, since a current server is replaced only by a better one.
func (r *Ring) PlaceReplicas(request Request) Placement {
	s := selection{ring: r, request: request, members: make([]*pb.Server, 0, ReplicaCount)}
	current := r.listServers(request.CurrentIDs)
	if owner := r.getServer(request.OwnerID); request.isAvailable(owner) && !request.isSuspected(owner) && !owner.IsProvisional() {
		s.members = append(s.members, owner)
	}
	for len(s.members) < ReplicaCount {
		next := s.selectMember(current)
		if next == nil {
			break
		}
		s.members = append(s.members, next)
	}
	slices.SortStableFunc(s.members, func(a, b *pb.Server) int { return cmp.Compare(s.getOrder(a), s.getOrder(b)) })
	result := Placement{Assessment: r.AssessReplicas(request), RackCount: countDistinct(s.members, GetFailureDomain)}
	for _, member := range s.members {
		result.ServerIDs = append(result.ServerIDs, member.Id)
	}
	result.IsConfinedToOneRack = result.IsComplete() && r.IsConfinedToOneRack(result.ServerIDs)
	return result
}

// IsConfinedToOneRack reports whether serverIDs share one rack, although another machine
// in another rack is live and reachable, has a working disk, and is not being removed.
// PlaceReplicas still selects an unreachable server: the caller may reach it, although the leader does not.
func (r *Ring) IsConfinedToOneRack(serverIDs []uint64) bool {
	members := r.listServers(serverIDs)
	if r.liveRackCount < 2 || countDistinct(members, GetFailureDomain) != 1 {
		return false
	}
	return slices.ContainsFunc(r.servers, func(other *pb.Server) bool {
		return other.Live && !other.IsProvisional() && !other.HasFailedDisk && !other.IsUnreachable && other.State != pb.Server_STATE_REMOVING && !isSameRack(other, members[0]) &&
			!slices.ContainsFunc(members, func(member *pb.Server) bool { return member.MachineId == other.MachineId })
	})
}

// selection is a replica set in progress.
type selection struct {
	ring    *Ring
	request Request
	members []*pb.Server
}

// getOrder sorts the owner first, then the current servers, and then the new ones.
func (s *selection) getOrder(server *pb.Server) int {
	if server.Id == s.request.OwnerID {
		return -1
	}
	if index := slices.Index(s.request.CurrentIDs, server.Id); index >= 0 {
		return index
	}
	return len(s.request.CurrentIDs)
}

// selectMember returns the first server with the lowest penalty, or nil if all are disqualified.
func (s *selection) selectMember(current []*pb.Server) (best *pb.Server) {
	bestPenalty, minNewPenalty := penaltyDisqualified, penaltyNewCopy
	if !s.ring.hasNormalDisk && !s.request.IsLogSegment {
		minNewPenalty |= penaltyHighDisk
	}
	considerServer := func(server *pb.Server) {
		if serverPenalty := s.getPenalty(server); serverPenalty < bestPenalty {
			best, bestPenalty = server, serverPenalty
		}
	}
	for _, server := range current {
		considerServer(server)
	}
	for server := range s.ring.iterateCandidates(s.members, s.request.OwnerID, s.request.Seed) {
		if bestPenalty <= minNewPenalty {
			break // No server without a copy can be better.
		}
		considerServer(server)
	}
	return best
}

func (s *selection) getPenalty(server *pb.Server) (sum penalty) {
	addPenalty := func(applies bool, added penalty) {
		if applies {
			sum |= added
		}
	}
	hasCopy, isLog := slices.Contains(s.request.CurrentIDs, server.Id), s.request.IsLogSegment
	for _, member := range s.members {
		addPenalty(member.MachineId == server.MachineId, penaltyDisqualified)
		addPenalty(isSameRack(member, server), penaltySharedRack)
	}
	addPenalty(len(s.members) == ReplicaCount-1 && isSameRack(s.members[0], server) && isSameRack(s.members[1], server), penaltySingleRack)
	if s.hasAllRacks() {
		sum &^= penaltySharedRack | penaltySingleRack // Every candidate would have them, and the search could not end early.
	}
	addPenalty(!s.request.isAvailable(server), penaltyDisqualified)
	addPenalty(server.IsProvisional() && (s.request.IsNewFile || !hasCopy), penaltyDisqualified)
	addPenalty(server.State == pb.Server_STATE_REMOVING, penaltyRemoving)
	addPenalty(s.request.isSuspected(server), penaltySuspected)
	// An existing copy stays, so that a stall of seconds starts no repair.
	addPenalty(server.HasFailedDisk && (!hasCopy || s.request.isSuspected(server)), penaltyFailedDisk)
	addPenalty(server.IsDemoted() && (!hasCopy || s.request.IsNewFile), penaltySlow)
	// Only one slow server keeps its copy of a file, so that the region has a successor.
	addPenalty(server.IsDemoted() && !isLog && slices.ContainsFunc(s.members, (*pb.Server).IsDemoted), penaltySlow)
	addPenalty(server.HasFullJournal && isLog && !hasCopy, penaltyFullDisk)
	addPenalty(!hasCopy, penaltyNewCopy)
	// A copy leaves a full disk only for a normal one. Otherwise nearly full disks would exchange copies for ever.
	switch isFull := server.DiskState == pb.DiskState_DISK_STATE_FULL; {
	case hasCopy:
		addPenalty(isFull && !isLog, penaltyHighDisk)
	case isFull:
		sum |= penaltyFullDisk
	default:
		addPenalty(server.DiskState == pb.DiskState_DISK_STATE_HIGH && !isLog, penaltyHighDisk)
	}
	return sum
}

// hasAllRacks reports whether every rack with a live server has a member.
func (s *selection) hasAllRacks() bool {
	return len(s.members) >= s.ring.liveRackCount && countDistinct(s.members, GetFailureDomain) == s.ring.liveRackCount
}

// GetFailureDomain returns the rack of server. A machine without a rack is a rack of its own.
func GetFailureDomain(server *pb.Server) FailureDomain {
	if server.Rack == "" {
		return FailureDomain{machineID: server.MachineId}
	}
	return FailureDomain{rack: server.Rack}
}

// FailureDomain identifies a rack. It is comparable.
type FailureDomain struct{ rack, machineID string }

func isSameRack(a, b *pb.Server) bool { return GetFailureDomain(a) == GetFailureDomain(b) }

// CountMachines returns the number of distinct machines of the live servers
// for which isCounted returns true.
func CountMachines(servers []*pb.Server, isCounted func(*pb.Server) bool) int {
	return countDistinct(slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool {
		return !server.Live || !isCounted(server)
	}), (*pb.Server).GetMachineId)
}

func countDistinct[Key comparable](servers []*pb.Server, getKey func(*pb.Server) Key) int {
	keys := map[Key]struct{}{}
	for _, server := range servers {
		keys[getKey(server)] = struct{}{}
	}
	return len(keys)
}
