package region_test

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

const hour = 3600 * second

func generateValue(sizeBytes int) string {
	value := make([]byte, sizeBytes)
	rand.Read(value)
	return string(value)
}

func (h *harness) getFileBytes() uint64 { return h.region.GetReport().FileBytes }

// runScheduler advances both clocks in steps of a second.
func (h *harness) runScheduler(duration time.Duration) {
	h.Engine.SetCompactionPaused(false)
	for range duration / time.Second {
		h.advanceTime(time.Second)
	}
}

func (h *harness) deleteRows(start, end int) {
	_, err := h.region.ApplyDeleteRange(row.RequestID{}, row.Range{Start: []byte(formatKey(start)), End: []byte(formatKey(end))})
	require.NoError(h.t, err)
}

// Each case makes 20 of 1,000 rows obsolete, and flushes nothing.
func TestIdleRegionReclaimsASmallShare(t *testing.T) {
	const obsoleteCount, valueBytes = 20, 1000
	applyToEach := func(operations ...row.Operation) func(*harness) {
		return func(h *harness) {
			for index := range obsoleteCount {
				h.applyOperations(formatKey(index), operations...)
			}
		}
	}
	for name, makeObsolete := range map[string]func(*harness){
		"deleted rows":  applyToEach(deleteRow()),
		"replaced rows": applyToEach(deleteRow(), setVersion("other", startTime+10_000*hour, "")),
		"deleted range": func(h *harness) { h.deleteRows(0, obsoleteCount) },
		"expired rows":  func(h *harness) { h.clock.AddDuration(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: hour}, func(h *harness) {
				for index := range 1000 {
					timestamp := startTime
					if index >= obsoleteCount {
						timestamp += (10_000 + int64(index)) * hour
					}
					h.applyOperations(formatKey(index), setVersion("q", timestamp, generateValue(valueBytes)))
				}
				h.flushRegion()
				initialBytes := h.getFileBytes()
				makeObsolete(h)
				h.runScheduler(20 * time.Minute)
				require.Zero(h.t, h.Engine.GetCounters().CompactionCount)
				h.runScheduler(70 * time.Minute)
				require.Less(h.t, h.getFileBytes(), initialBytes-(obsoleteCount-1)*valueBytes)
				h.runScheduler(10 * time.Minute)
				require.EqualValues(h.t, 1, h.Engine.GetCounters().CompactionCount)
			})
		})
	}
}

func TestEmptiedRegionKeepsOnlyItsRequestIDsUntilTheyExpire(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for index := range 100 {
			require.NoError(t, h.submitMutation(newRequestID(startTime, uint64(index)<<32), formatKey(index), setCell("q", generateValue(1000))).err)
		}
		h.flushRegion()
		h.deleteRows(0, 100)
		h.runScheduler(2 * time.Second)
		require.Equal(t, 1, h.getFileCount())
		require.True(t, h.region.GetManifest().Files[0].HasOnlyRequests)
		h.runScheduler(2 * time.Minute)
		require.Zero(t, h.getFileCount())
		h.restartRegion()
		require.Error(t, h.submitMutation(newRequestID(startTime, 0), formatKey(0), setCell("q", "retry")).err)
	})
}

func TestContinuousDeletionsAndExpiryCauseFewRewrites(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: hour}, func(h *harness) {
		for index := range 3600 { // Batches expire every two minutes.
			h.applyOperations(formatKey(index), setVersion("q", startTime-int64(index%30)*120*second, generateValue(100)))
		}
		h.flushRegion()
		initialBytes := h.getFileBytes()
		for index := range 190 {
			h.applyOperations(formatKey(index), deleteRow())
			h.runScheduler(20 * time.Second)
		}
		require.Zero(t, h.getFileBytes())
		counters := h.Engine.GetCounters()
		t.Logf("%d compactions wrote %.1f times the file", counters.CompactionCount, float64(counters.CompactedBytes)/float64(initialBytes))
		require.Less(t, counters.CompactedBytes, 4*initialBytes)
	})
}

func TestOnlyTheHalfOfASplitWithRowsHasHeldRows(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: hour}, func(h *harness) {
		h.putRows(0, 10, "v")
		left, right, err := h.SplitRegion(h.region, []byte(formatKey(10)))
		require.NoError(t, err)
		h.advanceTime(time.Second)
		h.clock.AddDuration(2 * time.Hour)
		h.advanceTime(time.Second)
		h.runScheduler(time.Second)
		require.Empty(t, left.GetManifest().Files)
		require.True(t, left.GetManifest().HasHeldRows)
		require.False(t, right.GetManifest().HasHeldRows)
	})
}

