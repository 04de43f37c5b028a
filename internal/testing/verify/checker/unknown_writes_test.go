package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

func newUnknownWrite(mutation history.Mutation) history.Operation {
	return setOutcome(newMutation("a", mutation, history.Result{}), history.OutcomeUnknown)
}

func TestUnknownIncrementsAndDeletesThroughoutAHistoryGetAVerdict(t *testing.T) {
	var tested operations
	row := newPair("old")
	for index := range 300 {
		action := []history.Action{history.ActionIncrement, history.ActionIncrement, history.ActionIncrement, history.ActionDeleteFamily}[index%4]
		mutation := history.Mutation{Action: action, Delta: int64(1 + index)}
		if index%3 == 0 {
			row, _ = row.ApplyMutation(mutation)
		}
		tested = append(tested, newUnknownWrite(mutation), newGet("a", row))
	}
	require.Empty(t, CheckHistory(buildHistory(tested), Options{}).Violations)
}

func TestManyUnknownAppendsThatAppliedGetAVerdict(t *testing.T) {
	var tested operations
	row := newPair("old")
	for index := range 30 {
		value := fmt.Sprintf("v%d;", index)
		tested, row.List = append(tested, newUnknownWrite(history.Mutation{Action: history.ActionAppend, Value: value})), value+row.List
	}
	require.Empty(t, CheckHistory(buildHistory(append(tested, newGet("a", row))), Options{}).Violations)
}

// drawHistory returns overlapping operations on one row. An unknown write applies at
// once, late or never. Some writes are lost or apply twice, which a reply may reveal.
func drawHistory(random *rand.Rand) (drawn operations) {
	actions := []history.Action{
		history.ActionPut, history.ActionReplace, history.ActionIncrement, history.ActionAppend, history.ActionAppend,
		history.ActionCompareAndSet, history.ActionDeleteRow, history.ActionDeleteFamily, history.ActionDeleteRegister,
	}
	var row history.Row
	var delayed []history.Mutation
	interval := time.Millisecond << random.IntN(16)
	for index := range 14 {
		if len(delayed) > 0 && random.IntN(4) == 0 {
			row, _ = row.ApplyMutation(delayed[0])
			delayed = delayed[1:]
		}
		operation := newGet("a", row)
		if random.IntN(3) > 0 {
			mutation := history.Mutation{Action: actions[random.IntN(len(actions))], Value: fmt.Sprintf("v%d;", index), Expected: row.Register, Delta: 1 + random.Int64N(3)}
			changed, result := row.ApplyMutation(mutation)
			operation = newMutation("a", mutation, result)
			if random.IntN(2) == 0 {
				operation = newUnknownWrite(mutation)
			}
			if random.IntN(3) == 0 {
				delayed = append(delayed, mutation)
			}
			if random.IntN(4) > 0 {
				row = changed
			}
		}
		operation.Call = time.Duration(2*index) * interval
		operation.Return = operation.Call + time.Duration(random.IntN(5))*interval
		drawn = append(drawn, operation)
	}
	return drawn
}

func TestVerdictEqualsThatOfASearchWithoutReductions(t *testing.T) {
	plainModel := porcupine.Model{
		Init: func() any { return history.Row{} },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(history.Operation)
			if operation.Kind == history.KindGet {
				return state == operation.Row, state
			}
			row, result := state.(history.Row).ApplyMutation(operation.Mutation)
			return operation.Outcome == history.OutcomeUnknown || result == operation.Result, row
		},
	}
	verdictCounts := map[bool]int{}
	for seed := range uint64(3000) {
		drawn := drawHistory(rand.New(rand.NewPCG(seed, 0)))
		var steps []porcupine.Operation
		for _, operation := range drawn {
			if operation.Outcome == history.OutcomeUnknown {
				operation.Return = openReturn
			}
			steps = append(steps, porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)})
		}
		expected := porcupine.CheckOperations(plainModel, steps)
		violations := CheckHistory(&history.History{Keys: []string{"a"}, Operations: drawn}, Options{}).Violations
		require.Equal(t, expected, len(violations) == 0, "seed=%d: %v", seed, violations)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 500, "verdictCounts=%v", verdictCounts)
}

// A deletion applies after 30 s, in which other writes with an unknown outcome do not apply.
func TestWriteThatAppliesAfterAFullDiskGetsAVerdict(t *testing.T) {
	tested := operations{newPut("a", "old"), newSwap("a", "set", true), newUnknownWrite(history.Mutation{Action: history.ActionDeleteFamily})}
	for index := range 60 {
		refused := history.Mutation{Action: history.ActionIncrement, Delta: 1 << index}
		if index%3 == 0 {
			refused = history.Mutation{Action: history.ActionDeleteRow}
		}
		tested = append(tested, newUnknownWrite(refused), newGet("a", history.Row{Left: "old", Right: "old", Register: "set"}))
	}
	tested = append(tested, newGet("a", newPair("old")))
	for index := range tested {
		tested[index].Call = time.Duration(index) * time.Second / 4
		tested[index].Return = tested[index].Call + time.Millisecond
	}
	require.Empty(t, CheckHistory(&history.History{Keys: []string{"a"}, Operations: tested}, Options{}).Violations)
}
