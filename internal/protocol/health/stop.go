package health

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// writeMachineCount is the number of machines that store each write.
const writeMachineCount = 3

// ErrUnknownNode marks a name that no server or coordinator has.
var ErrUnknownNode = errors.New("no server or coordinator has this name")

// CheckStop returns nil if, by a leader's status, every region stays readable and writable
// and keeps two copies when the node with name stops. If a server and a coordinator share
// the name, it assumes that both stop.
func CheckStop(status *pb.ClusterStatus, name string) error {
	isCoordinator := slices.ContainsFunc(status.Coordinators, func(c *pb.CoordinatorStatus) bool { return c.Name == name })
	isServer := slices.ContainsFunc(status.Servers, func(s *pb.ServerStatus) bool { return s.Server.GetName() == name })
	if !isCoordinator && !isServer {
		return ErrUnknownNode
	}
	var causes []string
	if status.UnavailableRegionCount > 0 {
		causes = append(causes, describeUnavailableRegions(status))
	}
	if isCoordinator {
		causes = append(causes, checkCoordinatorStop(status.Coordinators, name)...)
	}
	if isServer {
		causes = append(causes, checkServerStop(status, name)...)
	}
	if len(causes) == 0 {
		return nil
	}
	return errors.New(joinBounded(causes, "; "))
}

func checkCoordinatorStop(coordinators []*pb.CoordinatorStatus, name string) (causes []string) {
	var remaining []*pb.CoordinatorStatus
	for _, coordinator := range coordinators {
		switch {
		case coordinator.Name == name:
		case !coordinator.Reachable:
			causes = append(causes, coordinator.Name+" does not answer")
		case coordinator.Impairment != "":
			causes = append(causes, coordinator.Name+" is impaired: "+coordinator.Impairment)
		case coordinator.IsJoining:
			causes = append(causes, coordinator.Name+" is joining the metastore")
		case coordinator.Version == nil:
			causes = append(causes, coordinator.Name+" has not reported whether it votes; check its /healthz")
		default:
			remaining = append(remaining, coordinator)
		}
	}
	// A leader needs links to the rest of its majority.
	remainingCount := 0
	for _, candidate := range remaining {
		linkedCount := 0
		for _, other := range remaining {
			if slices.Contains(candidate.UnreachableCoordinators, other.Name) {
				causes = append(causes, candidate.Name+" cannot reach "+other.Name)
			} else if !slices.Contains(other.UnreachableCoordinators, candidate.Name) {
				linkedCount++
			}
		}
		remainingCount = max(remainingCount, linkedCount)
	}
	if remainingCount > len(coordinators)/2 {
		return nil
	}
	return append(causes, fmt.Sprintf("%d of %d coordinators would remain, which is no majority", remainingCount, len(coordinators)))
}

// cannotWrite reports whether a live server has a full disk or an impairment. One that is only slow still writes.
func cannotWrite(status *pb.ServerStatus) bool {
	return hasFullDisk(status) || status.Server.GetLive() && status.Impairment != "" && status.Impairment != status.Server.DemotionCause
}

func remainsAfterStop(server *pb.Server, stoppedName string) bool {
	return server.GetLive() && !server.IsProvisional() && server.Name != stoppedName && server.State != pb.Server_STATE_REMOVING
}

func checkServerStop(status *pb.ClusterStatus, name string) (causes []string) {
	machineIDs, racks, hasActiveServer := map[string]bool{}, map[string]bool{}, false
	for _, other := range status.Servers {
		if server := other.Server; remainsAfterStop(server, name) && !cannotWrite(other) {
			machineIDs[server.MachineId], racks[server.Rack] = true, true
			hasActiveServer = hasActiveServer || server.State == pb.Server_STATE_ACTIVE
		}
		if count := other.DisplacedRegionCount; count > 0 && other.Server.GetName() != name {
			causes = append(causes, english.Plural(int(count), "region has", "regions have")+" yet to return to "+other.Server.GetName())
		}
	}
	if len(machineIDs) < writeMachineCount {
		causes = append(causes, fmt.Sprintf("live servers would remain on %s, and a write needs %d",
			english.Plural(len(machineIDs), "machine", ""), writeMachineCount))
	} else if !hasActiveServer {
		causes = append(causes, "no other active server could take its regions")
	}
	// No new data is stored in only one of several live racks. A machine without a rack is a rack of its own.
	for rack := range racks {
		isInOtherRack := func(other *pb.ServerStatus) bool {
			return remainsAfterStop(other.Server, name) && other.Server.Rack != rack && !machineIDs[other.Server.MachineId]
		}
		if len(racks) == 1 && rack != "" && slices.ContainsFunc(status.Servers, isInOtherRack) {
			causes = append(causes, "writable servers would remain only in rack "+rack+", and a write needs a second one while that is live")
		}
	}
	if count := status.UnderReplicatedCount; count > 0 {
		causes = append(causes, english.Plural(int(count), "file or log segment has", "files or log segments have")+" under three copies")
	}
	isOtherUnwritable := func(other *pb.ServerStatus) bool { return other.Server.GetName() != name && cannotWrite(other) }
	if _, names := listServers(status, isOtherUnwritable); len(names) > 0 && len(causes) > 0 {
		causes = append(causes, describeNodes(names, "is full or impaired, and does not count", "are full or impaired, and do not count"))
	}
	if _, names := listServers(status, isDown); len(names) > 0 && len(causes) > 0 {
		causes = append(causes, describeNodes(names, "is down", "are down"))
	}
	return causes
}
