package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// sequence stands for the entries that one batch has for one row, up to the last
// acknowledged one. They must apply in order. Other callers' steps may come between.
type sequence struct {
	stepCount           int
	acknowledgedIndexes []int
}

// sequenceProgress is the state of a sequence of which some steps are ordered.
type sequenceProgress struct{ orderedCount, highestBatchIndex int }

// openSequences is immutable.
type openSequences map[*sequence]sequenceProgress

// linkSequences finds the sequences among the steps of one row. An entry with an
// unknown outcome can no longer apply once a later one is acknowledged.
func linkSequences(steps []porcupine.Operation) {
	type batchID struct {
		client string
		call   time.Duration
	}
	lastAcknowledged := map[batchID]porcupine.Operation{}
	for index, current := range slices.Backward(steps) {
		entry := current.Input.(*step)
		if entry.operation.BatchIndex == 0 {
			continue
		}
		id := batchID{entry.operation.Client, entry.operation.Call}
		if last, found := lastAcknowledged[id]; found {
			entry.sequence, steps[index].Return = last.Input.(*step).sequence, last.Return
			entry.sequence.stepCount++
		} else if entry.operation.Outcome == history.OutcomeOK {
			entry.sequence, lastAcknowledged[id] = &sequence{stepCount: 1}, current
		}
		if entry.operation.Outcome == history.OutcomeOK {
			entry.sequence.acknowledgedIndexes = append(entry.sequence.acknowledgedIndexes, entry.operation.BatchIndex)
		}
	}
}

// skipsAcknowledgedEntry reports whether next would precede an earlier acknowledged entry
// of its batch. The search would otherwise try every subset of the batch's entries.
func (o openSequences) skipsAcknowledgedEntry(next *step) bool {
	return next.sequence != nil && slices.ContainsFunc(next.sequence.acknowledgedIndexes, func(index int) bool {
		return o[next.sequence].highestBatchIndex < index && index < next.operation.BatchIndex
	})
}

// orderStep returns the state after next, and whether a later entry of its batch
// has preceded it.
func (o openSequences) orderStep(next *step) (changed openSequences, isSuperseded bool) {
	if next.sequence == nil || next.sequence.stepCount == 1 {
		return o, false
	}
	progress := o[next.sequence]
	changed = openSequences{}
	maps.Copy(changed, o)
	changed[next.sequence] = sequenceProgress{progress.orderedCount + 1, max(progress.highestBatchIndex, next.operation.BatchIndex)}
	if progress.orderedCount+1 == next.sequence.stepCount {
		delete(changed, next.sequence)
	}
	return changed, next.operation.BatchIndex < progress.highestBatchIndex
}
