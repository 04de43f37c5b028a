package region_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

const (
	meterCount = 1000
	// loadRowCount rows fill a memtable of about 32 MiB.
	loadRowCount = 200_000
)

// discardLog is a region.Log that keeps only the callbacks.
type discardLog struct{ callbacks []func(error) }

func (l *discardLog) Append(_, _, sequence uint64, _ []byte, onDurable func(error)) (uint64, error) {
	l.callbacks = append(l.callbacks, onDurable)
	return sequence, nil
}

func (l *discardLog) syncRecords() {
	for _, onDurable := range l.callbacks {
		onDurable(nil)
	}
	l.callbacks = l.callbacks[:0]
}

// meterLoader writes rows of eight 8-byte columns, without allocating.
type meterLoader struct {
	*region.Region
	log       discardLog
	mutation  row.Mutation
	key       []byte
	done      func(row.Result, error)
	nextID    uint64
	issueTime int64
}

func newMeterLoader(b testing.TB, fixture *regiontest.Fixture) *meterLoader {
	loader := &meterLoader{issueTime: time.Now().UnixMicro(), key: []byte("0000000000#0000000000"), done: func(_ row.Result, err error) {
		if err != nil {
			b.Error(err)
		}
	}}
	for column := range 8 {
		loader.mutation.Operations = append(loader.mutation.Operations, setCell(fmt.Sprint("c", column), "\x00\x00\x00\x00\x00\x00\x00\x00"))
	}
	manifest := &pb.Manifest{Schema: newSchema(1, &pb.Family{MaxVersions: 1}), Logs: []*pb.LogSource{{}}}
	var err error
	loader.Region, err = fixture.Engine.Open(b.Context(), &pb.Route{}, manifest, nil)
	require.NoError(b, err)
	require.NoError(b, loader.Start(0, manifest, &loader.log, func(context.Context, *pb.Manifest) error { return nil }))
	return loader
}

func (l *meterLoader) formatKey(meter, reading int) []byte {
	for index := 9; index >= 0; index, meter, reading = index-1, meter/10, reading/10 {
		l.key[index], l.key[index+11] = byte('0'+meter%10), byte('0'+reading%10)
	}
	return l.key
}

func (l *meterLoader) writeReading(meter, reading int, idStep uint64) {
	for column := range 4 {
		binary.BigEndian.PutUint32(l.mutation.Operations[column].Value[4:], uint32(meter*7919+reading*(column+3)))
	}
	l.nextID += idStep
	l.Mutate(newRequestID(l.issueTime, l.nextID), l.formatKey(meter, reading), &l.mutation, l.done)
	if len(l.log.callbacks) == 256 {
		l.log.syncRecords()
	}
}

// writeSlice writes the given readings of every meter, in key order.
func (l *meterLoader) writeSlice(firstReading, readingCount int) {
	for index := range meterCount * readingCount {
		l.writeReading(index/readingCount, firstReading+index%readingCount, 1)
	}
	l.log.syncRecords()
}

func newBenchmarkFixture(b testing.TB) *regiontest.Fixture {
	fixture := regiontest.NewFixture(region.Config{MemoryBytes: 8 << 30, FlushBytes: 1 << 30})
	fixture.Engine.SetCompactionPaused(true)
	b.Cleanup(fixture.Close)
	return fixture
}

func BenchmarkWrite(b *testing.B) {
	for name, writeRow := range map[string]func(loader *meterLoader, index int){
		"sorted batches": func(loader *meterLoader, index int) { loader.writeReading(index/200, index%200, 1) },
		"random meters":  func(loader *meterLoader, index int) { loader.writeReading(rand.IntN(meterCount), index, 64) },
		"one row":        func(loader *meterLoader, _ int) { loader.writeReading(0, 0, 64) },
	} {
		b.Run(name, func(b *testing.B) {
			fixture := newBenchmarkFixture(b)
			loader := newMeterLoader(b, fixture)
			b.ReportAllocs()
			for index := 1; b.Loop(); index++ {
				writeRow(loader, index)
				if index%loadRowCount == 0 {
					loader.log.syncRecords()
					loader.Close()
					loader = newMeterLoader(b, fixture)
				}
			}
			loader.log.syncRecords()
		})
	}
}

