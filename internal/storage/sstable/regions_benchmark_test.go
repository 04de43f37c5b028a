package sstable_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/rowsets"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// BenchmarkManyRegions reads cached rows of so many regions that, as on a busy server, the processor's
// cache has nothing of the next one. Each has a compacted file, and three flushes with one reading of each meter.
func BenchmarkManyRegions(b *testing.B) {
	const regionCount, meterCount, readingCount, flushCount = 8192, 1500, 96, 3
	deltas, blocks := rowsets.Generate("one-day", meterCount*readingCount), blockcache.New(2<<30)
	files := make([]sstabletest.File, 1+flushCount)
	for age := range files {
		var selected []row.Delta
		for index, delta := range deltas {
			if min(readingCount-1-index%readingCount, flushCount) == age && (age == flushCount || index/readingCount%4 == 0) {
				selected = append(selected, delta)
			}
		}
		writer := sstable.NewWriter(&files[age], 0)
		writer.IsFlush = age < flushCount
		writeDeltas(b, writer, selected)
	}
	queries := make([]merge.Query, regionCount)
	for index := range queries {
		queries[index] = merge.Query{MayBlock: true, Retention: shapeRetention}
		for age := range files {
			queries[index].Sources = append(queries[index].Sources, openWarmFile(b, &files[age], blocks))
		}
	}
	type read struct {
		query *merge.Query
		key   []byte
	}
	measure := func(name string, drawReading func() int, run func(next *read, page *row.PageBuilder) error) {
		reads, nextIndex := make([]read, 1<<15), 0
		for index := range reads {
			reads[index] = read{&queries[rand.IntN(regionCount)], slices.Clone(deltas[4*rand.IntN(meterCount/4)*readingCount+drawReading()].Key)}
		}
		for index := range 3 * len(reads) {
			require.NoError(b, run(&reads[index%len(reads)], new(row.PageBuilder)))
		}
		measureRows(b, name, func(page *row.PageBuilder) (int, error) {
			nextIndex++
			err := run(&reads[nextIndex%len(reads)], page)
			return page.GetRowCount(), err
		})
	}
	var reader merge.Reader
	getRow := func(next *read, page *row.PageBuilder) error { return reader.Get(next.query, next.key, page) }
	getLatest := func(next *read, page *row.PageBuilder) error {
		_, _, err := reader.Scan(next.query, row.Range{End: next.key}, true, merge.Limits{RowCount: 1}, page)
		return err
	}
	drawCompacted := func() int { return 1 + rand.IntN(readingCount-flushCount-1) }
	measure("get-compacted", drawCompacted, getRow)
	measure("get-flushed", func() int { return readingCount - 1 - rand.IntN(flushCount) }, getRow)
	measure("latest-compacted", drawCompacted, getLatest)
	measure("latest-flushed", func() int { return readingCount - 1 }, getLatest)
}
