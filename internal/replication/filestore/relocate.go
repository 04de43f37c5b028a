package filestore

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// repairDelayAfterRelocation is the time that a move has after Relocate before repair
// returns the files to the owner.
const repairDelayAfterRelocation = 30 * time.Second

// Relocate copies a region's files to replicaServerIDs, which need not include
// this server, and commits them as its replica set. A file that is being
// written meanwhile may stay behind; the next owner's repair moves it. The
// calls for one region must not overlap.
func (r *Repairer) Relocate(ctx context.Context, region Region, replicaServerIDs []uint64) error {
	machineCount := placement.CountMachines(r.store.config.Membership.ListServers(), func(server *pb.Server) bool {
		return slices.Contains(replicaServerIDs, server.Id)
	})
	if machineCount < placement.ReplicaCount {
		return rpc.Errorf(rpc.CodeUnavailable, "relocate: servers %v are on %d live machines, need %d", replicaServerIDs, machineCount, placement.ReplicaCount)
	}
	ring := placement.NewRing(r.store.config.Membership.ListServers())
	if ring.IsConfinedToOneRack(replicaServerIDs) && slices.ContainsFunc(region.GetManifest().ListAllFiles(), func(reference *pb.FileReference) bool {
		return !ring.IsConfinedToOneRack(reference.File.ReplicaServerIds)
	}) {
		return rpc.Errorf(rpc.CodeUnavailable, "relocate: servers %v are in only one of several live racks", replicaServerIDs)
	}
	regionID := region.GetManifest().RegionId
	var repairDelay time.Duration
	r.isRelocating.Set(regionID, true, math.MaxInt64)
	defer func() { r.isRelocating.Set(regionID, true, repairDelay) }()
	// The second pass copies the files that were committed during the first.
	for range 2 {
		p := &plan{region: region, manifest: region.GetManifest(), replicaServerIDs: replicaServerIDs, minCopyCount: placement.ReplicaCount}
		for _, reference := range p.manifest.ListAllFiles() {
			file, serverIDs := reference.File, replicaServerIDs
			if acceptingIDs := r.omitSlowServers(serverIDs, file); len(acceptingIDs) < len(serverIDs) {
				substituted := ring.PlaceReplicas(placement.Request{CurrentIDs: joinServerIDs(acceptingIDs, file.ReplicaServerIds), IsExcluded: r.store.isSuspected})
				if substituted.IsComplete() && !substituted.IsConfinedToOneRack {
					serverIDs = substituted.ServerIDs
				}
			}
			// A listed copy is checked before another one is given up.
			isChanged := !isSameSet(file.ReplicaServerIds, serverIDs)
			p.addFile(file, serverIDs, func(uint64) bool { return isChanged })
		}
		if err := r.store.executePlan(ctx, p); err != nil {
			return fmt.Errorf("relocate region %d to servers %v: %w", regionID, replicaServerIDs, err)
		}
	}
	if !slices.Contains(replicaServerIDs, r.store.config.ServerID) {
		repairDelay = repairDelayAfterRelocation
	}
	return nil
}
