package region_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// TestDueCompactionsOfManyUnchangedRegionsStart has more regions than one tick plans again. With -v it
// prints the CPU time of the scheduler, while it is idle and while one region after another is flushed.
func TestDueCompactionsOfManyUnchangedRegionsStart(t *testing.T) {
	const regionCount, fileCount, secondCount, flushesPerSecond = 400, 6, 20, 10
	family := &pb.Family{TtlMicroseconds: 100 * hour}
	runWithRegion(t, region.Config{MemoryBytes: 1 << 30}, family, func(h *harness) {
		var regions []*regiontest.Region
		var positions []uint64
		for range regionCount {
			h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, family)))
			for index := range fileCount {
				h.putRows(index, index+1, "v")
				h.flushRegion()
			}
			regions = append(regions, h.region)
		}
		h.runScheduler(15 * time.Second)
		startCPUTime := processors.GetCPUTime()
		h.runScheduler(secondCount * time.Second)
		t.Logf("idle: %v of CPU per second", (processors.GetCPUTime()-startCPUTime)/secondCount)

		for _, h.region = range regions[:secondCount*flushesPerSecond] {
			h.putRows(0, 1, "v")
			positions = append(positions, h.Log.GetNextPosition())
		}
		startCPUTime = processors.GetCPUTime()
		for index := flushesPerSecond - 1; index < len(positions); index += flushesPerSecond {
			h.Engine.FlushBefore(positions[index])
			synctest.Wait()
		}
		t.Logf("%v of CPU per flush", (processors.GetCPUTime()-startCPUTime)/time.Duration(len(positions)))
		require.Zero(t, h.Engine.GetCounters().CompactionCount)

		h.clock.AddDuration(200 * time.Hour)
		h.runScheduler(11 * time.Second)
		require.Zero(t, h.Engine.GetCounters().FileCount)
	})
}
