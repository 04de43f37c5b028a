package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// step is the part of an operation that concerns one row: a mutation, or else a
// read that returned row.
type step struct {
	operation *history.Operation
	mutation  history.Mutation
	row       history.Row
	// sequence is set for an entry of a batch.
	sequence *sequence
	// expectedList is the result of an append with an unknown outcome, if a reply implies it.
	expectedList string
	// isOpen is set for a write with openReturn.
	isOpen bool
	// deadline is the time after which an open write no longer applies. A step
	// with a deadline and no mutation marks that time in the order.
	deadline int64
}

func (s *step) isRead() bool     { return s.mutation.Action == "" && s.deadline == 0 }
func (s *step) isDeadline() bool { return s.mutation.Action == "" && s.deadline != 0 }

// rowSteps holds each row's steps by key.
type rowSteps map[string][]porcupine.Operation

// divideByRow turns a history into one history per row. Linearizability is
// local, so each can be checked alone.
func divideByRow(recorded *history.History) rowSteps {
	rows := rowSteps{}
	for index := range recorded.Operations {
		operation := &recorded.Operations[index]
		isOK := operation.Outcome == history.OutcomeOK
		switch {
		case operation.Kind == history.KindScan:
			rows.addScan(recorded.Keys, operation)
		case operation.Kind == history.KindRegionAction, !isOK && operation.Outcome != history.OutcomeUnknown:
		case operation.Kind == history.KindMutate:
			rows.addWrite(operation.Key, operation, operation.Mutation)
		case operation.Kind == history.KindDeleteRange:
			for _, key := range selectKeys(recorded.Keys, operation.Range) {
				rows.addWrite(key, operation, history.Mutation{Action: history.ActionDeleteRow})
			}
		case isOK:
			rows.addStep(operation.Key, &step{operation: operation, row: operation.Row}, operation.Return)
		}
	}
	for key, steps := range rows {
		linkSequences(steps)
		rows[key] = removeImpliedReads(reduceOpenWrites(steps))
	}
	return rows
}

// removeImpliedReads drops each read that began before, and ended no earlier than, another
// read of the same value. It can always be ordered next to that one, and the search would
// otherwise try every subset of the reads whose replies a fault has delayed.
func removeImpliedReads(steps []porcupine.Operation) []porcupine.Operation {
	innerReads, isImplied := map[history.Row]porcupine.Operation{}, map[any]bool{}
	for _, read := range slices.SortedStableFunc(slices.Values(steps), func(a, b porcupine.Operation) int { return cmp.Compare(b.Call, a.Call) }) {
		if current := read.Input.(*step); current.isRead() {
			inner, isFound := innerReads[current.row]
			if !isFound || read.Return < inner.Return {
				innerReads[current.row] = read
			} else {
				isImplied[current] = read.Call < inner.Call
			}
		}
	}
	return slices.DeleteFunc(steps, func(read porcupine.Operation) bool { return isImplied[read.Input] })
}

func (r rowSteps) addStep(key string, added *step, end time.Duration) {
	r[key] = append(r[key], porcupine.Operation{Input: added, Call: int64(added.operation.Call), Return: int64(end)})
}

// addWrite leaves a write with an unknown outcome open for ever.
func (r rowSteps) addWrite(key string, operation *history.Operation, mutation history.Mutation) {
	end := operation.Return
	if operation.Outcome == history.OutcomeUnknown {
		end = openReturn
	}
	r.addStep(key, &step{operation: operation, mutation: mutation}, end)
}

// addScan adds a read of each delivered row, and a read of an absent row for each
// key that the scan passed without delivering it. So a skipped row and a scan
// that ends early are both steps that no order explains.
func (r rowSteps) addScan(allKeys []string, scan *history.Operation) {
	if findScanOrderViolation(scan) != "" {
		return
	}
	keys := selectKeys(allKeys, scan.Range)
	if scan.Range.Reverse {
		keys = slices.Clone(keys)
		slices.Reverse(keys)
	}
	for _, delivered := range scan.Rows {
		if index := slices.Index(keys, delivered.Key); index >= 0 {
			for _, key := range keys[:index] {
				r.addStep(key, &step{operation: scan}, delivered.Time)
			}
			keys = keys[index+1:]
		}
		r.addStep(delivered.Key, &step{operation: scan, row: delivered.Row}, delivered.Time)
	}
	if scan.Outcome == history.OutcomeOK && (scan.Range.Limit == 0 || len(scan.Rows) < scan.Range.Limit) {
		for _, key := range keys {
			r.addStep(key, &step{operation: scan}, scan.Return)
		}
	}
}

func selectKeys(keys []string, bounds history.Range) []string {
	start, _ := slices.BinarySearch(keys, bounds.Start)
	keys = keys[start:]
	if bounds.End == "" {
		return keys
	}
	end, _ := slices.BinarySearch(keys, bounds.End)
	return keys[:end]
}
