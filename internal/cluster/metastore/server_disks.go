package metastore

import (
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// compareDisks sets the fields of registered that depend on the disks of previous. A server
// is provisional until it returns to its accepted disks, unless an operator has accepted their loss.
func compareDisks(registered, previous *pb.Server) {
	current := &pb.DiskSet{JournalDiskId: previous.DiskId, DataDiskId: previous.DataDiskId, Incarnation: previous.Incarnation}
	if previous.DiskId == registered.DiskId && hasDisks(registered, current) {
		registered.DiskIncarnation = previous.DiskIncarnation
	}
	accepted := previous.GetAcceptedDisks()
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

// GetAcceptedDisks returns those of the server with name. They have no ids if it is unknown.
func (s *Store) GetAcceptedDisks(ctx context.Context, name string) (*pb.DiskSet, error) {
	binding, err := s.resolveName(ctx, serverNamePrefix+name, serverPrefix)
	if err != nil {
		return nil, err
	}
	server, err := decodeRecord[pb.Server](binding.recordEntry)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	return server.GetAcceptedDisks(), nil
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
