package columnar

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// drawSeriesPage returns a page with a block of numbers, as stored or as the series of its runs.
func drawSeriesPage(t *testing.T, random *rand.Rand) []byte {
	var writer Writer
	keyFormat := []string{"m%d#%010d", "%020d%06d", "%d/2027-01-01T00:00:00Z%04d"}[random.IntN(3)]
	seriesLength, gapPercent, outlierPercent, offset := 10+random.IntN(60), random.IntN(20), random.IntN(20), random.Int64N(2)
	for index := range 80 {
		if random.IntN(100) < gapPercent {
			continue
		}
		number := 37*index + random.IntN(16)
		if random.IntN(100) < outlierPercent {
			number += random.IntN(1 << 20)
		}
		var builder row.Builder
		var delta row.Delta
		builder.AddCell(&row.Cell{Family: []byte("f"), Qualifier: []byte("a"), Timestamp: int64(1000 * index), Value: fmt.Appendf(nil, "%d.%02d", number/100, number%100)})
		builder.AddCell(&row.Cell{Family: []byte("f"), Qualifier: []byte("b"), Timestamp: int64(1000*index) + offset, Value: binary.BigEndian.AppendUint64(nil, uint64(number))})
		builder.Build(fmt.Appendf(nil, keyFormat, index/seriesLength, 90*index), &delta)
		writer.Add(&delta)
	}
	var block Block
	require.NoError(t, block.Reset(writer.Finish(nil)))
	page := row.PageBuilder{PermitsSeries: true}
	if random.IntN(2) == 0 {
		require.True(t, block.AppendAsSeries(&page, random.IntN(2) == 0))
		return page.GetPage()
	}
	var rows RowDecoder
	rows.Reset(&block, AllColumns, 0, block.count)
	for page.SetLayout(block.layout); page.GetRowCount() < block.count; {
		rows.AppendRecords(&page, page.GetRowCount(), 1, block.count, maxSeriesBytes)
	}
	return page.GetPage()
}

// The fuzz test rarely passes the headers of a block with several runs and patches.
func TestDamagedSeriesGiveRowsOrAnError(t *testing.T) {
	const pageCount, damageCount, maxDamagedByteCount = 40, 500, 3
	random := rand.New(rand.NewPCG(125000, 0))
	var decoder SeriesDecoder
	var unpacker row.Unpacker
	var cells []row.Cell
	errorCount := 0
	for range pageCount {
		page := drawSeriesPage(t, random)
		for range damageCount {
			damaged := slices.Clip(slices.Clone(page))
			for range 1 + random.IntN(maxDamagedByteCount) {
				index := random.IntN(len(damaged))
				damaged[index] = []byte{0, 1, 0xff, damaged[index] + 1, damaged[index] - 1, damaged[index] ^ 1<<random.IntN(8)}[random.IntN(6)]
			}
			var reader row.PageReader
			reader.ResetWithSeries(damaged, &decoder)
			for rowCount := 0; reader.Next(); rowCount++ {
				if rowCount > MaxRowCount*len(damaged) {
					t.Fatalf("page %x does not end after %d rows", damaged, rowCount)
				}
				cells, _ = unpacker.UnpackCells(&reader.Row, cells)
			}
			if err := reader.Err(); err != nil {
				require.ErrorIs(t, err, row.ErrMalformed)
				errorCount++
			}
		}
	}
	require.Positive(t, errorCount)
}
