package etcd

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// exclusionKey holds a pb.Exclusion. A slot is excluded after it has lost its
	// vote, and the record is cleared before the slot gets a new one.
	exclusionKey = "cluster/exclusion"
	// groupCheckInterval paces the leader's polls of the other slots.
	groupCheckInterval = 100 * time.Millisecond
	// silenceTimeout is how long a slot that does not refuse connections keeps its vote.
	silenceTimeout = 2 * time.Second
	// Above slowCommitLatency, an exclusion waits for slowExclusionDelay. It stops a slow voter for
	// about ten syncs, which would precede the failover of the servers that failed with the slot.
	slowCommitLatency, slowExclusionDelay = 400 * time.Millisecond, 30 * time.Second
	// stopObservationPeriod is how long a stopping voter watches for a failure that began with its stop.
	stopObservationPeriod = 300 * time.Millisecond
	// stopPreparationTimeout covers an election and three polls of a silent slot.
	stopPreparationTimeout = 5 * time.Second
)

var excludeProcedure = rpc.Procedure[*pb.GateRequest, *pb.Empty]{Method: rpc.MethodGateExclude}

// maintainGroup adapts the voters to the slots that answer, whenever voter leads.
func (m *Member) maintainGroup(ctx context.Context, voter *instance) {
	for healthyTime := time.Now(); clock.WaitForTick(ctx, groupCheckInterval); {
		if !voter.isLeader() {
			healthyTime = time.Now()
			continue
		}
		var err error
		switch answers := m.pollAllSlots(ctx); {
		case m.needsPlaceholder(voter):
			err = m.changeMembership(ctx, m.newRequest(), func(ctx context.Context, leader *instance) error {
				if !m.needsPlaceholder(leader) {
					return nil
				}
				return m.addPlaceholder(ctx, leader)
			})
		case !answers.isBareMajority():
			healthyTime = time.Now()
		case m.hasSlowQuorum() && time.Since(healthyTime) < slowExclusionDelay:
		case answers.areSilentSlotsRefusing() || time.Since(healthyTime) > silenceTimeout:
			err = m.excludeSilentSlot(ctx, answers, answers.areSilentSlotsRefusing())
		}
		if err != nil {
			m.config.Logger.Debug("the metastore's voters were not changed", "error", err)
		}
	}
}

func (m *Member) hasSlowQuorum() bool {
	commitLatency, _ := m.measureQuorum()
	return commitLatency > slowCommitLatency
}

// areSilentSlotsRefusing reports whether the silent slots appear to have no
// process. It selects between two safe rules, so a firewall's refusal does no harm.
func (p pollResult) areSilentSlotsRefusing() bool {
	return !slices.ContainsFunc(p, func(a answer) bool { return a.err != nil && rpc.GetFailure(a.err) != rpc.FailureRefused })
}

// waitForPendingRestart delays a stop until a bare majority of intact members has
// started a new group. A restarted process is not intact, so they then could not.
func (m *Member) waitForPendingRestart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, m.config.ExclusionLease+stopPreparationTimeout)
	defer cancel()
	isIntactOrVoting := func(report *pb.GateReport) bool {
		return report.GetIsIntact() || isRunning(report) && report.RaftClusterId != 0
	}
	answers := m.pollAllSlots(ctx)
	if answers.countSlots((*pb.GateReport).GetIsIntact) == 0 || answers.countSlots(isIntactOrVoting) < answers.getMajority() {
		return
	}
	for answers.isBareMajority() && answers.countSlots((*pb.GateReport).GetIsServing) < answers.getMajority() && clock.Sleep(ctx, maxPollInterval) {
		answers = m.pollAllSlots(ctx)
	}
}

// prepareStop makes the other voters witnesses, if the stop of voter ends their quorum.
func (m *Member) prepareStop(voter *instance) {
	ctx, cancel := context.WithTimeout(voter.ctx, stopPreparationTimeout)
	defer cancel()
	for start := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, maxPollInterval) {
		isLastPoll := time.Since(start) >= stopObservationPeriod
		answers := m.pollAllSlots(ctx)
		switch leader := answers.findLeader(); {
		case answers.countSlots(voter.isSameGroup) < m.config.getMajority():
			if !voter.hasLeader() || answers.areSilentSlotsRefusing() {
				return
			}
		case !answers.isBareMajority():
			if isLastPoll {
				return
			}
		case leader != nil:
			_, err := excludeProcedure.Call(ctx, m.pool.GetClient(leader.coordinator.PeerAddress), m.newRequest())
			if err == nil || rpc.GetCode(err) == rpc.CodeConflict && isLastPoll {
				return
			}
		}
	}
}

