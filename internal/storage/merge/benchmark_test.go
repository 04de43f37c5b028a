package merge_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/memtable"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
)

// readingSet describes the readings of a benchmark, which are 15 minutes apart.
type readingSet struct {
	name string
	// Each of fileCount files has readingCount readings of each meter.
	meterCount, fileCount, readingCount int
	// A row has one column of decimal text, or else eight of integers.
	isDecimal bool
	// A newer file overwrites correctedPercent of the rows: all their columns, or only the first.
	correctedPercent                int
	correctsOneColumn               bool
	absentPercent                   int
	jitterSeconds                   int
	isCompacted, isUncached, isLive bool
}

const firstReadingSeconds = 1_700_000_100

func formatReadingKey(meter, seconds int) []byte {
	return fmt.Appendf(nil, "%010d#%010d", meter, seconds)
}

func (r *readingSet) buildReading(random *rand.Rand, meter, reading int, isCorrection bool) *row.Delta {
	seconds, columnCount := firstReadingSeconds+900*reading+(meter+reading)*reading*7919%(r.jitterSeconds+1), 8
	timestamp := int64(seconds)*1e6 + random.Int64N(60e6)
	if isCorrection {
		timestamp += 86400e6
	}
	if r.isDecimal || isCorrection && r.correctsOneColumn {
		columnCount = 1
	}
	var builder row.Builder
	for column := range columnCount {
		value := binary.BigEndian.AppendUint64(nil, uint64(column*meter*1000+reading*column+random.IntN(256<<(column%3*2))))
		if r.isDecimal {
			value = strconv.AppendFloat(nil, float64(int(200*random.ExpFloat64()))/1000, 'f', -1, 64)
		}
		builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: []byte{'a' + byte(column)}, Timestamp: timestamp, Value: value})
	}
	var delta row.Delta
	builder.Build(formatReadingKey(meter, seconds), &delta)
	return &delta
}

func (r *readingSet) newStore(t require.TestingT) *store {
	files, random := newStore(t, &pb.Family{Name: "m", MaxVersions: 1}), rand.New(rand.NewPCG(1, 2))
	files.selectsBestCodec, files.cache = true, blockcache.New(256<<20)
	if r.isUncached {
		files.cache = blockcache.New(1 << 20)
	}
	if r.isLive { // The rows arrive in the order of time, and are not flushed.
		table, snapshot := new(memtable.Memtable), new(memtable.Snapshot)
		for index := range r.meterCount * r.readingCount {
			table.Put(r.buildReading(random, index*7919%r.meterCount, index/r.meterCount, false), int64(index), files.retention, nil)
		}
		snapshot.Reset(table, 1<<60)
		files.sources = []merge.Source{snapshot}
		return files
	}
	writeFile := func(start, end, percent int, isCorrection bool) {
		files.sources = slices.Insert(files.sources, 0, files.writeFile(func(writer *sstable.Writer) {
			for index := range r.meterCount * (end - start) {
				if random.IntN(100) < percent {
					require.NoError(t, writer.Add(r.buildReading(random, index/(end-start), start+index%(end-start), isCorrection)))
				}
			}
		}))
	}
	for file := range r.fileCount {
		writeFile(file*r.readingCount, (file+1)*r.readingCount, 100-r.absentPercent, false)
	}
	writeFile(0, r.fileCount*r.readingCount, r.correctedPercent, true)
	if r.isCompacted {
		files.compactFiles(0, len(files.sources))
	}
	return files
}

var (
	codec   row.PageCodec
	compact []byte
)

// readPages reads all rows in pages of the client's size, and returns their number.
func (s *store) readPages(selection *row.Selection, reduction *aggregate.Query, reverse bool, page *row.PageBuilder) (rowCount int) {
	query, keys := s.newQuery(selection), row.Range{}
	for isEnd := false; !isEnd; rowCount += page.GetRowCount() {
		page.Reset(page.GetBuffer()[:0])
		if reduction != nil {
			page.ResetWithReducer(page.GetBuffer(), aggregate.NewReducer(&aggregate.Plan{Query: reduction}))
		}
		resumeKey, isLastPage, err := s.reader.Scan(query, keys, reverse, merge.Limits{Bytes: 512 << 10}, page)
		require.NoError(s.t, err)
		if reducer, isReduced := page.GetReducer().(*aggregate.Reducer); isReduced {
			resumeKey, isLastPage = reducer.GetResumeKey(keys, resumeKey, isLastPage)
			_, err = reducer.FinishPage(page.GetBuffer())
			require.NoError(s.t, err)
		}
		if page.PermitsSeries && 2*page.GetSeriesBytes() < len(page.GetPage()) {
			compact, _ = codec.AppendCompactPage(compact[:0], page.GetPage())
		}
		if isEnd = isLastPage; reverse {
			keys.End = page.CopyResumeKey(resumeKey)
		} else {
			keys.Start = page.CopyResumeKey(resumeKey)
		}
	}
	return rowCount
}