func BenchmarkFlush(b *testing.B) {
	fixture := newBenchmarkFixture(b)
	for b.Loop() {
		b.StopTimer()
		loader := newMeterLoader(b, fixture)
		loader.writeSlice(0, loadRowCount/meterCount)
		b.StartTimer()
		require.NoError(b, loader.Flush(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*loadRowCount), "ns/row")
	b.ReportMetric(float64(fixture.Files.GetWrittenBytes())/float64(b.N*loadRowCount), "stored-bytes/row")
}

func BenchmarkCompaction(b *testing.B) {
	const fileCount, readingCount = 8, loadRowCount / meterCount / 8
	fixture := newBenchmarkFixture(b)
	for b.Loop() {
		b.StopTimer()
		loader := newMeterLoader(b, fixture)
		for index := range fileCount {
			loader.writeSlice(index*readingCount, readingCount)
			require.NoError(b, loader.Flush(b.Context()))
		}
		b.StartTimer()
		require.NoError(b, loader.Compact(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*loadRowCount), "ns/row")
}

func (l *meterLoader) getReading(b testing.TB, meter, reading int, page *row.PageBuilder) {
	page.Reset(page.GetBuffer()[:0])
	view := l.AcquireView()
	err := view.Get(l.formatKey(meter, reading), nil, page, true)
	view.Release()
	if err != nil || page.GetRowCount() != 1 {
		b.Fatalf("get meter=%d, reading=%d: rowCount=%d, error=%v", meter, reading, page.GetRowCount(), err)
	}
}

// BenchmarkGet reads a region with 20 readings per meter in each of one file and the memtable.
func BenchmarkGet(b *testing.B) {
	const readingCount = 20
	loader := newMeterLoader(b, newBenchmarkFixture(b))
	loader.writeSlice(0, readingCount)
	require.NoError(b, loader.Flush(b.Context()))
	loader.writeSlice(readingCount, readingCount)
	for range 100_000 {
		loader.writeReading(0, readingCount, 1)
	}
	loader.log.syncRecords()
	for name, drawRow := range map[string]func() (meter, reading int){
		"file":             func() (int, int) { return rand.IntN(meterCount), rand.IntN(readingCount) },
		"memtable":         func() (int, int) { return rand.IntN(meterCount), readingCount + rand.IntN(readingCount) },
		"written once":     func() (int, int) { return 1, readingCount },
		"written 1e5 more": func() (int, int) { return 0, readingCount },
	} {
		b.Run(name, func(b *testing.B) {
			var page row.PageBuilder
			b.ReportAllocs()
			for b.Loop() {
				meter, reading := drawRow()
				loader.getReading(b, meter, reading, &page)
			}
		})
	}
}

// BenchmarkScanPastDeletes asks for the first row after a million deleted ones,
// again and again, until the engine has removed them by itself.
func BenchmarkScanPastDeletes(b *testing.B) {
	const readingCount = 1000
	for b.Loop() {
		fixture := newBenchmarkFixture(b)
		loader := newMeterLoader(b, fixture)
		loader.writeSlice(0, readingCount)
		loader.writeReading(meterCount, 0, 1)
		loader.log.syncRecords()
		require.NoError(b, loader.Flush(b.Context()))
		// The tombstones stay in the memtable, where only the cost of reads reveals them.
		for index := range meterCount * readingCount {
			loader.Mutate(row.RequestID{}, loader.formatKey(index/readingCount, index%readingCount), &row.Mutation{Operations: []row.Operation{deleteRow()}}, loader.done)
		}
		loader.log.syncRecords()
		fixture.Engine.SetCompactionPaused(false)
		start := time.Now()
		pageCount, scanTime := loader.scanFirstRow(b)
		b.ReportMetric(float64(pageCount), "first-pages")
		b.ReportMetric(scanTime.Seconds()*1e3/float64(pageCount), "ms/page")
		for pageCount > 1 {
			pageCount, _ = loader.scanFirstRow(b)
		}
		b.ReportMetric(time.Since(start).Seconds(), "s-until-cheap")
		_, scanTime = loader.scanFirstRow(b)
		b.ReportMetric(scanTime.Seconds()*1e6, "last-µs")
	}
}

func (l *meterLoader) scanFirstRow(b testing.TB) (pageCount int, elapsed time.Duration) {
	var page row.PageBuilder
	var keys row.Range
	start := time.Now()
	for ; page.GetRowCount() == 0; pageCount++ {
		var err error
		view := l.AcquireView()
		keys.Start, _, err = view.Scan(keys, false, region.ScanLimits{RowCount: 1}, nil, &page, true)
		view.Release()
		require.NoError(b, err)
	}
	return pageCount, time.Since(start)
}
