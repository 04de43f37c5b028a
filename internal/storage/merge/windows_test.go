package merge_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// reopenFiles gives the files an empty cache, and resets their counters.
func (s *store) reopenFiles(cacheBytes int64) (storedBytes int) {
	s.cache = blockcache.New(cacheBytes)
	for index, file := range s.files {
		s.sources[len(s.files)-1-index], storedBytes = file.Open(row.Range{}, s.cache), storedBytes+file.Len()
		file.ReadBytes, file.ReadCount = 0, 0
	}
	return storedBytes
}

func (s *store) sumReads() (byteCount, readCount int) {
	for _, file := range s.files {
		byteCount, readCount = byteCount+file.ReadBytes, readCount+file.ReadCount
	}
	return byteCount, readCount
}

func TestScanOfManyWindowsIsChargedForTheFilesThatItsPageReaches(t *testing.T) {
	const fileCount, readingCount = 40, 500
	files := (&readingSet{meterCount: 6, fileCount: fileCount, readingCount: readingCount, isDecimal: true}).newStore(t)
	scanRows := func(rowCount, allowedBytes int) error {
		query, memory := files.newQuery(nil), admission.NewAllowance(allowedBytes)
		query.Memory = &memory
		var page row.PageBuilder
		page.ResetWithReducer(nil, aggregate.NewReducer(&aggregate.Plan{Query: &aggregate.Query{}}))
		_, _, err := files.reader.Scan(query, row.Range{Start: formatReadingKey(1, 0)}, false, merge.Limits{RowCount: rowCount}, &page)
		return err
	}
	require.NoError(t, scanRows(12*readingCount, 1<<20))
	require.Equal(t, 12, files.reader.Stats.SourceCount)
	require.ErrorIs(t, scanRows(fileCount*readingCount, 1<<20), admission.ErrExhausted)
	require.NoError(t, scanRows(fileCount*readingCount, 4<<20))
}

func TestPagesOfAScanReadEachBlockOnce(t *testing.T) {
	files := (&readingSet{meterCount: 8, fileCount: 10, readingCount: 1500}).newStore(t)
	for _, reverse := range []bool{false, true} {
		// The cache is full of other blocks, and so admits none that is missed once.
		storedBytes := files.reopenFiles(4 << 20)
		for number := range uint64(2000) {
			files.cache.Put(blockcache.Key{number}, make([]byte, 4000), blockcache.Low)
		}
		files.readPages(nil, nil, reverse, new(row.PageBuilder))
		readBytes, _ := files.sumReads()
		require.Less(t, readBytes, storedBytes*11/10)
	}
}

// BenchmarkWindows reads everything from 84 files of a month, which the cache cannot hold.
func BenchmarkWindows(b *testing.B) {
	files := (&readingSet{meterCount: 48, fileCount: 84, readingCount: 2880}).newStore(b)
	for name, reduction := range map[string]*aggregate.Query{"scan": nil, "count": {}} {
		b.Run(name, func(b *testing.B) {
			storedBytes, page := files.reopenFiles(48<<20), &row.PageBuilder{PermitsSeries: reduction == nil}
			start := getCPUTime(b)
			for b.Loop() {
				files.readPages(&row.Selection{KeysOnly: reduction != nil}, reduction, false, page)
			}
			readBytes, readCount := files.sumReads()
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*48*84*2880), "ns/row")
			b.ReportMetric(float64(readBytes)/float64(b.N*storedBytes), "reads/byte")
			b.ReportMetric(float64(readBytes)/float64(readCount), "bytes/read")
		})
	}
}

func TestShortScansReadFewFilesOfOneDay(t *testing.T) {
	const fileCount, meterCount = 16, 160
	set, random := readingSet{}, rand.New(rand.NewPCG(1, 2))
	files := newStore(t, &pb.Family{Name: "m", MaxVersions: 1})
	for index := range fileCount {
		files.writeFile(func(writer *sstable.Writer) {
			for meter := index; meter < meterCount; meter += fileCount {
				for reading := range 96 {
					require.NoError(t, writer.Add(set.buildReading(random, meter, reading, false)))
				}
			}
		})
		reader := files.files[index].Open(row.Range{}, files.cache)
		require.NoError(t, reader.Warm(t.Context()))
		files.sources = append(files.sources, reader)
	}
	for meter := 2 * fileCount; meter < 3*fileCount; meter++ {
		rows, _ := files.scanPage(row.NewPrefixRange(formatReadingKey(meter, 0)[:11]), true, merge.Limits{RowCount: 1}, nil)
		require.Contains(t, rows[0], string(formatReadingKey(meter, firstReadingSeconds+95*900)))
		require.LessOrEqual(t, files.reader.Stats.SourceCount, 3)

		rows, _ = files.scanPage(row.Range{Start: formatReadingKey(meter, firstReadingSeconds+48*900)}, false, merge.Limits{RowCount: 96}, nil)
		require.Len(t, rows, 96)
		require.Contains(t, rows[95], string(formatReadingKey(meter+1, firstReadingSeconds+47*900)))
		require.LessOrEqual(t, files.reader.Stats.SourceCount, 5)
	}
}
