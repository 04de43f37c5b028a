package region_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

var soakDuration = flag.Duration("soak", 0, "length of TestSoak, at least 10m; zero skips it")

const (
	soakRegionCount, soakMetersPerRegion = 8, 250
	soakTTL                              = time.Minute
	// A step appends to 50 meters, so each meter gets a reading every 40 steps.
	soakStepInterval, soakAppendsPerStep = 10 * time.Millisecond, 50
	soakLiveReadingCount                 = int(soakTTL/soakStepInterval) * soakAppendsPerStep / (soakRegionCount * soakMetersPerRegion)
)

// TestSoak appends, overwrites, deletes and expires rows in real time under a
// small memory budget. It logs each minute, and compares the last third of the
// run with the first third, less the minutes in which the data grows.
func TestSoak(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("set -soak to run it")
	}
	s := newSoak(t)
	samples := map[string][]float64{}
	for minute := range int(*soakDuration / time.Minute) {
		sample := s.runMinute()
		t.Logf("minute %d: %v", minute+1, sample)
		for name, value := range sample {
			samples[name] = append(samples[name], value)
		}
	}
	for _, name := range []string{"sources_per_read", "skipped_per_read", "files", "file_mib", "heap_mib"} {
		values := samples[name]
		third := len(values) / 3
		require.LessOrEqual(t, slices.Max(values[len(values)-third:]), 1.25*slices.Max(values[2:2+third]), name)
	}
}

type soak struct {
	t           *testing.T
	fixture     *regiontest.Fixture
	regions     []*regiontest.Region
	appendCount int
	page        row.PageBuilder
}

func newSoak(t *testing.T) *soak {
	s := &soak{t: t, fixture: regiontest.NewFixture(region.Config{MemoryBytes: 32 << 20})}
	t.Cleanup(s.fixture.Close)
	for range soakRegionCount {
		created, err := s.fixture.CreateRegion(row.Range{}, newSchema(1, &pb.Family{MaxVersions: 1, TtlMicroseconds: soakTTL.Microseconds()}))
		require.NoError(t, err)
		s.regions = append(s.regions, created)
	}
	return s
}

func (s *soak) runMinute() map[string]float64 {
	var getTimes, scanTimes []time.Duration
	var fileCount, fileBytes uint64
	before, start := s.fixture.Engine.GetCounters(), time.Now()
	for step := range int(time.Minute / soakStepInterval) {
		time.Sleep(time.Until(start.Add(time.Duration(step) * soakStepInterval)))
		s.writeStep()
		for range 50 {
			getTimes = append(getTimes, s.timeRead(0))
		}
		if step%10 == 0 {
			scanTimes = append(scanTimes, s.timeRead(2000))
		}
		if step%100 == 0 {
			s.fixture.CollectGarbage()
			counters := s.fixture.Engine.GetCounters()
			fileCount, fileBytes = fileCount+counters.FileCount, fileBytes+counters.FileBytes
		}
	}
	after := s.fixture.Engine.GetCounters()
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	readCount := float64(after.ReadCount - before.ReadCount)
	getMicroseconds := func(times []time.Duration, percentile int) float64 {
		slices.Sort(times)
		return times[len(times)*percentile/100].Seconds() * 1e6
	}
	return map[string]float64{
		"get_p50_us": getMicroseconds(getTimes, 50), "get_p99_us": getMicroseconds(getTimes, 99), "scan_p50_us": getMicroseconds(scanTimes, 50),
		"sources_per_read": float64(after.MergedSourceCount-before.MergedSourceCount) / readCount,
		"skipped_per_read": float64(after.SkippedEntryCount-before.SkippedEntryCount) / readCount,
		"files":            float64(fileCount) / 60, "file_mib": float64(fileBytes) / 60 / (1 << 20), "heap_mib": float64(memory.HeapAlloc) / (1 << 20),
		"flushes": float64(after.FlushCount - before.FlushCount), "compactions": float64(after.CompactionCount - before.CompactionCount),
		"refused_writes": float64(after.RefusedWriteCount - before.RefusedWriteCount),
	}
}

func formatSoakKey(meter, reading int) []byte { return fmt.Appendf(nil, "%010d#%010d", meter, reading) }

// drawReading returns a reading that has not expired.
func (s *soak) drawReading() (target *regiontest.Region, meter, reading int) {
	newest := s.appendCount / (soakRegionCount * soakMetersPerRegion)
	return s.regions[rand.IntN(soakRegionCount)], rand.IntN(soakMetersPerRegion), max(newest-rand.IntN(soakLiveReadingCount), 0)
}

func (s *soak) writeStep() {
	write := func(target *regiontest.Region, key []byte, operations ...row.Operation) {
		target.Mutate(row.RequestID{}, key, &row.Mutation{Operations: operations}, func(row.Result, error) {})
	}
	drawCells := func(firstColumn, count int) (operations []row.Operation) {
		for column := firstColumn; column < firstColumn+count; column++ {
			operations = append(operations, setCell(fmt.Sprint(column), string(binary.BigEndian.AppendUint64(nil, rand.Uint64N(4000)))))
		}
		return operations
	}
	for range soakAppendsPerStep {
		position := s.appendCount / soakRegionCount
		write(s.regions[s.appendCount%soakRegionCount], formatSoakKey(position%soakMetersPerRegion, position/soakMetersPerRegion), drawCells(0, 8)...)
		s.appendCount++
	}
	for index := range 50 {
		target, meter, reading := s.drawReading()
		switch key := formatSoakKey(meter, reading); {
		case index < 25:
			write(target, key, drawCells(0, 8)...)
		case index < 35:
			write(target, append(key[:bytes.IndexByte(key, '#')], "#status"...), drawCells(2*rand.IntN(4), 2)...)
		case index == 35 && rand.IntN(10) == 0:
			target.DeleteRange(row.RequestID{}, row.Range{Start: key, End: formatSoakKey(meter, reading+20)}, change.DeletionCheck{}, nil, func([]byte, error) {})
		default:
			write(target, key, deleteRow())
		}
	}
}

// timeRead times a scan page of rowCount rows, or a get if that is zero.
func (s *soak) timeRead(rowCount int) time.Duration {
	target, meter, reading := s.drawReading()
	key, start := formatSoakKey(meter, reading), time.Now()
	s.page.Reset(s.page.GetBuffer()[:0])
	view := target.AcquireView()
	defer view.Release()
	var err error
	if rowCount == 0 {
		err = view.Get(key, nil, &s.page, true)
	} else {
		_, _, err = view.Scan(row.Range{Start: key}, false, region.ScanLimits{RowCount: rowCount}, nil, &s.page, true)
	}
	require.NoError(s.t, err)
	return time.Since(start)
}
