// Package checker decides whether a history keeps the promises in
// docs/guarantees.md.
//
// Invariants:
//   - A write with an unknown outcome may apply at any time after its call, or
//     never. A write with any other error never applies.
//   - A check that does not finish is a violation.
package checker

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// The values of Violation.Promise.
const (
	PromiseDurability   = "P1"
	PromiseAtomicity    = "P2"
	PromiseScan         = "P3"
	PromiseOwnership    = "P4"
	PromiseNoReturn     = "P5"
	PromiseAvailability = "availability"
	// PromiseQuery is broken by a wrong result of SQL, an aggregate or a scan by key time.
	PromiseQuery = "query"
	// PromiseReplication is broken by a status that reports copies which the disks lack.
	PromiseReplication = "replication"
	// PromiseNoError is broken by an unexpected error or process exit.
	PromiseNoError = "error"
	// PromiseUndecided marks a row whose check timed out.
	PromiseUndecided = "undecided"
)

// Options configure CheckHistory.
type Options struct {
	// RowTimeout bounds the check of one row. The default is one minute.
	RowTimeout time.Duration
	// MaxUnavailable is the wait for a row that is a violation. Zero allows any.
	MaxUnavailable time.Duration
	// Faults are all faults of the run, if MaxUnavailable is set. A refusal for lack of
	// resources then needs one that ended less than MaxUnavailable before.
	Faults []history.FaultPeriod
	// BackwardSteps explain history.RefusalFutureClock until cluster time has caught up.
	BackwardSteps []history.BackwardStep
	// ExemptsUnmaskedFaults does not count the wait during a fault that is not masked.
	ExemptsUnmaskedFaults bool
	// RequiresSuccess makes it a violation that no call of a kind succeeded.
	RequiresSuccess bool
}

// Violation is one broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Message string `json:"message"`
}

// Result is the verdict on a history.
type Result struct {
	Violations []Violation
	// LongestUnavailable is the longest that a call, or a scan for its next row, waited.
	LongestUnavailable time.Duration
}

// CheckHistory checks every promise. Its timeout needs real time, so call it outside
// testing/synctest.
func CheckHistory(recorded *history.History, options Options) Result {
	var result Result
	report := func(promise string, operation *history.Operation, problem string) {
		result.Violations = append(result.Violations, Violation{promise, problem + ": " + describeOperation(operation)})
	}
	var longest *history.Operation
	for index := range recorded.Operations {
		operation := &recorded.Operations[index]
		if operation.Outcome == history.OutcomeError {
			report(PromiseNoError, operation, "unexpected error")
		}
		if operation.Outcome == history.OutcomeWrongAnswer {
			report(PromiseQuery, operation, "the writes contradict the result")
		}
		if problem := findPartialRow(operation); problem != "" {
			report(PromiseAtomicity, operation, problem)
		}
		if problem := findScanOrderViolation(operation); problem != "" {
			report(PromiseScan, operation, problem)
		}
		if wait := measureLongestWait(operation, options); wait > result.LongestUnavailable {
			result.LongestUnavailable, longest = wait, operation
		}
		if !isRefusalExplained(operation, options) {
			report(PromiseAvailability, operation, "no fault explains the refusal")
		}
	}
	if options.RequiresSuccess {
		result.Violations = append(result.Violations, listKindsWithoutSuccess(recorded)...)
	}
	if options.MaxUnavailable > 0 && result.LongestUnavailable >= options.MaxUnavailable {
		report(PromiseAvailability, longest, fmt.Sprintf("waited %v, expected under %v", result.LongestUnavailable, options.MaxUnavailable))
	}
	result.Violations = append(result.Violations, checkRows(recorded, cmp.Or(options.RowTimeout, time.Minute))...)
	return result
}

// findPartialRow describes a returned row that holds half of an update.
func findPartialRow(operation *history.Operation) string {
	for _, read := range append([]history.ScannedRow{{Key: operation.Key, Row: operation.Row}}, operation.Rows...) {
		if read.Row.Left != read.Row.Right {
			return fmt.Sprintf("row %s has left=%q and right=%q, expected equal values", read.Key, read.Row.Left, read.Row.Right)
		}
	}
	return ""
}

// findScanOrderViolation describes a scan's first row that is out of order, repeated,
// out of range or beyond the limit.
func findScanOrderViolation(scan *history.Operation) string {
	if scan.Range.Limit > 0 && len(scan.Rows) > scan.Range.Limit {
		return fmt.Sprintf("got %d rows, expected at most %d", len(scan.Rows), scan.Range.Limit)
	}
	for index, current := range scan.Rows {
		if !scan.Range.Contains(current.Key) {
			return fmt.Sprintf("row %s is outside the range", current.Key)
		}
		if index == 0 {
			continue
		}
		if previous := scan.Rows[index-1].Key; current.Key == previous || (current.Key < previous) != scan.Range.Reverse {
			return fmt.Sprintf("row %s follows row %s", current.Key, previous)
		}
	}
	return ""
}

func describeOperation(operation *history.Operation) string {
	var subject string
	switch operation.Kind {
	case history.KindGet, history.KindProbe:
		subject = fmt.Sprintf("%s -> %+v", operation.Key, operation.Row)
	case history.KindMutate:
		subject = fmt.Sprintf("%s %+v -> %+v", operation.Key, operation.Mutation, operation.Result)
	case history.KindRegionAction, history.KindQuery:
		subject = operation.Key
	default:
		subject = fmt.Sprintf("%+v", operation.Range)
	}
	return fmt.Sprintf("[%v, %v] %s: %s %s: %s", operation.Call, operation.Return, operation.Client, operation.Kind, subject,
		cmp.Or(operation.Error, string(operation.Outcome)))
}
