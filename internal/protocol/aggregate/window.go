package aggregate

import (
	"math"
	"slices"
)

const (
	// minWindowRunLength is the length of a run for which the window is replaced.
	minWindowRunLength = 16
	// maxWindowBytes bounds the window.
	maxWindowBytes = 1 << 20
)

// keyRun is rows of a batch whose variable is an arithmetic progression.
type keyRun struct {
	first, step int64
	count       int
	// windowIndex is where the window has the run, if the Reducer's isInWindow is set.
	windowIndex int
}

// variableResults has, for each of some values of the variable, what depends on that alone.
type variableResults struct {
	// masks has an element for each of Reducer.variableConditions.
	masks [][]uint8
	// bucketIDs changes where a group key of the variable does. It indexes Reducer.buckets.
	bucketIDs []int32
}

func (v *variableResults) clearResults(maskCount int) {
	v.masks, v.bucketIDs = resizeSlice(v.masks, maskCount), v.bucketIDs[:0]
	for index := range v.masks {
		v.masks[index] = v.masks[index][:0]
	}
}

// bucket remembers the group of some values of the variable, for one generation of the constant group keys.
type bucket struct{ group, generation int32 }

// variableState saves computing the calendar for each row, in two ways.
type variableState struct {
	variableOperands   []*operand
	variableConditions []*condition
	variableKeys       []*operand
	buckets            []bucket
	// The values from intervalStart to intervalLast, such as one local hour, all have intervalMasks and intervalKeys.
	intervalStart, intervalLast int64
	intervalMasks               []uint8
	intervalKeys                []int64
	// window has the results of windowRun. Series such as those of meters repeat the same times,
	// so each copies its part.
	windowRun     keyRun
	window, batch variableResults
	// windowNumber counts the replacements of the window.
	windowNumber int
	// isInWindow says that the window has all runs of the batch.
	isInWindow bool
}

// enterInterval makes the interval one that starts at value. The last of buckets is then its bucket.
func (r *Reducer) enterInterval(number int64) {
	r.work += r.termCount * intervalWork
	value, isNew := newKeyValue(r.columns[r.variable].Type, number), len(r.buckets) == 0
	r.values[r.variable], r.intervalStart, r.intervalLast = value, number, math.MaxInt64
	for _, o := range r.variableOperands {
		r.intervalLast = min(r.intervalLast, o.findLastEqual(number))
	}
	for index, c := range r.variableConditions {
		r.intervalMasks[index] = uint8(convertFlag(c.evaluate(r.values)))
	}
	for index, key := range r.variableKeys {
		result := key.evaluate(value).GetInt64()
		r.intervalKeys[index], isNew = result, isNew || result != r.intervalKeys[index]
	}
	if isNew {
		r.buckets = append(r.buckets, bucket{})
	}
}

func appendRepeated[Element any](elements []Element, element Element, count int) []Element {
	elements = slices.Grow(elements, count)[:len(elements)+count]
	for index := len(elements) - count; index < len(elements); index++ {
		elements[index] = element
	}
	return elements
}

// appendResults computes the results of a run, one interval at a time.
func (r *Reducer) appendResults(results *variableResults, run keyRun) {
	for run.count > 0 {
		if run.first < r.intervalStart || run.first > r.intervalLast || len(r.buckets) == 0 {
			r.enterInterval(run.first)
		}
		count := run.count
		if distance := r.intervalLast - run.first; count > 1 && distance < run.step*int64(count-1) {
			count = int(distance/run.step) + 1
		}
		for index, isTrue := range r.intervalMasks {
			results.masks[index] = appendRepeated(results.masks[index], isTrue, count)
		}
		if len(r.variableKeys) > 0 {
			results.bucketIDs = appendRepeated(results.bucketIDs, int32(len(r.buckets)-1), count)
		}
		run.first, run.count = run.first+int64(count)*run.step, run.count-count
	}
}

// findInWindow returns the index from which the window has the run, or -1 if it should not.
func (r *Reducer) findInWindow(run keyRun) int {
	w, index := &r.windowRun, int64(-1)
	if distance := run.first - w.first; w.step > 0 && distance >= 0 && (run.step == w.step || run.count == 1) && distance%w.step == 0 {
		index = distance / w.step
	}
	// The window grows across a gap no longer than itself, which at most doubles its cost.
	if index < 0 || index > int64(2*w.count) || (int(index)+run.count)*(len(r.intervalMasks)+4) > maxWindowBytes {
		if run.count < minWindowRunLength || run.step == 0 {
			return -1
		}
		*w, index, r.windowNumber = keyRun{first: run.first, step: run.step}, 0, r.windowNumber+1
		r.window.clearResults(len(r.intervalMasks))
	}
	if missingCount := int(index) + run.count - w.count; missingCount > 0 {
		r.appendResults(&r.window, keyRun{first: w.first + int64(w.count)*w.step, step: w.step, count: missingCount})
		w.count += missingCount
	}
	return int(index)
}

// computeVariableResults sets the masks of variableConditions, and bucketIDs, for the batch.
func (r *Reducer) computeVariableResults() {
	if len(r.variableConditions)+len(r.variableKeys) == 0 {
		return
	}
	batch, window := &r.batch, &r.window
	batch.clearResults(len(r.intervalMasks))
	r.isInWindow = true
	for position, run := range r.runs {
		windowNumber := r.windowNumber
		start := r.findInWindow(run)
		r.runs[position].windowIndex, r.isInWindow = start, r.isInWindow && start >= 0 && (position == 0 || windowNumber == r.windowNumber)
		if start < 0 {
			r.appendResults(batch, run)
			continue
		}
		for index, mask := range window.masks {
			batch.masks[index] = append(batch.masks[index], mask[start:start+run.count]...)
		}
		if len(r.variableKeys) > 0 {
			batch.bucketIDs = append(batch.bucketIDs, window.bucketIDs[start:start+run.count]...)
		}
	}
	for index, c := range r.variableConditions {
		c.mask = batch.masks[index]
	}
}

// addVariableConditions registers the largest parts of c that depend only on the variable.
func (r *Reducer) addVariableConditions(c *condition) {
	if c.scope == scopeVariable {
		r.variableConditions, r.intervalMasks = append(r.variableConditions, c), append(r.intervalMasks, 0)
		return
	}
	for _, child := range c.children {
		r.addVariableConditions(child)
	}
}
