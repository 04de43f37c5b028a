package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

type operations = []history.Operation

func newPair(value string) history.Row { return history.Row{Left: value, Right: value} }

func newMutation(key string, mutation history.Mutation, result history.Result) history.Operation {
	return history.Operation{Kind: history.KindMutate, Outcome: history.OutcomeOK, Key: key, Mutation: mutation, Result: result}
}

func newPut(key, value string) history.Operation {
	return newMutation(key, history.Mutation{Action: history.ActionPut, Value: value}, history.Result{})
}

func newIncrement(key string, sum int64) history.Operation {
	return newMutation(key, history.Mutation{Action: history.ActionIncrement, Delta: 1}, history.Result{Counter: sum})
}

func newSwap(key, value string, isSwapped bool) history.Operation {
	return newMutation(key, history.Mutation{Action: history.ActionCompareAndSet, Value: value}, history.Result{IsSwapped: isSwapped})
}

func newRangeDelete(start, end string) history.Operation {
	return history.Operation{Kind: history.KindDeleteRange, Outcome: history.OutcomeOK, Range: history.Range{Start: start, End: end}}
}

func newRead(kind history.Kind, key string, row history.Row) history.Operation {
	return history.Operation{Kind: kind, Outcome: history.OutcomeOK, Key: key, Row: row}
}

func newGet(key string, row history.Row) history.Operation { return newRead(history.KindGet, key, row) }

// newScan returns a scan that delivered the initial rows with the given keys.
func newScan(request history.Range, keys ...string) history.Operation {
	scan := history.Operation{Kind: history.KindScan, Outcome: history.OutcomeOK, Range: request}
	for _, key := range keys {
		scan.Rows = append(scan.Rows, history.ScannedRow{Key: key, Row: newPair("old")})
	}
	return scan
}

func setOutcome(operation history.Operation, outcome history.Outcome) history.Operation {
	operation.Outcome = outcome
	return operation
}

// buildHistory puts "old" in the rows a, b and c, and then runs each operation
// after the previous one has returned. Each takes one second.
func buildHistory(tested operations) *history.History {
	built := &history.History{Keys: []string{"a", "b", "c"}}
	built.Operations = append(operations{newPut("a", "old"), newPut("b", "old"), newPut("c", "old")}, tested...)
	for index := range built.Operations {
		operation := &built.Operations[index]
		operation.Call = time.Duration(2*index) * time.Second
		operation.Return = operation.Call + time.Second
		for rowIndex := range operation.Rows {
			operation.Rows[rowIndex].Time = operation.Return
		}
	}
	return built
}

func listPromises(result Result) (promises []string) {
	for _, violation := range result.Violations {
		promises = append(promises, violation.Promise)
	}
	return promises
}

