package etcd

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// linkProbeInterval is also the timeout of a probe, unless a link is slow.
	linkProbeInterval = time.Second
	// minFailedProbeCount consecutive failures are a failed link.
	minFailedProbeCount = 2
	// minHandoverProbeCount is the number of rounds after which a leader that reaches no majority hands over.
	minHandoverProbeCount = 3
	// inboundProbeFactor times a probe's timeout is the longest time between the probes from a slot that can
	// connect. It sends one every other interval while a third slot is silent.
	inboundProbeFactor = 3
	// probePaddingBytes exceeds a jumbo frame, so a probe fails on a link that drops large packets.
	probePaddingBytes = 10 << 10
)

// linkState is the result of a voter's recent probes of the other slots.
type linkState struct {
	// reachesMajority is set if it can connect to a majority, and a majority to it.
	reachesMajority bool
	// failureCounts holds the consecutive failures by Raft member id, which changes with each rejoin.
	failureCounts map[uint64]int
}

// monitorLinks probes the other slots until ctx ends. Raft needs neither the peer ports nor new
// connections, so it would keep a leader that can reach no server and no grantor, or accepts no admin request.
func (m *Member) monitorLinks(ctx context.Context, voter *instance) {
	// Each handover doubles requiredCount, in case that no successor is better connected.
	minorityCount, requiredCount := 0, minHandoverProbeCount
	for previous := (&linkState{}); clock.WaitForTick(ctx, linkProbeInterval); voter.links.Store(previous) {
		previous = m.probeLinks(ctx, voter, previous)
		switch {
		case voter.isLeader() && m.GetDiskImpairment() != "":
			// Raft's heartbeats need no disk, so the followers would elect no successor.
			answers := m.pollAllSlots(ctx)
			candidates := append(answers.listSlots((*pb.GateReport).GetReachesMajority), answers.listSlots(isRunning)...)
			m.moveLeadership(ctx, voter, candidates, "the leader cannot write to its disk, and hands over")
		case previous.reachesMajority:
			minorityCount, requiredCount = 0, minHandoverProbeCount
		case voter.isLeader():
			if minorityCount++; minorityCount >= requiredCount && m.handOverLeadership(ctx, voter) {
				minorityCount, requiredCount = 0, 2*requiredCount
			}
		}
	}
}

func (m *Member) probeLinks(ctx context.Context, voter *instance, previous *linkState) *linkState {
	ctx, cancel := context.WithTimeout(ctx, m.getProbeTimeout())
	defer cancel()
	coordinators := slices.Delete(slices.Clone(m.coordinatorDirectory.GetCoordinators()), m.slot, m.slot+1)
	memberIDs := make([]uint64, len(coordinators))
	for index, coordinator := range coordinators {
		if member := voter.findMember(coordinator.Name); member != nil && !member.IsLearner {
			memberIDs[index] = uint64(member.ID)
		}
	}
	hasAnswered, errs := syncutil.CallEach(coordinators, syncutil.Unlimited, func(coordinator *pb.Coordinator) (bool, error) {
		client := rpc.NewClient(m.config.Network, coordinator.PeerAddress)
		defer client.Close()
		request := m.newRequest()
		request.Padding = make([]byte, probePaddingBytes)
		if _, err := reportProcedure.Call(ctx, client, request); err != nil {
			return false, err
		}
		conn, err := transport.TCP{}.Dial(ctx, coordinator.RaftAddress)
		if err != nil {
			return true, err
		}
		return true, conn.Close()
	})
	next, answerCount := &linkState{failureCounts: map[uint64]int{}}, 1
	for index, id := range memberIDs {
		if hasAnswered[index] {
			answerCount++
		}
		if errs[index] != nil && id != 0 {
			next.failureCounts[id] = previous.failureCounts[id] + 1
		}
	}
	next.reachesMajority = min(answerCount, 1+len(m.listProbingSlots())) >= m.config.getMajority()
	return next
}

func (m *Member) getProbeTimeout() time.Duration {
	timeout := linkProbeInterval
	for slot := range m.latencies {
		timeout = m.extendTimeout(timeout, slot)
	}
	return timeout
}

// listProbingSlots returns the slots that have recently connected to this one.
func (m *Member) listProbingSlots() (slots []int) {
	timeout := m.getProbeTimeout()
	if voter := m.voter.Load(); voter != nil {
		timeout = max(timeout, voter.getElectionTimeout()) // A probe waits for its sender's changes of the membership.
	}
	for slot := range m.probeTimes {
		if probeTime := m.probeTimes[slot].Load(); probeTime != nil && time.Since(*probeTime) < inboundProbeFactor*timeout {
			slots = append(slots, slot)
		}
	}
	return slots
}

// handOverLeadership prefers a voter that reaches a majority, then one that can dial while the leader cannot, and then a silent one.
// It reports false if the voters answer over open connections and are no better off, as when DNS fails for all.
func (m *Member) handOverLeadership(ctx context.Context, leader *instance) bool {
	answers := m.pollAllSlots(ctx)
	candidates := answers.listSlots((*pb.GateReport).GetReachesMajority)
	// Without the leader's own probes, such a voter may lack a majority of inbound ones.
	if probingSlots := m.listProbingSlots(); 1+len(probingSlots) >= answers.getMajority() {
		candidates = append(candidates, probingSlots...)
	}
	if answers.countSlots(isAnswered) < answers.getMajority() {
		candidates = append(candidates, answers.listSlots(isSilent)...)
	}
	return m.moveLeadership(ctx, leader, candidates, "the leader lacks connections to or from a majority of the coordinators, and hands over")
}

// moveLeadership tries the voters among the slots in candidates, logs message for each, and reports whether one took over.
func (m *Member) moveLeadership(ctx context.Context, leader *instance, candidates []int, message string) bool {
	return slices.ContainsFunc(candidates, func(slot int) bool {
		member := leader.findMember(m.config.Coordinators[slot].Name)
		if slot == m.slot || member == nil || member.IsLearner {
			return false
		}
		err := leader.callLocal(ctx, callTimeout, func(ctx context.Context) error {
			return leader.server.MoveLeader(ctx, uint64(leader.server.MemberID()), uint64(member.ID))
		})
		m.config.Logger.Warn(message, "successor", member.Name, "error", err)
		return err == nil
	})
}

// ListUnreachableVoters returns the names of the voters to whose peer port or Raft port the member cannot connect.
func (m *Member) ListUnreachableVoters() (names []string) {
	if voter := m.voter.Load(); voter != nil {
		for _, member := range voter.server.Cluster().Members() {
			if voter.links.Load().failureCounts[uint64(member.ID)] >= minFailedProbeCount {
				names = append(names, member.Name)
			}
		}
	}
	return names
}
