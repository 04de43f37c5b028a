package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// flushingActions are the region actions that need a flush.
var flushingActions = []string{"flush", "compact", "move", "split", "merge", "alter", "drain"}

// measureLongestWait returns zero for a probe, which addresses one server that may be down.
func measureLongestWait(operation *history.Operation, options Options) (longest time.Duration) {
	if operation.Kind == history.KindProbe {
		return 0
	}
	start, needsNewFile := operation.Call, slices.Contains([]string{"snapshot", "restore", "backup"}, operation.Client)
	needsFlush := operation.Kind == history.KindRegionAction && slices.Contains(flushingActions, operation.Client)
	endWait := func(end time.Duration) {
		wait := end - start
		for _, period := range options.Faults {
			if options.ExemptsUnmaskedFaults && !period.IsMasked || needsNewFile && period.LacksSpace || needsFlush && period.BlocksFlushes {
				wait -= max(0, min(end, period.End)-max(start, period.Start))
			}
		}
		longest, start = max(longest, wait), end
	}
	for _, scanned := range operation.Rows {
		endWait(scanned.Time)
	}
	endWait(operation.Return)
	return longest
}

func isRefusalExplained(operation *history.Operation, options Options) bool {
	if operation.Refusal == history.RefusalFutureClock {
		// Cluster time may follow a step only once a majority of the coordinators is available.
		return slices.ContainsFunc(options.BackwardSteps, func(step history.BackwardStep) bool {
			return step.Size > pb.MaxClockLead && step.Time <= operation.Return && operation.Call < step.Time+step.Size-pb.MaxClockLead+options.MaxUnavailable
		})
	}
	return operation.Refusal == "" || options.MaxUnavailable == 0 || slices.ContainsFunc(options.Faults, func(period history.FaultPeriod) bool {
		return (period.FillsDisks || operation.Refusal != history.RefusalNoSpace) &&
			period.Start <= operation.Return && operation.Call-options.MaxUnavailable < period.End
	})
}

// minAttemptCount is the number of failed calls of one kind that chance does not explain.
const minAttemptCount = 20

// listKindsWithoutSuccess ignores the auditor, whose calls precede and follow the faults.
func listKindsWithoutSuccess(recorded *history.History) (violations []Violation) {
	attemptCounts, successCounts := map[history.Kind]int{}, map[history.Kind]int{}
	for _, operation := range recorded.Operations {
		if operation.Client != history.Auditor {
			attemptCounts[operation.Kind]++
			if operation.Outcome == history.OutcomeOK {
				successCounts[operation.Kind]++
			}
		}
	}
	for _, kind := range []history.Kind{history.KindGet, history.KindMutate, history.KindScan, history.KindDeleteRange, history.KindRegionAction, history.KindQuery} {
		isRequired := kind == history.KindGet || kind == history.KindMutate || attemptCounts[kind] >= minAttemptCount
		if isRequired && successCounts[kind] == 0 {
			violations = append(violations, Violation{PromiseAvailability, fmt.Sprintf("none of the workers' %d calls of kind %s succeeded", attemptCounts[kind], kind)})
		}
	}
	return violations
}
