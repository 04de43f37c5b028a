package aggregate

import (
	"bytes"
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

const (
	// A shorter batch takes the row path.
	minBatchRowCount = 4
	// maxBatchValueCount bounds the rows of a batch times the terms.
	maxBatchValueCount = 32 << 10
)

// keyShape says which keys after the current one differ from it only in the variable.
type keyShape struct {
	// The last digitCount digits of the key, times multiplier, are the variable. With a multiplier
	// of 0 they change nothing.
	digitCount int
	multiplier int64
	// groupBytes is the number of leading bytes that decide the group of a Query.
	groupBytes int
}

// batchState describes a batch: consecutive rows of a block whose keys differ only in the variable.
type batchState struct {
	vectors         *columnar.Vectors
	block           *columnar.Block
	blockGeneration uint64
	// blockNumber counts the blocks that the page has entered.
	blockNumber int
	// The rows before boundaryIndex precede the key filter's boundary of that number.
	boundaryIndex, boundaryNumber int
	batchStart, batchRowCount     int
	runs                          []keyRun
	// variables is empty until listVariables fills it.
	variables            []int64
	selected, exceptions []uint8
	spans                []span
	batchKey, nextKey    []byte

	variableState
	cellKeys []*cellInput
	// numberGroups remembers the groups of some numbers of the only cell key, by their low byte.
	numberGroups *[256]numberGroup
	// generation increases when constantKeys, which are the group keys that a batch shares, change.
	generation      int32
	constantKeys    []schema.Value
	constantColumns []int
}

// ReduceRun implements merge.RunReducer.
func (r *Reducer) ReduceRun(buffer []byte, vectors *columnar.Vectors, start, end int) []byte {
	block := vectors.Block
	r.reduceGatheredRows()
	if r.output = buffer; r.vectors != vectors || r.block != block || r.blockGeneration != block.Generation {
		r.vectors, r.block, r.blockGeneration, r.blockNumber = vectors, block, block.Generation, r.blockNumber+1
		r.boundaryIndex = 0
		for _, cell := range r.cells {
			cell.enterBlock(vectors, r.blockNumber)
		}
	}
	for start < end && !r.isFull {
		r.batchKey = block.AppendKey(r.batchKey[:0], start)
		isInside := r.admitRow(r.batchKey)
		if !isInside {
			start = min(r.findBoundaryIndex(start), end)
			continue
		}
		if !r.readKey(r.batchKey) {
			start++
			continue
		}
		stop := min(end, start+max(maxBatchValueCount/r.termCount, 1))
		if maxDistance, isKnown := r.measureSeriesBoundary(); isKnown {
			stop = r.findRuns(start, stop, maxDistance)
			start = r.reduceBatch(start, stop, stop)
			continue
		}
		neededEnd := r.findBoundaryIndex(start)
		if stop = min(stop, neededEnd); r.Skip.PartCount == 0 && neededEnd == block.GetCount() {
			neededEnd = 0
		}
		start = r.reduceBatch(start, r.findRuns(start, stop, math.MaxUint64), neededEnd)
	}
	return r.output
}

// findBoundaryIndex returns an index after start, before which the block's rows precede the key filter's boundary.
func (r *Reducer) findBoundaryIndex(start int) int {
	if start >= r.boundaryIndex || r.boundaryNumber != r.keys.boundaryNumber {
		if r.boundaryIndex, r.boundaryNumber = r.block.GetCount(), r.keys.boundaryNumber; !r.keys.isLocated {
			r.boundaryIndex = start + 1
		} else if len(r.keys.boundary) > 0 {
			r.boundaryIndex = max(r.block.SearchForward(start, r.keys.boundary), start+1)
		}
	}
	return r.boundaryIndex
}

// measureSeriesBoundary saves a skip scan the search for its boundary. It returns how far the
// digits that end batchKey can grow before that.
func (r *Reducer) measureSeriesBoundary() (maxDistance uint64, isKnown bool) {
	digitCount := r.shape.digitCount
	if r.Skip.PartCount == 0 || !r.keys.isLocated || digitCount == 0 || digitCount > int(columnar.MaxDecimalSuffix) {
		return 0, false
	}
	prefixLength := len(r.batchKey) - digitCount
	text, isInSeries := bytes.CutPrefix(r.keys.boundary, r.batchKey[:prefixLength])
	if !isInSeries {
		return math.MaxUint64, true
	}
	first, _ := columnar.ParseDigits(r.batchKey[prefixLength:])
	end, isNumber := columnar.ParseDigits(text)
	return end - first - 1, isNumber && len(text) == digitCount
}

// findRuns sets runs to those of the batch that starts at batchKey, and returns its end. Their suffixes grow by at most maxDistance.
func (r *Reducer) findRuns(start, stop int, maxDistance uint64) (end int) {
	block, shape, key := r.block, &r.shape, r.batchKey
	var first int64
	if r.variable >= 0 {
		first = r.values[r.variable].GetInt64()
	}
	run := block.GetRunAt(start)
	format, firstSuffix := run.Format, run.GetSuffix(start)
	if shape.digitCount == 0 || format == columnar.NoSuffix || format > columnar.MaxDecimalSuffix {
		if end = start + 1; r.Schema == nil {
			end = r.findGroupEnd(start, stop)
		}
		r.runs = append(r.runs[:0], keyRun{first: first, count: end - start})
		return end
	}
	// A greater distance would carry into the digits before the variable.
	suffixRange := uint64(schema.GetPowerOfTen(min(shape.digitCount, format.GetLength())))
	maxDistance, prefixLength := min(maxDistance, suffixRange-1-firstSuffix%suffixRange), len(key)-format.GetLength()
	if shape.digitCount > format.GetLength() && shape.multiplier > 0 {
		maxDistance = min(maxDistance, uint64((1<<63-1-first)/shape.multiplier))
	}
	_, seriesEnd := block.GetSeries(start)
	for r.runs, end = r.runs[:0], start; end < stop; {
		if run = block.GetRunAt(end); end >= seriesEnd {
			if r.nextKey = block.AppendKey(r.nextKey[:0], end); run.Format != format || len(r.nextKey) != len(key) || !bytes.Equal(r.nextKey[:prefixLength], key[:prefixLength]) {
				break
			}
		}
		distance, count := run.GetSuffix(end)-firstSuffix, min(run.End, stop)-end
		if distance > maxDistance || count <= 0 {
			break
		}
		if run.GetSuffix(end+count-1)-firstSuffix > maxDistance {
			count = int((maxDistance-distance)/run.Step) + 1
		}
		r.runs = append(r.runs, keyRun{first: first + int64(distance)*shape.multiplier, step: int64(run.Step) * shape.multiplier, count: count})
		end += count
	}
	return max(end, start+1)
}

// findGroupEnd returns an index in (start, stop] before which all keys start with the groupBytes of batchKey.
func (r *Reducer) findGroupEnd(start, stop int) int {
	switch groupBytes := r.shape.groupBytes; {
	case groupBytes == 0:
		return stop
	case groupBytes > len(r.batchKey):
		return start + 1
	case groupBytes <= len(r.batchKey)-r.block.GetRunAt(start).Format.GetLength():
		if _, seriesEnd := r.block.GetSeries(start); seriesEnd >= stop {
			return stop
		}
	}
	if r.nextKey = row.AppendPrefixEnd(r.nextKey[:0], r.batchKey[:r.shape.groupBytes]); len(r.nextKey) > 0 {
		index, _ := r.block.Search(r.nextKey)
		return max(min(index, stop), start+1)
	}
	return stop
}

// reduceBatch returns the index of the next row to read. The values of the key at start are set. neededEnd is that of loadVectors.
func (r *Reducer) reduceBatch(start, end, neededEnd int) int {
	count := end - start
	r.batchStart, r.batchRowCount, r.variables = start, count, r.variables[:0]
	r.work += batchWork + count*r.termCount/vectorTermsPerWork
	r.exceptions, r.selected = resizeSlice(r.exceptions, count), nil
	fillMask(r.exceptions, count < minBatchRowCount)
	loadCells := func(areLate bool) {
		for _, cell := range r.cells {
			if r.isLate(cell) == areLate {
				if cell.loadVectors(r.vectors, start, end, neededEnd); count >= minBatchRowCount {
					cell.markExceptions(r.exceptions)
				}
			}
		}
	}
	if loadCells(false); count >= minBatchRowCount && !r.computeMasks() {
		fillMask(r.exceptions, true)
	}
	if !r.hasGroups() { // Each result takes the row path.
		if r.selected == nil {
			fillMask(r.exceptions, true)
		} else if bytes.IndexByte(r.selected, 1) >= 0 {
			combineMasks(r.exceptions, r.exceptions, r.selected, true)
		} else if bytes.IndexByte(r.exceptions, 1) < 0 {
			r.ValidRowCount += count
			return end
		}
		loadCells(true)
	}
	for index := 0; index < count; index++ {
		length := 0
		if r.exceptions[index] == 0 {
			if length = bytes.IndexByte(r.exceptions[index:], 1); length < 0 {
				length = count - index
			}
		}
		if r.hasGroups() {
			r.addRows(index, index+length)
		} else {
			r.ValidRowCount += length
		}
		if index += length; index == count {
			break
		}
		if r.key, r.rowIndex = nil, start+index; r.isOverBudget() {
			r.stopAt(r.getKey())
			return end
		}
		r.loadRow(index)
		if r.reduceValues(); r.isFull || !r.keys.isInside {
			return start + index + 1
		}
	}
	return end
}

// isLate reports whether only the result rows need cell, so that no mask does.
func (r *Reducer) isLate(cell *cellInput) bool { return cell.stage == stageResults && !r.hasGroups() }

// computeMasks reports false if the whole batch must take the row path.
func (r *Reducer) computeMasks() (fits bool) {
	r.selected = nil
	for _, cell := range r.formulas {
		if !r.isLate(cell) && !cell.computeVectors(r.batchRowCount) {
			return false
		}
	}
	if r.computeVariableResults(); r.filter != nil {
		r.selected = r.computeMask(r.filter)
	}
	if r.cutoff != nil {
		r.selected = intersectMasks(&r.bound.mask, r.computeBoundMask(), r.selected)
	}
	for _, a := range r.accumulators {
		if a.mask = r.selected; a.filter != nil {
			a.mask = intersectMasks(&a.maskBuffer, a.mask, r.computeMask(a.filter))
		}
		if a.cell != nil {
			a.mask = intersectMasks(&a.maskBuffer, a.mask, a.cell.present)
		}
	}
	for index, column := range r.constantColumns {
		if r.constantKeys[index] != r.values[column] {
			r.constantKeys[index], r.generation = r.values[column], r.generation+1
		}
	}
	return true
}

// loadVariable sets the variable's value to that of the batch's row at index.
func (r *Reducer) loadVariable(index int) {
	if r.variable < 0 || r.batchRowCount == 1 {
		return
	}
	number := r.runs[0].first + int64(index)*r.runs[0].step
	if index >= r.runs[0].count {
		number = r.listVariables()[index]
	}
	r.values[r.variable] = newKeyValue(r.columns[r.variable].Type, number)
}

func (r *Reducer) listVariables() []int64 {
	for position := 0; len(r.variables) < r.batchRowCount; position++ {
		for run, element := &r.runs[position], 0; element < run.count; element++ {
			r.variables = append(r.variables, run.first+int64(element)*run.step)
		}
	}
	return r.variables
}

func (r *Reducer) loadRow(index int) {
	r.loadVariable(index)
	for _, cell := range r.cells {
		if cell.loadRow(index, &r.values[cell.index]); cell.isFirst && !cell.isPending && r.values[cell.index].IsNull() {
			cell.text = r.vectors.AppendFirstValue(cell.text[:0], r.batchStart+index)
			cell.pending, cell.isPending = cell.text, true
		}
	}
}

// addRows adds the batch's rows [start, end), none of which is an exception, to their groups.
func (r *Reducer) addRows(start, end int) {
	if start == end { // A short batch has no masks.
		return
	}
	r.ValidRowCount += end - start
	mayUseWindow, needsSpans := end-start == r.batchRowCount && r.suitsWindowSums(), len(r.accumulators) == 0
	for _, a := range r.accumulators {
		a.isInWindow = mayUseWindow && r.addToWindow(a)
		needsSpans = needsSpans || !a.isInWindow
	}
	if !needsSpans {
		return
	}
	r.spans = resizeSlice(r.spans, end-start)
	spanCount := 0
	if len(r.variableKeys) > 0 && len(r.cellKeys) == 0 && r.findRowSpans(start, end) {
		spanCount, start = end-start, end
	}
	for ; start < end; spanCount++ {
		if r.selected != nil && r.selected[start] == 0 { // A span starts with a selected row, so no group is empty.
			length := bytes.IndexByte(r.selected[start:end], 1)
			if length < 0 {
				break
			}
			start += length
		}
		spanEnd, rows := end, &r.spans[spanCount]
		if len(r.variableKeys) > 0 {
			spanEnd = findChange(r.batch.bucketIDs[:end], start)
		}
		if len(r.cellKeys) > 0 {
			spanEnd, rows.group = r.findCellSpan(start, spanEnd)
		} else if len(r.variableKeys) == 0 {
			rows.group = r.findGroup()
		} else if known := &r.buckets[r.batch.bucketIDs[start]]; known.generation == r.generation {
			rows.group = known.group
		} else {
			r.loadVariable(start)
			rows.group = r.findGroup()
			known.group, known.generation = rows.group, r.generation
		}
		rows.start, rows.end, start = int32(start), int32(spanEnd), spanEnd
	}
	for _, a := range r.accumulators {
		if !a.isInWindow {
			r.addSpans(a, r.spans[:spanCount])
		}
	}
}

// findRowSpans makes each row a span if most have a bucket of their own, as in a load curve, and all groups are known.
func (r *Reducer) findRowSpans(start, end int) (isDone bool) {
	bucketIDs := r.batch.bucketIDs[start:end]
	if 2*int(bucketIDs[len(bucketIDs)-1]-bucketIDs[0]) < len(bucketIDs) {
		return false
	}
	spans, buckets, generation, differences := r.spans[:len(bucketIDs)], r.buckets, r.generation, int32(0)
	for index, id := range bucketIDs {
		known := buckets[id]
		spans[index], differences = span{int32(start + index), int32(start + index + 1), known.group}, differences|(known.generation^generation)
	}
	return differences == 0
}

// findChange returns the index of the first element after start that differs from it, or the length.
func findChange[Element int32 | int64](elements []Element, start int) int {
	first, index := elements[start], start+1
	for rest := elements[index:]; len(rest) >= 8; rest, index = rest[8:], index+8 {
		if (rest[0]^first)|(rest[1]^first)|(rest[2]^first)|(rest[3]^first)|(rest[4]^first)|(rest[5]^first)|(rest[6]^first)|(rest[7]^first) != 0 {
			break
		}
	}
	for ; index < len(elements); index++ {
		if elements[index] != first {
			return index
		}
	}
	return len(elements)
}

// findCellSpan returns the group of the row at start, and the first row up to end that has other cells in its group keys.
func (r *Reducer) findCellSpan(start, end int) (spanEnd int, group int32) {
	cell := r.cellKeys[0]
	if len(r.cellKeys) > 1 || len(r.variableKeys) > 0 || cell.stored == nil || cell.codes != nil || cell.formula != nil && cell.hasVaryingScale() {
		return r.evaluateCellSpan(start, end)
	}
	if r.numberGroups == nil {
		r.numberGroups = new([256]numberGroup)
	}
	number := cell.numbers[start]
	known := &r.numberGroups[uint8(number)]
	if known.number != number || known.generation != r.generation || known.format != cell.stored.Format {
		_, group = r.evaluateCellSpan(start, start+1)
		*known = numberGroup{bucket{group, r.generation}, number, cell.stored.Format}
	}
	if r.work += intervalWork; start+1 < end && cell.numbers[start+1] == number {
		return findChange(cell.numbers[:end], start), known.group
	}
	return start + 1, known.group
}

type numberGroup struct {
	bucket
	number int64
	format columnar.Format
}

func (r *Reducer) evaluateCellSpan(start, end int) (spanEnd int, group int32) {
	r.loadVariable(start)
	for _, cell := range r.cellKeys {
		if cell.formula != nil {
			if r.values[cell.index] = cell.getValue(start); cell.hasVaryingScale() {
				end = start + 1
			}
		} else if cell.loadRow(start, &r.values[cell.index]); cell.isPending {
			r.values[cell.index], _ = cell.DecodeCell(cell.pending)
		}
		for _, vector := range [...][]int64{cell.codes, cell.numbers} {
			if vector != nil {
				end = findChange(vector[:end], start)
			}
		}
	}
	r.work += len(r.groupKeys) * rowWork
	return end, r.findGroup()
}
