package planning

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// In one pass a server splits, and sends or receives, at most this many regions, and
	// receives no more after maxMoveBytes must be copied to it. Counts are exact, so their
	// moves need not wait for the next report. A saturated server cannot wait for it.
	maxSplitsPerServer      = 2
	maxMovesPerServer       = 8
	maxCountMovesPerServer  = 40
	maxUrgentMovesPerServer = 256
	maxMoveBytes            = 1 << 30
	// A move for the disks or the successors involves no server that copies maxCopyCount regions already.
	maxCopyCount = 2
)

// Region is a region of an eligible server. Its RequestRate is that of the latest interval of about two seconds.
type Region struct {
	RatedRegion
	// PreviousRate is the rate of the interval before. SweepRate is the part of RequestRate
	// from a scan that passes through the region once.
	PreviousRate, SweepRate float64
	// HottestRowShare is the fraction of the requests that its hottest row receives.
	HottestRowShare float64
	// OtherWindowBytes is the part of SizeBytes outside the largest time window.
	SizeBytes, OtherWindowBytes uint64
	// OwnerID is the target of its move in progress, or else its owner.
	OwnerID uint64
	// HomeID is the server to which it waits to return, or else OwnerID.
	HomeID uint64
	// IsPinned excludes it from every step. IsFresh excludes it from those that can wait.
	IsPinned, IsFresh bool
	// MayBeHandedOver is set if it may move because its owner has too many regions, even while it is pinned as fresh.
	MayBeHandedOver bool
	// CanSplit is false after its owner found no split key.
	CanSplit bool
	// HasMovingLoad is set if a split would spread no load, as with ascending keys.
	HasMovingLoad bool
	IsEmptied     bool
	// RefusesMerge is set while its owner may refuse a merge, which it would do only after the neighbor's move.
	RefusesMerge bool
	// IsUnderReplicated is set if a server of its replica set may lack files.
	IsUnderReplicated bool
}

// Split divides a region by size into two parts, or by load into about PartCount.
type Split struct {
	Region    *Region
	ByLoad    bool
	PartCount int
}

// Move gives a region to Target, which may be its owner, and its files to ReplicaIDs.
type Move struct {
	Region     *Region
	Target     *Candidate
	ReplicaIDs []uint64
	// KeepsReplicas is set if the move copies no file, and ReplicaIDs are the current ones, with the home first.
	KeepsReplicas bool
	Reason        string
}

// GetHomeID returns the region's home after the move.
func (m Move) GetHomeID() uint64 {
	if m.KeepsReplicas {
		return placement.GetPreferredOwner(m.ReplicaIDs)
	}
	return m.Target.Id
}

// ListCopyingServers returns the servers that receive the files of the region and, if there are any, its owner.
func (m Move) ListCopyingServers() []uint64 {
	serverIDs := slices.DeleteFunc(slices.Clone(m.ReplicaIDs), func(serverID uint64) bool { return slices.Contains(m.Region.Manifest.ReplicaServerIds, serverID) })
	if len(serverIDs) == 0 {
		return nil
	}
	return append(serverIDs, m.Region.OwnerID)
}

// BalancePlan is the work of one pass. Each region appears at most once.
type BalancePlan struct {
	Splits    []Split
	Moves     []Move
	IsPlanned map[*Region]bool
}

// BalanceInput is the cluster at one time.
type BalanceInput struct {
	// Servers are the eligible candidates that answer, and Regions all of theirs.
	Servers     []*Candidate
	Regions     []*Region
	SplitLimits SplitLimits
	Time        time.Time
	// ReportInterval is the time between two reports of a server.
	ReportInterval time.Duration
}

// Balancer remembers the work that has started. Its zero value has none.
type Balancer struct {
	// hotTimes and reliefTimes hold, by server id, when it was last hot and when it last gave up load.
	hotTimes, reliefTimes map[uint64]time.Time
	capacities            map[uint64]measuredCapacity
	busyPeriods           map[uint64]busyPeriod
	// splitLoads holds the load of each server that has split a region to give its parts away.
	splitLoads map[uint64]serverLoad
	// unevenTableIDs has allTablesID for the total counts.
	unevenTableIDs, spreadingServerIDs map[uint64]bool
	passCount                          int
}

