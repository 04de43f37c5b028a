package coordinator

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A server is probed every minProbeInterval, or less often so that the leader sends
	// at most one probe per probeSpacing. One in probesPerSync has a sync.
	minProbeInterval = 125 * time.Millisecond
	probeSpacing     = 2 * time.Millisecond
	probesPerSync    = 8
	probeTimeout     = 2 * time.Second

	// A round probes a server and comparedPeerCount others for roundDuration, with
	// random pauses of up to maxProbePause.
	roundDuration     = 250 * time.Millisecond
	maxProbePause     = 16 * time.Millisecond
	comparedPeerCount = 5
	minRoundCount     = 3
	// maxComparisonCount bounds the servers that are compared at once.
	maxComparisonCount = 2
	// peerLatencyLifetime is how long probing uses the peers' latency of the last round.
	peerLatencyLifetime = 2 * time.Second

	// A slow server is healthy again at a score of minReadmissionScore. A passed check adds
	// readmissionCheckInterval, and a failed one subtracts failedCheckPenalty.
	minReadmissionScore      = 20 * time.Second
	readmissionCheckInterval = 2 * time.Second
	failedCheckPenalty       = 4 * readmissionCheckInterval
	// A process that was fenced as silent gets its regions back after stallCheckCount consecutive checks: a host that has
	// stalled a machine often goes on. After maxUnprovenDuration only an eviction, with its limit, keeps them away.
	stallCheckCount     = 4
	maxUnprovenDuration = time.Minute
	// A further eviction of a process needs relapseFactor times the last score, halved for each relapseHalfLife
	// since its return. Without that decay, healthy machines would fill the limit where every host withholds time now and then.
	relapseHalfLife     = 5 * time.Minute
	relapseFactor       = 4
	maxReadmissionScore = 90 * time.Minute
)

// speedMonitor finds the servers that are slower than their peers, and admits the demoted
// ones again when they have recovered. See journal/slow-machines.md.
type speedMonitor struct {
	tracker *tracker
	logPool *rpc.Pool
	events  *eventLog
	caller  *serverCaller
	health  *healthMonitor

	comparisonSlots *semaphore.Weighted
	peerLatencies   syncutil.ExpiringMap[*latencyMetric, time.Duration]
	// readmissions holds the last one of each process, by its id.
	readmissions syncutil.ExpiringMap[uint64, readmission]
}

// readmission is the end of a probation. The zero value means none.
type readmission struct {
	score time.Duration
	time  time.Time
}

// getNextScore returns the score that a probation requires if it begins at now.
func (r readmission) getNextScore(now time.Time) time.Duration {
	decay := math.Exp2(-now.Sub(r.time).Seconds() / relapseHalfLife.Seconds())
	return min(max(time.Duration(relapseFactor*decay*float64(r.score)), minReadmissionScore), maxReadmissionScore)
}

// monitorSpeed probes a live incarnation until its fence.
func (m *speedMonitor) monitorSpeed(ctx context.Context, server *pb.Server) error {
	m.runStallChecks(ctx, server)
	for ctx.Err() == nil {
		if !m.isDemoted(server) {
			m.monitorLatency(ctx, server)
		} else if err := m.runReadmissionChecks(ctx, server); err != nil {
			return err
		}
	}
	return nil
}

func (m *speedMonitor) isDemoted(server *pb.Server) bool {
	return m.tracker.directory.GetServer(server.Id).IsDemoted()
}

// monitorLatency compares server with its peers after each slow probe, until it is demoted or ctx ends.
func (m *speedMonitor) monitorLatency(ctx context.Context, server *pb.Server) {
	defer m.recordHighLatency(server, "")
	for probeCount := 1; ; probeCount++ {
		interval := m.tracker.directory.ScaleInterval(minProbeInterval, probeSpacing)
		if !clock.Sleep(ctx, interval/2+rand.N(interval)) || m.isDemoted(server) {
			return
		}
		m.recordHighLatency(server, "") // A verdict holds for one interval.
		metric := slowResponses
		if probeCount%probesPerSync == 0 {
			metric = slowSyncs
		}
		m.connectForRecovery(ctx, server)
		latency, _, err := m.probeServer(ctx, server, &pb.ProbeServerRequest{IncludesSync: metric.includesSync})
		if err == nil && latency > m.getProbeThreshold(metric) {
			m.recordHighLatency(server, m.compareWithPeers(ctx, server, metric))
		}
	}
}