func getCPUTime(b *testing.B) (nanoseconds int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkReadings reports the CPU time for each stored row. Its files are in memory, so an
// uncached read has the checksum and a copy, but no system call.
func BenchmarkReadings(b *testing.B) {
	for _, set := range []readingSet{
		{name: "integers", meterCount: 100, fileCount: 1, readingCount: 3000},
		{name: "integers corrected", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1},
		{name: "integers uncached", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, isUncached: true},
		{name: "cells corrected", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, correctsOneColumn: true},
		{name: "cells compacted", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, correctsOneColumn: true, isCompacted: true},
		{name: "decimals corrected", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, isDecimal: true},
		{name: "decimals with gaps", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, isDecimal: true, absentPercent: 5},
		{name: "irregular times", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 1, jitterSeconds: 60},
		{name: "tenth corrected", meterCount: 100, fileCount: 1, readingCount: 3000, correctedPercent: 10},
		{name: "all corrected", meterCount: 50, fileCount: 1, readingCount: 3000, correctedPercent: 100},
		{name: "daily files", meterCount: 300, fileCount: 10, readingCount: 96, correctedPercent: 1},
		{name: "runs of 12", meterCount: 3000, fileCount: 8, readingCount: 12},
		{name: "runs of 4", meterCount: 2000, fileCount: 32, readingCount: 4},
		{name: "runs of 1", meterCount: 8000, fileCount: 32, readingCount: 1},
		{name: "unflushed", meterCount: 3000, fileCount: 1, readingCount: 100, isLive: true},
	} {
		b.Run(set.name, func(b *testing.B) {
			files, page := set.newStore(b), new(row.PageBuilder)
			column := &row.Selection{Columns: []row.Column{{Family: []byte("m"), Qualifier: []byte("a")}}, MaxVersions: 1}
			daily := &aggregate.Query{Encoding: aggregate.EncodingInt64, PrefixLength: 10, Period: aggregate.PeriodDay, TimeZone: "Europe/Berlin"}
			if set.isDecimal {
				daily.Encoding = aggregate.EncodingDecimal
			}
			var rowCount int
			for range 4 { // The cache admits a block, and then its decoded form, at repeated reads.
				rowCount = files.readPages(nil, nil, false, page)
			}
			runtime.GC()
			measure := func(name string, selection *row.Selection, reduction *aggregate.Query, reverse bool) {
				b.Run(name, func(b *testing.B) {
					start := getCPUTime(b)
					for b.Loop() {
						files.readPages(selection, reduction, reverse, page)
					}
					b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*rowCount), "ns/row")
				})
			}
			measure("aggregate", column, daily, false)
			if set.isUncached {
				b.Run("first aggregate", func(b *testing.B) { files.measureFirstReads(b, column, daily) })
			}
			measure("count", &row.Selection{KeysOnly: true}, &aggregate.Query{}, false)
			measure("scan", nil, nil, false)
			measure("reverse", nil, nil, true)
			page.PermitsSeries = true
			measure("remote", nil, nil, false)
			b.Run("client", func(b *testing.B) { files.measurePageDecoding(b, page) })
			page.PermitsSeries = false
			lastSeconds := int64(firstReadingSeconds + 900*set.fileCount*set.readingCount)
			measure("last hour", &row.Selection{TimeRange: row.TimeRange{Start: (lastSeconds - 3600) * 1e6}}, nil, false)
			b.Run("newest", func(b *testing.B) { files.measureShortScans(b, set.meterCount, 1, true) })
			b.Run("96 rows", func(b *testing.B) { files.measureShortScans(b, set.meterCount, 96, false) })
			files.permitsSeries = true
			b.Run("96 remote", func(b *testing.B) { files.measureShortScans(b, set.meterCount, 96, false) })
			files.permitsSeries = false
		})
	}
}

// measureFirstReads opens the files with a new identity for each pass. A full cache then admits no block, while it
// copies those that a scan repeats.
func (s *store) measureFirstReads(b *testing.B, selection *row.Selection, reduction *aggregate.Query) {
	defer func(sources []merge.Source) { s.sources = sources }(s.sources)
	blocks, page := blockcache.New(4<<20), new(row.PageBuilder)
	readFiles := func() int {
		s.sources = nil
		for _, file := range slices.Backward(s.files) {
			reader := file.Open(row.Range{}, blocks)
			defer reader.Close()
			s.sources = append(s.sources, reader)
		}
		return s.readPages(selection, reduction, false, page)
	}
	for range 2 {
		readFiles()
	}
	start, rowCount := getCPUTime(b), 0
	for b.Loop() {
		rowCount += readFiles()
	}
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(rowCount), "ns/row")
}

// measurePageDecoding reports the CPU time for each row that a client unpacks from the first page.
func (s *store) measurePageDecoding(b *testing.B, page *row.PageBuilder) {
	page.Reset(nil)
	_, _, err := s.reader.Scan(s.newQuery(nil), row.Range{}, false, merge.Limits{}, page)
	require.NoError(b, err)
	var reader row.PageReader
	var unpacker row.Unpacker
	var cells []row.Cell
	start, series := getCPUTime(b), new(columnar.SeriesDecoder)
	for b.Loop() {
		for reader.ResetWithSeries(page.GetPage(), series); reader.Next(); {
			cells, _ = unpacker.UnpackCells(&reader.Row, cells)
		}
	}
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*page.GetRowCount()), "ns/row")
	b.ReportMetric(float64(len(page.GetPage()))/float64(page.GetRowCount()), "bytes/row")
}

// measureShortScans reports the CPU time for each row of scans from the start of a random meter, or in reverse from its end.
func (s *store) measureShortScans(b *testing.B, meterCount, rowCount int, reverse bool) {
	page := row.PageBuilder{PermitsSeries: s.permitsSeries}
	query, ranges := s.newQuery(nil), make([]row.Range, meterCount)
	for meter := range ranges {
		ranges[meter] = row.NewPrefixRange(formatReadingKey(meter, 0)[:11])
	}
	start, totalCount := getCPUTime(b), 0
	for b.Loop() {
		page.Reset(page.GetBuffer()[:0])
		if _, _, err := s.reader.Scan(query, ranges[rand.IntN(meterCount)], reverse, merge.Limits{RowCount: rowCount}, &page); err != nil {
			b.Fatal(err)
		}
		totalCount += page.GetRowCount()
	}
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(totalCount), "ns/row")
}
