package server

import (
	"context"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// acceptOwnDisks ends the provisional state under a leader of release 0.6.0 or earlier, which would not. That
// leader guards against new journals, but cannot see a new data disk beside the former journal. The
// server accepts such a disk only while too few servers are in doubt to hold every copy of a file.
// Otherwise it returns the remedy, which that leader's status shows as an impairment.
func (s *Server) acceptOwnDisks(ctx context.Context) (impairment string) {
	record := s.directory.GetServer(s.serverID)
	if !record.IsProvisional() {
		return ""
	}
	if path := record.FindUnmountedDirectory(); path != "" {
		return "it takes no writes until its disk is mounted, or declared gone under upgraded coordinators: " + path + " is no longer on a mount like its last one"
	}
	uncertain := slices.DeleteFunc(slices.Clone(s.directory.ListServers()), func(server *pb.Server) bool {
		return server.Live && !server.IsProvisional() || server.IsGone()
	})
	if record.FormerDisks.JournalDiskId == record.DiskId && len(uncertain) >= placement.ReplicaCount {
		return "its data disk is new, so it takes no writes until the absent servers return or are declared gone; check --data-dir and the mounts"
	}
	if err := s.metastore.AcceptDisks(ctx, record); err != nil {
		s.logger.Warn("the server stays provisional until the next report", "error", err)
	}
	return ""
}
