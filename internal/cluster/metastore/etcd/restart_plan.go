package etcd

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// restartPlan says whether the slots that answered a poll may start a new group.
// journal/absent-coordinator.md has the safety argument.
type restartPlan struct {
	// seedSlot is the slot whose log starts the group, or -1 if it cannot start.
	seedSlot int
	// missingSlots are silent or empty, and may have held the only copy of a write.
	// An operator can end the wait for them.
	missingSlots []int
}

func isSilent(report *pb.GateReport) bool   { return report == nil }
func isAnswered(report *pb.GateReport) bool { return report != nil }
func isStopped(report *pb.GateReport) bool  { return report.GetStopId() != 0 }
func isRunning(report *pb.GateReport) bool  { return report != nil && !isStopped(report) }
func isEmpty(report *pb.GateReport) bool    { return isStopped(report) && report.LastIndex == 0 }

func hasClusterID(report *pb.GateReport) bool { return report.GetClusterId() != 0 }

// lacksClusterID reports whether a slot's log is known to lack the id that another slot has.
// The id is committed, so such a log is outdated, or that of another cluster.
func (p pollResult) lacksClusterID(report *pb.GateReport) bool {
	return isStopped(report) && report.ClusterId != nil && !hasClusterID(report) && p.countSlots(hasClusterID) > 0
}

// countsAsEmpty reports whether a slot's disk proves nothing about the cluster's writes.
func (p pollResult) countsAsEmpty(report *pb.GateReport) bool {
	return isEmpty(report) || p.lacksClusterID(report)
}

func (p pollResult) planRestart() restartPlan {
	plan := restartPlan{seedSlot: -1}
	candidates, silent, empty := p.listSlots(isAnswered), p.listSlots(isSilent), p.listSlots(p.countsAsEmpty)
	mayHaveServed := len(silent) > 0 || p.countSlots((*pb.GateReport).GetHasServed) > 0
	switch {
	case len(candidates) < p.getMajority() || p.hasSeveralClusters():
		return plan
	case len(empty) == len(candidates):
		if mayHaveServed || p.countSlots((*pb.GateReport).GetBootstrap) < len(p) {
			return plan
		}
	case mayHaveServed && len(empty) > 1, p.mayLackUnverifiedWrite():
		plan.missingSlots = slices.Concat(silent, empty)
	case p.isBareMajority() && !p.isUnblockedIntactMajority():
		plan.missingSlots = silent
	}
	if witnesses := p.listWitnesses(); len(plan.missingSlots) > 0 && (p.hasQuorumOfVoters(witnesses) || p.hasDepartedVoter(witnesses)) {
		candidates, plan.missingSlots = witnesses, nil
	}
	candidates = slices.DeleteFunc(candidates, func(slot int) bool { return p.lacksClusterID(p[slot].report) })
	if len(candidates) > 0 && p.countSlots(isRunning) == 0 && !slices.ContainsFunc(plan.missingSlots, p.isAwaited) {
		// An earlier release selects the first of equal logs, and would wait for a slot that defers to it.
		if p.countSlots(func(report *pb.GateReport) bool { return isAnswered(report) && report.HasSlowDisk == nil }) == 0 {
			hasSlowDisk := func(slot int) bool { return p[slot].report.GetHasSlowDisk() }
			candidates = append(slices.DeleteFunc(slices.Clone(candidates), hasSlowDisk), candidates...)
		}
		plan.seedSlot = slices.MaxFunc(candidates, func(a, b int) int {
			return cmp.Or(cmp.Compare(p[a].report.LastTerm, p[b].report.LastTerm), cmp.Compare(p[a].report.LastIndex, p[b].report.LastIndex))
		})
	}
	return plan
}

// mayLackUnverifiedWrite reports whether an acknowledged write may be only in a log that is not offered
// because its checkpoint is stale. That disk is not faulty, so another one may be an older copy.
func (p pollResult) mayLackUnverifiedWrite() bool {
	isAheadOfAllLogs := func(unverified *pb.GateReport) bool {
		return unverified.GetUnverifiedIndex() != 0 && p.countSlots(func(other *pb.GateReport) bool {
			return cmp.Or(cmp.Compare(other.GetLastTerm(), unverified.UnverifiedTerm), cmp.Compare(other.GetLastIndex(), unverified.UnverifiedIndex)) >= 0
		}) == 0
	}
	// More than a majority of other slots has two copies of each write.
	return p.countSlots(isAheadOfAllLogs) > 0 && p.countSlots(isAnswered)-1 <= p.getMajority() && !p.isUnblockedIntactMajority()
}

// hasSeveralClusters can be true only for a member without a cluster id. To any other, a slot of another cluster is silent.
func (p pollResult) hasSeveralClusters() bool {
	slots := p.listSlots(hasClusterID)
	return slices.ContainsFunc(slots, func(slot int) bool { return p[slot].report.GetClusterId() != p[slots[0]].report.GetClusterId() })
}

// isBareMajority reports whether a majority answers that may share only one
// slot with another majority. A larger one shares two, of which one is not old.
func (p pollResult) isBareMajority() bool {
	return len(p) > 1 && p.countSlots(isAnswered) == p.getMajority()
}

// isUnblockedIntactMajority reports whether no disk of a majority can be old,
// and no silent witness can still rely on that majority not to form.
func (p pollResult) isUnblockedIntactMajority() bool {
	return p.countSlots(func(report *pb.GateReport) bool {
		return report.GetIsIntact() && !slices.ContainsFunc(report.BlockedSlots, p.hasAnswered)
	}) >= p.getMajority()
}

// listWitnesses returns slots that prove the same exclusion, if every majority
// without the excluded slot contains one of them. Their best log has every write.
func (p pollResult) listWitnesses() []int {
	for _, answer := range p {
		if proof := answer.report.GetProof(); proof != nil && !p.lacksClusterID(answer.report) {
			witnesses := p.listSlots(func(report *pb.GateReport) bool { return proto.Equal(report.GetProof(), proof) })
			if len(witnesses) >= p.getMajority()-1 {
				return witnesses
			}
		}
	}
	return nil
}

// hasQuorumOfVoters reports whether a majority answers besides the slot that
// witnesses exclude. Otherwise the silent slots could be witnesses too, and seed
// a second group.
func (p pollResult) hasQuorumOfVoters(witnesses []int) bool {
	return len(witnesses) > 0 && (!p.isBareMajority() || !p.hasAnswered(p[witnesses[0]].report.Proof.Slot))
}

// hasDepartedVoter reports whether the silent slots are too few to seed a second group,
// because one of them is no witness. One of witnesses would have seen it vote again.
func (p pollResult) hasDepartedVoter(witnesses []int) bool {
	return len(witnesses) > 0 && slices.ContainsFunc(p.listSlots(isSilent), func(silentSlot int) bool {
		return !slices.ContainsFunc(witnesses, func(slot int) bool { return !slices.Contains(p[slot].report.DepartedSlots, uint32(silentSlot)) })
	})
}

func (p pollResult) hasAnswered(slot uint32) bool {
	return int(slot) < len(p) && isAnswered(p[slot].report)
}

// isAwaited reports whether no operator has declared slot gone.
func (p pollResult) isAwaited(slot int) bool {
	return p.countSlots(func(report *pb.GateReport) bool { return slices.Contains(report.GetGoneSlots(), uint32(slot)) }) == 0
}

// computeSeedTerm returns the first term of a new group.
func (p pollResult) computeSeedTerm() (term uint64) {
	for _, answer := range p {
		term = max(term, answer.report.GetCurrentTerm(), answer.report.GetLastTerm())
	}
	return term + seedTermIncrement
}
