package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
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
	stalledGroupTimeout  = 10 * time.Second
	maxLeaderCallTimeout = 8 * callTimeout
	// A disk whose sync takes slowSeedLatency seeds only if no other has an equal log. A seed needs about 70 syncs.
	slowSeedLatency = 100 * time.Millisecond
	// seedTermIncrement puts a new group's log above that of any member left out.
	seedTermIncrement = 1 << 20
)

// errRetry marks a failed attempt to pass the gate that is not fatal.
var errRetry = errors.New("the attempt is repeated")

// passGate returns a running instance that votes.
func (m *Member) passGate(ctx context.Context) (*instance, error) {
	for {
		log, damage, err := m.loadLog()
		if err != nil {
			return nil, err
		}
		voter, err := m.startVoter(ctx, log, damage)
		if !errors.Is(err, errRetry) && !errors.Is(err, errDamagedDatabase) || ctx.Err() != nil {
			return voter, err
		}
		m.config.Logger.Info("metastore start was interrupted", "error", err)
		if !clock.Sleep(ctx, minPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// loadLog returns the log to offer, which is empty if the best one has damage. It fails, and
// changes nothing, if the directory does not match the configuration.
func (m *Member) loadLog() (log verifiedLog, damage, err error) {
	best, err := m.disk.readBestLog()
	if err == nil {
		log, err = m.disk.verifyLog(best)
	}
	if errors.Is(err, errDamagedDatabase) {
		m.config.Logger.Warn("ignoring a damaged metastore database", "directory", best.directory, "error", err)
		damage, err = err, nil
	}
	if err != nil {
		return log, nil, err
	}
	storedNames, names := listNames(log.identity.Coordinators), listNames(m.config.Coordinators)
	if len(storedNames) > 0 && !slices.Equal(storedNames, names) {
		return log, nil, fmt.Errorf("%s belongs to a cluster with the coordinators %q, but %q are configured; correct --members or --data-dir: %w",
			m.disk.directory, storedNames, names, metastore.ErrRejected)
	}
	if id := log.identity.ClusterID; id != 0 {
		m.clusterID.Store(id)
	}
	// These are the leftovers of failed attempts.
	return log, damage, m.disk.removeMembers(func(directory string) bool {
		return isUnverified(directory) || log.lastIndex != 0 && directory != log.directory
	})
}

// startVoter offers log to the other slots until it can join or seed a group.
func (m *Member) startVoter(ctx context.Context, log verifiedLog, damage error) (*instance, error) {
	storedTerm, err := m.disk.readPromisedTerm()
	if err != nil {
		return nil, err
	}
	stopped := &pb.GateReport{
		StopId: drawID(), LastTerm: log.lastTerm, LastIndex: log.lastIndex, CurrentTerm: max(log.currentTerm, storedTerm),
		HasServed: m.disk.hasServed(), Bootstrap: m.config.Bootstrap, ClusterId: log.getClusterID(),
	}
	stopped.HasSlowDisk = new(log.lastIndex != 0 && m.diskProbe.WaitForLatency(ctx, slowSeedLatency) >= slowSeedLatency)
	if damage != nil {
		stopped.Damage = damage.Error()
	}
	if stale, isStale := errors.AsType[staleCheckpointError](damage); isStale {
		stopped.UnverifiedTerm, stopped.UnverifiedIndex = stale.log.findLastWrite()
	}
	m.gate.setStopped(stopped)
	position := m.disk.readServedPosition(log)
	for interval := minPollInterval; ; interval = min(interval+time.Millisecond, maxPollInterval) {
		answers := m.pollUntilLeader(ctx)
		blockers, promisedTerm := answers.describeWait(), answers[m.slot].report.PromisedTerm
		if impairment := m.diskProbe.GetImpairment(); impairment != "" {
			blockers = []string{answers[m.slot].describeSlot("cannot join: " + impairment)}
		} else if leader := answers.findLeader(); leader != nil && admitsSlot(leader.report, promisedTerm) {
			admission, err := m.requestAdmission(ctx, leader.coordinator, promisedTerm, position)
			if err == nil {
				lastVoter := m.gate.getLastVoter()
				if err := m.gate.leaveGate(promisedTerm); err != nil {
					return nil, err
				}
				return m.joinGroup(ctx, admission, leader.coordinator, lastVoter)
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
func (m *Member) collectPromises(ctx context.Context, answers pollResult, term uint64) (kind seedKind, err error) {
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
			return 0, fmt.Errorf("%w: %w", err, errRetry)
		}
	}
	if promises.planRestart().seedSlot != m.slot {
		return 0, fmt.Errorf("a proof lapsed after the poll: %w", errRetry)
	}
	if kind = promises.getSeedKind(); kind != answers.getSeedKind() {
		return 0, fmt.Errorf("the seed kind is %d, but term %d was computed for kind %d: %w", kind, term, answers.getSeedKind(), errRetry)
	}
	return kind, m.gate.leaveGate(term)
}

func (m *Member) seedGroup(ctx context.Context, log verifiedLog, answers pollResult) (*instance, error) {
	term, exclusion := answers.computeSeedTerm(), m.getProvenExclusion()
	if answers.getSeedKind() != seedComplete {
		term = computeForcedTerm(term, time.Now())
	}
	kind, err := m.collectPromises(ctx, answers, term)
	if err != nil {
		return nil, err
	}
	self := &pb.RaftMember{Id: drawID(), Name: m.config.Name, Url: m.config.formatRaftURL(m.config.Coordinators[m.slot].RaftAddress)}
	directory, err := m.disk.createSeed(log, self, term, kind)
	if err != nil {
		return nil, fmt.Errorf("seed the metastore from %q: %w", log.directory, err)
	}
	seed, err := m.startInstance(directory)
	if err != nil {
		return nil, err
	}
	err = seed.startElection(ctx)
	if err == nil {
		seedCtx, cancel := syncutil.LinkContexts(ctx, seed.ctx)
		defer cancel()
		err = metastore.NewStore(seed).SetCoordinator(seedCtx, m.config.Coordinators, m.slot)
	}
	if err == nil {
		err = seed.reclaimSpace(minDefragmentBytes) // An inherited quota alarm would refuse the next write.
		if err == nil {
			epochCtx, cancel := context.WithTimeout(ctx, stalledGroupTimeout)
			defer cancel()
			err = metastore.NewStore(seed).StartEpoch(epochCtx)
		}
		if err == nil {
			err = seed.updateExclusion(ctx, func(*pb.Exclusion) *pb.Exclusion { return exclusion })
		}
		if err == nil {
			err = seed.updateCheckpoint(ctx) // It ties the directory to the coordinators' names.
		}
		if err != nil {
			err = fmt.Errorf("%w: %w", err, errRetry)
		}
	}
	if err != nil {
		seed.stopServer()
		return nil, cmp.Or(seed.getDamage(), err)
	}
	m.config.Logger.Info("metastore started from this coordinator's log", "last_index", log.lastIndex, "left_out", answers.listNames(answers.listSlots(isSilent)))
	return seed, nil
}

func (m *Member) requestAdmission(ctx context.Context, leader *pb.Coordinator, promisedTerm uint64, position metastore.Position) (*pb.Admission, error) {
	request := m.newRequest()
	request.SeedTerm, request.ServedEpochId, request.ServedRevision = promisedTerm, position.EpochID, position.Revision
	m.gate.dropProof()
	return callLeader(ctx, m, leader, admitProcedure.Call, request)
}

// callLeader doubles its timeout when that expires, because the leader needs several commits, which may be slow.
func callLeader[Response any](
	ctx context.Context, m *Member, leader *pb.Coordinator, call func(context.Context, *rpc.Client, *pb.GateRequest) (Response, error), request *pb.GateRequest,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, m.leaderCallTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := call(ctx, m.pool.GetClient(leader.PeerAddress), request)
	if ctx.Err() != nil {
		m.leaderCallTimeout = min(2*m.leaderCallTimeout, maxLeaderCallTimeout)
	} else if err == nil && time.Since(startTime) < callTimeout/8 {
		m.leaderCallTimeout = callTimeout
	}
	return response, err
}

// joinGroup runs an admitted learner until it is promoted. If that fails, a member that
// was intact, as lastVoter shows, stays so.
func (m *Member) joinGroup(ctx context.Context, admission *pb.Admission, leader *pb.Coordinator, lastVoter *stoppedVoter) (*instance, error) {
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
		if failure := learner.getDamage(); errors.Is(failure, errForeignDatabase) {
			return nil, failure
		} else if failure != nil {
			m.config.Logger.Warn("the leader has sent a damaged metastore database", "error", failure)
		}
		if lastVoter != nil && learner.checkpointIndex.Load() != 0 {
			// Its log replaces the earlier one, and it may have voted without learning of its promotion.
			lastVoter, _ = m.disk.readStoppedVoter(learner, m.config.ExclusionLease)
			lastVoter.dropProof()
		}
		m.gate.setLastVoter(lastVoter)
		return nil, fmt.Errorf("%w: %w", err, errRetry)
	}
	return learner, nil
}

// requestPromotion fails with rpc.CodeNotFound if memberID is not in the group of leader.
// It changes no member unless isCaughtUp.
func (m *Member) requestPromotion(ctx context.Context, leader *pb.Coordinator, memberID uint64, isCaughtUp bool) error {
	request := m.newRequest()
	request.MemberId, request.CaughtUp = memberID, isCaughtUp
	_, err := callLeader(ctx, m, leader, promoteProcedure.Call, request)
	return err
}

// waitForPromotion outlasts elections and slow peers, since a new attempt would
// load them with another snapshot.
func (m *Member) waitForPromotion(ctx context.Context, learner *instance, admission *pb.Admission, leader *pb.Coordinator) error {
	contactTime := time.Now()
	for interval := minPollInterval; clock.Sleep(learner.ctx, interval) && ctx.Err() == nil; interval = min(interval+time.Millisecond, maxPollInterval) {
		// The learner's directory replaces the earlier one only with a checkpoint, which needs a verified database.
		isCaughtUp := learner.server.AppliedIndex() >= admission.CommitIndex && learner.checkpointIndex.Load() != 0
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
		isGroupRunning := answers.countSlots(func(report *pb.GateReport) bool { return report.GetRaftClusterId() == admission.RaftClusterId }) > 0
		hasSilentMember := slices.ContainsFunc(answers, func(a answer) bool {
			return isSilent(a.report) && slices.ContainsFunc(admission.Members, func(member *pb.RaftMember) bool { return member.Name == a.coordinator.Name })
		})
		// A verified learner blocks a new group for an exclusion lease from its stop, so it must stop early.
		timeout := stalledGroupTimeout
		if !isGroupRunning && learner.checkpointIndex.Load() != 0 {
			timeout = silenceTimeout
		}
		if !isGroupRunning && !hasSilentMember || rpc.GetCode(err) == rpc.CodeNotFound || time.Since(contactTime) > timeout {
			return err
		}
	}
	return errors.New("the learner stopped")
}
