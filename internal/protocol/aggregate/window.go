package aggregate

import "github.com/kobalt-grid/regiondb/internal/protocol/schema"

const (
	// minWindowRunLength is the length of a run for which the shared window is replaced.
	minWindowRunLength = 16
	// maxWindowBytes bounds a window.
	maxWindowBytes = 1 << 20
)

// keyRun is rows of a batch whose variable is an arithmetic progression.
type keyRun struct {
	first, step int64
	count       int
}

// window has, for each element of an arithmetic progression of the variable, what depends on
// that alone. Series such as those of meters repeat the same times, so a page computes the
// calendar once, and each run copies its part.
type window struct {
	keyRun
	// masks has an element for each of Reducer.variableConditions.
	masks [][]uint8
	// bucketIDs changes where a group key of the variable does. It indexes Reducer.buckets.
	bucketIDs []int32
	lastKeys  []schema.Value
}

// bucket remembers the group of consecutive elements of a window, for one generation of the constant group keys.
type bucket struct{ group, generation int32 }

// findWindow returns a window that has the run from its element at offset on.
func (r *Reducer) findWindow(run keyRun) (_ *window, offset int) {
	w := &r.sharedWindow
	if distance := run.first - w.first; w.step > 0 && distance >= 0 && (run.step == w.step || run.count == 1) && distance%w.step == 0 {
		// A window grows across a gap no longer than itself, so at most doubles its cost.
		if index := distance / w.step; index <= int64(2*w.count) && (int(index)+run.count)*(len(w.masks)+4) <= maxWindowBytes {
			r.extendWindow(w, int(index)+run.count)
			return w, int(index)
		}
	}
	if run.count < minWindowRunLength || run.step == 0 {
		w = &r.shortWindow
	}
	w.keyRun, w.bucketIDs = keyRun{first: run.first, step: run.step}, w.bucketIDs[:0]
	if w.masks == nil {
		w.masks, w.lastKeys = make([][]uint8, len(r.variableConditions)), make([]schema.Value, len(r.variableKeys))
	}
	for index := range w.masks {
		w.masks[index] = w.masks[index][:0]
	}
	r.extendWindow(w, run.count)
	return w, 0
}

func (r *Reducer) extendWindow(w *window, count int) {
	for variableType := r.columns[r.variable].Type; w.count < count; w.count++ {
		r.work += r.termCount * windowWork
		value := newKeyValue(variableType, w.first+int64(w.count)*w.step)
		r.values[r.variable] = value
		for index, c := range r.variableConditions {
			w.masks[index] = append(w.masks[index], uint8(convertFlag(c.evaluate(r.values))))
		}
		if len(r.variableKeys) == 0 {
			continue
		}
		isNew := w.count == 0
		for index, key := range r.variableKeys {
			if result := key.evaluate(value); result.GetInt64() != w.lastKeys[index].GetInt64() {
				w.lastKeys[index], isNew = result, true
			}
		}
		if isNew {
			r.buckets = append(r.buckets, bucket{})
			w.bucketIDs = append(w.bucketIDs, int32(len(r.buckets)-1))
		} else {
			w.bucketIDs = append(w.bucketIDs, w.bucketIDs[w.count-1])
		}
	}
}

// fillFromWindows sets the masks of variableConditions, and bucketIDs, for the batch.
func (r *Reducer) fillFromWindows() {
	if len(r.variableConditions)+len(r.variableKeys) == 0 {
		return
	}
	r.bucketIDs = r.bucketIDs[:0]
	for _, c := range r.variableConditions {
		c.mask = c.mask[:0]
	}
	for _, run := range r.runs {
		w, offset := r.findWindow(run)
		for index, c := range r.variableConditions {
			c.mask = append(c.mask, w.masks[index][offset:offset+run.count]...)
		}
		if len(r.variableKeys) > 0 {
			r.bucketIDs = append(r.bucketIDs, w.bucketIDs[offset:offset+run.count]...)
		}
	}
}

// addVariableConditions registers the largest parts of c that depend only on the variable.
func (r *Reducer) addVariableConditions(c *condition) {
	if c.scope == scopeVariable {
		r.variableConditions = append(r.variableConditions, c)
		return
	}
	for _, child := range c.children {
		r.addVariableConditions(child)
	}
}
