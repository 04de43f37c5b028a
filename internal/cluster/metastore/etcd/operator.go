package etcd

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// handleGetQuorumStatus describes the coordinators without reading the metastore.
func (m *Member) handleGetQuorumStatus(ctx context.Context, _ *pb.AdminRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{Status: m.pollAllSlots(ctx).buildStatus()}, nil
}

func (p pollResult) buildStatus() *pb.ClusterStatus {
	status := &pb.ClusterStatus{}
	for _, answer := range p {
		status.Coordinators = append(status.Coordinators,
			&pb.CoordinatorStatus{Name: answer.coordinator.Name, PeerAddress: answer.coordinator.PeerAddress, Reachable: answer.err == nil})
	}
	if leader := p.findLeader(); leader != nil && leader.report.Damage != "" {
		status.Blockers = []string{leader.describeSlot("leads, but " + leader.report.Damage)}
		for _, slot := range p.listSlots(isSilent) {
			status.Blockers = append(status.Blockers, p[slot].describeSilence())
		}
	} else if leader != nil {
		status.Leader = leader.coordinator.Name
	} else if p.countSlots((*pb.GateReport).GetHasLeader) == 0 && p.isBlocked() {
		status.Blockers, status.Proposal = p.describeWait(), p.buildProposal()
	}
	return status
}

// isBlocked reports whether the slots that answer have no step left to take.
func (p pollResult) isBlocked() bool {
	return p.countSlots(isAnswered) < p.getMajority() || p.countSlots(isRunning) == 0 && p.planRestart().seedSlot < 0
}

// describeWait says why no group starts, naming the machines.
func (p pollResult) describeWait() (descriptions []string) {
	isNew := p.countSlots((*pb.GateReport).GetHasServed) == 0
	for _, answer := range p {
		switch report := answer.report; {
		case isSilent(report):
			descriptions = append(descriptions, answer.describeSilence())
		case isRunning(report) && p.countSlots(isAnswered) >= p.getMajority():
			descriptions = append(descriptions, answer.describeSlot("is starting, or has not stopped for the comparison of logs"))
		case p.hasSeveralClusters() && report.GetClusterId() != 0:
			descriptions = append(descriptions, answer.describeSlot(fmt.Sprint("has a data directory of cluster ", report.GetClusterId())))
		case report.Damage != "":
			descriptions = append(descriptions, answer.describeSlot("has no usable log: "+report.Damage))
		case isEmpty(report) && !isNew:
			descriptions = append(descriptions, answer.describeSlot("has no metastore log"))
		case isEmpty(report) && !report.Bootstrap:
			descriptions = append(descriptions, answer.describeSlot("is empty and was started without --bootstrap"))
		case !isEmpty(report) && p.lacksClusterID(report):
			descriptions = append(descriptions, answer.describeSlot("has a metastore log without the cluster's id; check its --data-dir"))
		}
	}
	return descriptions
}

// buildProposal returns nil if no declaration lets a group start.
func (p pollResult) buildProposal() *pb.DeclarationProposal {
	missingSlots := p.planRestart().missingSlots
	if len(missingSlots) == 0 {
		return nil
	}
	proposal := &pb.DeclarationProposal{Declaration: &pb.DeclareGone{Names: p.listNames(missingSlots)}}
	withoutLog := p.listSlots(func(report *pb.GateReport) bool { return isSilent(report) || p.countsAsEmpty(report) })
	restarted := p.listSlots(func(report *pb.GateReport) bool { return report.GetLastIndex() != 0 && !report.IsIntact })
	intactCount := p.countSlots(func(report *pb.GateReport) bool { return report.GetIsIntact() && !p.countsAsEmpty(report) })
	switch {
	case len(p.listWitnesses()) > 0 || intactCount >= p.getMajority():
		proposal.Consequence = "Nothing is lost: coordinators that have not restarted hold every metadata write."
	case len(withoutLog) < p.getMajority():
		proposal.Consequence = fmt.Sprintf("Nothing is lost, unless the disk of %s was replaced by an older copy.",
			english.WordSeries(p.listNames(restarted), "or"))
	default:
		proposal.Declaration.AcceptDataLoss = true
		proposal.Consequence = fmt.Sprintf("Acknowledged writes can be lost: %s may have held the only copies of recent metadata. "+
			"Change feeds and replications then end. Restart every server and client that ran before the outage.", english.WordSeries(p.listNames(withoutLog), "and"))
	}
	return proposal
}

// getSeedKind says what the group that planRestart permits can lack.
func (p pollResult) getSeedKind() seedKind {
	switch proposal := p.buildProposal(); {
	case proposal == nil:
		return seedComplete
	case proposal.Declaration.AcceptDataLoss:
		return seedLossy
	default:
		return seedDeclared
	}
}

func (p pollResult) listNames(slots []int) (names []string) {
	for _, slot := range slots {
		names = append(names, p[slot].coordinator.Name)
	}
	slices.Sort(names)
	return names
}

// handleDeclareGone lets a group start without the slots that the gate awaits.
func (m *Member) handleDeclareGone(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	answers, declaration := m.pollAllSlots(ctx), request.GetDeclareGone()
	status := answers.buildStatus()
	switch names := slices.Compact(slices.Sorted(slices.Values(declaration.GetNames()))); {
	case len(status.Blockers) == 0:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the metastore is starting without a declaration")
	case status.Proposal == nil:
		return nil, rpc.Errorf(rpc.CodeInvalid, "no declaration can start the metastore: it needs %d coordinators, one of them with a log, but %s",
			m.config.getMajority(), english.WordSeries(status.Blockers, "and"))
	case !slices.Equal(names, status.Proposal.Declaration.Names):
		return nil, rpc.Errorf(rpc.CodeInvalid, "the metastore awaits %q, not %q", status.Proposal.Declaration.Names, names)
	}
	if err := noderpc.CheckDeclaration(declaration, status.Proposal); err != nil {
		return nil, err
	}
	var slots []uint32
	for _, slot := range answers.planRestart().missingSlots {
		slots = append(slots, uint32(slot))
	}
	m.gate.setGoneSlots(slots)
	m.config.Logger.Warn("an operator declared coordinators gone", "coordinators", declaration.Names, "consequence", status.Proposal.Consequence)
	return &pb.AdminResponse{Consequence: status.Proposal.Consequence}, nil
}
