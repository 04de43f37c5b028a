package etcd

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// measurementTimeout covers a connection and two calls at a round trip of a second, beyond which no dial succeeds.
const measurementTimeout = 6 * time.Second

// slotLatency is a measurement of another slot.
type slotLatency struct {
	roundTrip time.Duration
	// sync is that of its disk. It is zero up to release 0.6.0.
	sync time.Duration
}

// measureLatency keeps m.latencies[slot] current until ctx ends.
func (m *Member) measureLatency(ctx context.Context, slot int) {
	for isActive := true; isActive; isActive = clock.WaitForTick(ctx, linkProbeInterval) {
		m.latencies[slot].Store(m.measureSlot(ctx, slot))
	}
}

// measureSlot returns nil if a call fails. A pause of either process delays only one of its two calls.
func (m *Member) measureSlot(ctx context.Context, slot int) *slotLatency {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	client := rpc.NewClient(m.config.Network, m.coordinatorDirectory.GetCoordinators()[slot].PeerAddress)
	defer client.Close()
	latency := &slotLatency{roundTrip: measurementTimeout}
	for range 2 {
		startTime := time.Now()
		report, err := reportProcedure.Call(ctx, client, m.newRequest())
		if err != nil {
			return nil
		}
		latency.roundTrip, latency.sync = min(latency.roundTrip, time.Since(startTime)), time.Duration(report.SyncMicroseconds)*time.Microsecond
	}
	return latency
}

// extendTimeout returns timeout, or more if the link to slot is so slow that a poll or probe would exceed it.
func (m *Member) extendTimeout(timeout time.Duration, slot int) time.Duration {
	const roundTripCount = 8 // Two connections, a TLS handshake, a call and a margin.
	if latency := m.latencies[slot].Load(); latency != nil {
		return max(timeout, roundTripCount*latency.roundTrip)
	}
	return timeout
}

// measureQuorum returns the latency of a commit on the member's disk and on the fastest other ones of a majority, or false if none answers.
func (m *Member) measureQuorum() (commitLatency time.Duration, hasQuorum bool) {
	latencies := []time.Duration{0}
	for slot := range m.latencies {
		if latency := m.latencies[slot].Load(); latency != nil {
			latencies = append(latencies, latency.roundTrip+latency.sync)
		}
	}
	if len(latencies) < m.config.getMajority() {
		return 0, false
	}
	slices.Sort(latencies)
	return max(m.diskProbe.GetLatency(), latencies[m.config.getMajority()-1]), true
}

// EstimateCommitLatency returns about the latency of a commit if the member led.
func (m *Member) EstimateCommitLatency() time.Duration {
	if commitLatency, hasQuorum := m.measureQuorum(); hasQuorum {
		return commitLatency
	}
	return measurementTimeout
}

// TransferLeadership reports whether the coordinator with name has taken over from this member.
func (m *Member) TransferLeadership(ctx context.Context, name string) bool {
	leader, slot := m.serving.Load(), slices.Index(listNames(m.config.Coordinators), name)
	return leader != nil && leader.isLeader() && slot >= 0 &&
		m.moveLeadership(ctx, leader, []int{slot}, "the leader is slower than another coordinator, and hands over")
}
