package server

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// selectInitialVersion returns the latest cluster version that this server and every answering coordinator support.
func (s *Server) selectInitialVersion(ctx context.Context) clusterversion.Version {
	coordinators, err := s.metastore.GetCoordinators(ctx) // The configured list may have only some.
	if err != nil {
		coordinators = s.coordinatorDirectory.GetCoordinators()
	}
	var statuses []*pb.CoordinatorStatus
	for _, coordinator := range coordinators {
		statuses = append(statuses, &pb.CoordinatorStatus{PeerAddress: coordinator.PeerAddress, Reachable: true})
	}
	noderpc.AddOwnStatuses(ctx, s.controlPool, statuses)
	version := clusterversion.Latest
	for _, status := range statuses {
		if status.Version != nil {
			version = min(version, clusterversion.Version(status.Version.MaxClusterVersion))
		}
	}
	return version
}
