package lease

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// unaccusedSilenceTimeout applies to a lessee whose replicas grant, and do not accuse it.
	// It is reconnecting after an outage, or they have failed too and no recovery is possible.
	unaccusedSilenceTimeout = 5 * time.Second
	// isolationTimeout is the time without a heartbeat or a refresh after which a
	// coordinator is cut off itself.
	isolationTimeout = time.Second
)

// measureSilence adds one interval of silence to every lessee until ctx ends. A
// paused or starved grantor misses intervals, and so suspects later, not sooner.
func (g *Grantor) measureSilence(ctx context.Context) {
	for clock.WaitForTick(ctx, checkInterval) {
		g.mutex.Lock()
		// The evidence of an isolated grantor would fence healthy servers after the cut.
		isIsolated := time.Since(g.heartbeatTime) > isolationTimeout && time.Since(g.refreshTime) > isolationTimeout
		for _, grantee := range g.grantees {
			grantee.silence += checkInterval
			if isIsolated {
				grantee.silence, grantee.accused = 0, nil
			}
		}
		g.updateSuspects()
		g.mutex.Unlock()
	}
}

// updateSuspects requires the mutex.
func (g *Grantor) updateSuspects() {
	accusers := map[uint64][]*pb.Server{}
	for _, accuser := range g.grantees {
		if !accuser.isFenced && accuser.silence <= maxSilenceTimeout {
			for _, incarnation := range accuser.accused {
				accusers[incarnation] = append(accusers[incarnation], accuser.record)
			}
		}
	}
	report := &pb.SuspicionReport{Slot: g.slot, Version: g.report.Version}
	for incarnation, grantee := range g.grantees {
		if grantee.isSurrendered {
			report.Surrendered = append(report.Surrendered, incarnation)
		}
		if grantee.isSurrendered || g.isSilent(grantee, accusers[incarnation]) {
			report.Incarnations = append(report.Incarnations, incarnation)
		}
	}
	slices.Sort(report.Incarnations)
	slices.Sort(report.Surrendered)
	if !proto.Equal(report, g.report) {
		report.Version++
		g.report = report
		g.suspectsChanged.NotifyAll()
	}
}

// isSilent weighs the replicas that have lost contact with grantee, and this grantor's own silence.
func (g *Grantor) isSilent(grantee *coordinatorGrantee, accusers []*pb.Server) bool {
	switch {
	case len(accusers) == 0 && grantee.hasReplicaLease:
		return grantee.silence > unaccusedSilenceTimeout
	case grantee.silence > maxSilenceTimeout:
		return true
	case time.Now().Before(grantee.expiry):
		return false // It has just requested a lease here.
	}
	peerRackCount := len(g.liveCountByRack)
	if g.liveCountByRack[grantee.record.Rack] == 1 {
		peerRackCount--
	}
	return isAccusationQuorum(accusers, peerRackCount)
}

// isAccusationQuorum reports whether accusers are on two machines, and in two racks if the peers
// of the accused have that many.
func isAccusationQuorum(accusers []*pb.Server, peerRackCount int) bool {
	return slices.ContainsFunc(accusers, func(other *pb.Server) bool {
		return other.MachineId != accusers[0].MachineId && (other.Rack != accusers[0].Rack || peerRackCount < 2)
	})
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
