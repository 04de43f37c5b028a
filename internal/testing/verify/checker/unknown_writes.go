package checker

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// openReturn is the return time of a write that may apply at any time, or never.
const openReturn = math.MaxInt64

// unlimitedDelay exceeds the duration of any history.
const unlimitedDelay time.Duration = math.MaxInt64 / 2

// promptDelay is the time within which nearly every open write applies, if it does.
const promptDelay = time.Second

// delayLimit bounds the time from the error of an open write until it applies.
type delayLimit struct {
	delay time.Duration
	// The writes with a call in [stallStart, stallEnd) have no limit.
	stallStart, stallEnd time.Duration
}

// listDelayLimits returns the limits of successive searches. A search is exponential in the number of writes
// that may apply at one instant. Nearly all apply promptly or never, except for those that a fault stalls as it begins.
func listDelayLimits(steps []porcupine.Operation) []delayLimit {
	var callTimes []time.Duration
	for _, current := range steps {
		if write := current.Input.(*step); write.isOpen {
			callTimes = append(callTimes, write.operation.Call)
		}
	}
	slices.Sort(callTimes)
	limits := []delayLimit{{delay: time.Millisecond}, {delay: promptDelay / 4}, {delay: promptDelay}}
	for _, callTime := range callTimes {
		if callTime >= limits[len(limits)-1].stallEnd {
			limits = append(limits, delayLimit{promptDelay / 4, callTime, callTime + promptDelay})
		}
	}
	return append(limits, delayLimit{delay: 4 * promptDelay}, delayLimit{delay: 16 * promptDelay}, delayLimit{delay: unlimitedDelay})
}

// addDeadlines returns steps in which each open write applies within its
// limit, or never. Ordering it after the step of its deadline stands for never.
func addDeadlines(steps []porcupine.Operation, limit delayLimit) []porcupine.Operation {
	limited := slices.Clone(steps)
	for index, original := range steps {
		if write := *original.Input.(*step); write.isOpen {
			delay := limit.delay
			if limit.stallStart <= write.operation.Call && write.operation.Call < limit.stallEnd {
				delay = unlimitedDelay
			}
			write.deadline = int64(write.operation.Return + delay)
			limited[index].Input, limited[index].Return = &write, write.deadline
			marker := &step{operation: write.operation, deadline: write.deadline}
			limited = append(limited, porcupine.Operation{Input: marker, Call: write.deadline, Return: write.deadline})
		}
	}
	return limited
}

// reduceOpenWrites returns the steps of one row with fewer open writes, each of
// which at least doubles the search. The verdict stays the same, because values
// are unique:
//   - A write whose value a reply contains has applied before that reply.
//   - An append whose value a list contains has produced that list up to the value.
//   - A put or an append whose value no reply contains explains no reply.
func reduceOpenWrites(steps []porcupine.Operation) []porcupine.Operation {
	for index, write := range steps {
		if write.Return == openReturn {
			current := write.Input.(*step)
			firstReturn, list := findFirstObservation(steps, current.mutation.Value)
			steps[index].Return = max(write.Call, firstReturn)
			current.isOpen, current.expectedList = firstReturn == openReturn, list
		}
	}
	return slices.DeleteFunc(steps, func(candidate porcupine.Operation) bool {
		write := candidate.Input.(*step)
		return write.isOpen && (write.mutation.Action == history.ActionPut || write.mutation.Action == history.ActionAppend)
	})
}

// findFirstObservation returns the time of the first reply that contains value, or
// openReturn, and the part of a replied list that ends with value, if any.
func findFirstObservation(steps []porcupine.Operation, value string) (firstReturn int64, list string) {
	firstReturn = openReturn
	if value == "" {
		return firstReturn, ""
	}
	for _, candidate := range steps {
		reply := candidate.Input.(*step)
		prefix, _, isListed := strings.Cut(cmp.Or(reply.row.List, reply.operation.Result.List), value)
		if isListed {
			list = prefix + value
		}
		if isListed || slices.Contains([]string{reply.row.Left, reply.row.Right, reply.row.Register}, value) {
			firstReturn = min(firstReturn, candidate.Return)
		}
	}
	return firstReturn, list
}