func TestCheckFindsExactlyTheBrokenPromises(t *testing.T) {
	oldRow, newRow, all, reverse := newPair("old"), newPair("new"), history.Range{}, history.Range{Reverse: true}
	unknownPut := setOutcome(newPut("a", "new"), history.OutcomeUnknown)
	testCases := []struct {
		name       string
		operations operations
		expected   []string
	}{
		{"read sees the last write", operations{newPut("a", "new"), newGet("a", newRow)}, nil},
		{"acknowledged write is lost", operations{newGet("a", history.Row{})}, []string{"P1"}},
		{"acknowledged increment is lost", operations{newIncrement("a", 1), newIncrement("a", 1)}, []string{"P1"}},
		{"increment applies twice", operations{newIncrement("a", 2)}, []string{"P1"}},
		{"two swaps of one value succeed", operations{newSwap("a", "x", true), newSwap("a", "y", true)}, []string{"P1"}},
		{"refused write applies", operations{setOutcome(newPut("a", "new"), history.OutcomeUnavailable), newGet("a", newRow)}, []string{"P1"}},
		{"unknown write never applies", operations{unknownPut, newGet("a", oldRow)}, nil},
		{"unknown write applies late", operations{unknownPut, newGet("a", oldRow), newGet("a", newRow)}, nil},
		{"unknown write is seen and then lost", operations{unknownPut, newGet("a", newRow), newGet("a", oldRow)}, []string{"P5"}},
		{"unknown write applies twice", operations{unknownPut, newGet("a", newRow), newPut("a", "x"), newGet("a", newRow)}, []string{"P5"}},
		{"read sees half of a put", operations{newPut("a", "new"), newGet("a", history.Row{Left: "new", Right: "old"})}, []string{"P2", "P1"}},
		{"complete scans", operations{newScan(all, "a", "b", "c"), newScan(reverse, "c", "b", "a")}, nil},
		{"scan ends at its limit", operations{newScan(history.Range{Limit: 1}, "a")}, nil},
		{"scan ends with an error", operations{setOutcome(newScan(all, "a"), history.OutcomeUnavailable)}, nil},
		{"scan omits a deleted row", operations{newRangeDelete("b", "c"), newScan(all, "a", "c")}, nil},
		{"scan skips a row", operations{newScan(all, "a", "c")}, []string{"P3"}},
		{"failed scan skips a row", operations{setOutcome(newScan(all, "b"), history.OutcomeUnavailable)}, []string{"P3"}},
		{"reverse scan skips a row", operations{newScan(reverse, "b", "a")}, []string{"P3"}},
		{"scan ends early", operations{newScan(history.Range{Limit: 3}, "a", "b")}, []string{"P3"}},
		{"scan repeats a row", operations{newScan(all, "a", "b", "b", "c")}, []string{"P3"}},
		{"scan is out of order", operations{newScan(all, "a", "c", "b")}, []string{"P3"}},
		{"reverse scan ascends", operations{newScan(reverse, "a", "b", "c")}, []string{"P3"}},
		{"scan leaves its range", operations{newScan(history.Range{End: "b"}, "a", "b")}, []string{"P3"}},
		{"scan exceeds its limit", operations{newScan(history.Range{Limit: 1}, "a", "b")}, []string{"P3"}},
		{"scan returns a row that nobody wrote", operations{newScan(all, "a", "ab", "b", "c")}, []string{"P1"}},
		{"former owner answers", operations{newPut("a", "new"), newRead(history.KindProbe, "a", oldRow)}, []string{"P4"}},
		{"overwritten value reappears", operations{newPut("a", "new"), newGet("a", oldRow)}, []string{"P5"}},
		{"range-deleted row reappears in a scan", operations{newRangeDelete("b", "c"), newScan(all, "a", "b", "c")}, []string{"P5"}},
		{"range delete exceeds its range", operations{newRangeDelete("b", "c"), newGet("c", history.Row{})}, []string{"P1"}},
		{"unexpected error", operations{setOutcome(newGet("a", history.Row{}), history.OutcomeError)}, []string{"error"}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			require.Equal(t, testCase.expected, listPromises(CheckHistory(buildHistory(testCase.operations), Options{})))
		})
	}
}

func TestReadMayPrecedeConcurrentWrite(t *testing.T) {
	recorded := buildHistory(operations{newPut("a", "new"), newGet("a", newPair("old"))})
	recorded.Operations[4].Call = recorded.Operations[3].Call
	require.Empty(t, CheckHistory(recorded, Options{}).Violations)
}

func TestLongWaitBreaksAvailability(t *testing.T) {
	recorded := buildHistory(operations{newGet("a", newPair("old"))})
	recorded.Operations[3].Return += 30 * time.Second
	result := CheckHistory(recorded, Options{MaxUnavailable: 30 * time.Second})
	require.Equal(t, []string{PromiseAvailability}, listPromises(result))
	require.Equal(t, 31*time.Second, result.LongestUnavailable)
	require.Empty(t, CheckHistory(recorded, Options{}).Violations)
}

func TestTimeoutIsViolation(t *testing.T) {
	// To refute the read, the checker must try all 2^64 subsets of the increments.
	var tested operations
	for range 64 {
		tested = append(tested, setOutcome(newIncrement("a", 0), history.OutcomeUnknown))
	}
	recorded := buildHistory(append(tested, newGet("a", history.Row{})))
	recorded.Operations = append(recorded.Operations[:1], recorded.Operations[3:]...)
	require.Equal(t, []string{PromiseUndecided}, listPromises(CheckHistory(recorded, Options{RowTimeout: 50 * time.Millisecond})))
}

