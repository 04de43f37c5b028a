package merge_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// rangeReducer collects the rows of sorted, disjoint ranges, and seeks over the other keys.
type rangeReducer struct {
	ranges                               []row.Range
	suffixes                             columnar.SuffixRange
	isReverse, omitsRows                 bool
	lastKey, seekKey                     []byte
	rows                                 []string
	receivedCount, runRowCount, endCount int
}

// formatValues omits the timestamps, which a run does not have.
func formatValues(key string, cells []row.Cell) string {
	for _, cell := range cells {
		key += fmt.Sprintf(" %s:%s=%q", cell.Family, cell.Qualifier, cell.Value)
	}
	return key
}

func (r *rangeReducer) ReduceRow(buffer []byte, source *row.Row) []byte {
	r.lastKey, r.receivedCount = append(r.lastKey[:0], source.Key...), r.receivedCount+1
	r.overwriteSeekKey()
	if _, isNeeded := merge.SearchRanges(r.ranges, source.Key); isNeeded && !r.omitsRows {
		cells, _ := source.AppendCells(nil)
		r.rows = append(r.rows, formatValues(string(source.Key), cells))
	}
	return buffer
}

func (r *rangeReducer) ReduceRun(buffer []byte, vectors *columnar.Vectors, start, end int) []byte {
	if r.runRowCount += end - start; r.omitsRows {
		r.lastKey, r.receivedCount = vectors.Block.AppendKey(r.lastKey[:0], end-1), r.receivedCount+end-start
		return buffer
	}
	for index := start; index < end; index++ {
		var builder row.Builder
		for position, column := range vectors.IterateColumns() {
			var number [1]int64
			vectors.DecodeNumbers(position, index, number[:])
			switch code := vectors.GetCodes(position)[index]; code {
			case columnar.CodeAbsent:
			case columnar.CodeNumber:
				builder.AddCell(&row.Cell{Family: column.Family, Qualifier: column.Qualifier, Value: column.AppendValue(nil, number[0])})
			default:
				builder.AddCell(&row.Cell{Family: column.Family, Qualifier: column.Qualifier, Value: column.GetString(code)})
			}
		}
		var delta row.Delta
		builder.Build(vectors.Block.AppendKey(nil, index), &delta)
		r.ReduceRow(nil, &delta.Row)
	}
	return buffer
}

// overwriteSeekKey makes a source that has retained the last seek key skip all of its rows.
func (r *rangeReducer) overwriteSeekKey() {
	if len(r.seekKey) > 0 && r.isReverse {
		r.seekKey[0] = 0
	} else if len(r.seekKey) > 0 {
		r.seekKey[0] = 0xff
	}
}

// GetSeekKey reuses the memory of its result, as aggregate.Reducer does.
func (r *rangeReducer) GetSeekKey() (key []byte, isFull bool) {
	key, isFull = r.findSeekKey()
	r.seekKey = append(r.seekKey[:0], key...)
	return r.seekKey, isFull
}

func (r *rangeReducer) findSeekKey() (key []byte, isFull bool) {
	switch index, isNeeded := merge.SearchRanges(r.ranges, r.lastKey); {
	case r.lastKey == nil || isNeeded:
		return nil, r.endCount > 0 && r.receivedCount%r.endCount == 0
	case r.isReverse && index == 0:
		return []byte{0}, false
	case r.isReverse:
		return r.ranges[index-1].End, false
	case index == len(r.ranges):
		return []byte{0xff}, false
	default:
		return r.ranges[index].Start, false
	}
}

func (r *rangeReducer) NeedsRow(key []byte) bool {
	_, isNeeded := merge.SearchRanges(r.ranges, key)
	return isNeeded
}

func (r *rangeReducer) GetSuffixRange() columnar.SuffixRange { return r.suffixes }

func (s *store) scanRanges(reducer *rangeReducer, keys row.Range, limits merge.Limits, selection *row.Selection) {
	for query, isEnd := s.newQuery(selection), false; !isEnd; {
		var page row.PageBuilder
		page.ResetWithReducer(nil, reducer)
		resumeKey, isLastPage, err := s.reader.Scan(query, keys, reducer.isReverse, limits, &page)
		require.NoError(s.t, err)
		if isEnd = isLastPage; reducer.isReverse {
			keys.End = bytes.Clone(resumeKey)
		} else {
			keys.Start = bytes.Clone(resumeKey)
		}
	}
}

