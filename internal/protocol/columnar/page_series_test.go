package columnar

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func encodeSeries(source *rowSeries) []byte {
	var output sectionWriter
	output.writeSeries(source)
	return output.finishSections(nil)
}

func TestSeriesKeepsNumbersOfEveryWidth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(1, 20).Draw(t, "count")
		drawVector := func() []int64 {
			base, mask := rapid.Int64().Draw(t, "base"), uint64(math.MaxUint64)>>rapid.IntRange(0, 64).Draw(t, "shift")
			return rapid.SliceOfN(rapid.Map(rapid.Uint64(), func(offset uint64) int64 { return base + int64(offset&mask) }), count, count).Draw(t, "vector")
		}
		source := rowSeries{prefix: []byte("m#"), format: binarySuffix, suffixes: drawVector(), timestamps: drawVector()}
		source.cells = []seriesCell{{Format: Format{Kind: KindInteger, Length: 8}, numbers: drawVector()}}
		var decoder SeriesDecoder
		_, err := decoder.DecodeSeries(encodeSeries(&source))
		require.NoError(t, err)
		require.Equal(t, [][]int64{source.suffixes, source.timestamps, source.cells[0].numbers}, [][]int64{decoder.series.suffixes, decoder.series.timestamps, decoder.series.cells[0].numbers})
	})
}

func FuzzSeriesDecoder(f *testing.F) {
	numbers := []int64{1, 20, 300, 4000, -5}
	f.Add(encodeSeries(&rowSeries{prefix: []byte("m#"), format: 10, suffixes: numbers, timestamps: numbers, cells: []seriesCell{
		{Format: Format{Kind: KindDecimal, Length: 1, Scale: 3}, numbers: numbers}, {value: []byte("text")},
		{Format: Format{Kind: KindInteger, Length: 2}, numbers: numbers}, {Format: Format{Kind: KindFloat, Scale: 1}, numbers: numbers},
	}}))
	var writer Writer
	for index := range 20 {
		writer.Add(&row.Delta{Row: row.Row{Key: fmt.Appendf(nil, "m%d#%010d", index/8, 900*index), Layout: []byte("\x01\x01f"), Data: fmt.Appendf(nil, "\x10%d", 1000+index*index)}})
	}
	f.Add(writer.Finish([]byte{storedSeriesTag, 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := new(SeriesDecoder).DecodeSeries(data)
		require.Equal(t, err == nil, len(records) > 0)
		require.LessOrEqual(t, len(records), maxSeriesBytes)
		for len(records) > 0 {
			length := new(row.Row).DecodeRecord(records)
			require.Positive(t, length)
			records = records[length:]
		}
	})
}
