package columnar

import (
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// storedSeriesTag starts a series that is a stored block. Any other starts with the length of its header.
const storedSeriesTag = 0

// AppendAsSeries adds all rows to page in their stored encoding, and reports whether it has. The page's reader must
// be permitted to see every cell of the block. It refuses a block whose rows may have different layouts,
// or tombstones, which name columns.
func (b *Block) AppendAsSeries(page *row.PageBuilder, reverse bool) bool {
	if !b.isOneSeries() {
		return false
	}
	header := [2]byte{storedSeriesTag}
	if reverse {
		header[1] = 1
	}
	page.SetLayout(b.layout)
	page.AppendSeries(header[:], b.data, b.count)
	return true
}

func (b *Block) isOneSeries() bool {
	for index := range b.Columns {
		if !b.Columns[index].HasOnlyNumbers() {
			return false
		}
	}
	// A record has a timestamp and two lengths that its delta's size omits.
	return len(b.Columns) > 0 && b.opaqueRows.stringCount == 0 && b.DeltaBytes+16*b.count <= maxSeriesBytes
}

// storedSeriesDecoder decodes the results of AppendAsSeries.
type storedSeriesDecoder struct {
	block   Block
	rows    RowDecoder
	records row.PageBuilder
}

func (d *storedSeriesDecoder) decodeSeries(data []byte) ([]byte, error) {
	block, page := &d.block, &d.records
	if err := block.Reset(data[2:]); err != nil {
		return nil, err
	}
	index, step := 0, 1
	if data[1] != 0 {
		index, step = block.count-1, -1
	}
	page.Reset(slices.Grow(page.GetBuffer()[:0], min(block.DeltaBytes, maxSeriesBytes)))
	if block.isOneSeries() {
		d.rows.Reset(block, AllColumns, 0, block.count)
		for page.GetRowCount() < block.count && page.GetSize() < maxSeriesBytes {
			index += step * d.rows.AppendRecords(page, index, step, block.count-page.GetRowCount(), maxSeriesBytes-page.GetSize())
		}
	}
	if page.GetRowCount() < block.count || page.GetSize() > maxSeriesBytes {
		return nil, fmt.Errorf("block in a page has absent cells, or records of over %d bytes: %w", maxSeriesBytes, row.ErrMalformed)
	}
	return page.GetPage(), nil
}
