package etcd

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var promiseProcedure = rpc.Procedure[*pb.GateRequest, *pb.GateReport]{Method: rpc.MethodGatePromise}

// gateState is what a member tells the other slots about itself.
type gateState struct {
	mutex sync.Mutex
	// stopped describes the log while the member waits in the gate, and is nil
	// while etcd may run.
	stopped *pb.GateReport
	// lastVoter is nil unless this process has voted, and has written every log since.
	lastVoter *stoppedVoter
	// promisedTerm identifies the one group that the member may join before that
	// group serves. A restart must forget it: the disk may lack a later promise.
	promisedTerm uint64
	// goneSlots lapses once the member serves.
	goneSlots []uint32
}

func (m *Member) getReport() *pb.GateReport {
	m.gate.mutex.Lock()
	defer m.gate.mutex.Unlock()
	return m.buildReport()
}

// buildReport requires the gate's mutex.
func (m *Member) buildReport() *pb.GateReport {
	report := &pb.GateReport{}
	if m.gate.stopped != nil {
		report = proto.CloneOf(m.gate.stopped)
		if voter := m.gate.lastVoter; voter != nil {
			report.IsIntact, report.Proof = true, voter.getProof(m.hasExclusionLease())
			report.BlockedSlots = voter.listBlockedSlots(len(m.config.Coordinators))
			for slot, coordinator := range m.config.Coordinators {
				if id, isMember := voter.memberIDs[coordinator.Name]; isMember && id == m.departedMemberIDs[slot].Load() {
					report.DepartedSlots = append(report.DepartedSlots, uint32(slot))
				}
			}
		}
	} else if voter := m.voter.Load(); voter != nil {
		report.RaftClusterId = uint64(voter.server.Cluster().ID())
		report.HasLeader, report.IsLeader, report.IsServing = voter.hasLeader(), voter.isLeader(), m.IsReady()
		report.ReachesMajority = voter.links.Load().reachesMajority
		if voter.awaitsChecksum.Load() {
			report.Damage = unverifiedDatabaseText
		}
		if database, identity := voter.checksums.getState(); database != nil {
			report.TracksChecksum, report.ClusterId = true, &identity.ClusterID
		}
	}
	report.Version, report.Slot = gateVersion, uint32(m.slot)
	report.PromisedTerm, report.GoneSlots = m.gate.promisedTerm, m.gate.goneSlots
	return report
}

func (g *gateState) setStopped(stopped *pb.GateReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	stopped.CurrentTerm = max(stopped.CurrentTerm, g.promisedTerm)
	g.stopped = stopped
	if g.lastVoter != nil && (stopped.LastTerm != g.lastVoter.lastTerm || stopped.LastIndex != g.lastVoter.lastIndex) {
		g.lastVoter = nil // The disk changed under the process.
	}
}

func (g *gateState) setLastVoter(voter *stoppedVoter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastVoter = voter
}

func (g *gateState) getLastVoter() *stoppedVoter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lastVoter
}

func (g *gateState) setGoneSlots(slots []uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.goneSlots = slots
}

// dropProof precedes any step after which a group could commit without this member.
func (g *gateState) dropProof() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastVoter.dropProof()
}

// getProvenExclusion returns the exclusion that a group may inherit from this member's log.
func (m *Member) getProvenExclusion() *pb.Exclusion {
	m.gate.mutex.Lock()
	defer m.gate.mutex.Unlock()
	if m.buildReport().Proof == nil {
		return &pb.Exclusion{}
	}
	return m.gate.lastVoter.exclusions[0]
}

// leaveGate refuses further promises. It fails if the member has made one since promisedTerm.
func (g *gateState) leaveGate(promisedTerm uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.promisedTerm != promisedTerm {
		return fmt.Errorf("promisedTerm=%d, expected %d: %w", g.promisedTerm, promisedTerm, errRetry)
	}
	g.stopped, g.lastVoter = nil, nil
	return nil
}

// handlePromise stores the term of the caller's new group, so that every later
// group gets a higher one. It returns the report from before the promise.
func (m *Member) handlePromise(_ context.Context, request *pb.GateRequest) (*pb.GateReport, error) {
	if err := m.checkRequest(request); err != nil {
		return nil, err
	}
	m.gate.mutex.Lock()
	defer m.gate.mutex.Unlock()
	report := m.buildReport()
	if !isStopped(report) || !slices.Contains(request.StopIds, report.StopId) || request.SeedTerm <= report.CurrentTerm {
		return nil, rpc.Errorf(rpc.CodeConflict, "%s has changed its state since the poll for term %d", m.config.Name, request.SeedTerm)
	}
	if err := m.disk.storePromisedTerm(request.SeedTerm); err != nil {
		return nil, err
	}
	m.gate.promisedTerm, m.gate.stopped.CurrentTerm = request.SeedTerm, request.SeedTerm
	if int(request.Slot) != m.slot {
		m.gate.lastVoter.dropProof()
	}
	return report, nil
}