func TestEntriesOfOneRowInABatchMustApplyInOrder(t *testing.T) {
	first, second := newPut("a", "first"), newPut("a", "second")
	unknownFirst, unknownSecond := setOutcome(first, history.OutcomeUnknown), setOutcome(second, history.OutcomeUnknown)
	testCases := []struct {
		name, readValue string
		entries         operations
		isValid         bool
	}{
		{"in order", "second", operations{first, second}, true},
		{"reordered", "first", operations{first, second}, false},
		{"unknown entry applies first or never", "second", operations{unknownFirst, second}, true},
		{"unknown entry overwrites a later acknowledged one", "first", operations{unknownFirst, second}, false},
		{"unknown last entry never applies", "first", operations{first, unknownSecond}, true},
		{"unknown entry is skipped", "old", operations{unknownFirst, newMutation("a", history.Mutation{Action: history.ActionDeleteFamily}, history.Result{})}, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			recorded := buildHistory(append(testCase.entries, newGet("a", newPair(testCase.readValue))))
			batch := recorded.Operations[3:5]
			batch[0].BatchIndex, batch[1].BatchIndex = 1, 2
			batch[0].Return, batch[1].Call = batch[1].Return, batch[0].Call
			require.Equal(t, testCase.isValid, len(CheckHistory(recorded, Options{}).Violations) == 0)
		})
	}
}

func TestManyUnknownWritesOfOneRowGetAVerdict(t *testing.T) {
	var unknownWrites operations
	for index := range 90 {
		action := []history.Action{history.ActionPut, history.ActionAppend, history.ActionCompareAndSet}[index%3]
		mutation := history.Mutation{Action: action, Value: fmt.Sprintf("v%d;", index), Expected: "other"}
		unknownWrites = append(unknownWrites, setOutcome(newMutation("a", mutation, history.Result{}), history.OutcomeUnknown))
	}
	tested := append(unknownWrites, newGet("a", history.Row{Left: "v0;", Right: "v0;", List: "v4;v1;"}))
	require.Empty(t, CheckHistory(buildHistory(tested), Options{}).Violations)
	require.Equal(t, []string{PromiseDurability}, listPromises(CheckHistory(buildHistory(append(tested, newGet("a", history.Row{}))), Options{})))
}

func TestManyDelayedReadsOfOneRowGetAVerdict(t *testing.T) {
	const delayedCount = 64
	tested := append(operations{newPut("a", "v")}, slices.Repeat(operations{newGet("a", history.Row{Left: "v", Right: "v"})}, delayedCount)...)
	recorded := buildHistory(append(tested, newGet("a", history.Row{})))
	last := len(recorded.Operations) - 1
	for index := last - delayedCount; index < last; index++ {
		recorded.Operations[index].Return = recorded.Operations[last].Return
	}
	require.Equal(t, []string{PromiseDurability}, listPromises(CheckHistory(recorded, Options{})))
}

func TestLongBatchOfOneRowGetsAVerdict(t *testing.T) {
	const entryCount = 64
	recorded := buildHistory(append(slices.Repeat(operations{newPut("a", "v")}, entryCount), newGet("a", history.Row{})))
	batch := recorded.Operations[3 : 3+entryCount]
	for index := range batch {
		batch[index].BatchIndex, batch[index].Call, batch[index].Return = index+1, batch[0].Call, batch[entryCount-1].Return
	}
	require.Equal(t, []string{PromiseDurability}, listPromises(CheckHistory(recorded, Options{})))
}

