package etcd

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests show that no rule can end the waits of H53. Slots 0 and 1 answer, and slot 2 is absent.

const answeringSlots = 0b011

var cleanRestartSteps = []string{"exclude another slot permanently[0 1]", "restart cleanly[0]", "restart cleanly[1]"}

// applySteps requires each of steps to be possible and to change the state.
func (m *model) applySteps(t *testing.T, state modelState, steps ...string) modelState {
	t.Helper()
	for _, m.onlyStep = range steps {
		m.findLossFrom(state, 1)
		require.Len(t, m.frontier, 1, m.onlyStep)
		state = m.frontier[0]
	}
	m.onlyStep = ""
	return state
}

func requireGateWaits(t *testing.T, state modelState) {
	t.Helper()
	m := &model{slotCount: 3, current: state, steps: map[modelState]modelStep{}}
	m.seedGroup(m.expireLeases(answeringSlots), answeringSlots, "seed", nil)
	require.Empty(t, m.frontier)
}

// In the second history of each case, slot 1 takes no further step, and slot 0 returns on a
// copy of its disk. So no state that a rule could add to either would differ.
func TestWaitingMajorityCannotDetectALostWrite(t *testing.T) {
	for name, testCase := range map[string]struct{ commonSteps, hiddenSteps []string }{
		"two crashes": {nil, []string{"write[0 2]"}},
		"power loss":  {[]string{"restart[1]"}, []string{"write[0 2]"}},
		"slow reboot": {
			[]string{"exclude another slot[0 1]"},
			[]string{"wait for the lease, then seed[0 2]", "join[2]", "write[0 2]"},
		},
		"clean restart": {
			cleanRestartSteps,
			[]string{"declare the others gone, then seed[0 2]", "join[2]", "write[0 2]"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := &model{slotCount: 3, hasDeclarations: true}
			runHistory := func(hiddenSteps []string) modelState {
				steps := slices.Concat([]string{"write[0 1 2]"}, testCase.commonSteps, []string{"copy disk[0]"}, hiddenSteps)
				m.current = m.applySteps(t, newModelState(3), steps...)
				m.current.slots[0] = modelSlot{modelDisk: m.current.oldDisk}
				return m.expireLeases(answeringSlots)
			}
			complete, outdated := runHistory(nil), runHistory(testCase.hiddenSteps)
			require.Nil(t, m.lossStep)
			require.Equal(t, complete.slots[:2], outdated.slots[:2])
			lastIndex := max(complete.slots[0].log.index, complete.slots[1].log.index)
			require.Equal(t, complete.commitIndex, lastIndex)
			require.Greater(t, outdated.commitIndex, lastIndex)
			requireGateWaits(t, outdated)
		})
	}
}

// Slot 0 has every write here. But slot 2 may be a witness behind a partition.
func TestExcludedSlotCannotReplaceASilentWitness(t *testing.T) {
	m := &model{slotCount: 3}
	waiting := m.applySteps(t, newModelState(3), "exclude another slot permanently[0 2]", "restart[1]")
	requireGateWaits(t, waiting)

	m.current, m.frontier = waiting, nil
	m.seedGroup(waiting, answeringSlots, "seed without the wait", []uint32{2})
	state := m.applySteps(t, m.frontier[0], "join[1]", "write[0 1]", "restart on the copy[0]")
	require.Nil(t, m.lossStep)
	m.applySteps(t, state, "seed[0 2]")
	require.NotNil(t, m.lossStep)
}

func TestStopRecordsLoseAWriteOnlyWithDeclarations(t *testing.T) {
	t.Parallel()
	for _, m := range []*model{
		{slotCount: 3, hasDeclarations: true},
		{slotCount: 3, defect: trustsStopRecords},
		{slotCount: 3, defect: trustsStopRecords, hasDeclarations: true},
	} {
		stopped := m.applySteps(t, newModelState(3), cleanRestartSteps...)
		if m.defect == trustsStopRecords {
			m.applySteps(t, stopped, "seed[0 1]")
		}
		trace, stateCount := m.findLossFrom(stopped, 7+*modelExtraDepth)
		t.Logf("defect=%q hasDeclarations=%t: %d states, loss %q", m.defect, m.hasDeclarations, stateCount, trace)
		require.Equal(t, m.defect == trustsStopRecords && m.hasDeclarations, len(trace) > 0)
	}
}
