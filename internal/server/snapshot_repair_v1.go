package server

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// addV1Count adds the count of under-replicated snapshot files that a leader of release 0.3.0 needs.
func (r *partRepairer) addV1Count(report *pb.ServerReport) {
	if r.owner.server.GetClusterVersion() != clusterversion.V1 {
		return
	}
	for _, part := range *r.parts.Load() {
		report.UnderReplicatedSnapshotFileCount += r.repairer.CountUnderReplicatedFiles(part.GetManifest())
	}
}
