package etcd

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// leaderlessTimeout is how long a voter leaves Raft to elect a leader before it
// surveys the other slots.
const leaderlessTimeout = 2 * electionTimeout

// superviseVoter lets voter serve once its group is large enough. It returns
// when voter has to stop: ctx ended, it was removed, a newer group serves, or
// the other slots need its log to seed one.
func (m *Member) superviseVoter(ctx context.Context, voter *instance) error {
	readyTime := time.Now()
	for interval := minPollInterval; voter.ctx.Err() == nil; {
		if m.serving.Load() == nil && voter.countVoters() >= m.config.getMajority() {
			if err := m.startServing(voter); err != nil {
				return err
			}
			interval = maxPollInterval
		}
		if m.IsReady() {
			readyTime, m.logTime = time.Now(), time.Now()
			m.acceptRisk.Store(false)
			m.setAwaited(nil)
		} else if time.Since(readyTime) > leaderlessTimeout {
			answers := m.takeSurvey(ctx)
			if answers.requiresStop(voter, time.Since(readyTime) > stalledGroupTimeout) {
				break
			}
			m.setAwaited(answers.listSilent())
			interval = maxPollInterval
		}
		if !clock.WaitForTick(ctx, interval) {
			return nil
		}
	}
	m.config.Logger.Info("metastore member returns to the start gate")
	return nil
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
// while the gate would have to wait for a silent slot.
func (s survey) requiresStop(voter *instance, isStalled bool) bool {
	isStopped := func(report *pb.GateReport) bool { return report.GetStopId() != 0 }
	if slices.ContainsFunc(s, func(a answer) bool {
		return a.report.GetIsServing() && a.report.RaftClusterId != uint64(voter.server.Cluster().ID())
	}) {
		return true
	}
	runningVoterCount := 0
	for _, member := range voter.server.Cluster().Members() {
		if !member.IsLearner && slices.ContainsFunc(s, func(a answer) bool {
			return a.coordinator.Name == member.Name && a.report != nil && !isStopped(a.report)
		}) {
			runningVoterCount++
		}
	}
	return (isStalled || runningVoterCount <= voter.countVoters()/2) &&
		s.countReports((*pb.GateReport).GetHasLeader) == 0 && s.countReports(isStopped) > 0 &&
		(len(s.listSilent()) == 0 || s.isRiskAccepted())
}
