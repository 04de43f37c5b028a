package etcd

import (
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// This file adapts Raft's election timeout to slow disks and links. See journal/slow-coordinators.md.

const (
	maxElectionTimeout = 16 * electionTimeout
	// An election raises the timeout to commitLatencyFactor times the estimated latency of a commit.
	commitLatencyFactor = 4
	// After toleratedElectionCount elections, which allows a split vote, each doubles it. A leader
	// that lasts for successFactor times the timeout resets that count.
	toleratedElectionCount, successFactor = 2, 4
	// Each stableDuration under one leader lowers it to what the longest estimate of that period requires.
	stableDuration = 5 * time.Second
	// leaderTimeoutFactor extends a leader's raised timeout, which delays no election. It only bounds the silence of the quorum.
	leaderTimeoutFactor = 3
)

// electionBackoff computes the election timeout. It performs no I/O.
type electionBackoff struct {
	timeout time.Duration

	term, leaderID uint64
	// hadLeader is set once the member has known a leader in term.
	hadLeader     bool
	electionCount int
	// periodStart is that of the current period under one leader, whose estimates require requiredTimeout.
	periodStart     time.Time
	requiredTimeout time.Duration
}

// recordStatus takes the member's current term, leader and estimate. A term begins only after a
// majority's pre-votes, so an outage of that majority does not raise the timeout.
func (b *electionBackoff) recordStatus(term, leaderID uint64, commitLatency time.Duration, now time.Time) {
	// A leader that waits for its disk sends no heartbeats, and returns in the same term.
	isElection := term != b.term && b.term != 0 || b.hadLeader && b.leaderID == raft.None && leaderID != raft.None
	if isElection || leaderID != b.leaderID || leaderID == raft.None {
		b.periodStart, b.requiredTimeout = now, 0
	}
	b.hadLeader = leaderID != raft.None || b.hadLeader && term == b.term
	b.term, b.leaderID = term, leaderID
	b.requiredTimeout = max(b.requiredTimeout, electionTimeout, commitLatencyFactor*commitLatency)
	if isElection {
		if b.electionCount++; b.electionCount > toleratedElectionCount {
			b.timeout *= 2
		}
		b.timeout = min(max(b.timeout, b.requiredTimeout), maxElectionTimeout)
	} else if elapsed := now.Sub(b.periodStart); elapsed >= stableDuration {
		b.timeout, b.electionCount, b.periodStart, b.requiredTimeout = min(b.timeout, b.requiredTimeout), 0, now, 0
	} else if elapsed >= successFactor*b.timeout {
		b.electionCount = 0
	}
}

// protectLeader raises a leader's timeout before a slow commit deposes it. That delays no election.
func (b *electionBackoff) protectLeader() {
	if b.requiredTimeout > 2*electionTimeout {
		b.timeout = min(max(b.timeout, b.requiredTimeout), maxElectionTimeout)
	}
}

// getRaftInternals returns two fields that etcd sets once, before its start, and does not export.
// Both are safe for concurrent use.
func getRaftInternals(server *etcdserver.EtcdServer) (raft.Node, *time.Ticker) {
	raftNode := reflect.ValueOf(server).Elem().FieldByName("r")
	return *(*raft.Node)(raftNode.FieldByName("Node").Addr().UnsafePointer()), (*time.Ticker)(raftNode.FieldByName("ticker").UnsafePointer())
}

// adaptElectionTimeout applies an electionBackoff until i stops. Raft counts the timeout in ticks, so it changes their interval.
func (m *Member) adaptElectionTimeout(i *instance) {
	node, ticker := getRaftInternals(i.server)
	backoff, appliedTimeout := electionBackoff{timeout: electionTimeout}, electionTimeout
	for clock.WaitForTick(i.ctx, tickInterval) {
		status := node.Status()
		commitLatency, _ := m.measureQuorum()
		backoff.recordStatus(status.GetTerm(), status.Lead, commitLatency, time.Now())
		if status.RaftState == raft.StateLeader {
			backoff.protectLeader()
		}
		timeout := backoff.timeout
		if excess := int64(timeout - electionTimeout); time.Duration(i.electionTimeoutExcess.Swap(excess)-excess).Abs() >= electionTimeout {
			m.config.Logger.Info("the metastore's election timeout follows the latency of the coordinators' disks and links", "timeout", timeout)
		}
		if timeout > electionTimeout && status.RaftState == raft.StateLeader {
			timeout *= leaderTimeoutFactor
			// Followers with a shorter timeout need the heartbeats at their usual interval. Raft accepts
			// a local message only from this sender, and fails only after a stop.
			_ = node.Step(i.ctx, &raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		}
		if timeout != appliedTimeout {
			ticker.Reset(timeout / (electionTimeout / tickInterval))
			appliedTimeout = timeout
		}
	}
}

func (i *instance) getElectionTimeout() time.Duration {
	return electionTimeout + time.Duration(i.electionTimeoutExcess.Load())
}
