package merge_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

func TestReducerGetsRowsBetweenPatchesAsRuns(t *testing.T) {
	files := (&readingSet{meterCount: 10, fileCount: 2, readingCount: 1000, correctedPercent: 1}).newStore(t)
	result := files.aggregateRows(aggregate.Query{}, row.Range{}, merge.Limits{}, &row.Selection{KeysOnly: true})
	require.Equal(t, 20_000, result.validRowCount)
	require.Greater(t, result.runRowCount, 19_900, "a run has the corrected rows too")
}

func TestSeriesExpandToThePlainPageAroundLargeRows(t *testing.T) {
	files := (&readingSet{meterCount: 3, fileCount: 1, readingCount: 500, correctedPercent: 1}).newStore(t)
	files.mutateRow(string(formatReadingKey(1, 0)), newSetCell("m", "a", 1, strings.Repeat("large", 20_000)))
	files.flushMemtable()
	for _, reverse := range []bool{false, true} {
		files.permitsSeries = false
		expectedRows := files.scanRows(row.Range{}, reverse, merge.Limits{Bytes: 1 << 20}, nil)
		files.permitsSeries = true
		require.Equal(t, expectedRows, files.scanRows(row.Range{}, reverse, merge.Limits{Bytes: 1 << 20}, nil))
		page := row.PageBuilder{PermitsSeries: true}
		_, _, err := files.reader.Scan(files.newQuery(nil), row.Range{}, reverse, merge.Limits{RowCount: 400}, &page)
		require.NoError(t, err)
		require.Less(t, len(page.GetPage()), 25*page.GetRowCount())
	}
}

// The encoding of a block depends on all its rows: the lowest value is the base of its vector.
func TestPageDoesNotDependOnValuesThatItOmits(t *testing.T) {
	var pages []string
	for _, omittedValue := range []uint64{3, 1 << 40, 5500} {
		files := newStore(t, &pb.Family{Name: "m", MaxVersions: 1, TtlMicroseconds: 1000})
		files.selectsBestCodec, files.blockBytes = true, 16<<10
		for reading := range 200 {
			value, timestamp := 5000+uint64(reading*reading%1000), int64(2000)
			if reading < 10 || reading%50 == 0 || reading == 77 || reading == 133 || reading >= 190 {
				value = omittedValue
			}
			if reading == 77 {
				timestamp = int64(omittedValue % 997)
			}
			files.mutateRow(string(formatReadingKey(1, 900*reading)), newSetCell("m", "a", timestamp, string(binary.BigEndian.AppendUint64(nil, value))),
				newSetCell("m", "unselected", timestamp, fmt.Sprint(omittedValue)))
		}
		files.flushMemtable()
		for reading := 0; reading < 200; reading += 50 {
			files.mutateRow(string(formatReadingKey(1, 900*reading)), row.Operation{Kind: row.DeleteRow})
		}
		files.mutateRow(string(formatReadingKey(1, 900*133)), newSetCell("m", "a", 2001, "correction"))
		files.flushMemtable()
		files.retention.Now = 2500
		page, selection := row.PageBuilder{PermitsSeries: true}, &row.Selection{Columns: []row.Column{{Family: []byte("m"), Qualifier: []byte("a")}}}
		_, _, err := files.reader.Scan(files.newQuery(selection), row.Range{Start: formatReadingKey(1, 900*10), End: formatReadingKey(1, 900*190)}, false, merge.Limits{}, &page)
		require.NoError(t, err)
		require.Equal(t, 176, page.GetRowCount())
		require.Greater(t, 2*page.GetSeriesBytes(), len(page.GetPage()))
		pages = append(pages, string(page.GetPage()))
	}
	require.Len(t, slices.Compact(pages), 1)
}

func TestPageGetsAStoredBlockOnlyWithAllItsCells(t *testing.T) {
	files := (&readingSet{meterCount: 1, fileCount: 1, readingCount: 3000}).newStore(t)
	countStoredBytes := func(selection *row.Selection) (byteCount int) {
		page := row.PageBuilder{PermitsSeries: true}
		_, _, err := files.reader.Scan(files.newQuery(selection), row.Range{}, false, merge.Limits{}, &page)
		require.NoError(t, err)
		for part := range slices.Chunk(files.files[0].Bytes(), 64) {
			if bytes.Contains(page.GetPage(), part) {
				byteCount += len(part)
			}
		}
		return byteCount
	}
	require.Greater(t, countStoredBytes(nil), files.files[0].Len()*8/10)
	// The selected column may be packed as it is stored.
	require.Less(t, countStoredBytes(&row.Selection{Columns: []row.Column{{Family: []byte("m"), Qualifier: []byte("a")}}}), files.files[0].Len()/8)
	for reading := 0; reading < 3000; reading += 40 {
		files.mutateRow(string(formatReadingKey(0, firstReadingSeconds+900*reading)), row.Operation{Kind: row.DeleteRow})
	}
	files.flushMemtable()
	require.Zero(t, countStoredBytes(nil))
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

// A layout may be what fills the page, after which its first row must still follow.
func TestRunEndsAPageOfAnySize(t *testing.T) {
	files := (&readingSet{meterCount: 1, fileCount: 1, readingCount: 100}).newStore(t)
	expectedRows := files.scanRows(row.Range{}, false, merge.Limits{}, nil)
	for byteCount := range 150 {
		files.permitsSeries = byteCount%2 == 0
		require.Equal(t, expectedRows, files.scanRows(row.Range{}, false, merge.Limits{Bytes: 1 + byteCount}, nil))
	}
}
