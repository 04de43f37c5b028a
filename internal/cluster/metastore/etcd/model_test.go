package etcd

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file searches every sequence of faults up to a length for one that loses a
// write. planRestart is the production code. Raft is abstract: a commit is atomic
// on any majority of a group's running voters. Partitions are implicit, since any
// subset of the slots may act. Only slot 0 ever gets an old or empty disk.

var modelExtraDepth = flag.Int("model-extra-depth", 0, "steps to add to the search of TestModelLosesNoWrite")

const maxModelSlotCount = 5

// modelLog is a log, with the exclusion that it ends under.
type modelLog struct {
	term, index uint8
	// excludedSlots is a bit set with at most one slot.
	excludedSlots uint8
	isPermanent   bool
}

type modelDisk struct {
	log        modelLog
	storedTerm uint8
	// hasStopRecord is set only under trustsStopRecords.
	hasStopRecord bool
}

type modelSlot struct {
	modelDisk
	promisedTerm                      uint8
	isVoter, isIntact, isProofDropped bool
	// isGrowing is set on the voters of a group that has never had a majority.
	isGrowing bool
	// hasLease stands for both the slot's own lease and its block of other slots.
	hasLease bool
	// departedSlots is a bit set.
	departedSlots uint8
	// isRolledBack is set, only in a model with declarations, until a slot with an old disk has rejoined.
	isRolledBack bool
}

type modelState struct {
	slots   [maxModelSlotCount]modelSlot
	oldDisk modelDisk
	// commitIndex is the index of the last acknowledged write.
	commitIndex uint8
}

// modelDefect names a rule that the model omits.
type modelDefect string

const (
	noDefect             modelDefect = ""
	trustsRestartedDisk  modelDefect = "a restarted slot counts as intact"
	keepsLeaseForever    modelDefect = "a proof outlasts its lease"
	ignoresBlocks        modelDefect = "an exclusion blocks no bare majority"
	forgetsPromise       modelDefect = "a promise is not stored"
	joinsWithoutPromise  modelDefect = "any slot joins a group that does not serve yet"
	keepsProofOnPromises modelDefect = "a proof outlasts a promise"
	keepsDepartures      modelDefect = "a departure outlasts the next admission"
	trustsStopRecords    modelDefect = "a majority of witnesses that recorded a clean stop seeds a group"
)

type model struct {
	slotCount int
	defect    modelDefect
	// hasDeclarations lets an operator declare slots gone.
	hasDeclarations bool
	// onlyStep, unless empty, selects one step by its text in a trace.
	onlyStep string
	// steps holds the first step that reached each state, by its sorted form.
	steps    map[modelState]modelStep
	frontier []modelState
	current  modelState
	// lossStep is the step that lost a write, if any.
	lossStep *modelStep
}

type modelStep struct {
	source modelState
	action string
	slots  uint8
}

func (s modelStep) String() string { return fmt.Sprint(s.action, listBits(s.slots)) }

// findLoss returns a shortest sequence of at most maxDepth steps that loses a write, or nil.
func findLoss(slotCount, maxDepth int, defect modelDefect) (trace []string, stateCount int) {
	return (&model{slotCount: slotCount, defect: defect}).findLossFrom(newModelState(slotCount), maxDepth)
}

func newModelState(slotCount int) modelState {
	initial := modelState{commitIndex: 1, oldDisk: modelDisk{log: modelLog{term: 1, index: 1}, storedTerm: 1}}
	for slot := range slotCount {
		initial.slots[slot] = modelSlot{modelDisk: initial.oldDisk, isVoter: true, isIntact: true, hasLease: true}
	}
	return initial
}

func (m *model) findLossFrom(initial modelState, maxDepth int) (trace []string, stateCount int) {
	m.steps, m.frontier = map[modelState]modelStep{m.sortSlots(initial): {}}, []modelState{initial}
	for depth := 0; depth < maxDepth && m.lossStep == nil; depth++ {
		frontier := m.frontier
		m.frontier = nil
		for _, m.current = range frontier {
			m.expandState()
		}
	}
	for step := m.lossStep; step != nil && step.action != ""; step = new(m.steps[m.sortSlots(step.source)]) {
		trace = slices.Insert(trace, 0, step.String())
	}
	return trace, len(m.steps)
}