func TestWaitIsExemptOnlyDuringAnUnmaskedFault(t *testing.T) {
	for _, kind := range []history.Kind{history.KindScan, history.KindDeleteRange} {
		recorded := buildHistory(nil)
		recorded.Operations = append(recorded.Operations, history.Operation{Kind: kind, Call: time.Minute, Return: 95 * time.Second, Outcome: history.OutcomeUnavailable})
		for period, expected := range map[history.FaultPeriod][]string{
			{Start: time.Minute, End: 70 * time.Second}:                 nil,
			{Start: time.Minute, End: 64 * time.Second}:                 {PromiseAvailability},
			{Start: time.Minute, End: 70 * time.Second, IsMasked: true}: {PromiseAvailability},
		} {
			options := Options{MaxUnavailable: 30 * time.Second, Faults: []history.FaultPeriod{period}, ExemptsUnmaskedFaults: true}
			require.ElementsMatch(t, expected, listPromises(CheckHistory(recorded, options)), "%s, %+v", kind, period)
		}
	}
}

func TestOnlySnapshotsMayWaitForSpace(t *testing.T) {
	period := history.FaultPeriod{End: time.Minute, IsMasked: true, LacksSpace: true}
	for clientName, expected := range map[string]time.Duration{"w0": time.Minute, "ingester0": time.Minute, "snapshot": 0} {
		operation := &history.Operation{Kind: history.KindMutate, Client: clientName, Return: time.Minute}
		require.Equal(t, expected, measureLongestWait(operation, Options{Faults: []history.FaultPeriod{period}, ExemptsUnmaskedFaults: true}), clientName)
	}
}

func TestOnlyRegionActionsMayWaitWhileFlushesAreBlocked(t *testing.T) {
	for _, testCase := range []struct {
		kind          history.Kind
		clientName    string
		blocksFlushes bool
		expectedWait  time.Duration
	}{
		{history.KindRegionAction, "alter", true, 40 * time.Second},
		{history.KindRegionAction, "alter", false, 70 * time.Second},
		{history.KindRegionAction, "undrain", true, 70 * time.Second},
		{history.KindMutate, "ingester0", true, 70 * time.Second},
		{history.KindGet, "w0", true, 70 * time.Second},
	} {
		period := history.FaultPeriod{End: 30 * time.Second, IsMasked: true, LacksSpace: true, BlocksFlushes: testCase.blocksFlushes}
		operation := &history.Operation{Kind: testCase.kind, Client: testCase.clientName, Return: 70 * time.Second}
		require.Equal(t, testCase.expectedWait, measureLongestWait(operation, Options{Faults: []history.FaultPeriod{period}}), "%+v", testCase)
	}
}

func TestRefusalNeedsARecentFault(t *testing.T) {
	for _, testCase := range []struct {
		refusal     history.Refusal
		period      history.FaultPeriod
		isViolation bool
	}{
		{history.RefusalNoSpace, history.FaultPeriod{End: 40 * time.Second, FillsDisks: true}, false},
		{history.RefusalNoSpace, history.FaultPeriod{End: 20 * time.Second, FillsDisks: true}, true},
		{history.RefusalNoSpace, history.FaultPeriod{End: time.Hour}, true},
		{history.RefusalOverloaded, history.FaultPeriod{End: time.Hour}, false},
		{history.RefusalOverloaded, history.FaultPeriod{Start: 2 * time.Minute, End: time.Hour}, true},
	} {
		recorded := buildHistory(nil)
		recorded.Operations = append(recorded.Operations,
			history.Operation{Kind: history.KindOther, Call: time.Minute, Return: time.Minute, Outcome: history.OutcomeUnavailable, Refusal: testCase.refusal})
		result := CheckHistory(recorded, Options{MaxUnavailable: 30 * time.Second, Faults: []history.FaultPeriod{testCase.period}})
		require.Equal(t, testCase.isViolation, len(result.Violations) > 0, "%+v", testCase)
	}
}

func TestRunWithoutSuccessIsViolation(t *testing.T) {
	recorded := buildHistory(operations{newPut("a", "new"), newGet("a", newPair("new"))})
	require.Empty(t, CheckHistory(recorded, Options{RequiresSuccess: true}).Violations)
	for range minAttemptCount {
		recorded.Operations = append(recorded.Operations, history.Operation{Kind: history.KindScan, Outcome: history.OutcomeUnavailable})
	}
	expected := []Violation{{PromiseAvailability, "none of the workers' 20 calls of kind scan succeeded"}}
	require.Equal(t, expected, CheckHistory(recorded, Options{RequiresSuccess: true}).Violations)
}
