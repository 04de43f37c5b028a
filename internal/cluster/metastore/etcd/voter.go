package etcd

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// leaderlessTimeout is how long a voter leaves Raft to elect a leader before it
// polls the other slots.
const leaderlessTimeout = 2 * electionTimeout

// runVoter runs voter until it has to stop, and stops it.
func (m *Member) runVoter(ctx context.Context, voter *instance) error {
	m.voter.Store(voter)
	maintenanceCtx, stopMaintenance := context.WithCancel(ctx)
	var maintenance sync.WaitGroup
	maintenance.Go(func() { m.maintainGroup(maintenanceCtx, voter) })
	maintenance.Go(func() { m.monitorLinks(maintenanceCtx, voter) })
	maintenance.Go(func() { m.storePositions(maintenanceCtx, voter) })
	err := m.superviseVoter(ctx, voter)
	stopMaintenance()
	maintenance.Wait()
	if ctx.Err() != nil {
		m.prepareStop(voter)
	}
	m.serving.Store(nil)
	m.voter.Store(nil)
	voter.stopServer()
	if ctx.Err() != nil {
		m.announceDeparture(context.WithoutCancel(ctx), voter)
	}
	if err != nil || ctx.Err() != nil {
		return err
	}
	if damage := voter.getDamage(); damage != nil {
		m.config.Logger.Error("the metastore's database is damaged", "directory", voter.directory, "error", damage)
		return nil
	}
	stopped, err := m.disk.readStoppedVoter(voter, m.config.ExclusionLease)
	if err != nil {
		m.config.Logger.Warn("the metastore's directory is damaged", "directory", voter.directory, "error", err)
	}
	m.gate.setLastVoter(stopped)
	return nil
}

// announceDeparture tells the other slots that voter, which has stopped, will never be a witness.
func (m *Member) announceDeparture(ctx context.Context, voter *instance) {
	m.departedMemberIDs[m.slot].Store(uint64(voter.server.MemberID()))
	m.pollAllSlots(ctx)
}

// superviseVoter lets voter serve once its group is large enough. It returns
// when voter has to stop: ctx ended, it was removed, a newer group serves, or
// the other slots need its log to seed one.
func (m *Member) superviseVoter(ctx context.Context, voter *instance) error {
	readyTime := time.Now()
	for interval := minPollInterval; voter.ctx.Err() == nil; {
		if m.serving.Load() == nil && m.canServe(ctx, voter) {
			if err := m.startServing(voter); err != nil {
				return err
			}
			interval = maxPollInterval
		}
		if m.IsReady() {
			if !m.hasEnoughVoters(voter) {
				break
			}
			readyTime, m.logTime = time.Now(), time.Now()
			m.gate.setGoneSlots(nil)
			m.setBlockers(nil)
		} else if time.Since(readyTime) > leaderlessTimeout {
			answers := m.pollUntilLeader(ctx)
			if answers.requiresStop(voter, time.Since(readyTime) > stalledGroupTimeout) || m.isRemoved(ctx, voter, answers.findLeader()) ||
				!m.hasEnoughVoters(voter) && answers.hasLostPromises(m.slot) {
				break
			}
			m.setBlockers(answers.describeWait())
			interval = maxPollInterval
		}
		if !clock.WaitForTick(ctx, interval) {
			return nil
		}
	}
	m.config.Logger.Info("metastore member returns to the start gate")
	return nil
}

// isRemoved asks leader, which may be nil, whether voter has lost its membership. After a
// partition, Raft's own notice waits for the retransmissions of its connections.
func (m *Member) isRemoved(ctx context.Context, voter *instance, leader *answer) bool {
	return leader != nil && voter.isSameGroup(leader.report) &&
		rpc.GetCode(m.requestPromotion(ctx, leader.coordinator, uint64(voter.server.MemberID()), false)) == rpc.CodeNotFound
}

func (m *Member) hasEnoughVoters(voter *instance) bool {
	return voter.countVoters() >= m.config.getMinVoterCount()
}

// canServe reports whether every present and future leader of voter's group
// commits on a majority of the slots. A member applies a promotion some time
// after its commit; a quorum that has a later entry campaigns only after that.
func (m *Member) canServe(ctx context.Context, voter *instance) bool {
	switch {
	case !m.hasEnoughVoters(voter):
		return false
	case voter.isLeader():
		return voter.commitBarrier(ctx) == nil
	default:
		isServing := func(report *pb.GateReport) bool { return voter.isSameGroup(report) && report.IsServing }
		return m.pollSlots(ctx, isServing).countSlots(isServing) > 0
	}
}

func (m *Member) startServing(voter *instance) error {
	if err := errors.Join(m.disk.markServed(), m.disk.removeMembersExcept(voter.directory)); err != nil {
		return err
	}
	m.serving.Store(voter)
	m.config.Logger.Info("metastore member is serving")
	return nil
}

// requiresStop reports whether voter, which does not serve, has to return to the
// gate. It stays while its group may yet elect a leader, unless isStalled, and
// while too few slots answer for a new group.
func (p pollResult) requiresStop(voter *instance, isStalled bool) bool {
	if p.countSlots(func(report *pb.GateReport) bool { return report.GetIsServing() && !voter.isSameGroup(report) }) > 0 {
		return true
	}
	runningVoterCount := 0
	for _, slot := range p.listSlots(isRunning) {
		if voter.isVoter(p[slot].coordinator.Name) {
			runningVoterCount++
		}
	}
	return (isStalled || runningVoterCount <= voter.countVoters()/2) &&
		p.countSlots((*pb.GateReport).GetHasLeader) == 0 && p.countSlots(isAnswered) >= p.getMajority() &&
		p.countSlots(voter.isSameGroup) < p.countSlots(isAnswered)
}

// hasLostPromises reports whether a majority answers, but too few of its processes
// may join the new group of slot.
func (p pollResult) hasLostPromises(slot int) bool {
	mayJoin := func(report *pb.GateReport) bool {
		return isAnswered(report) && admitsSlot(p[slot].report, report.PromisedTerm)
	}
	return p.countSlots(isAnswered) >= p.getMajority() && p.countSlots(mayJoin) < p.getMajority()
}
