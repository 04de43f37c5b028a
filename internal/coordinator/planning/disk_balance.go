package planning

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// utilizationTolerance is the least difference of utilization across which a replica moves.
// A server receives regions up to this much above the mean, and gives up its own regions
// from twice this much, so that the moves for disks and for region counts cannot alternate.
const utilizationTolerance = 0.05

// getTargetLimit returns the utilization up to which a disk takes replicas from one at sourceUtilization.
// Unless that one is well above the mean, and so would be full first, the free fraction must be a third larger.
func (b *balancePass) getTargetLimit(sourceUtilization float64) float64 {
	if sourceUtilization > b.meanUtilization+utilizationTolerance {
		return sourceUtilization - utilizationTolerance
	}
	return sourceUtilization - max(utilizationTolerance, (1-sourceUtilization)/3)
}

// DiskUsage is the space that the files of regions take on a server, and could still take.
// It omits the other data on the disk, which no move changes.
type DiskUsage struct{ StoredBytes, FreeBytes uint64 }

// addBytes takes a negative count for removed files.
func (u *DiskUsage) addBytes(byteCount int64) {
	byteCount = min(max(byteCount, -int64(u.StoredBytes)), int64(u.FreeBytes))
	u.StoredBytes, u.FreeBytes = u.StoredBytes+uint64(byteCount), u.FreeBytes-uint64(byteCount)
}

// getUtilization returns the used fraction after addedBytes more.
func (u *DiskUsage) getUtilization(addedBytes uint64) float64 {
	if u.StoredBytes+u.FreeBytes == 0 {
		return 0
	}
	return float64(u.StoredBytes+addedBytes) / float64(u.StoredBytes+u.FreeBytes)
}

// AddStoredBytes charges the files of a region to the disks of its replica set.
func (p *Planner) AddStoredBytes(manifest *pb.Manifest) {
	for _, serverID := range manifest.ReplicaServerIds {
		if holder := p.Candidates[serverID]; holder != nil {
			for _, reference := range manifest.ListAllFiles() {
				holder.Disk.StoredBytes += reference.ReferencedBytes
			}
		}
	}
}

// AddCopies counts a move that copies files on each of serverIDs.
func (p *Planner) AddCopies(serverIDs []uint64) {
	for _, serverID := range serverIDs {
		if candidate := p.Candidates[serverID]; candidate != nil {
			candidate.CopyCount++
		}
	}
}

// HasFullDisk reports whether the server refuses further copies.
func (c *Candidate) HasFullDisk() bool { return c.DiskState == pb.DiskState_DISK_STATE_FULL }

func (c *Candidate) getUtilization(addedBytes uint64) float64 {
	if c.HasFullDisk() {
		return 1
	}
	return c.Disk.getUtilization(addedBytes)
}

// compareFullness orders a full disk after any other.
func compareFullness(a, b *Candidate) int {
	return cmp.Compare(max(a.DiskState, pb.DiskState_DISK_STATE_HIGH), max(b.DiskState, pb.DiskState_DISK_STATE_HIGH))
}

// canStore reports whether target has the files of region, or may receive them.
func (b *balancePass) canStore(target *balanceServer, region *Region) bool {
	return !target.HasFullDisk() && (slices.Contains(region.Manifest.ReplicaServerIds, target.Id) ||
		target.getUtilization(region.SizeBytes) <= b.meanUtilization+utilizationTolerance)
}

// planDiskMoves moves replicas from the most utilized disks to less utilized ones, so that
// disks of any size become full together.
func (b *balancePass) planDiskMoves() {
	servers := slices.SortedStableFunc(slices.Values(b.servers), func(left, right *balanceServer) int {
		return cmp.Compare(right.getUtilization(0), left.getUtilization(0))
	})
	b.minUtilization, b.maxUtilization = servers[len(servers)-1].getUtilization(0), servers[0].getUtilization(0)
	for _, source := range servers {
		// Most failures are common to all regions, such as a rack without another disk.
		failureCount := 0
		for _, region := range slices.Concat(source.held, source.owned) {
			isTooFull := b.getTargetLimit(source.getUtilization(0)) > b.minUtilization
			if region.OwnerID == source.Id {
				isTooFull = isTooFull && source.getUtilization(0) > b.meanUtilization+2*utilizationTolerance
			}
			if !isTooFull || !source.isAvailable(maxMovesPerServer) || failureCount == maxMovesPerServer {
				break
			}
			if owner := b.serversByID[region.OwnerID]; owner == nil || !owner.mayCopy() {
				continue
			}
			// An empty region frees nothing, but must not be written to a full disk.
			if b.isMovable(region) && (region.SizeBytes > 0 || source.HasFullDisk()) && !b.planDiskMove(source, region) {
				failureCount++
			}
		}
	}
}

// planDiskMove replaces source in the replica set of region, and reports whether it can.
func (b *balancePass) planDiskMove(source *balanceServer, region *Region) bool {
	currentIDs, ownerID := region.Manifest.ReplicaServerIds, region.OwnerID
	result := b.planner.ring.PlaceReplicas(placement.Request{
		OwnerID: ownerID, CurrentIDs: currentIDs, Seed: placement.HashID(region.Route.RegionId),
		IsExcluded: func(serverID uint64) bool {
			if slices.Contains(currentIDs, serverID) {
				return serverID == source.Id || b.planner.IsUnreachable(serverID)
			}
			target := b.serversByID[serverID]
			return target == nil || !target.mayCopy() || target.getUtilization(region.SizeBytes) > b.getTargetLimit(source.getUtilization(0))
		},
	})
	owner := b.serversByID[ownerID]
	if owner == source {
		owner = nil
		for _, serverID := range result.ServerIDs {
			if replica := b.serversByID[serverID]; replica != nil && (owner == nil || b.compareNewOwners(region, replica, owner) < 0) {
				owner = replica
			}
		}
	}
	if !result.IsComplete() || result.RackCount < b.planner.ring.CountRacks(currentIDs) || owner == nil {
		return false
	}
	if source.Id != ownerID {
		source.moveCount++
	}
	b.addMove(Move{Region: region, Target: owner.Candidate, ReplicaIDs: result.ServerIDs, Reason: "the disk of " + source.Name + " is fuller than others"})
	return true
}

// compareNewOwners prefers a server that has room for the load of region, and then one with few regions of its table.
func (b *balancePass) compareNewOwners(region *Region, left, right *balanceServer) int {
	counts := b.tableCounts[region.Route.TableId].counts
	getShortage := func(server *balanceServer) float64 {
		return max(0, region.RequestRate-b.getRoom(server, evennessLimit))
	}
	return cmp.Or(compareFullness(left.Candidate, right.Candidate), cmp.Compare(getShortage(left), getShortage(right)), cmp.Compare(counts[left.index], counts[right.index]))
}

// isAmongEmptiest reports whether target can add region without becoming a source of planDiskMoves.
func (b *balancePass) isAmongEmptiest(target *balanceServer, region *Region) bool {
	return !target.HasFullDisk() && b.getTargetLimit(target.getUtilization(region.SizeBytes)) <= b.minUtilization
}

// mayLoseCopy reports whether source can lose region without becoming a new target of planDiskMoves.
func (b *balancePass) mayLoseCopy(source *balanceServer, region *Region) bool {
	remaining := source.Disk
	remaining.addBytes(-int64(region.SizeBytes))
	return remaining.getUtilization(0) >= min(b.minUtilization, b.getTargetLimit(b.maxUtilization))
}
