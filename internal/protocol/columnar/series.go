package columnar

import (
	"bytes"
	"sort"
)

// A series is consecutive keys with one prefix and suffix format. Gaps and irregular
// suffixes divide it into several runs.

// GetRunAt returns the run that has the key at index. It is valid until the next use of k.
func (k *Keys) GetRunAt(index int) *Run {
	k.enterRun(index)
	return &k.run
}

// GetSeries returns indexes [start, end) around index whose keys are known to be one series.
func (k *Keys) GetSeries(index int) (start, end int) {
	if k.middles.isEmpty() && k.tails.isEmpty() && k.formats.isConstant() {
		return 0, k.count
	}
	k.enterRun(index)
	return k.run.Start, k.run.End
}

// SkipSuffixes returns the index of the first key after start whose suffix is over distance above
// that of start, or the end of GetSeries(start).
func (k *Keys) SkipSuffixes(start int, distance uint64) int {
	run := k.GetRunAt(start)
	if count := distance / max(run.Step, 1); count < uint64(run.End-start-1) {
		return start + int(count) + 1
	}
	if _, end := k.GetSeries(start); end == run.End {
		return end
	}
	first, runIndex := run.GetSuffix(start), k.runIndex
	runIndex += sort.Search(k.runCount-runIndex-1, func(count int) bool {
		return k.getFirstSuffix(runIndex+count+1)-first > distance
	})
	if runIndex == k.runIndex {
		return run.End
	}
	last := k.GetRun(runIndex)
	return last.Start + 1 + int(min((distance-(last.First-first))/max(last.Step, 1), uint64(last.End-last.Start-1)))
}

// SearchForward returns an index from start on, before which every key is below key. It is start only if the
// key there is key, which must not be below it. It is faster than Search if key is in the series of start.
func (k *Keys) SearchForward(start int, key []byte) int {
	run := k.GetRunAt(start)
	if text, hasPrefix := bytes.CutPrefix(key, k.prefix); hasPrefix {
		if number, isValid := run.Format.parseSuffix(text); isValid && run.Format != NoSuffix && number > run.GetSuffix(start) {
			// A series may continue after GetSeries. It probably does not if key directly follows that.
			end := k.SkipSuffixes(start, number-run.GetSuffix(start)-1)
			if end != run.End || number-run.GetSuffix(end-1) <= run.Step {
				return end
			}
		}
	}
	index, _ := k.Search(key)
	return index
}
