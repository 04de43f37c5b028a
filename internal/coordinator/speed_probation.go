package coordinator

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/coordinator/serverhealth"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file checks the speed of the servers that were evicted, or fenced for a stall.

const (
	checkDuration = 500 * time.Millisecond
	// A slow server is healthy again at a score of minReadmissionScore. A passed check adds
	// readmissionCheckInterval, and a failed one subtracts failedCheckPenalty.
	minReadmissionScore      = 20 * time.Second
	readmissionCheckInterval = 2 * time.Second
	failedCheckPenalty       = 4 * readmissionCheckInterval
	// A process that was fenced as silent gets its regions back after stallCheckCount consecutive checks: a host that has
	// stalled a machine often goes on. After maxUnprovenDuration only an eviction, with its limit, keeps them away.
	stallCheckCount     = 4
	maxUnprovenDuration = time.Minute
	// Without regions, it is not evicted for evictionExemption. One that is still slow then is evicted before its regions return.
	evictionExemption = 35 * time.Second
	// A further eviction of a process needs relapseFactor times the last score, halved for each relapseHalfLife
	// since its return. Without that decay, healthy machines would fill the limit where every host withholds time now and then.
	relapseHalfLife     = 5 * time.Minute
	relapseFactor       = 4
	maxReadmissionScore = 90 * time.Minute
)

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

// newHealthCheck returns a function that takes one round of each metric. The server has the processor load
// of its peers during them, because a machine that lacks cycles is fast while it is idle.
func (m *speedMonitor) newHealthCheck(ctx context.Context, server *pb.Server) func() (isHealthy bool) {
	var peerCoreCount float64
	return func() bool {
		if m.hasRegions(server) { // Their clients would pay for the load.
			peerCoreCount = 0
		}
		_, loadErr := sendProbe(ctx, m.caller, server, &pb.ProbeServerRequest{LoadCoreCount: peerCoreCount, LoadMilliseconds: uint32(checkDuration.Milliseconds())})
		rounds, errs := syncutil.CallEach(latencyMetrics, syncutil.Unlimited, func(metric *latencyMetric) (probeRound, error) {
			return m.runRound(ctx, server, metric, checkDuration)
		})
		if errors.Join(loadErr, errors.Join(errs...)) != nil {
			return false
		}
		isHealthy, latencies := true, []time.Duration{}
		for index, round := range rounds {
			isHealthy, latencies = isHealthy && round.isHealthy(latencyMetrics[index]), append(latencies, computeMeanLatency(round.own.samples))
		}
		peerCoreCount = rounds[0].peers.coreCount
		m.health.updateEvidence(server, func(e *serverhealth.Evidence) { e.Latency = max(slices.Max(latencies), 1) })
		return isHealthy
	}
}

// runStallChecks returns when server is not unproven, or is demoted, or ctx ends.
func (m *speedMonitor) runStallChecks(ctx context.Context, server *pb.Server) {
	loads, checkHealth := m.health.loads, m.newHealthCheck(ctx, server)
	for passedCount := 0; loads.isUnproven.Get(server.ProcessId) && !m.isDemoted(server) && ctx.Err() == nil; {
		if !checkHealth() {
			passedCount = 0
			clock.Sleep(ctx, readmissionCheckInterval)
		} else if passedCount++; passedCount == stallCheckCount {
			loads.markProven(server.ProcessId)
		}
	}
}

func (m *loadModel) markUnproven(processID uint64) {
	m.isUnproven.Set(processID, true, maxUnprovenDuration)
	m.hasJustStalled.Set(processID, true, evictionExemption)
}

func (m *loadModel) markProven(processID uint64) {
	m.isUnproven.Set(processID, false, 0)
	m.isFlapping.Set(processID, false, 0)
	m.hasJustStalled.Set(processID, false, 0)
}

// runReadmissionChecks returns when a slow server has been marked as healthy, or ctx ends.
func (m *speedMonitor) runReadmissionChecks(ctx context.Context, server *pb.Server) error {
	requiredScore, checkHealth := m.readmissions.Get(server.ProcessId).getNextScore(time.Now()), m.newHealthCheck(ctx, server)
	for score := time.Duration(0); score < requiredScore; {
		if !clock.WaitForTick(ctx, readmissionCheckInterval) {
			return nil
		}
		if !m.isDemoted(server) { // A slower server has displaced it.
			m.readmissions.Set(server.ProcessId, readmission{minReadmissionScore, time.Now()}, maxReadmissionScore)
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

// limitRestartCount bounds restartCount, which delays the return of regions, if a process has outlived its fence.
// A probation has its own delay, and a server that only stalled gets its regions within maxUnprovenDuration.
func limitRestartCount(restartCount int, old, current *pb.Server) int {
	const maxStallCount = 8 // That is a delay of 32 s.
	switch {
	case old.ProcessId != current.ProcessId:
		return restartCount
	case current.IsDemoted():
		return 1
	}
	return min(restartCount, maxStallCount)
}
