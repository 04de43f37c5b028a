package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file decides from probes whether a server is slower than its peers. It performs no I/O.
// The rule is the share of time in which a probe is late, so long and short delays count alike.

const (
	// A probe is late above slowFactor times the latency of the peers, and in a probation above healthyFactor times that.
	slowFactor    = 4
	healthyFactor = 3

	// A comparison ends after minGapLimit without a late probe, or after gapFactor times the last one's latency if that is longer.
	minGapLimit = 500 * time.Millisecond
	gapFactor   = 2
	// It also ends after maxConfirmationCount times the metric's confirmationDuration, so that old rounds hide no change.
	maxConfirmationCount = 3

	// minStallCount responses of minStallLatency, and of stallFactor times the latency of the peers, need no
	// confirmationDuration, because such a server's queue may be growing.
	minStallCount   = 3
	stallFactor     = 2 * slowFactor
	minStallLatency = 100 * time.Millisecond
)

// latencyMetric is one way in which a machine can be slow.
type latencyMetric struct {
	// description takes the latencies of the server and of its peers.
	description  string
	includesSync bool
	// minPeerLatency replaces any lower latency of the peers, so that a small delay is never slow.
	minPeerLatency time.Duration
	// A server is slow if a probe is late during minLateShare of the time, for confirmationDuration.
	minLateShare         float64
	confirmationDuration time.Duration
	// intervalFactor multiplies the interval of the probes outside rounds.
	intervalFactor time.Duration
}

var (
	// slowResponses shows a slow network or processor.
	slowResponses = &latencyMetric{
		description:    "it is slow: it answers in %v, and its peers in %v",
		minPeerLatency: 4 * time.Millisecond, minLateShare: 1.0 / 3, confirmationDuration: time.Second, intervalFactor: 1,
	}
	// slowDisks shows slow syncs of the journal, and slow reads of files.
	slowDisks = &latencyMetric{
		description: "it is slow: its disk takes %v, and those of its peers %v", includesSync: true,
		minPeerLatency: 5 * time.Millisecond, minLateShare: 0.6, confirmationDuration: 2 * time.Second, intervalFactor: 8,
	}
	latencyMetrics = []*latencyMetric{slowResponses, slowDisks}
)

// getThreshold returns the highest latency that is not late beside peerLatency.
func (m *latencyMetric) getThreshold(peerLatency time.Duration, factor int) time.Duration {
	return time.Duration(factor) * max(peerLatency, m.minPeerLatency)
}

func (m *latencyMetric) isStall(latency time.Duration) bool {
	return !m.includesSync && latency >= minStallLatency
}

// probeSample is one probe. Its duration includes the pause before it.
type probeSample struct{ latency, duration time.Duration }

// probeSeries holds consecutive probes of one server, and the first and last reply.
type probeSeries struct {
	samples     []probeSample
	first, last *pb.ProbeServerResponse
}

// computeMeanLatency weighs each sample by its duration, since more requests arrive during a long one.
func computeMeanLatency(samples []probeSample) time.Duration {
	var weightedSum, totalSeconds float64
	for _, sample := range samples {
		weightedSum += float64(sample.latency) * sample.duration.Seconds()
		totalSeconds += sample.duration.Seconds()
	}
	return time.Duration(weightedSum / max(totalSeconds, time.Nanosecond.Seconds()))
}

// measurePeer reports at least half of the longest latency, so that a stall which the peers share is not late.
func (s probeSeries) measurePeer() measurement {
	latency := computeMeanLatency(s.samples)
	for _, sample := range s.samples {
		latency = max(latency, sample.latency/2)
	}
	return newMeasurement(latency, s.first, s.last)
}

// probeRound holds the probes of a server, and the medians of its peers at the same time.
type probeRound struct {
	own   probeSeries
	peers measurement
}

// isHealthy reports whether the round passes a check of a probation.
func (r probeRound) isHealthy(metric *latencyMetric) bool {
	var lateDuration, duration time.Duration
	for _, sample := range r.own.samples {
		duration += sample.duration
		if sample.latency > metric.getThreshold(r.peers.latency, healthyFactor) {
			lateDuration += sample.latency
		}
	}
	return lateDuration.Seconds() < metric.minLateShare/2*duration.Seconds()
}

// comparison accumulates the rounds that follow a late probe.
type comparison struct {
	metric *latencyMetric
	// triggerLatency is that of the probe that began it. No peer was probed beside that one, so it adds no late time.
	triggerLatency time.Duration

	// own spans all rounds, so that the backlog of a stall counts as no higher rate of work.
	own      probeSeries
	peers    []measurement
	duration time.Duration
	// lateLatencies are those of the late samples, the last of which ended at lastLateOffset.
	lateLatencies  []time.Duration
	lastLateOffset time.Duration
}

// addRound reports whether the server is slow, and whether that verdict is final.
func (c *comparison) addRound(round probeRound) (isSlow, isFinal bool) {
	c.own = probeSeries{samples: append(c.own.samples, round.own.samples...), first: cmp.Or(c.own.first, round.own.first), last: round.own.last}
	c.peers = append(c.peers, round.peers)
	for _, sample := range round.own.samples {
		c.duration += sample.duration
		if sample.latency > c.metric.getThreshold(round.peers.latency, slowFactor) {
			c.lateLatencies, c.lastLateOffset = append(c.lateLatencies, sample.latency), c.duration
		} else if c.duration-c.lastLateOffset > c.getGapLimit() {
			return false, true
		}
	}
	var lateDuration time.Duration
	for _, latency := range c.lateLatencies {
		lateDuration += latency
	}
	if c.isConfirmed() {
		// A single stall, such as a collection, is no slowness, so the longest counts only as much as the second longest.
		sorted := slices.Sorted(slices.Values(c.lateLatencies))
		excess := sorted[len(sorted)-1] - sorted[len(sorted)-2]
		// Where all servers stall, the peers of single rounds are fast by chance, so the mean must be high too.
		if peers := combinePeers(c.peers); (lateDuration-excess).Seconds() >= c.metric.minLateShare*(c.duration-excess).Seconds() &&
			computeMeanLatency(c.own.samples) > slowFactor*peers.latency {
			return !newMeasurement(0, c.own.first, c.own.last).isBusy(peers), true
		}
		if c.duration >= maxConfirmationCount*c.metric.confirmationDuration {
			return false, true
		}
	}
	return false, (c.triggerLatency + lateDuration).Seconds() < c.metric.minLateShare/2*(c.triggerLatency+c.duration).Seconds()
}

// isConfirmed reports whether the late probes span the metric's confirmationDuration, or include minStallCount stalls.
func (c *comparison) isConfirmed() bool {
	stallCount, threshold := 0, c.metric.getThreshold(combinePeers(c.peers).latency, stallFactor)
	for _, latency := range append([]time.Duration{c.triggerLatency}, c.lateLatencies...) {
		if c.metric.isStall(latency) && latency > threshold {
			stallCount++
		}
	}
	return len(c.lateLatencies) > 1 && (stallCount >= minStallCount || c.triggerLatency+c.lastLateOffset >= c.metric.confirmationDuration)
}

func (c *comparison) getGapLimit() time.Duration {
	lastLatency := c.triggerLatency
	if len(c.lateLatencies) > 0 {
		lastLatency = c.lateLatencies[len(c.lateLatencies)-1]
	}
	return max(minGapLimit, gapFactor*lastLatency)
}

func (c *comparison) describeSlowness() string {
	return fmt.Sprintf(c.metric.description, computeMeanLatency(c.own.samples).Round(time.Millisecond), combinePeers(c.peers).latency.Round(100*time.Microsecond))
}
