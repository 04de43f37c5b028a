package sstable_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/rowsets"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

var shapeRetention = merge.Retention{Schema: &pb.Schema{Families: []*pb.Family{{Name: rowsets.Family, MaxVersions: 3}}}}

func newVersionWriter(file *sstabletest.File, version int) *sstable.Writer {
	writer := sstable.NewWriter(file, 0)
	if version == 3 {
		writer.UseVersion3()
	}
	return writer
}

func writeDeltas(t testing.TB, writer *sstable.Writer, deltas []row.Delta) sstable.Properties {
	for index := range deltas {
		_ = writer.Add(&deltas[index]) // Finish returns the error.
	}
	properties, err := writer.Finish()
	require.NoError(t, err)
	return properties
}

func openWarmFile(t testing.TB, file *sstabletest.File, blocks *blockcache.Cache) *sstable.Reader {
	source := file.Open(row.Range{}, blocks)
	require.NoError(t, source.Warm(t.Context()))
	return source
}

func readProcessorNanoseconds() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return now.Nano()
}

// measureRows reports the processor time for each row that run counts, which other processes disturb less than the wall time.
func measureRows(b *testing.B, name string, run func(page *row.PageBuilder) (rowCount int, err error)) {
	b.Run(name, func(b *testing.B) {
		var page row.PageBuilder
		totalCount, start := 0, readProcessorNanoseconds()
		for b.Loop() {
			page.Reset(page.GetBuffer()[:0])
			count, err := run(&page)
			if err != nil {
				b.Fatal(err)
			}
			totalCount += count
		}
		b.ReportMetric(float64(readProcessorNanoseconds()-start)/float64(totalCount), "cpu-ns/row")
	})
}

// measureReads draws its keys from deltas. The first reads fill the cache.
func measureReads(b *testing.B, prefix string, sources []merge.Source, deltas []row.Delta) {
	var reader merge.Reader
	query, keys, nextIndex := &merge.Query{Sources: sources, MayBlock: true, Retention: shapeRetention}, make([][]byte, 1<<16), 0
	for index := range keys {
		keys[index] = slices.Clone(deltas[rand.IntN(len(deltas))].Key)
	}
	drawKey := func() []byte {
		nextIndex++
		return keys[nextIndex%len(keys)]
	}
	for range min(len(keys), len(deltas)) {
		_, err := reader.GetRow(query, drawKey())
		require.NoError(b, err)
	}
	scanRows := func(keys row.Range, reverse bool, limits merge.Limits, page *row.PageBuilder) (int, error) {
		_, _, err := reader.Scan(query, keys, reverse, limits, page)
		return page.GetRowCount(), err
	}
	measureRows(b, prefix+"get", func(page *row.PageBuilder) (int, error) { return 1, reader.Get(query, drawKey(), page) })
	measureRows(b, prefix+"latest", func(page *row.PageBuilder) (int, error) {
		return scanRows(row.Range{End: drawKey()}, true, merge.Limits{RowCount: 1}, page)
	})
	measureRows(b, prefix+"short-scan", func(page *row.PageBuilder) (int, error) {
		return scanRows(row.Range{Start: drawKey()}, false, merge.Limits{RowCount: 96}, page)
	})
	measureRows(b, prefix+"scan", func(page *row.PageBuilder) (int, error) {
		return scanRows(row.Range{Start: drawKey()}, false, merge.Limits{}, page)
	})
	// A client on another machine gets series, or else transposed records.
	var codec row.PageCodec
	var compact []byte
	for name, limits := range map[string]merge.Limits{"remote-short-scan": {RowCount: 96}, "remote-scan": {}} {
		measureRows(b, prefix+name, func(page *row.PageBuilder) (int, error) {
			page.PermitsSeries = true
			rowCount, err := scanRows(row.Range{Start: drawKey()}, false, limits, page)
			if 2*page.GetSeriesBytes() < len(page.GetPage()) {
				compact, _ = codec.AppendCompactPage(compact[:0], page.GetPage())
			}
			return rowCount, err
		})
	}
}

