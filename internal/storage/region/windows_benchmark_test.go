package region_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// BenchmarkReadAcrossWindows reads the same cached rows from few files, and from as many as five years leave.
func BenchmarkReadAcrossWindows(b *testing.B) {
	const readingCount = 2800
	for _, fileCount := range []int{7, 70} {
		loader := newMeterLoader(b, newBenchmarkFixture(b))
		for index := range fileCount {
			loader.writeSlice(index*readingCount/fileCount, readingCount/fileCount)
			require.NoError(b, loader.Flush(b.Context()))
		}
		var page row.PageBuilder
		var keys row.Range
		scanReadings := func(start, end, rowCount int, reverse bool) {
			meter := rand.IntN(meterCount)
			keys.Start = append(keys.Start[:0], loader.formatKey(meter, start)...)
			keys.End = append(keys.End[:0], loader.formatKey(meter, end)...)
			page.Reset(page.GetBuffer()[:0])
			view := loader.AcquireView()
			defer view.Release()
			if _, _, err := view.Scan(keys, reverse, region.ScanLimits{RowCount: rowCount}, nil, &page, true); err != nil || page.GetRowCount() != rowCount {
				b.Fatalf("scan meter=%d: rowCount=%d, error=%v", meter, page.GetRowCount(), err)
			}
		}
		for _, read := range []struct {
			name string
			run  func()
		}{
			{"get recent", func() { loader.getReading(b, rand.IntN(meterCount), readingCount-1-rand.IntN(40), &page) }},
			{"get any", func() { loader.getReading(b, rand.IntN(meterCount), rand.IntN(readingCount), &page) }},
			{"newest reading", func() { scanReadings(0, 1e9, 1, true) }},
			{"last 200 readings", func() { scanReadings(readingCount-200, 1e9, 200, false) }},
			{"20 old readings", func() { scanReadings(1000, 1020, 20, false) }},
		} {
			b.Run(fmt.Sprintf("files=%d/%s", fileCount, read.name), func(b *testing.B) {
				for range 50_000 {
					read.run()
				}
				for b.Loop() {
					read.run()
				}
			})
		}
	}
}