// balanceServer is an eligible server during planning.
type balanceServer struct {
	*Candidate
	index int
	// owned holds its regions, and held the regions of other owners whose replica set includes it.
	owned, held []*Region
	// ownedCount includes the planned moves.
	ownedCount int
	serverLoad
	// successors is nil until getSuccessors.
	successors *successorShares
	// hasNewParts is set while the parts of a split are too fresh for the moves that can wait.
	hasNewParts bool
	moveCount   int
	copiedBytes uint64
}

func (s *balanceServer) hasBudget(maxMoveCount int) bool {
	return s.moveCount < maxMoveCount && s.copiedBytes < maxMoveBytes
}

// isAvailable reports whether the server may take part in a further step that can wait.
func (s *balanceServer) isAvailable(maxMoveCount int) bool {
	return s.PendingStepCount == 0 && !s.IsArriving && s.hasBudget(maxMoveCount)
}

// holdsFiles reports whether the server, which may be nil, can take region without a copy.
func (s *balanceServer) holdsFiles(region *Region) bool {
	return s != nil && slices.Contains(region.Manifest.ReplicaServerIds, s.Id) && placement.HoldsMostBytes(region.Manifest, s.Id)
}

// mayCopy reports whether the server may send or receive a further region for the disks or the successors.
func (s *balanceServer) mayCopy() bool {
	return s.CopyCount < maxCopyCount && s.isAvailable(maxMovesPerServer)
}

// balancePass is the state of PlanPass.
type balancePass struct {
	BalancePlan
	BalanceInput
	*Balancer
	planner     *Planner
	servers     []*balanceServer
	serversByID map[uint64]*balanceServer
	clusterLoad
	// tableCounts has allTablesID for the total counts.
	tableCounts map[uint64]*regionCounts
	// The utilizations are those of the disks.
	meanUtilization, minUtilization, maxUtilization float64
}

// PlanPass plans one pass. Each step sees the state that the earlier ones leave, and skips their regions.
func (m *Balancer) PlanPass(planner *Planner, input BalanceInput) BalancePlan {
	if len(input.Servers) == 0 {
		return BalancePlan{}
	}
	if m.hotTimes == nil {
		m.hotTimes, m.reliefTimes, m.capacities, m.spreadingServerIDs = map[uint64]time.Time{}, map[uint64]time.Time{}, map[uint64]measuredCapacity{}, map[uint64]bool{}
		m.splitLoads, m.busyPeriods = map[uint64]serverLoad{}, map[uint64]busyPeriod{}
	}
	m.passCount++
	b := &balancePass{
		BalancePlan: BalancePlan{IsPlanned: map[*Region]bool{}}, BalanceInput: input, Balancer: m,
		planner: planner, serversByID: map[uint64]*balanceServer{},
	}
	b.indexRegions()
	b.countRegions()
	b.measureLoads()
	b.planRelief()
	b.planExcessMoves()
	b.planSizeSplits()
	b.planCountMoves()
	b.planDiskMoves()
	if len(b.IsPlanned) == 0 {
		b.planSuccessorMoves()
	}
	return b.BalancePlan
}

func (b *balancePass) indexRegions() {
	var disks DiskUsage
	for index, candidate := range b.Servers {
		server := &balanceServer{Candidate: candidate, index: index}
		b.servers, b.serversByID[server.Id] = append(b.servers, server), server
		disks = DiskUsage{disks.StoredBytes + server.Disk.StoredBytes, disks.FreeBytes + server.Disk.FreeBytes}
	}
	b.meanUtilization = disks.getUtilization(0)
	for _, region := range b.Regions {
		if owner := b.serversByID[region.OwnerID]; owner != nil {
			owner.owned, owner.hasNewParts = append(owner.owned, region), owner.hasNewParts || region.IsFresh && !region.IsPinned
			owner.ownedCount++
		}
		for _, serverID := range region.Manifest.ReplicaServerIds {
			if holder := b.serversByID[serverID]; holder != nil && serverID != region.OwnerID {
				holder.held = append(holder.held, region)
			}
		}
	}
}