// compareSeekingScan reads the same readings of each meter.
func (g *seriesGenerator) compareSeekingScan() {
	first, keys := g.IntN(g.readingCount), g.drawSeriesRange()
	last := first + g.IntN(selectOne(&g.generator, 3, 100, 600))
	reducer := rangeReducer{isReverse: g.IntN(3) == 0, endCount: selectOne(&g.generator, 0, 0, 7)}
	if g.keyFormat != 3 && g.keyFormat != 2 && g.keyFormat != 0 && g.IntN(4) > 0 { // The suffixes of the other formats depend on more than the reading.
		reducer.suffixes = columnar.NewSuffixRange([]byte(g.formatKey(0, first)), []byte(g.formatKey(0, last)))
	}
	selection := g.drawSeriesSelection()
	selection.KeysOnly = false
	var expectedRows []string
	for meter := range seriesMeterCount {
		needed := newRange(g.formatKey(meter, first), g.formatKey(meter, last)+"\x00")
		reducer.ranges = append(reducer.ranges, needed)
		for _, expectedRow := range g.expected.Scan(needed.Intersect(keys), selection) {
			expectedRows = append(expectedRows, formatValues(expectedRow.Key, expectedRow.Cells))
		}
	}
	if reducer.isReverse {
		slices.Reverse(expectedRows)
	}
	g.files.scanRanges(&reducer, keys, merge.Limits{Bytes: selectOne(&g.generator, 0, 0, 1000), DeltaCount: selectOne(&g.generator, 0, 0, 50)}, selection)
	require.Equal(g.t, expectedRows, reducer.rows, "keys=%q, ranges=%q, selection=%+v", keys, reducer.ranges, selection)
}

func newDayReducer(meterCount, firstReading int) *rangeReducer {
	reducer := &rangeReducer{omitsRows: true}
	first, last := firstReadingSeconds+900*firstReading, firstReadingSeconds+900*(firstReading+95)
	for meter := range meterCount {
		reducer.ranges = append(reducer.ranges, row.Range{Start: formatReadingKey(meter, first), End: formatReadingKey(meter, last+1)})
	}
	reducer.suffixes = columnar.NewSuffixRange(reducer.ranges[0].Start, formatReadingKey(0, last))
	return reducer
}

func TestSeekingScanOpensOnlyTheFilesAndBlocksOfItsKeys(t *testing.T) {
	const meterCount = 6
	files := (&readingSet{meterCount: meterCount, fileCount: 3, readingCount: 2880}).newStore(t)
	reducer := newDayReducer(meterCount, 2880+2000)
	files.scanRanges(reducer, row.Range{}, merge.Limits{}, nil)
	require.Equal(t, 1, files.reader.Stats.SourceCount)
	require.GreaterOrEqual(t, reducer.receivedCount, 96*meterCount)
	require.Less(t, reducer.receivedCount, 2880*meterCount/3)
}

func TestSeekingScanSkipsUnflushedRows(t *testing.T) {
	const meterCount = 6
	files, reducer := (&readingSet{meterCount: meterCount, fileCount: 1, readingCount: 2880, isLive: true}).newStore(t), newDayReducer(meterCount, 1000)
	files.scanRanges(reducer, row.Range{}, merge.Limits{}, nil)
	require.GreaterOrEqual(t, reducer.receivedCount, 96*meterCount)
	require.Less(t, reducer.receivedCount, 2*96*meterCount)
}

// See journal/bug-W621-group-retains-seek-key.md.
func TestSeekingScanReadsEveryFileOfAGroup(t *testing.T) {
	const meterCount, readingCount = 6, 2880
	// The day spans two files. The first in the scan's order has more of it than a cursor reads ahead.
	for isReverse, firstReading := range map[bool]int{false: readingCount - 90, true: readingCount - 6} {
		files := (&readingSet{meterCount: meterCount, fileCount: 3, readingCount: readingCount}).newStore(t)
		files.sources = []merge.Source{merge.NewGroup(files.sources, files.retention)}
		reducer := newDayReducer(meterCount, firstReading)
		reducer.isReverse, reducer.omitsRows = isReverse, false
		files.scanRanges(reducer, row.Range{}, merge.Limits{}, nil)
		require.Equal(t, 96*meterCount, len(reducer.rows), "isReverse=%v", isReverse)
	}
}

// BenchmarkOneDay reports the CPU time for one day of one meter, when a scan reads that of every meter.
func BenchmarkOneDay(b *testing.B) {
	const meterCount = 100
	for _, set := range []readingSet{{fileCount: 1, readingCount: 14 * 96}, {fileCount: 24, readingCount: 30 * 96}} {
		set.meterCount, set.isDecimal = meterCount, true
		b.Run(fmt.Sprint("days=", set.fileCount*set.readingCount/96), func(b *testing.B) {
			files, reducer := set.newStore(b), newDayReducer(meterCount, set.fileCount*set.readingCount/2+300)
			start := getCPUTime(b)
			for b.Loop() {
				reducer.lastKey = nil
				files.scanRanges(reducer, row.Range{}, merge.Limits{}, nil)
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*meterCount), "ns/meter")
		})
	}
}
