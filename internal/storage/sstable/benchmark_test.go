package sstable_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// BenchmarkFile measures the codecs: the file is in memory, and the cache is much
// smaller than its blocks.
func BenchmarkFile(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	words := rand.NewZipf(random, 1.2, 2, 5000)
	benchmarkFile(b, "integers", 8, func(column int) []byte {
		return binary.BigEndian.AppendUint64(nil, uint64(column)*1e6+random.Uint64N(4000))
	})
	benchmarkFile(b, "sparse text", 30, func(int) (text []byte) {
		if random.IntN(8) > 0 {
			return nil
		}
		for range 1 + random.IntN(12) {
			word := (words.Uint64() + 1) * 0x9e3779b97f4a7c15
			text = fmt.Appendf(text, "%x ", word>>(32+word%20))
		}
		return text
	})
}

// benchmarkFile omits the columns for which drawValue returns nil.
func benchmarkFile(b *testing.B, name string, columnCount int, drawValue func(column int) []byte) {
	const rowCount = 200_000
	deltas := make([]row.Delta, rowCount)
	for index := range deltas {
		var builder row.Builder
		for column := range columnCount {
			if value := drawValue(column); value != nil {
				builder.AddCell(&row.Cell{Family: []byte("f"), Qualifier: fmt.Appendf(nil, "c%02d", column), Timestamp: 1<<50 + 977*int64(index), Value: value})
			}
		}
		builder.Build(formatKey(index), &deltas[index])
	}
	var file sstabletest.File
	writeRows := func() {
		file.Reset()
		writer := sstable.NewWriter(&file, 0)
		for index := range deltas {
			_ = writer.Add(&deltas[index]) // Finish returns the error.
		}
		_, err := writer.Finish()
		require.NoError(b, err)
	}
	writeRows()
	query := newQuery(file.Open(row.Range{}, blockcache.New(2<<20)))
	var reader merge.Reader
	var page row.PageBuilder
	measure := func(operation string, run func() (rowCount int, err error)) {
		b.Run(name+"/"+operation, func(b *testing.B) {
			totalCount := 0
			for b.Loop() {
				page.Reset(page.GetBuffer()[:0])
				count, err := run()
				totalCount += count
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(totalCount), "ns/row")
			b.ReportMetric(float64(file.Len())/rowCount, "stored-bytes/row")
		})
	}
	measure("get", func() (int, error) { return 1, reader.Get(query, deltas[rand.IntN(rowCount)].Key, &page) })
	measure("scan", func() (int, error) {
		_, _, err := reader.Scan(query, row.Range{Start: deltas[rand.IntN(rowCount)].Key}, false, merge.Limits{}, &page)
		return page.GetRowCount(), err
	})
	measure("write", func() (int, error) { writeRows(); return rowCount, nil })
}
