package region_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const largeValueBytes = 100_000

func TestVersionThatALaterWriteExpiresLeavesTheFiles(t *testing.T) {
	for _, flushesNewerVersion := range []bool{true, false} {
		runWithRegion(t, region.Config{}, &pb.Family{MinVersions: 1, TtlMicroseconds: 60 * second}, func(h *harness) {
			h.applyOperations("r", setCell("q", generateValue(largeValueBytes)))
			h.flushRegion()
			h.applyOperations("r", setCell("q", "newer"))
			if flushesNewerVersion {
				h.flushRegion()
			}
			h.runScheduler(92 * time.Second)
			require.Less(h.t, h.getFileBytes(), uint64(largeValueBytes))
			require.Equal(h.t, "newer", h.getValues("r"))
			compactionCount := h.Engine.GetCounters().CompactionCount
			h.runScheduler(2 * time.Minute)
			require.Equal(h.t, compactionCount, h.Engine.GetCounters().CompactionCount)
		})
	}
}

func TestExpiredVersionOfAWideRowIsCountedAndLeavesTheFiles(t *testing.T) {
	for _, isOfEarlierRelease := range []bool{false, true} {
		runWithRegion(t, region.Config{}, &pb.Family{MinVersions: 1, TtlMicroseconds: 60 * second}, func(h *harness) {
			h.applyOperations("r", setVersion("q", startTime-1, generateValue(largeValueBytes)), setVersion("q", startTime, generateValue(largeValueBytes)))
			h.applyOperations("s", setVersion("q", startTime, generateValue(largeValueBytes))) // Its column continues no other row.
			h.flushRegion()
			if isOfEarlierRelease {
				require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) {
					manifest.Files[0].WriteTimestamp, manifest.Files[0].ExpiryTimestamp = 0, 0
				}))
			}
			manifest := h.region.GetManifest()
			shorter := proto.CloneOf(manifest.Schema)
			shorter.Families[0].TtlMicroseconds = 1
			h.advanceTime(time.Second)
			expiredCount, err := h.Engine.CountExpiredCells(h.t.Context(), manifest, row.Range{}, shorter)
			require.NoError(h.t, err)
			require.EqualValues(h.t, 1, expiredCount)

			h.runScheduler(92 * time.Second)
			require.InDelta(h.t, 2*largeValueBytes, h.getFileBytes(), largeValueBytes/2)
			compactionCount := h.Engine.GetCounters().CompactionCount
			h.runScheduler(2 * time.Minute)
			require.Equal(h.t, compactionCount, h.Engine.GetCounters().CompactionCount)
		})
	}
}

func TestFileOfAnEarlierReleaseLosesItsExpiredCellsInTime(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
		h.applyOperations("r", setCell("q", generateValue(largeValueBytes)))
		h.applyOperations("later", setVersion("q", startTime+day, "v"))
		h.flushRegion()
		require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) {
			manifest.Files[0].WriteTimestamp, manifest.Files[0].ExpiryTimestamp = 0, startTime+day/3
		}))
		h.runScheduler(92 * time.Second)
		require.Less(h.t, h.getFileBytes(), uint64(largeValueBytes))
	})
}

func TestDeletedLargeRowsLeaveAtOnce(t *testing.T) {
	for _, valueBytes := range []int{3000, largeValueBytes, 30 * largeValueBytes} {
		for _, flushesDeletions := range []bool{true, false} {
			runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
				h.putRows(0, 5000, "small")
				for index := range 5 {
					h.applyOperations(formatKey(index*1000), setCell("a", generateValue(valueBytes)), setCell("b", generateValue(valueBytes)))
				}
				h.flushRegion()
				initialBytes := h.getFileBytes()
				for index := range 5 {
					h.applyOperations(formatKey(index*1000), deleteRow())
				}
				if flushesDeletions {
					h.flushRegion()
				}
				h.runScheduler(10 * time.Second)
				require.Less(h.t, h.getFileBytes(), initialBytes-uint64(9*valueBytes), "valueBytes=%d", valueBytes)
			})
		}
	}
}

func TestResultOfAnAppendLeavesTheFilesWithinAWeek(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		h.applyOperations("other", setCell("q", generateValue(largeValueBytes)))
		require.NoError(h.t, h.submitMutation(newRequestID(startTime, 1), "r", appendValue(generateValue(5000))).err)
		h.applyOperations("r", deleteRow())
		h.compactRegion()
		initialBytes := h.getFileBytes()
		h.clock.AddDuration(7 * 24 * time.Hour)
		h.runScheduler(2 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes-4000)
	})
}

func TestAppendWhoseResultWasErasedAppliesOnce(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime, 1)
		require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
		require.NoError(h.t, h.region.MarkForCompaction(h.t.Context(), true))
		require.NoError(h.t, h.region.CompactMarkedFiles())
		require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err, "the owner has the result in memory")
		h.restartRegion()
		require.Error(h.t, h.submitMutation(id, "r", appendValue("a")).err)
		require.Equal(h.t, "a", h.getValues("r"))
	})
}

// putLargeAndSmallRows flushes 5,000 rows, of which every thousandth has a large cell, and returns the file's size.
func (h *harness) putLargeAndSmallRows(valueBytes int) uint64 {
	h.putRows(0, 5000, "small")
	for index := range 5 {
		h.applyOperations(formatKey(index*1000), setCell("large", generateValue(valueBytes)))
	}
	h.flushRegion()
	return h.getFileBytes()
}

