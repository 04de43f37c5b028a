package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 50 * time.Millisecond
	// awaitedLogInterval is also how long a start waits before its first message.
	awaitedLogInterval = 5 * time.Second
	// stalledGroupTimeout is how long members wait for a group that could still
	// elect a leader.
	stalledGroupTimeout = 10 * time.Second
	// seedTermIncrement puts a new group's log above that of any member left out.
	seedTermIncrement = 1 << 20
)

// errRetry marks a failed attempt to pass the gate that is not fatal.
var errRetry = errors.New("the attempt is repeated")

// passGate returns a running instance that votes.
func (m *Member) passGate(ctx context.Context) (*instance, error) {
	defer m.stopped.Store(nil)
	for damagedDirectory := ""; ; {
		log, err := m.disk.readBestLog()
		if err != nil {
			return nil, err
		}
		if log.lastIndex != 0 { // drops the leftovers of failed attempts
			if err := m.disk.removeMembersExcept(log.directory); err != nil {
				return nil, err
			}
		}
		if log.directory == damagedDirectory {
			log = raftLog{}
		}
		voter, err := m.startVoter(ctx, log)
		switch {
		case errors.Is(err, errDamagedDatabase) && log.lastIndex != 0:
			m.config.Logger.Warn("ignoring a damaged metastore database", "directory", log.directory, "error", err)
			damagedDirectory = log.directory
		case !errors.Is(err, errRetry) || ctx.Err() != nil:
			return voter, err
		}
		m.config.Logger.Info("metastore start was interrupted", "error", err)
		if !clock.Sleep(ctx, minPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// startVoter offers log to the other slots until it can join or seed a group.
func (m *Member) startVoter(ctx context.Context, log raftLog) (*instance, error) {
	m.stopped.Store(&pb.GateReport{
		StopId: drawID(), LastTerm: log.lastTerm, LastIndex: log.lastIndex, CurrentTerm: log.currentTerm,
		HasServed: m.disk.hasServed(), Bootstrap: m.config.Bootstrap,
	})
	for interval := minPollInterval; ; interval = min(interval+time.Millisecond, maxPollInterval) {
		answers := m.takeSurvey(ctx)
		seedSlot, awaited := answers.selectSeed()
		if leader := answers.findLeader(); leader != nil {
			admission, err := m.requestAdmission(ctx, leader)
			if err == nil {
				m.stopped.Store(nil)
				return m.joinGroup(ctx, admission, leader)
			}
			if rpc.GetCode(err) == rpc.CodePermissionDenied {
				return nil, err
			}
			awaited = []string{answer{coordinator: leader}.describeSlot("has not admitted it: " + err.Error())}
		} else if len(awaited) == 0 && seedSlot == m.slot {
			// Two equal surveys prove that all slots were stopped at one instant.
			// No other slot can conclude that once this one reports that it starts.
			m.stopped.Store(nil)
			if !answers.hasSameStops(m.takeSurvey(ctx), m.slot) {
				return nil, fmt.Errorf("a coordinator restarted: %w", errRetry)
			}
			return m.seedGroup(ctx, log, answers)
		}
		m.setAwaited(awaited)
		if !clock.Sleep(ctx, interval) {
			return nil, ctx.Err()
		}
	}
}

func (m *Member) setAwaited(awaited []string) {
	m.awaited.Store(&awaited)
	if len(awaited) > 0 && time.Since(m.logTime) > awaitedLogInterval {
		m.logTime = time.Now()
		m.config.Logger.Warn("metastore is waiting for other coordinators", "awaited", awaited)
	}
}

func (m *Member) seedGroup(ctx context.Context, log raftLog, answers survey) (*instance, error) {
	var term uint64
	for _, answer := range answers {
		term = max(term, answer.report.GetCurrentTerm(), answer.report.GetLastTerm())
	}
	self := &pb.RaftMember{Id: drawID(), Name: m.config.Name, Url: m.config.formatRaftURL(m.config.Coordinators[m.slot].RaftAddress)}
	directory, err := m.disk.createSeed(log, self, term+seedTermIncrement)
	if err != nil {
		return nil, fmt.Errorf("seed the metastore from %q: %w", log.directory, err)
	}
	seed, err := m.startInstance(directory)
	if err != nil {
		return nil, err
	}
	if err = seed.startElection(ctx); err == nil {
		err = metastore.NewStore(seed).SetCoordinator(ctx, m.config.Coordinators, m.slot)
	}
	if err != nil {
		seed.stopServer()
		return nil, err
	}
	m.config.Logger.Info("metastore started from this coordinator's log", "last_index", log.lastIndex, "left_out", answers.listSilent())
	return seed, nil
}

func (m *Member) requestAdmission(ctx context.Context, leader *pb.Coordinator) (*pb.Admission, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return admitProcedure.Call(ctx, m.pool.GetClient(leader.PeerAddress), m.newRequest())
}

// joinGroup runs an admitted learner until it is promoted.
func (m *Member) joinGroup(ctx context.Context, admission *pb.Admission, leader *pb.Coordinator) (*instance, error) {
	directory, err := m.disk.createLearner(admission)
	if err != nil {
		return nil, err
	}
	learner, err := m.startInstance(directory)
	if err != nil {
		return nil, err
	}
	if err := m.waitForPromotion(ctx, learner, admission, leader); err != nil {
		learner.stopServer()
		return nil, fmt.Errorf("%w: %w", err, errRetry)
	}
	return learner, nil
}

// waitForPromotion outlasts elections and slow peers, since a new attempt would
// load them with another snapshot.
func (m *Member) waitForPromotion(ctx context.Context, learner *instance, admission *pb.Admission, leader *pb.Coordinator) error {
	request, contactTime := m.newRequest(), time.Now()
	request.MemberId = admission.MemberId
	for interval := minPollInterval; clock.Sleep(learner.ctx, interval) && ctx.Err() == nil; interval = min(interval+time.Millisecond, maxPollInterval) {
		request.CaughtUp = learner.server.AppliedIndex() >= admission.CommitIndex
		if self := learner.server.Cluster().Member(learner.server.MemberID()); request.CaughtUp && self != nil && !self.IsLearner {
			return nil
		}
		m.setAwaited([]string{answer{coordinator: leader}.describeSlot("has not yet sent the database to the Raft port")})
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := promoteProcedure.Call(callCtx, m.pool.GetClient(leader.PeerAddress), request)
		cancel()
		if err == nil {
			contactTime = time.Now()
			continue
		}
		answers := m.takeSurvey(ctx)
		leader = cmp.Or(answers.findLeader(), leader)
		isGroupGone := len(answers.listSilent()) == 0 &&
			answers.countReports(func(report *pb.GateReport) bool { return report.RaftClusterId == admission.RaftClusterId }) == 0
		if isGroupGone || rpc.GetCode(err) == rpc.CodeNotFound || time.Since(contactTime) > stalledGroupTimeout {
			return err
		}
	}
	return errors.New("the learner stopped")
}
