package coordinator

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A server's responses are probed every minProbeInterval, or less often so that the leader sends
	// at most one such probe per probeSpacing.
	minProbeInterval = 125 * time.Millisecond
	probeSpacing     = 2 * time.Millisecond

	// roundDuration is how long a comparison keeps the same peers.
	roundDuration = 250 * time.Millisecond
	// maxComparisonCount bounds the concurrent comparisons. Those beyond maxMildComparisonCount
	// need a probe of maxMildLatency, so that mildly slow servers hide no stalling one.
	maxComparisonCount, maxMildComparisonCount = 6, 2
	maxMildLatency                             = 50 * time.Millisecond
	// peerLatencyLifetime is how long probing uses the peers' latency of the last round.
	peerLatencyLifetime = 2 * time.Second
)

// speedMonitor finds the servers that are slower than their peers, and admits the demoted
// ones again when they have recovered. See journal/slow-machines.md.
type speedMonitor struct {
	tracker *tracker
	logPool *rpc.Pool
	events  *eventLog
	caller  *serverCaller
	health  *healthMonitor

	comparisonCount atomic.Int64
	peerLatencies   syncutil.ExpiringMap[*latencyMetric, time.Duration]
	// readmissions holds the last one of each process, by its id.
	readmissions syncutil.ExpiringMap[uint64, readmission]
}

// monitorSpeed probes a live incarnation until its fence. A probation does not interrupt the
// comparisons, because another server's recovery can give it regions at any time.
func (m *speedMonitor) monitorSpeed(ctx context.Context, server *pb.Server) error {
	var monitors sync.WaitGroup
	defer monitors.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, metric := range latencyMetrics {
		monitors.Go(func() { m.monitorLatency(ctx, server, metric) })
	}
	for {
		m.runStallChecks(ctx, server)
		if m.isDemoted(server) {
			if err := m.runReadmissionChecks(ctx, server); err != nil {
				return err
			}
		}
		if !clock.WaitForTick(ctx, checkDuration) {
			return nil
		}
	}
}

func (m *speedMonitor) isDemoted(server *pb.Server) bool {
	return m.tracker.directory.GetServer(server.Id).IsDemoted()
}

func (m *speedMonitor) hasRegions(server *pb.Server) bool {
	return queryCluster(m.tracker, func(c clusterView) bool { return len(c.regionsByOwner[server.Incarnation]) > 0 })
}

// monitorLatency compares server with its peers after each slow probe, until ctx ends.
func (m *speedMonitor) monitorLatency(ctx context.Context, server *pb.Server, metric *latencyMetric) {
	for {
		interval := metric.intervalFactor * m.tracker.directory.ScaleInterval(minProbeInterval, probeSpacing)
		if !clock.Sleep(ctx, interval/2+rand.N(interval)) {
			return
		}
		if m.isDemoted(server) {
			continue
		}
		m.connectForRecovery(ctx, server)
		if m.health.loads.hasJustStalled.Get(server.ProcessId) && !m.hasRegions(server) {
			continue
		}
		startTime := time.Now()
		response, err := m.sendHedgedProbe(ctx, server, &pb.ProbeServerRequest{IncludesSync: metric.includesSync})
		if latency := metric.getLatency(response, time.Since(startTime)); err == nil && latency > m.getProbeThreshold(metric) {
			m.compareWithPeers(ctx, server, &comparison{metric: metric, triggerLatency: latency})
		}
	}
}

// connectForRecovery spares the seal of a log the time of a dial and a handshake.
func (m *speedMonitor) connectForRecovery(ctx context.Context, server *pb.Server) {
	ctx, cancel := context.WithTimeout(ctx, maxProbePause)
	defer cancel()
	_, _ = m.logPool.GetClient(server.PeerAddress).Connect(ctx) // The dial outlasts ctx.
}

// getProbeThreshold rises with the peers' latency, so that a cluster that is slow
// everywhere leaves the comparison slots to the servers that are slower still.
func (m *speedMonitor) getProbeThreshold(metric *latencyMetric) time.Duration {
	if metric == slowResponses { // A probe waits for only the rest of a throttled server's pause.
		return metric.getThreshold(m.peerLatencies.Get(metric), slowFactor/2)
	}
	return metric.getThreshold(m.peerLatencies.Get(metric)/2, slowFactor)
}

// compareWithPeers adds rounds to c until its verdict is final, and records a slowness.
func (m *speedMonitor) compareWithPeers(ctx context.Context, server *pb.Server, c *comparison) {
	defer m.comparisonCount.Add(-1)
	if count := m.comparisonCount.Add(1); count > maxComparisonCount || count > maxMildComparisonCount && c.triggerLatency < maxMildLatency {
		return
	}
	for isSlow, isFinal := false, false; !isFinal; {
		round, err := m.runRound(ctx, server, c.metric, roundDuration)
		if err != nil {
			return
		}
		if isSlow, isFinal = c.addRound(round); isSlow {
			m.health.updateEvidence(server, func(e *serverhealth.Evidence) {
				e.HighLatency, e.Latency = e.HighLatency.Observe(c.describeSlowness(), time.Now()), computeMeanLatency(c.own.samples)
			})
			m.health.changed.NotifyAll()
		}
	}
}
