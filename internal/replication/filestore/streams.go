package filestore

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// An owner repairs up to maxStreamCount regions at once.
	maxStreamCount = 6
	// While maxStreamCountPerTarget of them go to one server, and more wait for it than it
	// can receive in minDivertedDuration, further regions replace that server by another.
	maxStreamCountPerTarget = 2
	minDivertedDuration     = 250 * time.Millisecond
)

// repairRound executes the plans of one inventory.
type repairRound struct {
	*Repairer
	inventory *inventory
	ring      *placement.Ring
	// deadline is zero until a plan has succeeded, so that failing plans cannot starve the others.
	deadline time.Time

	results      chan planResult
	runningCount int
	// streamCounts and waitingBytes are keyed by the id of the target.
	streamCounts map[uint64]int
	waitingBytes map[uint64]uint64
}

type planResult struct {
	plan *plan
	err  error
}

// executePlans takes plans with the fewest copies first, and reports whether one succeeded.
func (r *Repairer) executePlans(ctx context.Context, known *inventory, ring *placement.Ring, plans []*plan) bool {
	round := repairRound{
		Repairer: r, inventory: known, ring: ring,
		results: make(chan planResult), streamCounts: map[uint64]int{}, waitingBytes: map[uint64]uint64{},
	}
	for _, p := range plans {
		for targetID, byteCount := range p.sumBytesByTarget() {
			round.waitingBytes[targetID] += byteCount
		}
	}
	membershipChanged := r.store.config.Membership.WatchServers()
	for index, p := range plans {
		// A region with fewer copies does not share its bandwidth.
		if index > 0 && plans[index-1].minCopyCount < p.minCopyCount {
			round.waitForStreams(ctx, 0)
		}
		round.waitForStreams(ctx, maxStreamCount-1)
		if ctx.Err() != nil || round.isOutdated(membershipChanged) {
			break
		}
		for targetID, byteCount := range p.sumBytesByTarget() {
			round.waitingBytes[targetID] -= byteCount
		}
		if !r.isRelocating.Get(p.manifest.RegionId) {
			round.startStream(ctx, round.retargetPlan(p))
		}
	}
	round.waitForStreams(ctx, 0)
	return !round.deadline.IsZero()
}

func (r *repairRound) isOutdated(membershipChanged <-chan struct{}) bool {
	if r.deadline.IsZero() {
		return false
	}
	select {
	case <-membershipChanged:
		return true
	default:
		return time.Now().After(r.deadline)
	}
}

func (r *repairRound) startStream(ctx context.Context, p *plan) {
	r.addStreams(p, 1)
	go func() { r.results <- planResult{p, r.store.executePlan(ctx, p)} }()
}

func (r *repairRound) addStreams(p *plan, count int) {
	r.runningCount += count
	for targetID := range p.sumBytesByTarget() {
		r.streamCounts[targetID] += count
	}
}

func (r *repairRound) waitForStreams(ctx context.Context, maxRunningCount int) {
	for r.runningCount > maxRunningCount {
		result := <-r.results
		r.addStreams(result.plan, -1)
		if result.err == nil && r.deadline.IsZero() {
			r.deadline = time.Now().Add(repairRoundDuration)
		} else if result.err != nil && ctx.Err() == nil {
			r.lastError.Store(&result.err)
			r.store.config.Logger.Warn("file repair failed", "region", result.plan.manifest.RegionId, "error", result.err)
		}
	}
}

// retargetPlan keeps one server, such as one with an empty disk, from being the only target.
// It returns p unless a plan without a busy target copies at most twice as much.
func (r *repairRound) retargetPlan(p *plan) *plan {
	bytesByTarget := p.sumBytesByTarget()
	isBusy := func(serverID uint64) bool {
		return serverID != r.store.config.ServerID && bytesByTarget[serverID] > 0 &&
			r.streamCounts[serverID] >= maxStreamCountPerTarget && r.waitingBytes[serverID] >= r.getMinDivertedBytes()
	}
	if !slices.ContainsFunc(p.replicaServerIDs, isBusy) {
		return p
	}
	diverted := r.planRepair(r.inventory, r.ring, p.region, func(serverID uint64) bool { return isBusy(serverID) || r.inventory.isUnavailable(serverID) })
	if diverted.replicaServerIDs == nil || sumValues(diverted.sumBytesByTarget()) > 2*sumValues(bytesByTarget) ||
		!r.isFinalPlacement(diverted.replicaServerIDs) {
		return p
	}
	return diverted
}

// isFinalPlacement reports whether a later round would leave the copies on serverIDs.
func (r *repairRound) isFinalPlacement(serverIDs []uint64) bool {
	request := placement.Request{OwnerID: r.store.config.ServerID, CurrentIDs: serverIDs, IsExcluded: r.inventory.isUnavailable}
	return isSameSet(r.ring.PlaceReplicas(request).ServerIDs, serverIDs)
}

func (r *repairRound) getMinDivertedBytes() uint64 {
	return uint64(r.store.config.Background.GetMaxRate() * minDivertedDuration.Seconds())
}

func (p *plan) sumBytesByTarget() map[uint64]uint64 {
	bytesByTarget := map[uint64]uint64{}
	for _, f := range p.files {
		for _, targetID := range f.targetIDs {
			bytesByTarget[targetID] += f.file.SizeBytes
		}
	}
	return bytesByTarget
}

func sumValues(values map[uint64]uint64) (sum uint64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
