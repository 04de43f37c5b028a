package merge_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

func TestReducerGetsRowsBetweenPatchesAsRuns(t *testing.T) {
	files := (&readingSet{meterCount: 10, fileCount: 2, readingCount: 1000, correctedPercent: 1}).newStore(t)
	result := files.aggregateRows(aggregate.Query{}, row.Range{}, merge.Limits{}, &row.Selection{KeysOnly: true})
	require.Equal(t, 20_000, result.validRowCount)
	require.Greater(t, result.runRowCount, 19_000)
}

func TestSectionsExpandToThePlainPageAroundLargeRows(t *testing.T) {
	files := (&readingSet{meterCount: 3, fileCount: 1, readingCount: 500, correctedPercent: 1}).newStore(t)
	files.mutateRow(string(formatReadingKey(1, 0)), newSetCell("m", "a", 1, strings.Repeat("large", 20_000)))
	files.flushMemtable()
	for _, reverse := range []bool{false, true} {
		files.permitsSections = false
		expectedRows := files.scanRows(row.Range{}, reverse, merge.Limits{Bytes: 1 << 20}, nil)
		files.permitsSections = true
		require.Equal(t, expectedRows, files.scanRows(row.Range{}, reverse, merge.Limits{Bytes: 1 << 20}, nil))
		page := row.PageBuilder{PermitsSections: true}
		_, _, err := files.reader.Scan(files.newQuery(nil), row.Range{}, reverse, merge.Limits{RowCount: 400}, &page)
		require.NoError(t, err)
		require.Less(t, 2*len(page.GetPage()), page.GetSize())
	}
}

// countDataReads returns the reads of each file, oldest first, during a scan with a cache that has only the indexes.
func (s *store) countDataReads(selected row.TimeRange, reverse bool) (rowCount int, readCounts []int) {
	for index, file := range s.files {
		reader := file.Open(row.Range{}, s.cache)
		require.NoError(s.t, reader.Warm(context.Background()))
		s.sources[len(s.files)-1-index], file.ReadCount = reader, 0
	}
	rowCount = len(s.scanRows(row.Range{Start: formatReadingKey(0, 1), End: formatReadingKey(99, 0)}, reverse, merge.Limits{}, &row.Selection{TimeRange: selected}))
	for _, file := range s.files[:len(s.files)-1] { // The last one is empty.
		readCounts = append(readCounts, file.ReadCount)
	}
	return rowCount, readCounts
}

func TestTimeRangeReadsOnlyWhatCanSupplyOrHideACell(t *testing.T) {
	const meterCount, readingCount = 8, 3000
	files := (&readingSet{meterCount: meterCount, fileCount: 4, readingCount: readingCount}).newStore(t)
	selectReadings := func(start, end int64) row.TimeRange {
		return row.TimeRange{Start: (firstReadingSeconds + 900*start) * 1e6, End: (firstReadingSeconds + 900*end) * 1e6}
	}
	for _, reverse := range []bool{false, true} {
		for _, selected := range []row.TimeRange{selectReadings(-10, 0), {Start: selectReadings(4*readingCount, 0).Start}} {
			rowCount, readCounts := files.countDataReads(selected, reverse)
			require.Zero(t, rowCount)
			require.Equal(t, []int{0, 0, 0, 0}, readCounts)
		}
		rowCount, readCounts := files.countDataReads(selectReadings(readingCount+1000, readingCount+1004), reverse)
		require.Equal(t, 4*meterCount, rowCount)
		require.LessOrEqual(t, readCounts[1], 2*meterCount)
		require.Equal(t, []int{0, readCounts[1], 0, 0}, readCounts)
	}
}