func TestDeletedLargeColumnsLeaveAtOnceAfterManySmallDeletions(t *testing.T) {
	for _, valueBytes := range []int{20_000, largeValueBytes} {
		for _, deletion := range []row.Operation{{Kind: row.DeleteColumn, Qualifier: []byte("large")}, {Kind: row.DeleteFamily}} {
			runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
				initialBytes := h.putLargeAndSmallRows(valueBytes)
				for index := range 100 {
					h.applyOperations(formatKey(1+index), deleteRow())
				}
				h.runScheduler(time.Second)
				require.Equal(h.t, initialBytes, h.getFileBytes())
				deletion.Family = []byte("f")
				for index := range 5 {
					h.applyOperations(formatKey(index*1000), deletion)
				}
				h.runScheduler(11 * time.Second)
				require.Less(h.t, h.getFileBytes(), initialBytes-uint64(4*valueBytes), "valueBytes=%d", valueBytes)
			})
		}
	}
}

func TestDeletedSmallColumnOfAWideRowCausesNoCompaction(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		h.putLargeAndSmallRows(largeValueBytes)
		for index := range 5 {
			h.applyOperations(formatKey(index*1000), row.Operation{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: []byte("q")})
		}
		h.runScheduler(11 * time.Second)
		require.Zero(h.t, h.Engine.GetCounters().CompactionCount)
	})
}

func TestLargeRowAmongManyDeletedSmallOnesLeavesAtOnce(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		initialBytes := h.putLargeAndSmallRows(largeValueBytes)
		for index := range 600 {
			h.applyOperations(formatKey(701+index), deleteRow())
		}
		h.runScheduler(21 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes-largeValueBytes/2)
	})
}

func TestLargeRowThatIsDeletedBeforeAWritePauseLeavesAtOnce(t *testing.T) {
	for name, flushRegion := range map[string]func(*harness) error{
		"pause": func(h *harness) error {
			return h.region.AdvanceClocks(h.t.Context(), &pb.ClockAdvance{MinTimestamp: startTime + second})
		},
		"stop": func(h *harness) error { return h.region.FlushUnpaced(h.t.Context()) },
	} {
		runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
			initialBytes := h.putLargeAndSmallRows(largeValueBytes)
			h.applyOperations(formatKey(1000), deleteRow())
			require.NoError(h.t, flushRegion(h))
			h.runScheduler(10 * time.Second)
			require.Less(h.t, h.getFileBytes(), initialBytes-largeValueBytes/2, name)
		})
	}
}

func TestFlushOfManyColumnDeletionsAllocatesLittle(t *testing.T) {
	// The tombstones of the second case exceed what a measurement decodes.
	for _, operationCount := range []int{50, 1000} {
		runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
			applyToColumns := func(operation row.Operation) {
				for mutationIndex := range 200 {
					operations := make([]row.Operation, operationCount)
					for index := range operations {
						operation.Qualifier = fmt.Appendf(nil, "%03d%03d", index, mutationIndex)
						operations[index] = operation
					}
					h.applyOperations("wide", operations...)
				}
			}
			applyToColumns(setCell("", "v"))
			h.flushRegion()
			applyToColumns(row.Operation{Kind: row.DeleteColumn, Family: []byte("f")})
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			h.flushRegion()
			runtime.ReadMemStats(&after)
			require.Less(h.t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), "operationCount=%d", operationCount)
		})
	}
}

func TestMeasurementOfDeletionsEndsWithItsContext(t *testing.T) {
	const readDuration = 100 * time.Millisecond
	for name, runOperation := range map[string]func(context.Context, *harness) error{
		"quiesce": func(ctx context.Context, h *harness) error { _, err := h.region.Quiesce(ctx); return err },
		"flush":   func(ctx context.Context, h *harness) error { return h.region.Flush(ctx) },
	} {
		// The first timeout ends the reads of the sampled deletions, and the second those of the sampled stored bytes.
		for _, timeout := range []time.Duration{time.Second, 15 * time.Second} {
			runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
				for index := range 1000 {
					h.applyOperations(formatKey(index), setCell("q", generateValue(5000)))
				}
				h.flushRegion()
				for index := range 1000 {
					h.applyOperations(formatKey(index), deleteRow())
				}
				h.Files.SetReadHook(func() error { time.Sleep(readDuration); return nil })
				ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
				defer cancel()
				operationStartTime := time.Now()
				require.ErrorIs(h.t, runOperation(ctx, h), context.DeadlineExceeded, "%s, timeout=%v", name, timeout)
				require.LessOrEqual(h.t, time.Since(operationStartTime), timeout+4*readDuration, name)
			})
		}
	}
}

func TestLargeRowLeavesAtOnceAfterACanceledMeasurement(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		initialBytes := h.putLargeAndSmallRows(largeValueBytes)
		h.applyOperations(formatKey(1), deleteRow())
		h.applyOperations(formatKey(1000), deleteRow())
		ctx, cancel := context.WithCancel(h.t.Context())
		defer cancel()
		h.Files.SetReadHook(func() error { cancel(); return ctx.Err() })
		_, err := h.region.Quiesce(ctx)
		require.ErrorIs(h.t, err, context.Canceled)
		h.Files.SetReadHook(nil)
		h.runScheduler(11 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes-largeValueBytes/2)
	})
}