func TestFlushesForTheLogAreSpreadOverItsCycle(t *testing.T) {
	const regionCount, cycleStepCount, cycleCount = 20, 40, 5
	runWithDefaultRegion(t, func(h *harness) {
		regions := []*regiontest.Region{h.region}
		for len(regions) < regionCount {
			h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{})))
			regions = append(regions, h.region)
		}
		var maxLogBytes, flushCount uint64
		for step := range cycleCount * cycleStepCount {
			for _, h.region = range regions {
				h.putRows(step, step+1, "v")
			}
			position := h.Log.GetNextPosition()
			if step == 0 {
				maxLogBytes = position * cycleStepCount
			}
			h.Engine.SpreadFlushes(position, maxLogBytes)
			h.advanceTime(time.Second)
			previousCount := flushCount
			flushCount = h.Engine.GetCounters().FlushCount
			require.LessOrEqual(t, flushCount-previousCount, uint64(1), "step %d", step)
			require.LessOrEqual(t, position-h.Engine.GetOldestUnflushedPosition(position), maxLogBytes)
		}
		require.LessOrEqual(t, flushCount, uint64(regionCount*cycleCount))
	})
}

func TestJobsAndPinnedMemtablesAreCharged(t *testing.T) {
	const memoryBytes, valueBytes = 64 << 20, 1 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes, FlushBytes: memoryBytes}, &pb.Family{}, func(h *harness) {
		h.putRows(0, 10, strings.Repeat("v", valueBytes))
		view := h.region.AcquireView()
		h.Files.SetFinishHook(func(context.Context) error {
			require.NotZero(t, h.Engine.GetCounters().JobBytes)
			return nil
		})
		require.NoError(t, h.Engine.CheckPinMemory())
		h.flushRegion()
		require.Greater(t, h.Engine.GetCounters().RetiredBytes, uint64(10*valueBytes))
		require.ErrorIs(t, h.Engine.CheckPinMemory(), region.ErrOverloaded)
		view.Release()
		counters := h.Engine.GetCounters()
		require.Zero(t, counters.RetiredBytes+counters.JobBytes+counters.MemtableBytes)
	})
}

// createFilledRegions returns regions of one table, each with a file of 1,000 rows of 1,000 bytes.
func (h *harness) createFilledRegions(regionCount int) (regions []*regiontest.Region) {
	for range regionCount {
		h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{MaxVersions: 1})))
		for index := range 1000 {
			h.applyOperations(formatKey(index), setCell("q", generateValue(1000)))
		}
		h.flushRegion()
		regions = append(regions, h.region)
	}
	return regions
}

// Neither further deletions, nor a flush, a partial compaction or a restart, resets the age.
func TestScatteredDeletionsArePurgedByTheAgeOfTheOldest(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.createFilledRegions(1)
		initialBytes := h.getFileBytes()
		for index := range 12 {
			h.applyOperations(formatKey(index), deleteRow())
			h.flushRegion()
			h.runScheduler(5 * time.Minute)
		}
		require.Positive(t, h.Engine.GetCounters().CompactionCount)
		require.Less(t, h.Engine.GetCounters().CompactedBytes, initialBytes/10)
		h.restartRegion()
		h.runScheduler(25 * time.Minute)
		require.Less(t, h.getFileBytes(), initialBytes-11*1000)
	})
}

func TestDeletionsInManySmallRegionsCauseOnePurgeAMinute(t *testing.T) {
	const regionCount, minuteCount = 20, 60
	runWithDefaultRegion(t, func(h *harness) {
		var regions []*regiontest.Region
		for range regionCount {
			h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{MaxVersions: 1})))
			for index := range 400 {
				h.applyOperations(formatKey(index), setCell("q", generateValue(50)))
			}
			h.flushRegion()
			regions = append(regions, h.region)
		}
		for index := range minuteCount {
			for _, h.region = range regions {
				h.applyOperations(formatKey(index), deleteRow())
			}
			h.runScheduler(time.Minute)
		}
		purgeCount := h.Engine.GetCounters().CompactionCount
		require.LessOrEqual(t, purgeCount, uint64(minuteCount))
		require.GreaterOrEqual(t, purgeCount, uint64(regionCount))
	})
}

func TestLargeDeletionIsPurgedAtOnce(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.createFilledRegions(1)
		initialBytes := h.getFileBytes()
		for index := range 150 {
			h.applyOperations(formatKey(index), deleteRow())
		}
		h.runScheduler(15 * time.Second)
		require.Less(t, h.getFileBytes(), initialBytes-149*1000)
	})
}