func listBits(set uint8) (indexes []int) {
	for ; set != 0; set &= set - 1 {
		indexes = append(indexes, bits.TrailingZeros8(set))
	}
	return indexes
}

func (m *model) isStepSelected(action string, slots uint8) bool {
	return m.onlyStep == "" || m.onlyStep == modelStep{action: action, slots: slots}.String()
}

func (m *model) addState(state modelState, action string, slots uint8) {
	if !m.isStepSelected(action, slots) {
		return
	}
	key := m.sortSlots(state)
	if _, isKnown := m.steps[key]; !isKnown {
		m.steps[key] = modelStep{m.current, action, slots}
		m.frontier = append(m.frontier, state)
	}
}

// sortSlots renumbers all slots but 0, which are interchangeable, in the order of their states.
func (m *model) sortSlots(state modelState) modelState {
	var ranks [maxModelSlotCount]uint64
	for index, slot := range state.slots {
		ranks[index] = uint64(slot.log.term)<<24 | uint64(slot.log.index)<<16 | uint64(slot.storedTerm)<<8 | uint64(slot.promisedTerm)
		for _, isSet := range []bool{slot.isVoter, slot.isIntact, slot.isProofDropped, slot.hasLease} {
			ranks[index] <<= 1
			if isSet {
				ranks[index]++
			}
		}
	}
	order := listBits(1<<m.slotCount - 1)
	slices.SortStableFunc(order[1:], func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	renumberExclusion := func(log *modelLog) {
		if log.excludedSlots != 0 {
			log.excludedSlots = 1 << slices.Index(order, bits.TrailingZeros8(log.excludedSlots))
		}
	}
	sorted := state
	renumberExclusion(&sorted.oldDisk.log)
	for index, slot := range order {
		sorted.slots[index] = state.slots[slot]
		renumberExclusion(&sorted.slots[index].log)
		sorted.slots[index].departedSlots = 0
		for _, departed := range listBits(state.slots[slot].departedSlots) {
			sorted.slots[index].departedSlots |= 1 << slices.Index(order, departed)
		}
	}
	return sorted
}

// checkLog records a loss if log, from which a group continues, lacks a write.
func (m *model) checkLog(log modelLog, action string, slots uint8) {
	if log.index != m.current.commitIndex && m.isStepSelected(action, slots) {
		m.lossStep = &modelStep{m.current, action, slots}
	}
}

func (m *model) expandState() {
	next := m.current
	next.oldDisk = next.slots[0].modelDisk
	m.addState(next, "copy disk", 1)
	m.restartSlot(0, m.current.oldDisk, "restart on the copy")
	m.restartSlot(0, modelDisk{}, "restart empty")
	for slot := range m.slotCount {
		m.restartSlot(slot, m.current.slots[slot].modelDisk, "restart")
		m.restartSlotCleanly(slot)
		m.joinNewGroup(slot)
	}
	for set := range uint8(1) << m.slotCount {
		if bits.OnesCount8(set) > m.slotCount/2 {
			m.commitEntry(set)
			m.seedGroup(m.current, set, "seed", nil)
			m.seedGroup(m.expireLeases(set), set, "wait for the lease, then seed", nil)
			m.declareOthersGone(set)
		}
	}
}

// declareOthersGone follows the manual: no process runs outside set, and set has no old disk.
func (m *model) declareOthersGone(set uint8) {
	if !m.hasDeclarations || set&1 != 0 && m.current.slots[0].isRolledBack {
		return
	}
	next := m.current
	var goneSlots []uint32
	for _, slot := range listBits((1<<m.slotCount - 1) &^ set) {
		next.slots[slot] = modelSlot{modelDisk: next.slots[slot].modelDisk, isRolledBack: next.slots[slot].isRolledBack}
		goneSlots = append(goneSlots, uint32(slot))
	}
	m.seedGroup(next, set, "declare the others gone, then seed", goneSlots)
}

func (m *model) restartSlot(slot int, disk modelDisk, action string) {
	next := m.current
	isRolledBack := m.hasDeclarations && (next.slots[slot].isRolledBack || disk != next.slots[slot].modelDisk)
	next.slots[slot] = modelSlot{modelDisk: disk, isIntact: m.defect == trustsRestartedDisk, isRolledBack: isRolledBack}
	m.addState(next, action, 1<<slot)
}

// restartSlotCleanly lets a voter announce its departure to all of its group.
func (m *model) restartSlotCleanly(slot int) {
	next, departed := m.current, m.current.slots[slot]
	for index, other := range next.slots {
		if departed.isVoter && other.isIntact && other.log.term == departed.log.term {
			next.slots[index].departedSlots |= 1 << slot
		}
	}
	if m.defect == trustsStopRecords && departed.log.isPermanent && m.buildReport(departed).Proof != nil {
		departed.hasStopRecord = true
	}
	next.slots[slot] = modelSlot{modelDisk: departed.modelDisk, isRolledBack: departed.isRolledBack}
	m.addState(next, "restart cleanly", 1<<slot)
}

// expireLeases returns the state after the slots in set have been stopped for one lease.
func (m *model) expireLeases(set uint8) modelState {
	next := m.current
	for slot := range m.slotCount {
		next.slots[slot].hasLease = false
		next.slots[slot].isVoter = next.slots[slot].isVoter && set&(1<<slot) == 0
	}
	return next
}

// commitEntry lets quorum acknowledge a write, an exclusion or an admission.
func (m *model) commitEntry(quorum uint8) {
	var log modelLog
	for _, slot := range listBits(quorum) {
		voter := m.current.slots[slot]
		if !voter.isVoter || voter.log.term != cmp.Or(log.term, voter.log.term) {
			return
		}
		if voter.log.index > log.index {
			log = voter.log
		}
	}
	m.checkLog(log, "write", quorum)
	log.index++
	m.addState(m.current.withCommit(quorum, log), "write", quorum)
	for _, slot := range listBits((1<<m.slotCount - 1) &^ quorum) {
		for _, isPermanent := range []bool{log.isPermanent, true} {
			next := m.current.withCommit(quorum, modelLog{log.term, log.index, 1 << slot, isPermanent})
			next.slots[slot].isVoter = next.slots[slot].isVoter && next.slots[slot].log.term != log.term
			action := "exclude another slot"
			if isPermanent {
				action = "exclude another slot permanently"
			}
			m.addState(next, action, quorum)
		}
		cleared := log.withoutExclusion(slot)
		next := m.current.withCommit(quorum, cleared)
		next.slots[slot].becomeVoter(cleared)
		for _, voter := range listBits(quorum) {
			if m.defect != keepsDepartures {
				next.slots[voter].departedSlots &^= 1 << slot
			}
		}
		m.addState(next, "admit", 1<<slot)
	}
}

func (s modelState) withCommit(quorum uint8, log modelLog) modelState {
	s.commitIndex = log.index
	for _, slot := range listBits(quorum) {
		s.slots[slot].log, s.slots[slot].hasLease = log, true
	}
	return s
}

func (l modelLog) withoutExclusion(slot int) modelLog {
	if l.excludedSlots == 1<<slot {
		return modelLog{term: l.term, index: l.index}
	}
	return l
}

func (s *modelSlot) becomeVoter(log modelLog) {
	s.log, s.isVoter, s.isIntact, s.isProofDropped, s.isGrowing = log, true, true, false, false
	s.departedSlots, s.hasStopRecord, s.isRolledBack = 0, false, false
}

// joinNewGroup adds slot to each group that does not have a majority yet.
func (m *model) joinNewGroup(slot int) {
	for _, leader := range m.current.slots {
		mayJoin := admitsSlot(&pb.GateReport{PromisedTerm: uint64(leader.log.term)}, uint64(m.current.slots[slot].promisedTerm))
		if !leader.isVoter || !leader.isGrowing || m.current.slots[slot].log.term == leader.log.term || !mayJoin && m.defect != joinsWithoutPromise {
			continue
		}
		next := m.current
		next.slots[slot].becomeVoter(leader.log)
		var members []*modelSlot
		for index, member := range next.slots {
			if member.isVoter && member.log.term == leader.log.term {
				members = append(members, &next.slots[index])
			}
		}
		for _, member := range members {
			member.log, member.isGrowing = member.log.withoutExclusion(slot), len(members) <= m.slotCount/2
			member.departedSlots &^= 1 << slot
		}
		m.addState(next, "join", 1<<slot)
	}
}

// seedGroup stops the slots in set, and starts a group if planRestart permits it.
func (m *model) seedGroup(next modelState, set uint8, action string, goneSlots []uint32) {
	answers := make(pollResult, m.slotCount)
	for _, slot := range listBits(set) {
		next.slots[slot].isVoter, next.slots[slot].isGrowing = false, false
		answers[slot].report = m.buildReport(next.slots[slot])
		answers[slot].report.GoneSlots = goneSlots
	}
	seedSlot, term := answers.planRestart().seedSlot, uint8(answers.computeSeedTerm()/seedTermIncrement)
	if seedSlot < 0 && m.defect == trustsStopRecords {
		seedSlot = next.selectSeedByStopRecords(set)
	}
	if seedSlot < 0 {
		return
	}
	log := next.slots[seedSlot].log
	m.checkLog(log, action, set)
	for _, slot := range listBits(set) {
		next.slots[slot].promisedTerm, next.slots[slot].isProofDropped = term, m.defect != keepsProofOnPromises
		next.slots[slot].hasStopRecord = false
		if m.defect != forgetsPromise {
			next.slots[slot].storedTerm = term
		}
	}
	log.term = term
	if answers[seedSlot].report.Proof == nil {
		log = modelLog{term: term, index: log.index}
	}
	next.slots[seedSlot].becomeVoter(log)
	next.slots[seedSlot].isGrowing = true
	m.addState(next, action, set)
}

// selectSeedByStopRecords returns the slot with the longest log, or -1 unless all of set
// recorded a clean stop in one group and under one exclusion.
func (s modelState) selectSeedByStopRecords(set uint8) int {
	seedSlot := slices.MaxFunc(listBits(set), func(a, b int) int { return cmp.Compare(s.slots[a].log.index, s.slots[b].log.index) })
	for _, slot := range listBits(set) {
		disk, seedLog := s.slots[slot].modelDisk, s.slots[seedSlot].log
		if !disk.hasStopRecord || disk.log.term != seedLog.term || disk.log.excludedSlots != seedLog.excludedSlots {
			return -1
		}
	}
	return seedSlot
}

func (m *model) buildReport(slot modelSlot) *pb.GateReport {
	report := &pb.GateReport{
		StopId: 1, HasServed: true, IsIntact: slot.isIntact, LastIndex: uint64(slot.log.index),
		LastTerm: uint64(slot.log.term) * seedTermIncrement, CurrentTerm: uint64(slot.storedTerm) * seedTermIncrement,
	}
	if !slot.isIntact {
		return report
	}
	exclusion := &pb.Exclusion{IsPermanent: slot.log.isPermanent}
	if slot.log.excludedSlots != 0 {
		exclusion.Slot = new(uint32(bits.TrailingZeros8(slot.log.excludedSlots)))
	}
	voter := stoppedVoter{raftClusterID: report.LastTerm, exclusions: []*pb.Exclusion{exclusion}, isProofDropped: slot.isProofDropped}
	if slot.hasLease {
		voter.blockExpiry = 1 << 62
	}
	report.Proof = voter.getProof(slot.hasLease || m.defect == keepsLeaseForever)
	for _, departed := range listBits(slot.departedSlots) {
		report.DepartedSlots = append(report.DepartedSlots, uint32(departed))
	}
	if m.defect != ignoresBlocks {
		report.BlockedSlots = voter.listBlockedSlots(m.slotCount)
	}
	return report
}

func TestModelLosesNoWrite(t *testing.T) {
	t.Parallel()
	for slotCount, depth := range map[int]int{3: 7, 5: 5} {
		trace, stateCount := findLoss(slotCount, depth+*modelExtraDepth, noDefect)
		require.Empty(t, trace, "%d slots", slotCount)
		t.Logf("%d slots: %d states within %d steps", slotCount, stateCount, depth+*modelExtraDepth)
	}
}

func TestModelLosesAWriteWithoutEachRule(t *testing.T) {
	t.Parallel()
	for _, defect := range []modelDefect{
		trustsRestartedDisk, keepsLeaseForever, ignoresBlocks, forgetsPromise, joinsWithoutPromise, keepsProofOnPromises, keepsDepartures,
	} {
		trace, _ := findLoss(3, 8, defect)
		require.NotEmpty(t, trace, defect)
		t.Logf("if %s: %q", defect, trace)
	}
}
