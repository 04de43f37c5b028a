// Package planningtest builds servers and regions for tests of the coordinator.
package planningtest

import (
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// MakeServers returns live servers with ids 1 to count, one per machine.
func MakeServers(count int) (servers []*pb.Server) {
	for id := uint64(1); id <= uint64(count); id++ {
		servers = append(servers, &pb.Server{Id: id, Incarnation: id, Name: fmt.Sprint("server-", id), MachineId: fmt.Sprint(id), Live: true})
	}
	return servers
}

// MakePlanner returns a planner whose live servers carry regions.
func MakePlanner(servers []*pb.Server, regions []planning.RatedRegion) *planning.Planner {
	loads := make([]planning.Load, len(servers)+1)
	for _, region := range regions {
		loads[region.Route.ServerId].AddRegions(1, region.RequestRate)
	}
	var candidates []*planning.Candidate
	for _, server := range servers {
		if server.Live {
			candidates = append(candidates, &planning.Candidate{Server: server, Load: loads[server.Id], IsEligible: server.State == pb.Server_STATE_ACTIVE})
		}
	}
	return planning.NewPlanner(servers, candidates, len(regions))
}

// MakeRegions creates regionCount regions on servers, each with one file.
func MakeRegions(servers []*pb.Server, regionCount int) (regions []planning.RatedRegion) {
	var routes []*pb.Route
	for index := range regionCount {
		route := &pb.Route{RegionId: uint64(index + 1), TableId: 1, Epoch: 1, Version: 1}
		if index > 0 {
			route.StartKey = fmt.Appendf(nil, "%010d", index)
			routes[index-1].EndKey = route.StartKey
		}
		routes = append(routes, route)
	}
	for _, region := range MakePlanner(servers, nil).PlanCreation(routes, &pb.Schema{Version: 1}) {
		file := &pb.StoredFile{Number: region.Route.RegionId, SizeBytes: 100, ReplicaServerIds: region.Manifest.ReplicaServerIds}
		region.Manifest.Files = []*pb.FileReference{{File: file}}
		regions = append(regions, planning.RatedRegion{Region: region})
	}
	return regions
}

// SelectOwnedRegions returns the regions of serverID.
func SelectOwnedRegions(regions []planning.RatedRegion, serverID uint64) []planning.RatedRegion {
	return slices.DeleteFunc(slices.Clone(regions), func(region planning.RatedRegion) bool { return region.Route.ServerId != serverID })
}
