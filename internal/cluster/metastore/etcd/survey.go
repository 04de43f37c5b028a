package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const reportTimeout = 500 * time.Millisecond

var reportProcedure = rpc.Procedure[*pb.GateRequest, *pb.GateReport]{Method: rpc.MethodGateReport}

// answer is one slot's reply to a survey.
type answer struct {
	coordinator *pb.Coordinator // at the address that answered
	report      *pb.GateReport  // nil if err is set
	err         error
}

// survey holds an answer for each slot.
type survey []answer

func (m *Member) newRequest() *pb.GateRequest {
	return &pb.GateRequest{Coordinators: m.config.Coordinators, Slot: uint32(m.slot), Replace: m.config.Replace}
}

func (m *Member) checkRequest(request *pb.GateRequest) error {
	names, expectedNames := listNames(request.Coordinators), listNames(m.config.Coordinators)
	if !slices.Equal(names, expectedNames) || int(request.Slot) >= len(names) {
		return rpc.Errorf(rpc.CodeInvalid, "caller has slot %d of coordinators %q, but %s is configured with %q",
			request.Slot, names, m.config.Name, expectedNames)
	}
	return nil
}

func (m *Member) handleReport(_ context.Context, request *pb.GateRequest) (*pb.GateReport, error) {
	if err := m.checkRequest(request); err != nil {
		return nil, err
	}
	m.callerAddresses[request.Slot].Store(&request.Coordinators[request.Slot].PeerAddress)
	return m.getReport(), nil
}

func (m *Member) getReport() *pb.GateReport {
	report := &pb.GateReport{}
	if stopped := m.stopped.Load(); stopped != nil {
		report = proto.CloneOf(stopped)
	} else if voter := m.voter.Load(); voter != nil {
		report.RaftClusterId = uint64(voter.server.Cluster().ID())
		report.HasLeader, report.IsLeader, report.IsServing = voter.hasLeader(), voter.isLeader(), m.IsReady()
	}
	report.Slot, report.AcceptRisk = uint32(m.slot), m.acceptRisk.Load()
	return report
}

// takeSurvey asks every slot for its report. A serving leader's answer ends the
// survey early.
func (m *Member) takeSurvey(ctx context.Context) survey {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(survey, len(m.config.Coordinators))
	var calls sync.WaitGroup
	for slot, coordinator := range m.coordinatorDirectory.GetCoordinators() {
		if slot == m.slot {
			answers[slot] = answer{coordinator: coordinator, report: m.getReport()}
			continue
		}
		calls.Go(func() {
			answers[slot] = m.askSlot(ctx, slot, coordinator)
			// Without a leader, a replacement is known only from its own calls.
			if address := m.callerAddresses[slot].Load(); answers[slot].err != nil && address != nil && *address != coordinator.PeerAddress {
				answers[slot] = m.askSlot(ctx, slot, &pb.Coordinator{Name: coordinator.Name, PeerAddress: *address})
			}
			if report := answers[slot].report; report.GetIsLeader() && report.IsServing {
				cancel()
			}
		})
	}
	calls.Wait()
	return answers
}

func (m *Member) askSlot(ctx context.Context, slot int, coordinator *pb.Coordinator) answer {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	client := m.pool.GetClient(coordinator.PeerAddress)
	report, err := reportProcedure.Call(ctx, client, m.newRequest())
	if failure, ok := errors.AsType[*rpc.TransportError](err); ok && failure.Sent && failure.Failure == rpc.FailureTimeout {
		client.Disconnect()
	}
	if err == nil && int(report.Slot) != slot {
		report, err = nil, fmt.Errorf("slot %d answered, expected %d", report.Slot, slot)
	}
	return answer{coordinator, report, err}
}

func (s survey) countReports(matches func(*pb.GateReport) bool) (count int) {
	for _, answer := range s {
		if answer.report != nil && matches(answer.report) {
			count++
		}
	}
	return count
}

// findLeader returns a leader, preferably a serving one, or nil.
func (s survey) findLeader() (leader *pb.Coordinator) {
	for _, answer := range s {
		if answer.report.GetIsLeader() && (leader == nil || answer.report.IsServing) {
			leader = answer.coordinator
		}
	}
	return leader
}

// isRiskAccepted reports whether an operator permits a start from these answers.
func (s survey) isRiskAccepted() bool {
	return s.countReports((*pb.GateReport).GetAcceptRisk) > 0 && len(s.listSilent()) <= len(s)/2
}

func (s survey) listSilent() []string {
	var descriptions []string
	for _, answer := range s {
		if answer.err != nil {
			descriptions = append(descriptions, answer.describeSlot("does not answer: "+answer.err.Error()))
		}
	}
	return descriptions
}

func (s survey) listMatching(reason string, matches func(*pb.GateReport) bool) []string {
	var descriptions []string
	for _, answer := range s {
		if answer.report != nil && matches(answer.report) {
			descriptions = append(descriptions, answer.describeSlot(reason))
		}
	}
	return descriptions
}

func (a answer) describeSlot(reason string) string {
	return fmt.Sprintf("%s at %s %s", a.coordinator.Name, a.coordinator.PeerAddress, reason)
}

// selectSeed returns the slot whose log starts a new group, or else what a
// start has to wait for.
func (s survey) selectSeed() (slot int, awaited []string) {
	isEmpty := func(report *pb.GateReport) bool { return report.LastIndex == 0 }
	empty := s.listMatching("has no metastore log", isEmpty)
	isNew := s.countReports(func(report *pb.GateReport) bool { return !isEmpty(report) }) == 0
	hasServed := s.countReports((*pb.GateReport).GetHasServed) > 0
	running := s.listMatching("is starting, or has not stopped for the comparison of logs",
		func(report *pb.GateReport) bool { return report.StopId == 0 })
	switch silent := s.listSilent(); {
	case len(silent) > 0 && (isNew || !s.isRiskAccepted()):
		awaited = silent
	case len(running) > 0:
		awaited = running
	case hasServed && (isNew || len(empty) > 1 && !s.isRiskAccepted()):
		awaited = empty
	case isNew:
		awaited = s.listMatching("is empty and was started without --bootstrap",
			func(report *pb.GateReport) bool { return !report.Bootstrap })
	}
	for index, answer := range s {
		best, report := s[slot].report, answer.report
		if best == nil || cmp.Or(cmp.Compare(report.GetLastTerm(), best.LastTerm), cmp.Compare(report.GetLastIndex(), best.LastIndex)) > 0 {
			slot = index
		}
	}
	return slot, awaited
}

// hasSameStops reports whether each slot but self stayed stopped between s and later.
func (s survey) hasSameStops(later survey, self int) bool {
	for slot := range s {
		before, after := s[slot].report, later[slot].report
		if slot != self && ((before == nil) != (after == nil) || before.GetStopId() != after.GetStopId()) {
			return false
		}
	}
	return true
}
