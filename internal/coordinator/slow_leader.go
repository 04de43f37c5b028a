package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file hands the leadership to a coordinator that would recover servers much faster. See journal/slow-coordinators.md.

const (
	// A step is a commit and a call to a server. It is late above minLateStepLatency, and slowFactor times that of another coordinator.
	minLateStepLatency = 32 * time.Millisecond
	// A handover needs leaderRoundCount consecutive rounds of leaderRoundDuration, in which all coordinators probe the same servers.
	leaderRoundCount, leaderRoundDuration = 3, time.Second
	maxLeaderProbeCount                   = 8
	// A follower is idle, so it can look faster than it would lead. A former leader therefore adds
	// formerLeaderLatency to its steps for formerLeaderDuration, which ends a series of handovers.
	formerLeaderLatency, formerLeaderDuration = 100 * time.Millisecond, 10 * time.Minute
)

// transferringMember is a Metastore that can hand over its leadership. *etcd.Member documents the methods.
type transferringMember interface {
	EstimateCommitLatency() time.Duration
	TransferLeadership(ctx context.Context, name string) bool
}

// stepMeter measures this coordinator's steps, as a leader and as a follower.
type stepMeter struct {
	member transferringMember
	// prober only sends probes.
	prober *speedMonitor
	// handoverTime is when this coordinator last tried to hand over, or nil.
	handoverTime atomic.Pointer[time.Time]
}

// measureSteps probes each incarnation for probeDuration, or once if that is zero. A failed or unfinished probe counts as leaderRoundDuration.
func (m *stepMeter) measureSteps(ctx context.Context, incarnations []uint64, probeDuration time.Duration) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, leaderRoundDuration)
	defer cancel()
	latencies, _ := syncutil.CallEach(incarnations, syncutil.Unlimited, func(incarnation uint64) (time.Duration, error) {
		series, err := m.prober.probeRepeatedly(ctx, &pb.Server{Incarnation: incarnation}, slowResponses, func(time.Duration) bool { return probeDuration > 0 })
		if err != nil || series.last == nil {
			return leaderRoundDuration + m.member.EstimateCommitLatency(), nil
		}
		return computeMeanLatency(series.samples) + m.member.EstimateCommitLatency(), nil
	})
	return latencies
}

// handleMeasureSteps serves noderpc.MeasureSteps.
func (m *stepMeter) handleMeasureSteps(ctx context.Context, request *pb.MeasureStepsRequest) (*pb.MeasureStepsResponse, error) {
	response := &pb.MeasureStepsResponse{}
	for _, latency := range m.measureSteps(ctx, request.Incarnations[:min(len(request.Incarnations), maxLeaderProbeCount)], leaderRoundDuration) {
		if handoverTime := m.handoverTime.Load(); handoverTime != nil && time.Since(*handoverTime) < formerLeaderDuration {
			latency += formerLeaderLatency
		}
		response.LatencyMicroseconds = append(response.LatencyMicroseconds, uint64(latency.Microseconds()))
	}
	return response, nil
}

// isMuchSlower reports whether the leader's steps are late for over a third of the servers, net of those for which the follower's are.
func isMuchSlower(leaderLatencies []time.Duration, followerMicroseconds []uint64) bool {
	if len(followerMicroseconds) != len(leaderLatencies) {
		return false
	}
	lateCount := 0
	for index, own := range leaderLatencies {
		if other := time.Duration(followerMicroseconds[index]) * time.Microsecond; own > max(minLateStepLatency, slowFactor*other) {
			lateCount++
		} else if other > max(minLateStepLatency, slowFactor*own) {
			lateCount--
		}
	}
	return 3*lateCount > len(leaderLatencies)
}

// monitorOwnSpeed runs during a term, which ctx ends.
func (c *Coordinator) monitorOwnSpeed(ctx context.Context) {
	for clock.WaitForTick(ctx, leaderRoundDuration) {
		var incarnations []uint64
		for _, server := range c.tracker.directory.ListServers() {
			if server.Live {
				incarnations = append(incarnations, server.Incarnation)
			}
		}
		rand.Shuffle(len(incarnations), func(i, j int) { incarnations[i], incarnations[j] = incarnations[j], incarnations[i] })
		incarnations = incarnations[:min(len(incarnations), maxLeaderProbeCount)]
		if !isMuchSlower(c.steps.measureSteps(ctx, incarnations, 0), make([]uint64, len(incarnations))) {
			continue
		}
		for _, slot := range c.findFasterSlots(ctx, incarnations) {
			c.steps.handoverTime.Store(new(time.Now()))
			// The handover ends the term, which must not cancel the wait for its result.
			if ctx.Err() != nil || c.steps.member.TransferLeadership(c.ctx, c.config.Coordinators[slot].Name) {
				break
			}
		}
	}
}

// findFasterSlots returns the followers beside which this coordinator is much slower in every round, the fastest first.
func (c *Coordinator) findFasterSlots(ctx context.Context, incarnations []uint64) (slots []int) {
	for slot, coordinator := range c.config.Coordinators {
		if coordinator.Name != c.config.Name {
			slots = append(slots, slot)
		}
	}
	totalMicroseconds := make([]int, len(c.config.Coordinators))
	for round := 0; round < leaderRoundCount && len(slots) > 0; round++ {
		ownLatencies := make(chan []time.Duration, 1)
		go func() { ownLatencies <- c.steps.measureSteps(ctx, incarnations, leaderRoundDuration) }()
		responses, _ := syncutil.CallEach(slots, syncutil.Unlimited, func(slot int) (*pb.MeasureStepsResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, 3*leaderRoundDuration)
			defer cancel()
			return noderpc.MeasureSteps.Call(ctx, c.pool.GetClient(c.config.CoordinatorDirectory.GetAddresses()[slot]), &pb.MeasureStepsRequest{Incarnations: incarnations})
		})
		own, fasterSlots := <-ownLatencies, []int{}
		for index, slot := range slots {
			if other := responses[index].GetLatencyMicroseconds(); isMuchSlower(own, other) {
				fasterSlots = append(fasterSlots, slot)
				for _, microseconds := range other {
					totalMicroseconds[slot] += int(microseconds)
				}
			}
		}
		slots = fasterSlots
	}
	slices.SortStableFunc(slots, func(a, b int) int { return totalMicroseconds[a] - totalMicroseconds[b] })
	return slots
}
