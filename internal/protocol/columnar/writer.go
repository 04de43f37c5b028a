package columnar

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Writer encodes one block at a time and reuses its buffers. The zero Writer is ready for use.
type Writer struct {
	keys               KeyWriter
	states, timestamps []int64
	// content holds the values. Cells' headers are between them.
	content    []byte
	opaqueRows []span
	// columns are in ascending order. The builders beyond its length are spare.
	columns []*columnBuilder
	// layoutColumns are the columns of layout, which is empty or that of a previous row.
	layoutColumns []*columnBuilder
	layout        []byte

	minTimestamp, maxTimestamp int64
	deltaBytes                 int
	// These count the plain rows, the cells in columns, and the rows whose layout is not the previous one.
	plainCount, cellCount, layoutChangeCount int
	ticks                                    []int64
}

// columnBuilder has an element of spans and offsets for each row up to the last that needs one.
type columnBuilder struct {
	name    row.Column
	spans   []span
	offsets []int64
}

// extendSlice appends zeros until slice has count elements.
func extendSlice[T any](slice []T, count int) []T {
	if len(slice) >= count {
		return slice
	}
	return append(slice, make([]T, count-len(slice))...)
}

// GetRowCount returns the number of rows since the last Finish.
func (w *Writer) GetRowCount() int { return len(w.states) }

// GetDeltaBytes returns the sum of their GetSize.
func (w *Writer) GetDeltaBytes() int { return w.deltaBytes }

// GetEndedSeriesLength returns the number of rows with the prefix of the previous key, or 0 if nextKey has that too.
func (w *Writer) GetEndedSeriesLength(nextKey []byte) int {
	if w.keys.hasLastPrefix(nextKey) {
		return 0
	}
	return len(w.states) - w.keys.seriesStart
}

// HasRegularKeys reports whether the keys form series with about even steps, which have minSeriesLength
// rows on average, apart from the first and the last. Other keys are slow to search and to decode.
func (w *Writer) HasRegularKeys(minSeriesLength int) bool {
	const minRunLength = 4
	runs := w.keys.runs
	if !w.keys.HasLongSeries(minSeriesLength) {
		return false
	}
	var steps sample
	for position := range steps {
		steps[position] = int64(runs[getSampleIndex(position, len(runs))].Step / 2)
	}
	steps.sortElements()
	return len(w.states) >= minRunLength*len(runs) || steps[sampleCount-3]/2 <= steps[2]
}

// HasRegularRows reports whether nearly all rows are plain, and either fill half of the columns or
// mostly repeat a layout. Other rows are slow to encode and to decode.
func (w *Writer) HasRegularRows() bool {
	count := len(w.states)
	return 32*(count-w.plainCount) <= count && (2*w.cellCount >= count*len(w.columns) || 4*w.layoutChangeCount <= count)
}

// Add copies a delta to a block of fewer than MaxRowCount rows. Its key must be above the
// previous one. It must have at most MaxDeltaBytes, and neither Fragments nor the flag row.Indirect.
func (w *Writer) Add(delta *row.Delta) {
	index, state, timestamp := len(w.states), int64(delta.Flags&storedFlags), delta.MinTimestamp
	if index == 0 {
		w.minTimestamp, w.maxTimestamp, w.content = math.MaxInt64, math.MinInt64, append(w.content[:0], 0)
	}
	w.keys.Add(delta.Key)
	w.deltaBytes += delta.GetSize()
	switch {
	case delta.GetSize() == len(delta.Key) && timestamp == 0:
		state |= StateEmpty
		if index > 0 {
			timestamp = w.timestamps[index-1] // It widens nothing.
		}
	case delta.Flags&row.MultiVersion != 0 || !w.resolveLayout(delta.Layout) || !w.addCells(index, delta):
		state |= StateOpaque
		w.addOpaqueRow(index, delta)
	case len(delta.Tombstones) > 0:
		state |= StateHasTombstones
		w.addOpaqueRow(index, &row.Delta{Tombstones: delta.Tombstones})
	default:
		w.plainCount++
	}
	w.states, w.timestamps = append(w.states, state), append(w.timestamps, timestamp)
}

