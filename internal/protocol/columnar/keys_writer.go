package columnar

import (
	"cmp"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// KeyWriter encodes ascending keys as runs. The zero KeyWriter is ready for use.
type KeyWriter struct {
	runs     []Run
	prefixes []span
	content  []byte
	// seriesStart is the index of the first key with the prefix of the last one.
	seriesStart, seriesCount int
	// origin and unit are set by writeKeys.
	origin, unit uint64

	output  valuesWriter
	numbers []int64
	parts   []span
}

// GetCount returns the number of keys.
func (w *KeyWriter) GetCount() int {
	if len(w.runs) == 0 {
		return 0
	}
	return w.runs[len(w.runs)-1].End
}

// GetRunCount returns the number of runs. It must not exceed MaxRunCount at Finish.
func (w *KeyWriter) GetRunCount() int { return len(w.runs) }

// GetSeriesCount returns the number of changes of the prefix, plus one.
func (w *KeyWriter) GetSeriesCount() int { return w.seriesCount }

// HasLongSeries reports whether the series have minLength keys on average, apart from the first and the last.
func (w *KeyWriter) HasLongSeries(minLength int) bool {
	return w.GetCount() >= minLength*(w.seriesCount-2)
}

// Reset discards the keys.
func (w *KeyWriter) Reset() {
	w.runs, w.prefixes, w.content, w.seriesCount = w.runs[:0], w.prefixes[:0], w.content[:0], 0
}

// hasLastPrefix reports whether key has the prefix and the length of the previous key, which has a suffix.
func (w *KeyWriter) hasLastPrefix(key []byte) bool {
	if len(w.runs) == 0 {
		return false
	}
	prefix, suffixBytes := w.prefixes[len(w.runs)-1].getBytes(w.content), w.runs[len(w.runs)-1].Format.GetLength()
	return suffixBytes > 0 && len(key) == len(prefix)+suffixBytes && string(key[:len(prefix)]) == string(prefix)
}

// cutPrefix returns the suffix of key if key has the prefix and the format of the previous key.
func (w *KeyWriter) cutPrefix(key []byte) (number uint64, hasPrefix bool) {
	if !w.hasLastPrefix(key) {
		return 0, false
	}
	format := w.runs[len(w.runs)-1].Format
	return format.parseSuffix(key[len(key)-format.GetLength():])
}

// Add adds a key that is above the previous one.
func (w *KeyWriter) Add(key []byte) {
	count := w.GetCount()
	number, hasPrefix := w.cutPrefix(key)
	if hasPrefix {
		last := &w.runs[len(w.runs)-1]
		// After a long run of its series, another distance is more likely a second gap than a new step.
		if count == last.Start+1 && (last.Start == w.seriesStart || last.Start-w.runs[len(w.runs)-2].Start <= 2) {
			last.Step = number - last.First
		}
		if number == last.GetSuffix(count) {
			last.End++
			return
		}
		w.runs = append(w.runs, Run{Start: count, End: count + 1, First: number, Step: last.Step, Format: last.Format})
		w.prefixes = append(w.prefixes, w.prefixes[len(w.prefixes)-1])
		return
	}
	added := Run{Start: count, End: count + 1}
	added.Format, added.First = findSuffix(key)
	if count == 0 {
		w.content = append(w.content, 0) // A span is never at offset 0.
	} else if last := &w.runs[len(w.runs)-1]; added.Format == NoSuffix {
		// Unused fields repeat the previous run's, so that they widen no vector.
		added.First, added.Step = last.First, last.Step
	} else {
		added.Step = last.Step
	}
	start := len(w.content)
	w.seriesCount++
	w.content, w.seriesStart = append(w.content, key[:len(key)-added.Format.GetLength()]...), count
	w.runs, w.prefixes = append(w.runs, added), append(w.prefixes, span{uint32(start), uint32(len(w.content))})
}

// AddRuns is Add for each of keys, in a time that follows the number of runs.
func (w *KeyWriter) AddRuns(keys *Keys) {
	var key []byte
	for runIndex := range keys.runCount {
		run := keys.GetRun(runIndex)
		key = keys.AppendPrefix(key[:0], runIndex)
		for index, prefixBytes := run.Start, len(key); index < run.End; index++ {
			key = run.Format.AppendSuffix(key[:prefixBytes], run.GetSuffix(index))
			w.Add(key)
			if last := &w.runs[len(w.runs)-1]; last.Format == run.Format && last.Step == run.Step {
				last.End += run.End - index - 1
				break
			}
		}
	}
}

// Finish appends the encoding of at least one key, for Keys.Reset, and discards the keys.
func (w *KeyWriter) Finish(buffer []byte) []byte {
	w.writeKeys()
	w.Reset()
	return w.output.finishSections(buffer)
}

// selectUnit sets origin to the lowest suffix, and unit to the greatest divisor of all distances from it.
func (w *KeyWriter) selectUnit() {
	w.origin, w.unit = 1<<64-1, 0
	for index := range w.runs {
		if w.runs[index].Format != NoSuffix {
			w.origin = min(w.origin, w.runs[index].First)
		}
	}
	for index := range w.runs {
		run := &w.runs[index]
		if run.Format == NoSuffix && run.First < w.origin {
			run.First = w.origin
		}
		if w.unit != 1 {
			w.unit = computeCommonDivisor(run.First-w.origin, computeCommonDivisor(run.Step, w.unit))
		}
	}
	w.unit = cmp.Or(w.unit, 1)
}

func (w *KeyWriter) writeRunField(getField func(run *Run) uint64) {
	w.numbers = resizeSlice(w.numbers, len(w.runs))
	for index := range w.runs {
		w.numbers[index] = int64(getField(&w.runs[index]))
	}
	w.output.writeVector(w.numbers)
}

// locateMiddle returns the part of the prefixes in which they differ, as far as all reach. An
// identifier of fixed length is then a number, whatever follows it.
func (w *KeyWriter) locateMiddle() (start, end uint32) {
	first := w.prefixes[0].getBytes(w.content)
	start, end = uint32(len(first)), uint32(len(first))
	for _, prefix := range w.prefixes {
		start, end = uint32(row.GetCommonPrefixLength(first[:start], prefix.getBytes(w.content))), min(end, prefix.end-prefix.start)
	}
	for ; end > start; end-- {
		for _, prefix := range w.prefixes {
			if w.content[prefix.start+end-1] != first[end-1] {
				return start, end
			}
		}
	}
	return start, end
}

func (w *KeyWriter) writeKeys() {
	w.selectUnit()
	middleStart, middleEnd := w.locateMiddle()
	output := &w.output
	output.writeUvarint(uint64(w.GetCount()))
	output.writeUvarint(uint64(len(w.runs)))
	output.writeBytes(w.prefixes[0].getBytes(w.content)[:middleStart])
	output.writeNumber(w.origin)
	output.writeNumber(w.unit)
	// In a series with gaps, the ticks exceed the indexes only by the number of missing keys.
	var indexWeight uint64
	if len(w.runs) > 4*w.seriesCount {
		indexWeight = 1
	}
	output.writeByte(byte(indexWeight))
	w.writeRunField(func(run *Run) uint64 { return uint64(run.Start) })
	w.writeRunField(func(run *Run) uint64 { return uint64(run.Format) })
	w.writeRunField(func(run *Run) uint64 { return (run.First-w.origin)/w.unit - indexWeight*uint64(run.Start) })
	w.writeRunField(func(run *Run) uint64 { return run.Step / w.unit })
	w.parts = resizeSlice(w.parts, len(w.runs))
	for index, prefix := range w.prefixes {
		w.parts[index] = span{prefix.start + middleStart, prefix.start + middleEnd}
	}
	w.writeParts()
	for index, prefix := range w.prefixes {
		w.parts[index] = span{prefix.start + middleEnd, prefix.end}
	}
	w.writeParts()
}

func (w *KeyWriter) writeParts() {
	for _, part := range w.parts {
		if part.start < part.end {
			w.output.writeKeyParts(w.content, w.parts)
			return
		}
	}
	w.output.writeByte(byte(KindBytes)) // Its numbers are empty values.
}

// appendTicks appends the tick of each key, after writeKeys.
func (w *KeyWriter) appendTicks(ticks []int64) []int64 {
	for index := range w.runs {
		run := &w.runs[index]
		tick, step := int64((run.First-w.origin)/w.unit), int64(run.Step/w.unit)
		for range run.End - run.Start {
			ticks, tick = append(ticks, tick), tick+step
		}
	}
	return ticks
}
