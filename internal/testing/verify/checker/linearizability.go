package checker

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// contextWriteCount is the number of preceding writes that a violation lists.
	contextWriteCount = 4
	// maxUndecidedCount timeouts end the check, which has failed by then.
	maxUndecidedCount = 3
)

type rowState struct {
	row       history.Row
	sequences openSequences
	// passedDeadline is the latest deadline whose step is ordered.
	passedDeadline int64
}

var hashSeed = maphash.MakeSeed()

var rowModel = porcupine.Model{
	Init: func() any { return rowState{} },
	Step: func(state, input, _ any) (bool, any) { return state.(rowState).applyStep(input.(*step)) },
	Hash: func(state any) uint64 { return maphash.Comparable(hashSeed, state.(rowState).row) },
	Equal: func(stateA, stateB any) bool {
		a, b := stateA.(rowState), stateB.(rowState)
		return a.row == b.row && a.passedDeadline == b.passedDeadline && maps.Equal(a.sequences, b.sequences)
	},
}

func (s rowState) applyStep(next *step) (isValid bool, changed rowState) {
	switch {
	case next.isDeadline():
		s.passedDeadline = next.deadline
		return true, s
	case next.isRead():
		return next.row == s.row, s
	case next.isOpen && next.deadline <= s.passedDeadline:
		return true, s
	case s.sequences.skipsAcknowledgedEntry(next):
		return false, s
	}
	isUnknown, isSuperseded := next.operation.Outcome == history.OutcomeUnknown, false
	s.sequences, isSuperseded = s.sequences.orderStep(next)
	if isSuperseded { // This order stands for a write that never applied.
		return isUnknown, s
	}
	row, result := s.row.ApplyMutation(next.mutation)
	if next.isOpen && row == s.row { // It has the same effect after its deadline.
		return false, s
	}
	s.row = row
	if isUnknown {
		return next.expectedList == "" || next.expectedList == result.List, s
	}
	return result == next.operation.Result, s
}

// searchRow tries each of listDelayLimits. An order that is valid with a short delay is
// valid with any, and only the last search, without a limit, can refute the history.
func searchRow(steps []porcupine.Operation, timeout time.Duration) (verdict porcupine.CheckResult) {
	for _, limit := range listDelayLimits(steps) {
		verdict = porcupine.CheckOperationsTimeout(rowModel, addDeadlines(steps, limit), timeout)
		if verdict != porcupine.Illegal {
			break
		}
	}
	return verdict
}

// checkRows returns one violation for each row that is not linearizable.
func checkRows(recorded *history.History, rowTimeout time.Duration) []Violation {
	var violations []Violation
	undecidedCount := 0
	rows := divideByRow(recorded)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		steps := rows[key]
		verdict := searchRow(steps, rowTimeout)
		if verdict == porcupine.Ok {
			continue
		}
		violation := explainRow(key, addDeadlines(steps, delayLimit{delay: unlimitedDelay}), rowTimeout)
		if verdict == porcupine.Unknown {
			undecidedCount++
			violation = Violation{PromiseUndecided, fmt.Sprintf("no verdict within %v; %s", rowTimeout, violation.Message)}
		}
		violations = append(violations, violation)
		if undecidedCount == maxUndecidedCount {
			break
		}
	}
	return violations
}

// explainRow describes the step that cannot follow the longest valid order, and
// attributes it to the promise that fits best.
func explainRow(key string, steps []porcupine.Operation, timeout time.Duration) Violation {
	_, info := porcupine.CheckOperationsVerbose(rowModel, steps, timeout)
	var order []int
	for _, candidate := range slices.Concat(info.PartialLinearizations()...) {
		if len(candidate) > len(order) {
			order = candidate
		}
	}
	modelState := rowModel.Init()
	var writes []string
	writtenValues := map[string]bool{}
	remaining := slices.Clone(steps)
	for _, index := range order {
		remaining[index].Input = nil
		if applied := steps[index].Input.(*step); !applied.isRead() {
			_, modelState = rowModel.Step(modelState, applied, nil)
			writtenValues[applied.mutation.Value] = true
			writes = append(writes, describeOperation(applied.operation))
		}
	}
	remaining = slices.DeleteFunc(remaining, func(candidate porcupine.Operation) bool { return candidate.Input == nil })
	if len(remaining) == 0 {
		return Violation{PromiseUndecided, "row " + key}
	}
	blocked := slices.MinFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) }).Input.(*step)
	state := modelState.(rowState).row
	observed := describeOperation(blocked.operation)
	if blocked.operation.Kind == history.KindScan {
		observed += fmt.Sprintf(" -> %+v", blocked.row)
	}
	return Violation{selectPromise(blocked, state, writtenValues), fmt.Sprintf(
		"row %s is not linearizable: no order explains\n    %s\n  the row was %+v after\n    %s",
		key, observed, state, strings.Join(writes[max(0, len(writes)-contextWriteCount):], "\n    "))}
}

func selectPromise(blocked *step, state history.Row, writtenValues map[string]bool) string {
	isRemoved := func(observed, current string) bool {
		return observed != "" && observed != current && writtenValues[observed]
	}
	switch {
	case blocked.operation.Kind == history.KindProbe:
		return PromiseOwnership
	case blocked.operation.Kind == history.KindScan && blocked.row == history.Row{}:
		return PromiseScan
	case isRemoved(blocked.row.Left, state.Left) || isRemoved(blocked.row.Register, state.Register):
		return PromiseNoReturn
	}
	return PromiseDurability
}
