package sstable

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// maxWindowRowCount keeps a window's layouts within maxLayoutCount, and its vectors in the processor's cache.
const maxWindowRowCount = 128

// windowDecoder is the scratch memory for decoding consecutive rows of a columnar block as a merge.Batch.
type windowDecoder struct {
	rows columnar.RowDecoder
	// columnSets has an element for each layout, which is 0 for that of a row that is not plain.
	columnSets []uint64
	layoutEnds []int
	layouts    []byte
	decoded    []byte
}

var windowDecoderPool = sync.Pool{New: func() any { return new(windowDecoder) }}

func (d *windowDecoder) finishLayout(columnSet uint64) (layoutIndex int) {
	d.columnSets, d.layoutEnds = append(d.columnSets, columnSet), append(d.layoutEnds, len(d.layouts))
	return len(d.columnSets) - 1
}

// selectColumns omits the columns that are not selected, if every row then keeps a cell and its MinTimestamp.
func selectColumns(source *columnar.Block, selection *row.Selection) (columnSet uint64) {
	if selection.HasAllColumns() || !source.HasUniformState() || row.Flags(source.GetState(0))&row.MultiTimestamp != 0 {
		return columnar.AllColumns
	}
	hasDenseColumn := false
	for position := range source.Columns {
		if column := &source.Columns[position]; selection.HasColumn(column.Column) {
			columnSet, hasDenseColumn = columnSet|1<<position, hasDenseColumn || column.HasOnlyNumbers()
		}
	}
	if !hasDenseColumn {
		return columnar.AllColumns
	}
	return columnSet
}

// decodeWindow sets batch to the rows [start, end) of source, in the memory of buffer. It
// reports false if they exceed a batch's 16-bit offsets.
func (d *windowDecoder) decodeWindow(buffer *[]byte, source *columnar.Block, selection *row.Selection, start, end int, batch *merge.Batch) bool {
	count := end - start
	if count > 1 {
		d.rows.Reset(source, selectColumns(source, selection), start, end)
	}
	d.columnSets, d.layoutEnds, d.layouts = d.columnSets[:0], d.layoutEnds[:0], d.layouts[:0]
	// The payload has the entries' offsets, flags and layout indexes, then the entries, the layouts and their offsets.
	flagStart, layoutIndexStart, entryStart := 2*count+2, 3*count+2, 4*count+2
	payload, layoutIndex := slices.Grow((*buffer)[:0], entryStart)[:entryStart], 0
	for position := 0; position < count && len(payload)+len(d.layouts) <= math.MaxUint16; position++ {
		binary.LittleEndian.PutUint16(payload[2*position:], uint16(len(payload)))
		index, flags := start+position, byte(0)
		if count > 1 && columnar.IsPlainState(d.rows.GetState(index)) {
			payload, flags = d.rows.AppendRecord(payload, index), byte(d.rows.GetState(index))&byte(row.Complete|row.MultiTimestamp)
			if columnSet := d.rows.GetColumnSet(index); position == 0 || columnSet != d.columnSets[layoutIndex] {
				if layoutIndex = slices.Index(d.columnSets, columnSet); layoutIndex < 0 {
					d.layouts = source.AppendLayout(d.layouts, columnSet)
					layoutIndex = d.finishLayout(columnSet)
				}
			}
		} else {
			var delta row.Delta
			d.decoded = source.DecodeDelta(d.decoded[:0], index, &delta)
			payload, flags = append(delta.AppendRecord(payload), delta.Tombstones...), getEntryFlags(&delta)
			d.layouts = append(d.layouts, delta.Layout...)
			layoutIndex = d.finishLayout(0)
		}
		payload[flagStart+position], payload[layoutIndexStart+position] = flags, byte(layoutIndex)
	}
	layoutStart, layoutEnd := len(payload), len(payload)+len(d.layouts)
	if layoutEnd > math.MaxUint16 {
		return false
	}
	binary.LittleEndian.PutUint16(payload[2*count:], uint16(layoutStart))
	payload = binary.LittleEndian.AppendUint16(append(payload, d.layouts...), uint16(layoutStart))
	for _, length := range d.layoutEnds {
		payload = binary.LittleEndian.AppendUint16(payload, uint16(layoutStart+length))
	}
	*buffer, batch.Payload, batch.MinTimestamp = payload, payload, source.MinTimestamp
	batch.EntryOffsets, batch.LayoutOffsets = payload[:flagStart], payload[layoutEnd:]
	batch.Flags, batch.LayoutIndexes = payload[flagStart:layoutIndexStart], payload[layoutIndexStart:entryStart]
	return true
}
