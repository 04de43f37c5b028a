package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// probeTimeout is so long that a server or disk which exceeds it is impaired.
	probeTimeout = 10 * time.Second
	// A round probes a server and comparedPeerCount others, with random pauses of up to maxProbePause.
	maxProbePause     = 16 * time.Millisecond
	comparedPeerCount = 5
	// hedgeDelay is when an unanswered probe is repeated on a second connection.
	hedgeDelay = 8 * time.Millisecond
)

// runRound probes server for duration or until a stall, and at the same time some random peers on other machines.
func (m *speedMonitor) runRound(ctx context.Context, server *pb.Server, metric *latencyMetric, duration time.Duration) (round probeRound, err error) {
	others := slices.DeleteFunc(slices.Clone(m.tracker.directory.ListServers()), func(other *pb.Server) bool {
		return !other.Live || other.IsDemoted() || other.MachineId == server.MachineId
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), comparedPeerCount)]

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	results, errs := syncutil.CallEach(append(others, server), syncutil.Unlimited, func(probed *pb.Server) (probeSeries, error) {
		if probed != server {
			return m.probeRepeatedly(ctx, probed, metric, func(time.Duration) bool { return true })
		}
		defer cancel() // A stalled peer does not prolong the round.
		series, err := m.probeRepeatedly(ctx, server, metric, func(latency time.Duration) bool {
			return time.Since(startTime) < duration && !metric.isStall(latency)
		})
		if err == nil {
			err = ctx.Err()
		}
		return series, err
	})
	var peers []measurement
	for index := range others {
		if errs[index] == nil {
			peers = append(peers, results[index].measurePeer())
		}
	}
	if 2*len(peers) < len(others) {
		return round, fmt.Errorf("%d of %d peers answered their probes", len(peers), len(others))
	}
	round = probeRound{own: results[len(others)], peers: combinePeers(peers)}
	m.peerLatencies.Set(metric, round.peers.latency, peerLatencyLifetime)
	return round, errs[len(others)]
}

// probeRepeatedly probes server while shouldContinue accepts the last latency. When ctx ends, the pending probe counts with its age.
func (m *speedMonitor) probeRepeatedly(ctx context.Context, server *pb.Server, metric *latencyMetric, shouldContinue func(time.Duration) bool) (series probeSeries, _ error) {
	request := &pb.ProbeServerRequest{IncludesSync: metric.includesSync, IncludesCounts: true}
	for len(series.samples) == 0 || shouldContinue(series.samples[len(series.samples)-1].latency) {
		startTime, pause := time.Now(), 1+rand.N(maxProbePause)
		isPauseComplete := clock.Sleep(ctx, pause)
		var response *pb.ProbeServerResponse
		err := ctx.Err()
		if isPauseComplete {
			response, err = m.sendHedgedProbe(ctx, server, request)
		}
		if err != nil && ctx.Err() == nil {
			return series, err
		}
		// The latency counts from the planned end of the pause, so a stall of the leader shows in every series.
		duration := time.Since(startTime)
		if duration > pause || err == nil {
			series.samples = append(series.samples, probeSample{latency: metric.getLatency(response, duration-pause), duration: duration})
		}
		if err != nil {
			break
		}
		if series.last = response; series.first == nil {
			series.first = response
		}
	}
	return series, nil
}

// getLatency returns the time of the disk if the metric has one and response is not nil, and otherwise callDuration.
func (m *latencyMetric) getLatency(response *pb.ProbeServerResponse, callDuration time.Duration) time.Duration {
	if m.includesSync && response != nil {
		return time.Duration(response.SyncMicroseconds) * time.Microsecond
	}
	return callDuration
}

// sendHedgedProbe returns the first reply on two connections. A lost packet delays one of
// them for as long as a stall of the machine, which delays both.
func (m *speedMonitor) sendHedgedProbe(ctx context.Context, server *pb.Server, request *pb.ProbeServerRequest) (*pb.ProbeServerResponse, error) {
	if request.IncludesSync { // The server measures that latency itself.
		return sendProbe(ctx, m.caller, server, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgedResponses := make(chan *pb.ProbeServerResponse, 1)
	hedge := time.AfterFunc(hedgeDelay, func() {
		if response, err := sendProbe(ctx, &serverCaller{tracker: m.tracker, pool: m.logPool}, server, request); err == nil {
			hedgedResponses <- response
			cancel()
		}
	})
	defer hedge.Stop()
	response, err := sendProbe(ctx, m.caller, server, request)
	select {
	case response = <-hedgedResponses:
		return response, nil
	default:
		return response, err
	}
}

func sendProbe(ctx context.Context, caller *serverCaller, server *pb.Server, request *pb.ProbeServerRequest) (*pb.ProbeServerResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return callServer(ctx, caller, server.Incarnation, noderpc.ProbeServer.Call, request)
}
