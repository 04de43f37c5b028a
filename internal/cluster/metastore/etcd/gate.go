package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	storedTerm, err := m.disk.readPromisedTerm()
	if err != nil {
		return nil, err
	}
	m.gate.setStopped(&pb.GateReport{
		StopId: drawID(), LastTerm: log.lastTerm, LastIndex: log.lastIndex, CurrentTerm: max(log.currentTerm, storedTerm),
		HasServed: m.disk.hasServed(), Bootstrap: m.config.Bootstrap,
	})
	for interval := minPollInterval; ; interval = min(interval+time.Millisecond, maxPollInterval) {
		answers := m.pollUntilLeader(ctx)
		blockers, promisedTerm := answers.describeWait(), answers[m.slot].report.PromisedTerm
		if leader := answers.findLeader(); leader != nil && admitsSlot(leader.report, promisedTerm) {
			admission, err := m.requestAdmission(ctx, leader.coordinator, promisedTerm)
			if err == nil {
				if err := m.gate.leaveGate(promisedTerm); err != nil {
					return nil, err
				}
				return m.joinGroup(ctx, admission, leader.coordinator)
			}
			if rpc.GetCode(err) == rpc.CodePermissionDenied {
				return nil, err
			}
			blockers = []string{leader.describeSlot("has not admitted it: " + err.Error())}
		} else if answers.planRestart().seedSlot == m.slot {
			return m.seedGroup(ctx, log, answers)
		}
		m.setBlockers(blockers)
		if !clock.Sleep(ctx, interval) {
			return nil, ctx.Err()
		}
	}
}

func (m *Member) setBlockers(blockers []string) {
	m.blockers.Store(&blockers)
	if len(blockers) > 0 && time.Since(m.logTime) > awaitedLogInterval {
		m.logTime = time.Now()
		m.config.Logger.Warn("metastore is waiting for other coordinators", "blockers", blockers)
	}
}

// collectPromises has every slot in answers promise term. That proves that they
// were all stopped at one instant, and that the plan still held after the poll.
func (m *Member) collectPromises(ctx context.Context, answers pollResult, term uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stalledGroupTimeout)
	defer cancel()
	request, promises := m.newRequest(), slices.Clone(answers)
	request.SeedTerm = term
	for _, answer := range answers {
		request.StopIds = append(request.StopIds, answer.report.GetStopId())
	}
	for _, slot := range answers.listSlots(isAnswered) {
		if slot == m.slot {
			promises[slot].report, err = m.handlePromise(ctx, request)
		} else {
			promises[slot].report, err = promiseProcedure.Call(ctx, m.pool.GetClient(answers[slot].coordinator.PeerAddress), request)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", err, errRetry)
		}
	}
	if promises.planRestart().seedSlot != m.slot {
		return fmt.Errorf("a proof lapsed after the poll: %w", errRetry)
	}
	return m.gate.leaveGate(term)
}

func (m *Member) seedGroup(ctx context.Context, log raftLog, answers pollResult) (*instance, error) {
	term, exclusion := answers.computeSeedTerm(), m.getProvenExclusion()
	if err := m.collectPromises(ctx, answers, term); err != nil {
		return nil, err
	}
	self := &pb.RaftMember{Id: drawID(), Name: m.config.Name, Url: m.config.formatRaftURL(m.config.Coordinators[m.slot].RaftAddress)}
	directory, err := m.disk.createSeed(log, self, term)
	if err != nil {
		return nil, fmt.Errorf("seed the metastore from %q: %w", log.directory, err)
	}
	seed, err := m.startInstance(directory)
	if err != nil {
		return nil, err
	}
	err = seed.startElection(ctx)
	if err == nil {
		err = metastore.NewStore(seed).SetCoordinator(ctx, m.config.Coordinators, m.slot)
	}
	if err == nil {
		err = seed.updateExclusion(ctx, func(*pb.Exclusion) *pb.Exclusion { return exclusion })
		if err != nil {
			err = fmt.Errorf("%w: %w", err, errRetry)
		}
	}
	if err != nil {
		seed.stopServer()
		return nil, err
	}
	m.config.Logger.Info("metastore started from this coordinator's log", "last_index", log.lastIndex, "left_out", answers.listNames(answers.listSlots(isSilent)))
	return seed, nil
}

func (m *Member) requestAdmission(ctx context.Context, leader *pb.Coordinator, promisedTerm uint64) (*pb.Admission, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := m.newRequest()
	request.SeedTerm = promisedTerm
	m.gate.dropProof()
	return admitProcedure.Call(ctx, m.pool.GetClient(leader.PeerAddress), request)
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

// requestPromotion fails with rpc.CodeNotFound if memberID is not in the group of leader.
// It changes no member unless isCaughtUp.
func (m *Member) requestPromotion(ctx context.Context, leader *pb.Coordinator, memberID uint64, isCaughtUp bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := m.newRequest()
	request.MemberId, request.CaughtUp = memberID, isCaughtUp
	_, err := promoteProcedure.Call(ctx, m.pool.GetClient(leader.PeerAddress), request)
	return err
}

// waitForPromotion outlasts elections and slow peers, since a new attempt would
// load them with another snapshot.
func (m *Member) waitForPromotion(ctx context.Context, learner *instance, admission *pb.Admission, leader *pb.Coordinator) error {
	contactTime := time.Now()
	for interval := minPollInterval; clock.Sleep(learner.ctx, interval) && ctx.Err() == nil; interval = min(interval+time.Millisecond, maxPollInterval) {
		isCaughtUp := learner.server.AppliedIndex() >= admission.CommitIndex
		if self := learner.server.Cluster().Member(learner.server.MemberID()); isCaughtUp && self != nil && !self.IsLearner {
			return nil
		}
		m.setBlockers([]string{answer{coordinator: leader}.describeSlot("has not yet sent the database to the Raft port")})
		err := m.requestPromotion(ctx, leader, admission.MemberId, isCaughtUp)
		if err == nil {
			contactTime = time.Now()
			continue
		}
		answers := m.pollUntilLeader(ctx)
		if found := answers.findLeader(); found != nil {
			leader = found.coordinator
		}
		isGroupGone := !slices.ContainsFunc(answers, func(a answer) bool {
			isMember := slices.ContainsFunc(admission.Members, func(member *pb.RaftMember) bool { return member.Name == a.coordinator.Name })
			return isMember && isSilent(a.report) || a.report.GetRaftClusterId() == admission.RaftClusterId
		})
		if isGroupGone || rpc.GetCode(err) == rpc.CodeNotFound || time.Since(contactTime) > stalledGroupTimeout {
			return err
		}
	}
	return errors.New("the learner stopped")
}
