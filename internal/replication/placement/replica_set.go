package placement

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// constraint is a rule for adding a server to a replica set. Each value
// relaxes the previous one.
type constraint int

const (
	distinctRack constraint = iota
	distinctMachine
	allowRemoving
)

// replicaSet is a selection in progress. Copies of it are independent.
type replicaSet struct {
	members    [ReplicaCount]*pb.Server
	size       int
	isExcluded func(serverID uint64) bool
}

// addServer adds server, which may be nil, if it qualifies under rule.
func (s *replicaSet) addServer(server *pb.Server, rule constraint) {
	if s.size == ReplicaCount || !server.GetLive() || (s.isExcluded != nil && s.isExcluded(server.Id)) {
		return
	}
	if server.State == pb.Server_STATE_REMOVING && rule != allowRemoving {
		return
	}
	for _, member := range s.members[:s.size] {
		if member.MachineId == server.MachineId || (rule == distinctRack && server.Rack != "" && member.Rack == server.Rack) {
			return
		}
	}
	s.members[s.size] = server
	s.size++
}

// isCompletedBy reports whether adding peers gives a full set that contains
// both of them.
func (s *replicaSet) isCompletedBy(peers [2]*pb.Server, rule constraint) bool {
	trial := *s
	trial.addServer(peers[0], rule)
	trial.addServer(peers[1], rule)
	return trial.size == ReplicaCount &&
		slices.Contains(trial.members[:], peers[0]) && slices.Contains(trial.members[:], peers[1])
}

func (s *replicaSet) listServerIDs() []uint64 {
	serverIDs := make([]uint64, s.size)
	for index, member := range s.members[:s.size] {
		serverIDs[index] = member.Id
	}
	return serverIDs
}