func (m *speedMonitor) recordHighLatency(server *pb.Server, cause string) {
	m.health.updateEvidence(server, func(e *serverhealth.Evidence) { e.HighLatency = e.HighLatency.Observe(cause, time.Now()) })
	if cause != "" {
		m.health.changed.NotifyAll()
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

// compareWithPeers describes the slowness if every round shows it, and otherwise returns "".
// A server that is busy in most rounds is not slow.
func (m *speedMonitor) compareWithPeers(ctx context.Context, server *pb.Server, metric *latencyMetric) string {
	if !m.comparisonSlots.TryAcquire(1) {
		return ""
	}
	defer m.comparisonSlots.Release(1)
	start, busyRoundCount := time.Now(), 0
	for roundCount := 1; ; roundCount++ {
		own, peers, err := m.runRound(ctx, server, metric)
		if err != nil || own.latency <= metric.getThreshold(peers.latency, slowFactor) {
			return ""
		}
		if own.isBusy(peers) {
			busyRoundCount++
		}
		switch {
		case roundCount < minRoundCount || time.Since(start) < metric.confirmationDuration:
		case 2*busyRoundCount >= roundCount:
			return ""
		default:
			return fmt.Sprintf(metric.description, own.latency.Round(time.Millisecond), peers.latency.Round(100*time.Microsecond))
		}
	}
}

// runRound measures server, and at the same time some random peers on other machines.
func (m *speedMonitor) runRound(ctx context.Context, server *pb.Server, metric *latencyMetric) (own, peers measurement, err error) {
	others := slices.DeleteFunc(slices.Clone(m.tracker.directory.ListServers()), func(other *pb.Server) bool {
		return !other.Live || other.IsDemoted() || other.MachineId == server.MachineId
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), comparedPeerCount)]
	results, errs := syncutil.CallEach(append(others, server), syncutil.Unlimited, func(measured *pb.Server) (measurement, error) {
		return m.measureServer(ctx, measured, metric)
	})
	own, err = results[len(others)], errs[len(others)]
	var answered []measurement
	for index := range others {
		if errs[index] == nil {
			answered = append(answered, results[index])
		}
	}
	if 2*len(answered) < len(others) {
		return own, peers, fmt.Errorf("%d of %d peers answered their probes", len(answered), len(others))
	}
	peers = combinePeers(answered)
	m.peerLatencies.Set(metric, peers.latency, peerLatencyLifetime)
	return own, peers, err
}

func (m *speedMonitor) measureServer(ctx context.Context, server *pb.Server, metric *latencyMetric) (measurement, error) {
	var latencies []time.Duration
	var first *pb.ProbeServerResponse
	for start := time.Now(); clock.Sleep(ctx, 1+rand.N(maxProbePause)); {
		latency, last, err := m.probeServer(ctx, server, &pb.ProbeServerRequest{IncludesSync: metric.includesSync, IncludesCounts: true})
		if err != nil {
			return measurement{}, err
		}
		latencies = append(latencies, latency)
		if first == nil {
			first = last
		} else if time.Since(start) >= roundDuration {
			slices.Sort(latencies)
			return newMeasurement(metric.summarize(latencies), first, last), nil
		}
	}
	return measurement{}, ctx.Err()
}

// probeServer returns the duration of the sync if request has one, and otherwise of the call.
func (m *speedMonitor) probeServer(ctx context.Context, server *pb.Server, request *pb.ProbeServerRequest) (time.Duration, *pb.ProbeServerResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	response, err := callServer(ctx, m.caller, server.Incarnation, noderpc.ProbeServer.Call, request)
	if request.IncludesSync {
		return time.Duration(response.GetSyncMicroseconds()) * time.Microsecond, response, err
	}
	return time.Since(start), response, err
}

// newHealthCheck returns a function that takes two rounds. The server has the processor load of its
// peers during them, because a machine that lacks cycles is fast while it is idle.
func (m *speedMonitor) newHealthCheck(ctx context.Context, server *pb.Server) func() (isHealthy bool) {
	var peerCoreCount float64
	checkMetric := func(metric *latencyMetric) bool {
		_, _, loadErr := m.probeServer(ctx, server, &pb.ProbeServerRequest{LoadCoreCount: peerCoreCount, LoadMilliseconds: uint32(roundDuration.Milliseconds())})
		own, peers, err := m.runRound(ctx, server, metric)
		peerCoreCount = peers.coreCount
		return loadErr == nil && err == nil && own.latency <= metric.getThreshold(peers.latency, healthyFactor)
	}
	return func() bool { return checkMetric(slowSyncs) && checkMetric(slowResponses) }
}

// runStallChecks returns when server is not unproven, or ctx ends. It also returns when server fails a check
// while it has regions, which another server's recovery can give it: only monitorLatency leads to an eviction.
func (m *speedMonitor) runStallChecks(ctx context.Context, server *pb.Server) {
	isUnproven, checkHealth := &m.health.loads.isUnproven, m.newHealthCheck(ctx, server)
	for passedCount := 0; isUnproven.Get(server.ProcessId) && ctx.Err() == nil; {
		if !checkHealth() {
			if len(m.tracker.listOwnedRegions(server.Incarnation)) > 0 {
				return
			}
			passedCount = 0
			clock.Sleep(ctx, readmissionCheckInterval)
		} else if passedCount++; passedCount == stallCheckCount {
			isUnproven.Set(server.ProcessId, false, 0)
		}
	}
}

// runReadmissionChecks returns when a slow server has been marked as healthy, or ctx ends.
func (m *speedMonitor) runReadmissionChecks(ctx context.Context, server *pb.Server) error {
	requiredScore, checkHealth := m.readmissions.Get(server.ProcessId).getNextScore(time.Now()), m.newHealthCheck(ctx, server)
	for score := time.Duration(0); score < requiredScore; {
		if !clock.WaitForTick(ctx, readmissionCheckInterval) || !m.isDemoted(server) {
			return nil
		}
		if checkHealth() {
			score += readmissionCheckInterval
		} else {
			score = max(0, score-failedCheckPenalty)
		}
	}
	m.readmissions.Set(server.ProcessId, readmission{requiredScore, time.Now()}, maxReadmissionScore)
	m.events.recordEvent("healthy", server.Name, "%s is no longer slow", server.Name)
	return m.health.setDemotionCause(ctx, server, "")
}
