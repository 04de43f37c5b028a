package wal

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// declarations is what operators have declared of the servers of one log. All maps are keyed by server id.
type declarations struct {
	// isGone selects the servers that are declared gone or have left the cluster. Their silence
	// delays nothing that another disk can supply.
	isGone map[uint64]bool
	// isLost selects those of them whose copies may be dropped.
	isLost map[uint64]bool
	// maxAcceptedIncarnations holds pb.Server.MaxAcceptedIncarnation for each accepted loss.
	maxAcceptedIncarnations map[uint64]uint64
}

// readDeclarations returns the declarations of serverIDs. The directory only nominates
// the servers, because it may be stale.
func (e Environment) readDeclarations(ctx context.Context, serverIDs []uint64) (declarations, error) {
	declared := declarations{map[uint64]bool{}, map[uint64]bool{}, map[uint64]uint64{}}
	for _, serverID := range serverIDs {
		if server := e.Directory.GetServer(serverID); server != nil && !server.IsGone() {
			continue
		}
		switch server, err := metastore.NewStore(e.Metastore).GetServer(ctx, serverID); {
		case errors.Is(err, metastore.ErrNotFound):
			declared.isGone[serverID], declared.isLost[serverID] = true, true
		case err != nil:
			return declared, err
		case server.DataLossAccepted:
			declared.isGone[serverID], declared.isLost[serverID] = true, true
			declared.maxAcceptedIncarnations[serverID] = cmp.Or(server.MaxAcceptedIncarnation, math.MaxUint64)
		case server.IsDeclaredGone:
			declared.isGone[serverID] = true
		}
	}
	return declared, nil
}

// listUnacceptedServers returns those of serverIDs, the servers of one segment, that keep its
// records from being dropped. An answer without the records does so too, unless the server already
// had that disk when the loss of one of serverIDs was accepted: its volume may only be unmounted.
func (c *copySet) listUnacceptedServers(declared declarations, serverIDs []uint64) []uint64 {
	var maxAcceptedIncarnation uint64
	for _, serverID := range serverIDs {
		maxAcceptedIncarnation = max(maxAcceptedIncarnation, declared.maxAcceptedIncarnations[serverID])
	}
	return slices.DeleteFunc(slices.Clone(serverIDs), func(serverID uint64) bool {
		server := c.Directory.GetServer(serverID)
		return declared.isLost[serverID] || maxAcceptedIncarnation > 0 && c.hasAnswered(serverID) &&
			c.inventories[serverID].Disk.ID == server.GetDiskId() && server.GetDiskIncarnation() <= maxAcceptedIncarnation
	})
}

// isDiskReplaced reports whether the server of member has answered from another data directory
// than that of member, or from one that may be newer than a member without a disk id.
func (r *tailRecovery) isDiskReplaced(member *pb.SegmentReplica) bool {
	disk := r.inventories[member.ServerId].Disk
	if member.DiskId == 0 { // The writer or the replica ran release 0.4.0 or earlier.
		// With an undecided tail, stateRevision is that of a recovery, which may have followed the replacement.
		return disk.CreationRevision != 0 && (disk.CreationRevision >= r.stateRevision || r.state.UndecidedTail != nil)
	}
	return disk.ID != 0 && disk.ID != member.DiskId
}
