package filestore

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// repairGracePeriod is the time for which an unavailable replica may return
	// before its copies are rebuilt elsewhere. It grows with the bytes that this owner
	// would copy, up to the time of a reboot.
	repairGracePeriod    = 30 * time.Second
	maxRepairGracePeriod = 5 * time.Minute
	graceBytesPerSecond  = 1 << 20
	// lastCopyGracePeriod applies to a region that has a file with one copy.
	lastCopyGracePeriod = 5 * time.Second
	// Inventories follow a change of membership, and otherwise recur at
	// idleInventoryInterval, or at busyInventoryInterval while repairs are due.
	minInventoryInterval  = 200 * time.Millisecond
	busyInventoryInterval = 2 * time.Second
	idleInventoryInterval = 10 * time.Second
	// repairRoundDuration is the time after which priorities are computed again.
	repairRoundDuration = 15 * time.Second
)

// Region is a region that this server owns.
type Region interface {
	// GetManifest returns the last committed manifest.
	GetManifest() *pb.Manifest
	// UpdateManifest commits a changed copy of the manifest. Unless ctx ends,
	// it returns only when no attempt can still commit.
	UpdateManifest(ctx context.Context, update func(*pb.Manifest)) error
}

// sharedRegion is a Region, such as a snapshot part, that chooses the substitutes of the region with another id.
type sharedRegion interface{ GetPlacementID() uint64 }

// Repairer keeps all files of each owned region on one replica set that
// includes the owner. It decides from inventories and manifests alone, so the next
// owner of a region continues where this one stopped.
type Repairer struct {
	store             *Store
	listRegions       func() []Region
	lastInventory     atomic.Pointer[inventory]
	inventoryRequests chan struct{}
	// lastError is that of the current round, or else of the previous one.
	lastError atomic.Pointer[error]
	// isRelocating has the regions that are moving away, which repair would move back.
	isRelocating syncutil.ExpiringMap[uint64, bool]
}

// NewRepairer returns a repairer for the regions that listRegions returns.
func NewRepairer(store *Store, listRegions func() []Region) *Repairer {
	r := &Repairer{store: store, listRegions: listRegions, inventoryRequests: make(chan struct{}, 1)}
	r.lastInventory.Store(&inventory{})
	return r
}

// Run collects inventories and repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	for {
		membershipChanged, servers := r.store.config.Membership.WatchServers(), r.store.config.Membership.ListServers()
		interval := r.runRound(ctx)
		if !clock.Sleep(ctx, minInventoryInterval) {
			return
		}
		select {
		case <-membershipChanged:
			// After a fence, the takeover needs the processors and the disks first.
			if slices.ContainsFunc(servers, r.hasDeparted) && !clock.Sleep(ctx, minInventoryInterval) {
				return
			}
		case <-r.inventoryRequests:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) hasDeparted(server *pb.Server) bool {
	return server.Live && !r.store.isLive(server.Id)
}

// runRound repairs the regions with the fewest copies first, and returns the
// delay before the next round.
func (r *Repairer) runRound(ctx context.Context) time.Duration {
	// With a later list, the ring would replace a server whose grace period the inventory has not begun.
	regions, servers := r.listRegions(), r.store.config.Membership.ListServers()
	known, ring := r.collectInventory(ctx, regions, servers), placement.NewRing(servers)
	interval := idleInventoryInterval
	var plans []*plan
	for _, region := range regions {
		p := r.planRepair(known, ring, region, known.isUnavailable)
		if !p.isEmpty() {
			plans = append(plans, p)
		}
		if !p.isEmpty() || p.minCopyCount < placement.ReplicaCount {
			interval = busyInventoryInterval
		}
	}
	slices.SortStableFunc(plans, func(left, right *plan) int { return cmp.Compare(left.minCopyCount, right.minCopyCount) })
	previousError := r.lastError.Load()
	hasSucceeded := r.executePlans(ctx, known, ring, plans)
	r.lastError.CompareAndSwap(previousError, nil)
	if hasSucceeded {
		return 0
	}
	return interval
}

