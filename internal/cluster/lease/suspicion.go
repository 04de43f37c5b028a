package lease

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	minProbeDelay = 2 * time.Millisecond
	maxProbeDelay = 100 * time.Millisecond
)

// processState is what probes of a holder's peer port have shown.
type processState uint8

const (
	// processUnseen: no probe has succeeded, so a refusal may be misconfiguration.
	processUnseen processState = iota
	processRunning
	processDead
)

// measureSilence adds one tick of silence to every holder until ctx ends. A
// paused or starved grantor misses ticks, and so suspects later, not sooner.
func (g *Grantor) measureSilence(ctx context.Context) {
	for tickTime := time.Now(); clock.WaitForTick(ctx, tickInterval); {
		g.mutex.Lock()
		g.peak.recordDelay(time.Since(tickTime) - tickInterval)
		tickTime = time.Now()
		g.addTick()
		g.updateSuspects()
		g.mutex.Unlock()
	}
}

// addTick requires the mutex.
func (g *Grantor) addTick() {
	// A grantor that reaches neither the holders nor the metastore is cut
	// off itself. Its evidence would fence healthy servers after the cut.
	isIsolated := time.Since(g.heartbeatTime) > 2*g.timing.heartbeatInterval &&
		time.Since(g.refreshTime) > 2*refreshInterval
	// Holders that fall silent together all pass overdueSilence before one is suspected.
	overdueSilence := g.timing.minSilenceTimeout - g.timing.datagramInterval - 2*tickInterval
	liveCount, overdueCount := 0, 0
	for _, holder := range g.grantees {
		holder.peak.addTick()
		holder.silence += tickInterval
		if isIsolated {
			holder.silence = 0
			if holder.process == processDead {
				holder.process = processUnseen
			}
		}
		if !holder.isFenced {
			liveCount++
			if holder.silence > overdueSilence {
				overdueCount++
			}
		}
	}
	g.peak.addTick()
	// The silence of most holders is more likely a fault of the network.
	if (isIsolated && liveCount > 0) || 2*overdueCount > liveCount {
		g.peak.recordDelay(baseSilenceTimeout)
	}
}

// updateSuspects requires the mutex.
func (g *Grantor) updateSuspects() {
	report := &pb.SuspicionReport{Slot: g.slot, Version: g.report.Version}
	for incarnation, holder := range g.grantees {
		if holder.isSurrendered || holder.process == processDead || holder.silence > g.getSilenceTimeout(holder) {
			report.Incarnations = append(report.Incarnations, incarnation)
		}
	}
	slices.Sort(report.Incarnations)
	for _, incarnation := range report.Incarnations {
		if holder := g.grantees[incarnation]; holder.isSurrendered {
			report.Surrendered = append(report.Surrendered, incarnation)
		} else if holder.process == processDead {
			report.Dead = append(report.Dead, incarnation)
		}
	}
	if !proto.Equal(report, g.report) {
		report.Version++
		g.report = report
		g.suspectsChanged.NotifyAll()
	}
}

// probeProcess keeps an idle connection to a holder's peer port. The process is
// dead if the connection ends and a new one is refused or reaches another process.
func (g *Grantor) probeProcess(ctx context.Context, holder *grantee, address string) {
	client := rpc.NewClient(g.config.Network, address)
	defer client.Close()
	for delay := minProbeDelay; ; delay = min(2*delay, maxProbeDelay) {
		var identity *pb.ProcessIdentity
		lost, err := client.Connect(ctx)
		if err == nil {
			identity, err = probeProcedure.Call(ctx, client, &pb.Empty{})
		}
		switch {
		case err == nil && identity.ProcessId == holder.processID:
			g.recordProbe(holder, processRunning)
			select {
			case <-lost:
			case <-ctx.Done():
			}
			delay = minProbeDelay
		case err == nil || rpc.GetFailure(err) == rpc.FailureRefused:
			g.recordProbe(holder, processDead)
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

func (g *Grantor) recordProbe(holder *grantee, state processState) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := holder.process
	if previous == processUnseen && state == processDead {
		return
	}
	holder.process = state
	if (previous == processDead) != (state == processDead) {
		g.updateSuspects()
	}
}

func (g *Grantor) pollSuspects(ctx context.Context, known *pb.SuspicionReport) (*pb.SuspicionReport, error) {
	report, changed := g.getReport()
	if report.Version == known.Version {
		clock.WaitForSignal(ctx, changed, pollDuration)
		report, _ = g.getReport()
	}
	return report, nil
}

func (g *Grantor) getReport() (*pb.SuspicionReport, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.report, g.suspectsChanged.WatchNext()
}
