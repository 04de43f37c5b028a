package wal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// suspicionTimeout is how long a failed or lagging process is avoided.
	suspicionTimeout = 30 * time.Second
	// removalSuspicionAge ranks a server that is slow or being removed among the suspects.
	// One that lagged longer ago is used first, or the removal would never end on
	// machines whose disks all lag now and then.
	removalSuspicionAge = 2 * time.Second
)

// openSegment is the writer's side of a pb.OpenSegment.
type openSegment struct {
	replicas []*pb.SegmentReplica
	clients  []*rpc.Client // nil for the local store

	isRegistered bool
	isProbed     bool // every replica has answered, so its connection is ready
	sentBytes    uint64
}

func (s *openSegment) hasServer(serverID uint64) bool {
	return slices.ContainsFunc(s.replicas, func(member *pb.SegmentReplica) bool { return member.ServerId == serverID })
}

type suspicion struct {
	processID uint64
	since     time.Time // zero for a server that is slow or being removed
}

// openSegments chooses the active segment and its standbys. It performs no I/O.
type openSegments struct {
	ownerID  uint64
	seed     uint64
	active   *openSegment
	standbys []*openSegment // in order of preference
	suspects map[uint64]suspicion
}

// addSuspect reports whether the process was not yet suspected.
func (o *openSegments) addSuspect(process *pb.SegmentReplica, now time.Time) bool {
	previous, found := o.suspects[process.ServerId]
	o.suspects[process.ServerId] = suspicion{process.ProcessId, now}
	return !found || previous.processID != process.ProcessId
}

func (o *openSegments) hasSuspect(segment *openSegment) bool {
	return slices.ContainsFunc(segment.replicas, func(member *pb.SegmentReplica) bool {
		suspect, found := o.suspects[member.ServerId]
		return found && suspect.processID == member.ProcessId
	})
}

// activateStandby replaces an absent, suspected or full active segment, and
// reports whether it did. It needs no metastore.
func (o *openSegments) activateStandby(segmentBytes uint64) bool {
	isImpaired := o.active == nil || o.hasSuspect(o.active)
	if !isImpaired && o.active.sentBytes < segmentBytes {
		return false
	}
	index := slices.IndexFunc(o.standbys, func(standby *openSegment) bool {
		keepsOwner := isImpaired || standby.hasServer(o.ownerID) || !o.active.hasServer(o.ownerID)
		return standby.isRegistered && (standby.isProbed || isImpaired) && keepsOwner && !o.hasSuspect(standby)
	})
	if index < 0 {
		return false
	}
	o.active = o.standbys[index]
	o.standbys = slices.Delete(o.standbys, index, index+1)
	return true
}

// selectServers returns three servers outside excluded, or nil.
func (o *openSegments) selectServers(ring *placement.Ring, excluded []uint64) []uint64 {
	serverIDs := ring.SelectReplicas(o.ownerID, nil, func(serverID uint64) bool { return slices.Contains(excluded, serverID) }, o.seed)
	if len(serverIDs) < placement.ReplicaCount {
		return nil
	}
	return serverIDs
}

// updateSuspects returns the servers to avoid. While avoiding them all leaves
// fewer than three machines, it drops the oldest suspicion.
func (o *openSegments) updateSuspects(servers []*pb.Server, ring *placement.Ring, now time.Time) []uint64 {
	current := map[uint64]suspicion{}
	for _, server := range servers {
		isFallback := server.State == pb.Server_STATE_REMOVING || server.Slowness != ""
		switch suspect := o.suspects[server.Id]; {
		case !server.Live:
		case isFallback && (suspect.processID != server.ProcessId || now.Sub(suspect.since) >= removalSuspicionAge):
			current[server.Id] = suspicion{processID: server.ProcessId}
		case suspect.processID == server.ProcessId && now.Sub(suspect.since) < suspicionTimeout:
			current[server.Id] = suspect
		}
	}
	getAge := func(serverID uint64) time.Duration {
		if since := current[serverID].since; !since.IsZero() {
			return now.Sub(since)
		}
		return removalSuspicionAge
	}
	avoided := slices.SortedFunc(maps.Keys(current), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(getAge(b), getAge(a)), cmp.Compare(a, b))
	})
	for len(avoided) > 0 && o.selectServers(ring, avoided) == nil {
		delete(current, avoided[0])
		avoided = avoided[1:]
	}
	o.suspects = current
	return avoided
}

// planStandbys keeps or creates a standby for the loss of each member of the
// active segment, and drops the other standbys. One standby replaces both peers
// if there are enough machines.
func (o *openSegments) planStandbys(servers []*pb.Server, now time.Time, newSegment func(serverIDs []uint64) *openSegment) {
	ring := placement.NewRing(servers)
	avoided := o.updateSuspects(servers, ring, now)
	var planned []*openSegment
	for _, lost := range o.listLosses() {
		excluded := slices.Concat(avoided, lost)
		isSuitable := func(standby *openSegment) bool {
			return !slices.ContainsFunc(excluded, standby.hasServer) &&
				(standby.hasServer(o.ownerID) || slices.Contains(excluded, o.ownerID))
		}
		if slices.ContainsFunc(planned, isSuitable) {
			continue
		}
		if index := slices.IndexFunc(o.standbys, isSuitable); index >= 0 {
			planned = append(planned, o.standbys[index])
		} else if serverIDs := o.selectServers(ring, excluded); serverIDs != nil {
			planned = append(planned, newSegment(serverIDs))
			o.seed++
		}
	}
	o.standbys = planned
}

// listLosses returns the sets of servers for whose loss a standby is needed.
func (o *openSegments) listLosses() [][]uint64 {
	if o.active == nil || o.hasSuspect(o.active) {
		return [][]uint64{nil}
	}
	members := listReplicaIDs(o.active.replicas)
	losses := [][]uint64{slices.DeleteFunc(slices.Clone(members), func(serverID uint64) bool { return serverID == o.ownerID })}
	for _, serverID := range slices.Backward(members) {
		losses = append(losses, []uint64{serverID})
	}
	return losses
}
