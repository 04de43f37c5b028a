package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	reportTimeout = 500 * time.Millisecond
	// gateVersion changes with the rules of the gate, which are safe only if all slots follow them.
	gateVersion = 1
)

var reportProcedure = rpc.Procedure[*pb.GateRequest, *pb.GateReport]{Method: rpc.MethodGateReport}

// answer is one slot's reply to a poll.
type answer struct {
	coordinator *pb.Coordinator // at the address that answered
	report      *pb.GateReport  // nil if err is set
	err         error
}

// pollResult holds an answer for each slot.
type pollResult []answer

func (m *Member) newRequest() *pb.GateRequest {
	return &pb.GateRequest{
		Version: gateVersion, Coordinators: m.config.Coordinators, Slot: uint32(m.slot), Replace: m.config.Replace,
		DepartedMemberId: m.departedMemberIDs[m.slot].Load(),
	}
}

func (m *Member) checkRequest(request *pb.GateRequest) error {
	if request.Version != gateVersion {
		return rpc.Errorf(rpc.CodeInvalid, "caller has start gate version %d, expected %d", request.Version, gateVersion)
	}
	names, expectedNames := listNames(request.Coordinators), listNames(m.config.Coordinators)
	if !slices.Equal(names, expectedNames) || int(request.Slot) >= len(names) {
		return rpc.Errorf(rpc.CodeInvalid, "caller has slot %d of coordinators %q, but %s is configured with %q",
			request.Slot, names, m.config.Name, expectedNames)
	}
	return nil
}

func (m *Member) handleReport(ctx context.Context, request *pb.GateRequest) (*pb.GateReport, error) {
	if err := m.checkRequest(request); err != nil {
		return nil, err
	}
	m.callerAddresses[request.Slot].Store(&request.Coordinators[request.Slot].PeerAddress)
	if len(request.Padding) > 0 {
		m.probeTimes[request.Slot].Store(new(time.Now()))
	}
	if request.DepartedMemberId != 0 {
		m.departedMemberIDs[request.Slot].Store(request.DepartedMemberId)
	}
	// A member that can neither store a promise nor stop etcd must not be awaited.
	if impairment := m.diskProbe.GetImpairment(); impairment != "" {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%s", impairment)
	}
	report := m.getReport()
	report.Padding = request.Padding
	report.SyncMicroseconds = uint64(m.diskProbe.GetLatency().Microseconds())
	if voter := m.voter.Load(); voter != nil && request.ChecksumRevision != 0 && report.TracksChecksum && voter.isSameGroup(report) {
		var checksum uint64
		err := voter.callLocal(ctx, reportTimeout/2, func(ctx context.Context) (err error) {
			checksum, err = voter.checksums.getChecksum(ctx, request.ChecksumRevision)
			return err
		})
		if err == nil {
			report.Checksum = &checksum
		}
	}
	return report, nil
}

// pollAllSlots asks every slot for its report.
func (m *Member) pollAllSlots(ctx context.Context) pollResult {
	return m.pollSlots(ctx, func(*pb.GateReport) bool { return false })
}

// pollUntilLeader is like pollAllSlots, but a serving leader's answer ends the poll.
func (m *Member) pollUntilLeader(ctx context.Context) pollResult {
	return m.pollSlots(ctx, func(report *pb.GateReport) bool { return report.GetIsLeader() && report.IsServing })
}

func (m *Member) pollSlots(ctx context.Context, endsPoll func(*pb.GateReport) bool) pollResult {
	return m.pollSlotsWith(ctx, m.newRequest(), endsPoll)
}

func (m *Member) pollSlotsWith(ctx context.Context, request *pb.GateRequest, endsPoll func(*pb.GateReport) bool) pollResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(pollResult, len(m.config.Coordinators))
	var calls sync.WaitGroup
	for slot, coordinator := range m.coordinatorDirectory.GetCoordinators() {
		if slot == m.slot {
			answers[slot] = answer{coordinator: coordinator, report: m.getReport()}
			continue
		}
		calls.Go(func() {
			answers[slot] = m.pollSlot(ctx, request, slot, coordinator)
			// Without a leader, a replacement is known only from its own calls.
			if address := m.callerAddresses[slot].Load(); answers[slot].err != nil && address != nil && *address != coordinator.PeerAddress {
				answers[slot] = m.pollSlot(ctx, request, slot, &pb.Coordinator{Name: coordinator.Name, PeerAddress: *address})
			}
			if endsPoll(answers[slot].report) {
				cancel()
			}
		})
	}
	calls.Wait()
	return answers
}

func (m *Member) pollSlot(ctx context.Context, request *pb.GateRequest, slot int, coordinator *pb.Coordinator) answer {
	ctx, cancel := context.WithTimeout(ctx, m.extendTimeout(reportTimeout, slot))
	defer cancel()
	client := m.pool.GetClient(coordinator.PeerAddress)
	report, err := reportProcedure.Call(ctx, client, request)
	if failure, ok := errors.AsType[*rpc.TransportError](err); ok && failure.Sent && failure.Failure == rpc.FailureTimeout {
		client.Disconnect()
	}
	isAnswer := err == nil || rpc.GetCode(err) == rpc.CodeInvalid
	if err == nil && (int(report.Slot) != slot || report.Version != gateVersion) {
		report, err = nil, fmt.Errorf("slot %d answered with start gate version %d, expected slot %d and version %d",
			report.Slot, report.Version, slot, gateVersion)
	}
	if ownID, id := m.GetClusterID(), report.GetClusterId(); ownID != 0 && id != 0 && id != ownID {
		report, err = nil, fmt.Errorf("its data directory belongs to cluster %d, and that of %s to cluster %d", id, m.config.Name, ownID)
	}
	if isAnswer && err != nil {
		client.Disconnect() // The next connection resolves the address again.
	}
	return answer{coordinator, report, err}
}

// listSlots returns the slots whose report matches. That of a silent slot is nil.
func (p pollResult) listSlots(matches func(*pb.GateReport) bool) (slots []int) {
	for slot, answer := range p {
		if matches(answer.report) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (p pollResult) countSlots(matches func(*pb.GateReport) bool) int {
	return len(p.listSlots(matches))
}

func (p pollResult) getMajority() int {
	return len(p)/2 + 1
}

// findLeader returns the answer of a leader, preferably a serving one, or nil.
func (p pollResult) findLeader() (leader *answer) {
	for slot, answer := range p {
		if answer.report.GetIsLeader() && (leader == nil || answer.report.IsServing) {
			leader = &p[slot]
		}
	}
	return leader
}

func (a answer) describeSlot(reason string) string {
	return fmt.Sprintf("%s at %s %s", a.coordinator.Name, a.coordinator.PeerAddress, reason)
}

func (a answer) describeSilence() string { return a.describeSlot("does not answer: " + a.err.Error()) }
