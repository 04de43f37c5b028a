package region_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestBackPressureSparesALightTable(t *testing.T) {
	t.Run("small rows", func(t *testing.T) { checkBackPressure(t, 0) })
	t.Run("a row that passes every threshold", func(t *testing.T) { checkBackPressure(t, 8<<20) })
}

func checkBackPressure(t *testing.T, firstRowBytes int) {
	const memoryBytes = 16 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		heavy := h.region
		h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{})))
		h.region.Route.TableId++
		h.setRegion(h.MoveRegion(h.region))
		light := h.region
		h.Files.SetFinishHook(func(context.Context) error { return errInjected })
		countRefusals := func(writeCount int) (refusalCount int) {
			for index := range writeCount {
				if err := h.submitMutation(row.RequestID{}, formatKey(index), setCell("q", strings.Repeat("v", 4000))).err; err != nil {
					require.ErrorIs(h.t, err, region.ErrOverloaded)
					refusalCount++
				}
			}
			return refusalCount
		}

		h.region = heavy
		h.putRows(0, 1, strings.Repeat("v", firstRowBytes))
		h.advanceTime(10 * time.Millisecond)
		for countRefusals(20) < 10 {
			h.advanceTime(10 * time.Millisecond)
		}
		h.region = light
		require.Zero(h.t, countRefusals(20))

		require.Positive(h.t, countRefusals(3000))
		require.Less(h.t, h.Engine.GetCounters().MemtableBytes, uint64(memoryBytes/2+firstRowBytes))
	})
}

func TestCacheGivesUpMemoryForOversizedRequests(t *testing.T) {
	const classBytes = 1 << 20
	budget := admission.NewBudget(6 * classBytes)
	runWithRegion(t, region.Config{Budget: budget}, &pb.Family{}, func(h *harness) {
		oversized := budget.Work.NewReservation()
		require.True(h.t, oversized.TryResize(10*classBytes))
		h.advanceTime(time.Second)
		require.EqualValues(h.t, 9*classBytes, h.Engine.GetCounters().Cache.ReservedBytes)
		oversized.Release()
		h.putRows(0, 1, strings.Repeat("v", 4*classBytes))
		h.flushRegion()
		h.advanceTime(3 * time.Minute)
		require.Less(h.t, h.Engine.GetCounters().Cache.ReservedBytes, uint64(2<<10), "only the open file and its metadata remain")
	})
}
