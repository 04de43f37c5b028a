package region_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// BenchmarkScanPage reads pages of cached regions that together exceed the
// processor's caches. Each meter has readings in three files and the memtable.
func BenchmarkScanPage(b *testing.B) {
	const regionCount, pageRowCount = 60, 3000
	fixture, loaders := newBenchmarkFixture(b), make([]*meterLoader, regionCount)
	var page row.PageBuilder
	scanPage := func(loader *meterLoader, meter int) {
		page.Reset(page.GetBuffer()[:0])
		view := loader.AcquireView()
		defer view.Release()
		limits := region.ScanLimits{RowCount: pageRowCount, Bytes: 1 << 20}
		if _, _, err := view.Scan(row.Range{Start: loader.formatKey(meter, 0)}, false, limits, nil, &page, true); err != nil || page.GetRowCount() != pageRowCount {
			b.Fatalf("scan from meter=%d: rowCount=%d, error=%v", meter, page.GetRowCount(), err)
		}
	}
	for index := range loaders {
		loaders[index] = newMeterLoader(b, fixture)
		firstReading := 0
		for _, readingCount := range []int{21, 6, 2} {
			loaders[index].writeSlice(firstReading, readingCount)
			require.NoError(b, loaders[index].Flush(b.Context()))
			firstReading += readingCount
		}
		loaders[index].writeSlice(firstReading, 1)
		for meter := 0; meter < meterCount; meter += 100 {
			scanPage(loaders[index], meter)
		}
	}
	for b.Loop() {
		scanPage(loaders[rand.IntN(regionCount)], rand.IntN(meterCount-100))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*pageRowCount), "ns/row")
}