// SplitLimits are the sizes above which a region splits. That of a time window bounds a compaction.
type SplitLimits struct{ WindowBytes, RegionBytes uint64 }

func (l SplitLimits) isExceededBy(region *Region) bool {
	return region.SizeBytes > min(getSplitBytes(region.Route.RegionId, l.RegionBytes), region.OtherWindowBytes+getSplitBytes(region.Route.RegionId, l.WindowBytes))
}

// getSplitBytes gives each region its own limit in the last quarter of maxBytes, so that
// regions of equal age do not split, and then compact, together.
func getSplitBytes(regionID, maxBytes uint64) uint64 {
	return maxBytes - rand.New(rand.NewPCG(regionID, 1)).Uint64N(maxBytes/4+1)
}

func (b *balancePass) planSizeSplits() {
	minBytes := min(b.SplitLimits.WindowBytes, b.SplitLimits.RegionBytes) / 2
	for _, server := range b.servers {
		splitCount := server.PendingStepCount
		for _, region := range server.owned {
			if region.SizeBytes > minBytes && splitCount < maxSplitsPerServer && region.CanSplit && b.isIdle(region) && b.SplitLimits.isExceededBy(region) {
				b.addSplit(Split{Region: region})
				splitCount++
			}
		}
	}
}

func (b *balancePass) addSplit(split Split) {
	if split.ByLoad {
		b.splitLoads[split.Region.OwnerID] = b.serversByID[split.Region.OwnerID].serverLoad
	}
	b.Splits, b.IsPlanned[split.Region] = append(b.Splits, split), true
}

// isIdle reports whether region may have a step that can wait.
func (b *balancePass) isIdle(region *Region) bool {
	return !region.IsPinned && !region.IsFresh && !b.IsPlanned[region]
}

// isMovable reports whether region may move for a reason other than a hot server. No file
// is copied in place of a server that is expected back.
func (b *balancePass) isMovable(region *Region) bool {
	return !region.IsUnderReplicated && !region.IsEmptied && region.HomeID == region.OwnerID && b.isIdle(region)
}

func (b *balancePass) addOwnerMove(region *Region, target *balanceServer, reason string) {
	b.addMove(Move{Region: region, Target: target.Candidate, ReplicaIDs: b.selectReplicaSet(target, region), Reason: reason})
}

func (b *balancePass) addMove(move Move) {
	region, target, replicaIDs := move.Region, b.serversByID[move.Target.Id], move.ReplicaIDs
	source, currentIDs := b.serversByID[region.OwnerID], region.Manifest.ReplicaServerIds
	b.addSuccession(source, region, currentIDs, -1)
	b.addSuccession(target, region, replicaIDs, 1)
	if source != target {
		b.transferLoad(region, source, target)
		b.addCount(region, b.serversByID[region.HomeID], -1)
		b.addCount(region, b.serversByID[move.GetHomeID()], 1)
		source.ownedCount, target.ownedCount = source.ownedCount-1, target.ownedCount+1
		source.moveCount++
		target.moveCount++
	}
	for _, serverID := range slices.Concat(currentIDs, replicaIDs) {
		switch server := b.serversByID[serverID]; {
		case server == nil:
		case !slices.Contains(currentIDs, serverID):
			server.copiedBytes += region.SizeBytes
			server.Disk.addBytes(int64(region.SizeBytes))
		case !slices.Contains(replicaIDs, serverID):
			server.Disk.addBytes(-int64(region.SizeBytes))
		}
	}
	b.planner.AddCopies(move.ListCopyingServers())
	b.Moves, b.IsPlanned[region] = append(b.Moves, move), true
}
