package aggregate

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxWindowAddend keeps the windowSums within 64 bits, since a page has far fewer than 2^22 batches.
const maxWindowAddend = 1 << 40

// windowSums is a sum or a count for each element of the window. The meters of a load curve repeat
// the same times, so a batch is added to it as a vector, and no row needs its group.
type windowSums struct {
	// The groups are those of one windowNumber and generation, and the numbers have scale fraction digits.
	windowNumber, scale int
	generation          int32
	// groups and sums have the first elements of the window. The sum of each such group has a value with that scale or more.
	groups []int32
	sums   []int64
}

// maxWindowBucketLength is the number of rows from which the sum of a span is faster than windowSums.
const maxWindowBucketLength = 32

// suitsWindowSums reports whether the batch has short buckets, whose groups an earlier series has had.
func (r *Reducer) suitsWindowSums() bool {
	if len(r.variableKeys) == 0 || len(r.cellKeys) > 0 || !r.isInWindow {
		return false
	}
	first, last := r.batch.bucketIDs[0], r.batch.bucketIDs[r.batchRowCount-1]
	return r.buckets[last].generation == r.generation && maxWindowBucketLength*int(last-first) >= r.batchRowCount
}

// addToWindow adds a whole batch without exceptions, and reports whether it has.
func (r *Reducer) addToWindow(a *accumulator) bool {
	w, scale := &a.window, 0
	var numbers []int64
	if a.function > FunctionCount {
		if a.function != FunctionSum || a.cell == nil || !a.cell.hasNumbers {
			return false
		}
		numbers, scale = a.cell.numbers, int(a.cell.stored.Scale)
	}
	if w.windowNumber != r.windowNumber || w.generation != r.generation || w.scale != scale {
		a.flushWindow()
		w.windowNumber, w.generation, w.scale = r.windowNumber, r.generation, scale
	}
	for _, run := range r.runs {
		for len(w.groups) < run.windowIndex+run.count {
			known := r.buckets[r.window.bucketIDs[len(w.groups)]]
			if known.generation != r.generation || numbers != nil && !hasScale(a.results[known.group], scale) {
				return false
			}
			w.groups, w.sums = append(w.groups, known.group), append(w.sums, 0)
		}
	}
	if numbers == nil {
		numbers = allOneNumbers
	} else if lowest, highest := columnar.FindExtremes(numbers); max(^lowest, highest) > maxWindowAddend {
		return false
	}
	mask := a.mask
	for _, run := range r.runs {
		sums := w.sums[run.windowIndex:][:run.count]
		if mask == nil {
			for index, number := range numbers[:len(sums)] {
				sums[index] += number
			}
		} else {
			for index, number := range numbers[:len(sums)] {
				sums[index] += number & -int64(mask[index])
			}
			mask = mask[len(sums):]
		}
		numbers = numbers[len(sums):]
	}
	return true
}

var allOneNumbers = appendRepeated(nil, int64(1), columnar.MaxRowCount)

// hasScale reports whether adding zero with scale fraction digits leaves sum as it is.
func hasScale(sum schema.Value, scale int) bool {
	if sum.Type == schema.TypeDouble {
		return sum.GetDouble() != 0 || !math.Signbit(sum.GetDouble())
	}
	return !sum.IsNull() && sum.GetScale() >= scale
}

// flushWindow adds the windowSums to their groups, and empties them.
func (a *accumulator) flushWindow() {
	w := &a.window
	for index, group := range w.groups {
		switch sum := w.sums[index]; {
		case sum == 0:
		case a.function <= FunctionCount:
			a.counts[group] += sum
		case a.cell.Type == schema.TypeDouble:
			a.addValue(group, schema.NewDouble(float64(sum)/float64(schema.GetPowerOfTen(w.scale))))
		default:
			a.addValue(group, schema.NewNumeric(sum, w.scale))
		}
	}
	w.groups, w.sums = w.groups[:0], w.sums[:0]
}