func (w *Writer) includeTimestamp(timestamp int64) {
	w.minTimestamp, w.maxTimestamp = min(w.minTimestamp, timestamp), max(w.maxTimestamp, timestamp)
}

func (w *Writer) addOpaqueRow(index int, delta *row.Delta) {
	start := len(w.content)
	w.content = row.AppendBytes(row.AppendBytes(row.AppendBytes(w.content, delta.Layout), delta.Tombstones), delta.Data)
	w.opaqueRows = append(extendSlice(w.opaqueRows, index), span{uint32(start), uint32(len(w.content))})
	var cells row.CellReader
	for cells.Reset(&delta.Row); cells.Next(); {
		w.includeTimestamp(cells.Cell.Timestamp)
	}
}

// resolveLayout sets layoutColumns. It reports false if the block has no room for them, or
// if AppendLayout would not restore layout.
func (w *Writer) resolveLayout(layout []byte) bool {
	if string(layout) == string(w.layout) {
		return len(layout) > 0
	}
	w.layout, w.layoutColumns = w.layout[:0], w.layoutColumns[:0]
	w.layoutChangeCount++
	var names row.ColumnReader
	var family []byte
	position := 0
	for names.Reset(layout); names.Next() && len(names.Column.Family) > 0; position++ {
		for position < len(w.columns) && w.columns[position].name.Compare(names.Column) < 0 {
			position++
		}
		if (position == len(w.columns) || w.columns[position].name.Compare(names.Column) != 0) && !w.insertColumn(position, names.Column) {
			break
		}
		w.layout, family = appendColumnName(w.layout, family, &names.Column), names.Column.Family
		w.layoutColumns = append(w.layoutColumns, w.columns[position])
	}
	return len(layout) > 0 && string(layout) == string(w.layout)
}

// insertColumn reports false if the block is full, or if the previous column is not below name.
func (w *Writer) insertColumn(position int, name row.Column) bool {
	count := len(w.columns)
	if count == MaxColumnCount || position > 0 && w.columns[position-1].name.Compare(name) >= 0 {
		return false
	}
	w.columns = slices.Grow(w.columns, MaxColumnCount-count)[:count+1]
	added := w.columns[count]
	if added == nil {
		added = new(columnBuilder)
	}
	copy(w.columns[position+1:], w.columns[position:])
	w.columns[position] = added
	added.name = row.Column{Family: append(added.name.Family[:0], name.Family...), Qualifier: append(added.name.Qualifier[:0], name.Qualifier...)}
	added.spans, added.offsets = added.spans[:0], added.offsets[:0]
	return true
}

// readShortestUvarint returns a length of 0 unless input starts with the shortest encoding of a number.
func readShortestUvarint(input []byte) (value uint64, length int) {
	value, length = binary.Uvarint(input)
	if length <= 0 || length > 1 && input[length-1] == 0 {
		return 0, 0
	}
	return value, length
}

// addCells reports false, and adds none, unless appendCell would restore the data of delta.
func (w *Writer) addCells(index int, delta *row.Delta) bool {
	data, base, start, addedCount := delta.Data, len(w.content), 0, 0
	for _, column := range w.layoutColumns {
		var valueBytes int
		if start < len(data) && data[start]&(0x80|cellHasOffset|cellHasOlderVersion) == 0 {
			start, valueBytes = start+1, int(data[start]>>cellFlagBits)
		} else if start, valueBytes = w.addCellHeader(column, index, delta, start); start == 0 {
			break
		}
		if len(column.spans) < index {
			column.spans = extendSlice(column.spans, index)
		}
		column.spans = append(column.spans, span{uint32(base + start), uint32(base + start + valueBytes)})
		start, addedCount = start+valueBytes, addedCount+1
	}
	if addedCount < len(w.layoutColumns) || start != len(data) {
		for _, column := range w.layoutColumns {
			column.spans, column.offsets = column.spans[:min(index, len(column.spans))], column.offsets[:min(index, len(column.offsets))]
		}
		return false
	}
	w.content, w.cellCount = append(w.content, data...), w.cellCount+addedCount
	w.includeTimestamp(delta.MinTimestamp)
	return true
}