func (m *Member) handleExclude(ctx context.Context, request *pb.GateRequest) (*pb.Empty, error) {
	if err := m.checkRequest(request); err != nil {
		return nil, err
	}
	if answers := m.pollAllSlots(ctx); answers.isBareMajority() {
		return &pb.Empty{}, m.excludeSilentSlot(ctx, answers, true)
	}
	return nil, rpc.Errorf(rpc.CodeConflict, "%s does not reach exactly a majority of the slots", m.config.Name)
}

// excludeSilentSlot takes the vote from one silent slot, and records that.
func (m *Member) excludeSilentSlot(ctx context.Context, answers pollResult, isPermanent bool) error {
	serving, err := m.getServing()
	if err != nil {
		return err
	}
	silent := answers.listSlots(isSilent)
	slot := silent[max(0, slices.IndexFunc(silent, func(slot int) bool { return !serving.isVoter(m.config.Coordinators[slot].Name) }))]
	stored, revision, err := serving.getExclusion(ctx)
	if err != nil {
		return err
	}
	// A placeholder may have the excluded slot's name. While the slot changed, no voter would be a witness.
	if stored.Slot != nil && slices.Contains(silent, int(*stored.Slot)) {
		slot = int(*stored.Slot)
	}
	if excludesSlot(stored, slot) && (stored.IsPermanent || !isPermanent) {
		return nil
	}
	if err := m.confirmSilence(ctx, answers, slot); err != nil {
		return err
	}
	return m.changeMembership(ctx, m.newRequest(), func(ctx context.Context, leader *instance) error {
		name := m.config.Coordinators[slot].Name
		if err := m.removeMember(ctx, leader, name); err != nil {
			return err
		}
		if err := leader.swapExclusion(ctx, &pb.Exclusion{Slot: new(uint32(slot)), IsPermanent: isPermanent}, revision); err != nil {
			return err
		}
		m.config.Logger.Warn("a coordinator that does not answer has lost its vote until it rejoins",
			"coordinator", name, "is_permanent", isPermanent, "error", answers[slot].err)
		// This entry tells the followers that the record is committed.
		return leader.commitBarrier(ctx)
	})
}

// confirmSilence fails if another slot reaches slot, since the two may be needed as a quorum.
func (m *Member) confirmSilence(ctx context.Context, answers pollResult, slot int) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, other := range answers.listSlots(isAnswered) {
		if other == m.slot {
			continue
		}
		coordinator := answers[other].coordinator
		response, err := noderpc.GetQuorumStatus.Call(ctx, m.pool.GetClient(coordinator.PeerAddress), &pb.AdminRequest{})
		if err != nil {
			return err
		}
		if response.Status.Coordinators[slot].Reachable {
			return rpc.Errorf(rpc.CodeConflict, "%s reaches %s", coordinator.Name, answers[slot].coordinator.Name)
		}
	}
	return nil
}

func excludesSlot(exclusion *pb.Exclusion, slot int) bool {
	return exclusion.Slot != nil && int(*exclusion.Slot) == slot
}

func (i *instance) getExclusion(ctx context.Context) (exclusion *pb.Exclusion, revision int64, err error) {
	exclusion = &pb.Exclusion{}
	result, err := i.Txn(ctx, &metastore.Txn{Reads: []string{exclusionKey}})
	if err != nil || result.Entries[0].Revision == 0 {
		return exclusion, 0, err
	}
	return exclusion, result.Entries[0].Revision, metastore.DecodeValue(result.Entries[0], exclusion)
}

func (i *instance) swapExclusion(ctx context.Context, exclusion *pb.Exclusion, revision int64) error {
	result, err := i.Txn(ctx, &metastore.Txn{
		Conditions: []*metastore.Condition{metastore.RequireRevision(exclusionKey, revision)},
		Puts:       []*metastore.Entry{metastore.NewPut(exclusionKey, exclusion)},
	})
	if err == nil && !result.Committed {
		return rpc.Errorf(rpc.CodeUnavailable, "%s has changed since revision %d", exclusionKey, revision)
	}
	return err
}

func (i *instance) updateExclusion(ctx context.Context, update func(*pb.Exclusion) *pb.Exclusion) error {
	exclusion, revision, err := i.getExclusion(ctx)
	if err != nil {
		return err
	}
	return i.swapExclusion(ctx, update(exclusion), revision)
}

// clearExclusion precedes the promotion of slot. It always writes the key, so
// that a delayed exclusion by an earlier leader fails.
func (i *instance) clearExclusion(ctx context.Context, slot int) error {
	return i.updateExclusion(ctx, func(exclusion *pb.Exclusion) *pb.Exclusion {
		if excludesSlot(exclusion, slot) {
			return &pb.Exclusion{}
		}
		return exclusion
	})
}