func measureCompaction(b *testing.B, sources []merge.Source, version int) {
	measureMerge(b, "compact", sources, version, func(writer *sstable.Writer) merge.Output { return writer })
	measureMerge(b, "copy", sources, version, func(writer *sstable.Writer) merge.Output { return &sstabletest.CopyingOutput{Writer: writer} })
}

func measureMerge(b *testing.B, name string, sources []merge.Source, version int, wrapWriter func(*sstable.Writer) merge.Output) {
	var output sstabletest.File
	measureRows(b, name, func(*row.PageBuilder) (int, error) {
		output.Reset()
		writer := newVersionWriter(&output, version)
		if err := merge.Compact(b.Context(), sources, nil, shapeRetention, wrapWriter(writer)); err != nil {
			return 0, err
		}
		properties, err := writer.Finish()
		return int(properties.RowCount), err
	})
}

// BenchmarkFile compares the versions of the format on one file in memory. The cache of the
// uncached reads is much smaller than the file.
func BenchmarkFile(b *testing.B) {
	for _, shape := range rowsets.Shapes {
		b.Run(shape, func(b *testing.B) {
			deltas := rowsets.Generate(shape, 400_000)
			for version := 3; version <= 4; version++ {
				b.Run(fmt.Sprint("v", version), func(b *testing.B) {
					var file sstabletest.File
					writeRows := func(*row.PageBuilder) (int, error) {
						file.Reset()
						return int(writeDeltas(b, newVersionWriter(&file, version), deltas).RowCount), nil
					}
					_, _ = writeRows(nil)
					blocks := blockcache.New(1 << 30)
					sources := []merge.Source{openWarmFile(b, &file, blocks)}
					b.Run("size", func(b *testing.B) {
						b.ReportMetric(float64(file.Len())/float64(len(deltas)), "stored-bytes/row")
						b.ReportMetric(float64(blocks.GetCounters().ReservedBytes)/float64(len(deltas)), "resident-bytes/row")
					})
					measureRows(b, "write", writeRows)
					measureCompaction(b, sources, version)
					measureReads(b, "", sources, deltas)
					measureReads(b, "uncached-", []merge.Source{openWarmFile(b, &file, blockcache.New(2<<20))}, deltas)
				})
			}
		})
	}
}

// BenchmarkBacklog reads 32 unmerged flushes of one day. Each has a few consecutive readings of most
// meters or, with uploads, the whole day of some meters. Large ones have no Bloom filter.
func BenchmarkBacklog(b *testing.B) {
	const fileCount, readingCount = 32, 96
	for _, backlog := range []struct {
		name       string
		meterCount int
	}{{"readings", 4000}, {"uploads", 4000}, {"large-uploads", 48_000}} {
		b.Run(backlog.name, func(b *testing.B) {
			deltas := rowsets.Generate("one-day", backlog.meterCount*readingCount)
			flushes, random, fileIndex := make([][]row.Delta, fileCount), rand.New(rand.NewPCG(1, 1)), 0
			for index, delta := range deltas {
				if backlog.name == "readings" {
					fileIndex = min((index%readingCount+random.IntN(3))*fileCount/readingCount, fileCount-1)
				} else if index%readingCount == 0 {
					fileIndex = random.IntN(fileCount)
				}
				flushes[fileIndex] = append(flushes[fileIndex], delta)
			}
			for version := 3; version <= 4; version++ {
				b.Run(fmt.Sprint("v", version), func(b *testing.B) {
					blocks, sources := blockcache.New(1<<30), []merge.Source(nil)
					for _, flushed := range slices.Backward(flushes) {
						file := new(sstabletest.File)
						writer := newVersionWriter(file, version)
						writer.IsFlush = true
						writeDeltas(b, writer, flushed)
						sources = append(sources, openWarmFile(b, file, blocks))
					}
					measureCompaction(b, sources, version)
					measureReads(b, "", sources, deltas)
				})
			}
		})
	}
}