// addCellHeader takes the header at start. It returns a valueStart of 0 for one that a column cannot hold.
func (w *Writer) addCellHeader(column *columnBuilder, index int, delta *row.Delta, start int) (valueStart, valueBytes int) {
	header, headerBytes := readShortestUvarint(delta.Data[min(start, len(delta.Data)):])
	if headerBytes == 0 || header&cellHasOlderVersion != 0 || header>>cellFlagBits > uint64(len(delta.Data)) {
		return 0, 0
	}
	valueStart = start + headerBytes
	if header&cellHasOffset != 0 {
		offset, offsetBytes := readShortestUvarint(delta.Data[valueStart:])
		if offset == 0 {
			return 0, 0
		}
		column.offsets, valueStart = append(extendSlice(column.offsets, index), int64(offset)), valueStart+offsetBytes
		w.includeTimestamp(delta.MinTimestamp + int64(offset))
	}
	return valueStart, int(header >> cellFlagBits)
}

// Finish appends the encoding of at least one row, for Block.Reset, and empties the writer.
func (w *Writer) Finish(buffer []byte) []byte {
	count, output := len(w.states), &w.keys.output
	w.keys.writeKeys()
	var ticks []int64
	if w.keys.GetRunCount() > 1 { // In one run, ticks are indexes.
		w.ticks = w.keys.appendTicks(w.ticks[:0])
		ticks = w.ticks
	}
	if w.minTimestamp > w.maxTimestamp {
		w.minTimestamp, w.maxTimestamp = 0, 0
	}
	output.writeNumber(uint64(w.minTimestamp))
	output.writeNumber(uint64(w.maxTimestamp - w.minTimestamp))
	output.writeUvarint(uint64(w.deltaBytes))
	output.writeVector(w.states)
	output.writeModel(w.timestamps, ticks, true)
	if len(w.opaqueRows) == 0 {
		output.writeByte(byte(KindBytes))
	} else {
		w.opaqueRows = extendSlice(w.opaqueRows, count)
		output.writeStringValues(w.content, w.opaqueRows)
	}
	w.writeColumns(ticks)
	w.keys.Reset()
	w.states, w.timestamps, w.opaqueRows, w.deltaBytes = w.states[:0], w.timestamps[:0], w.opaqueRows[:0], 0
	w.columns, w.layout = w.columns[:0], w.layout[:0]
	w.plainCount, w.cellCount, w.layoutChangeCount = 0, 0, 0
	return output.finishSections(buffer)
}

func (w *Writer) writeColumns(ticks []int64) {
	count, output := len(w.states), &w.keys.output
	var family []byte
	w.layout = w.layout[:0]
	for _, column := range w.columns {
		w.layout, family = appendColumnName(w.layout, family, &column.name), column.name.Family
	}
	output.writeBytes(w.layout)
	output.previousCodes = output.previousCodes[:0]
	var previousOffsets []int64
	for _, column := range w.columns {
		column.spans = extendSlice(column.spans, count)
		if len(column.offsets) > 0 {
			column.offsets = extendSlice(column.offsets, count)
		}
		flagOffset := len(output.header)
		output.writeColumnValues(w.content, column.spans, ticks)
		if !slices.Equal(column.offsets, previousOffsets) {
			output.header[flagOffset] |= hasOffsets
			output.writeOptionalVector(column.offsets)
		}
		previousOffsets = column.offsets
	}
}
