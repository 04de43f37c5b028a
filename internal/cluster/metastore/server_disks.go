package metastore

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// compareDisks sets the fields of registered that depend on the disks of previous. A server
// is provisional until it returns to its accepted disks, unless an operator has accepted their loss.
func compareDisks(registered, previous *pb.Server) {
	accepted := &pb.DiskSet{
		JournalDiskId: previous.DiskId, DataDiskId: previous.DataDiskId, Incarnation: previous.Incarnation,
		JournalMount: previous.JournalMount, DataMount: previous.DataMount,
	}
	if previous.DiskId == registered.DiskId && hasDisks(registered, accepted) {
		registered.DiskIncarnation = previous.DiskIncarnation
	}
	if previous.IsProvisional() {
		accepted = previous.FormerDisks
	}
	if registered.FormerDisks = nil; !previous.DataLossAccepted && !hasDisks(registered, accepted) {
		registered.FormerDisks = accepted
	}
}

// hasDisks takes a disk whose id an earlier release did not register for the same one, unless it was created later.
func hasDisks(server *pb.Server, disks *pb.DiskSet) bool {
	isSame := func(id, expectedID uint64) bool {
		if expectedID == 0 {
			return uint64(server.DiskCreationRevision) < disks.Incarnation
		}
		return id == expectedID
	}
	return isSame(server.DiskId, disks.JournalDiskId) && isSame(server.DataDiskId, disks.DataDiskId)
}

// AcceptDisks ends the provisional state of the server of assessed, unless it has changed its disks since.
func (s *Store) AcceptDisks(ctx context.Context, assessed *pb.Server) error {
	return s.UpdateServer(ctx, assessed.Id, func(current *pb.Server) error {
		if current.DiskIncarnation == assessed.DiskIncarnation {
			current.FormerDisks = nil
		}
		return nil
	})
}
