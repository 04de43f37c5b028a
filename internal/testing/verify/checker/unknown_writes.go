package checker

import (
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// openReturn is the return time of a write that may apply at any time, or never.
const openReturn = math.MaxInt64

// endOfHistory follows every step but the open writes. Those ordered after it
// never applied.
var endOfHistory = &step{operation: &history.Operation{}}

// reduceOpenWrites returns the steps of one row with fewer open writes, each of
// which at least doubles the search. The verdict stays the same, because values
// are unique:
//   - A write whose value a reply contains has applied before that reply.
//   - A put or an append whose value no reply contains explains no reply.
func reduceOpenWrites(steps []porcupine.Operation) []porcupine.Operation {
	for index, write := range steps {
		if write.Return == openReturn {
			steps[index].Return = max(write.Call, findFirstObservation(steps, write.Input.(*step).mutation.Value))
			write.Input.(*step).isOpen = steps[index].Return == openReturn
		}
	}
	steps = slices.DeleteFunc(steps, func(candidate porcupine.Operation) bool {
		write := candidate.Input.(*step)
		return write.isOpen && (write.mutation.Action == history.ActionPut || write.mutation.Action == history.ActionAppend)
	})
	return append(steps, porcupine.Operation{Input: endOfHistory, Call: openReturn - 1, Return: openReturn - 1})
}

// findFirstObservation returns the time of the first reply that contains value,
// or openReturn.
func findFirstObservation(steps []porcupine.Operation, value string) int64 {
	firstReturn := int64(openReturn)
	for _, candidate := range steps {
		reply := candidate.Input.(*step)
		isObserved := slices.Contains([]string{reply.row.Left, reply.row.Right, reply.row.Register}, value) ||
			strings.Contains(reply.row.List, value) || strings.Contains(reply.operation.Result.List, value)
		if isObserved && value != "" {
			firstReturn = min(firstReturn, candidate.Return)
		}
	}
	return firstReturn
}