// planRepair moves a region's files to the best set of available servers. While a
// replica is in its grace period, it only restores missing copies and gives
// the owner its own.
func (r *Repairer) planRepair(known *inventory, ring *placement.Ring, region Region, isExcluded func(serverID uint64) bool) *plan {
	manifest, ownerID := region.GetManifest(), r.store.config.ServerID
	p := &plan{region: region, manifest: manifest, minCopyCount: placement.ReplicaCount}
	knownIDs, countCopies := manifest.ReplicaServerIds, r.newCopyCounter(known)
	for _, reference := range manifest.ListAllFiles() {
		if !isSameSet(knownIDs, reference.File.ReplicaServerIds) {
			knownIDs = joinServerIDs(knownIDs, reference.File.ReplicaServerIds)
		}
		p.minCopyCount = min(p.minCopyCount, countCopies(reference.File))
	}
	request := placement.Request{OwnerID: ownerID, CurrentIDs: knownIDs, IsExcluded: isExcluded, Seed: placement.HashID(manifest.RegionId)}
	if shared, isShared := region.(sharedRegion); isShared {
		request.Seed = placement.HashID(shared.GetPlacementID())
	}
	targetIDs := ring.PlaceReplicas(request).ServerIDs
	if slices.ContainsFunc(knownIDs, func(serverID uint64) bool { return r.getRemainingGrace(known, serverID, p.minCopyCount) > 0 }) {
		targetIDs = slices.DeleteFunc(targetIDs, func(serverID uint64) bool { return serverID != ownerID })
	}
	if len(targetIDs) == placement.ReplicaCount {
		p.replicaServerIDs = targetIDs
		// A replica set without the owner is that of a move that failed.
		if slices.Contains(manifest.ReplicaServerIds, ownerID) {
			p.replicaServerIDs = placement.SetPreferredOwner(targetIDs, placement.GetPreferredOwner(manifest.ReplicaServerIds))
		}
	}
	for _, reference := range manifest.ListAllFiles() {
		file, serverIDs := reference.File, targetIDs
		// A full disk accepts no copy, so a file that it lacks has a replica set of its own.
		request.IsExcluded = func(serverID uint64) bool {
			lacksCopy := !slices.Contains(file.ReplicaServerIds, serverID) || known.isMissing(serverID, file)
			return isExcluded(serverID) || lacksCopy && isFull(r.store.config.Membership.GetServer(serverID))
		}
		acceptingIDs := r.omitSlowServers(targetIDs, file)
		if p.replicaServerIDs != nil && len(acceptingIDs) < len(targetIDs) || slices.ContainsFunc(serverIDs, request.IsExcluded) {
			request.CurrentIDs, serverIDs = joinServerIDs(file.ReplicaServerIds, acceptingIDs), nil
			if p.replicaServerIDs != nil {
				serverIDs = ring.PlaceReplicas(request).ServerIDs
			}
		}
		if len(serverIDs) < placement.ReplicaCount || ring.IsConfinedToOneRack(serverIDs) {
			// No listed server is dropped without a full set in two racks: it may return with its copy.
			serverIDs = joinServerIDs(serverIDs, file.ReplicaServerIds)
		}
		p.addFile(file, serverIDs, func(serverID uint64) bool { return known.isMissing(serverID, file) && !known.isUnavailable(serverID) })
	}
	return p
}

// omitSlowServers returns serverIDs without the slow or provisional peers that lack file. Such a server keeps its copies
// and its position in the replica set, and the files that it misses stay on their substitutes.
func (r *Repairer) omitSlowServers(serverIDs []uint64, file *pb.StoredFile) []uint64 {
	isOmitted := func(serverID uint64) bool {
		return !slices.Contains(file.ReplicaServerIds, serverID) && (r.store.isSlowPeer(serverID) || r.store.isProvisional(serverID))
	}
	if !slices.ContainsFunc(serverIDs, isOmitted) {
		return serverIDs
	}
	return slices.DeleteFunc(slices.Clone(serverIDs), isOmitted)
}

// getRemainingGrace is positive while serverID is in its grace period for a region with minCopyCount.
func (r *Repairer) getRemainingGrace(known *inventory, serverID uint64, minCopyCount int) time.Duration {
	server, reported := r.store.config.Membership.GetServer(serverID), known.servers[serverID]
	if server == nil || server.IsGone() || server.State == pb.Server_STATE_REMOVING || reported == nil || reported.degradedSince.IsZero() {
		return 0
	}
	gracePeriod := min(max(time.Duration(reported.storedBytes/graceBytesPerSecond)*time.Second, repairGracePeriod), maxRepairGracePeriod)
	if minCopyCount <= 1 {
		gracePeriod = lastCopyGracePeriod
	}
	return gracePeriod - time.Since(reported.degradedSince)
}

// GetReport describes the progress of repair. It performs no I/O.
func (r *Repairer) GetReport() *pb.RepairReport {
	report, known := &pb.RepairReport{CopiedBytes: r.store.repairedBytes.Load(), WaitMillisecondsByServerId: map[uint64]int64{}}, r.lastInventory.Load()
	for serverID, reported := range known.servers {
		if remaining := r.getRemainingGrace(known, serverID, placement.ReplicaCount); remaining > 0 && reported.storedBytes > 0 {
			report.WaitMillisecondsByServerId[serverID] = remaining.Milliseconds()
		}
	}
	if err := r.lastError.Load(); err != nil {
		report.Error = strings.ToValidUTF8((*err).Error(), "?")
	}
	return report
}
