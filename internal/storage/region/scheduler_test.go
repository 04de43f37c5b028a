package region_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func TestFailingFlushesBoundMemoryAndAreRetried(t *testing.T) {
	const memoryBytes = 4 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.Files.SetFinishHook(func(context.Context) error { return errInjected })
		acceptedCount, acceptedBeforeRefusal := 0, 0
		for index := range 5000 {
			err := h.submitMutation(row.RequestID{}, formatKey(index), setCell("q", strings.Repeat("v", 1000))).err
			if err == nil {
				acceptedCount++
				continue
			}
			require.ErrorIs(h.t, err, region.ErrOverloaded)
			if acceptedBeforeRefusal == 0 {
				acceptedBeforeRefusal = acceptedCount
			}
		}
		require.Greater(h.t, acceptedCount, acceptedBeforeRefusal+100, "refusals start gradually")
		require.Less(h.t, h.Engine.GetCounters().MemtableBytes, uint64(memoryBytes/2))
		h.advanceTime(5 * time.Second)
		require.Contains(h.t, h.Engine.GetImpairment(), errInjected.Error())

		h.Files.SetFinishHook(nil)
		h.advanceTime(5 * time.Second)
		require.Empty(h.t, h.Engine.GetImpairment())
		require.Zero(h.t, h.Engine.GetCounters().MemtableBytes)
		require.Len(h.t, listKeys(h.t, h.region), acceptedCount)
	})
}

func TestManyRegionsShareOneMemoryBudget(t *testing.T) {
	const memoryBytes = 8 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{}, func(h *harness) {
		for range 100 {
			h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{})))
			h.putRows(0, 100, strings.Repeat("v", 1000))
			synctest.Wait()
			require.Less(h.t, h.Engine.GetCounters().MemtableBytes, uint64(memoryBytes/4))
		}
	})
}

func TestInheritedLogsAreFlushedAndIdleRegionsPinNothing(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for _, rowCount := range []int{0, 5} {
			h.putRows(0, rowCount, "v")
			h.restartRegion()
			h.advanceTime(time.Second)
			require.Len(t, h.region.GetManifest().Logs, 2, "a takeover starts no flush")
			h.advanceTime(10 * time.Second)
			require.Len(h.t, h.region.GetManifest().Logs, 1)
			require.Equal(h.t, min(rowCount, 1), h.getFileCount())
			require.EqualValues(h.t, 99, h.Engine.GetOldestUnflushedPosition(99))
			require.Zero(h.t, h.Engine.GetCounters().MemtableBytes)
		}
	})
}

func TestObsoleteDataIsReclaimedWithoutOperator(t *testing.T) {
	const rowCount = 10_000
	for name, makeObsolete := range map[string]func(*harness){
		"row tombstones": func(h *harness) {
			for index := range rowCount * 9 / 10 {
				h.applyOperations(formatKey(index), deleteRow())
			}
			h.flushRegion()
		},
		"range tombstone": func(h *harness) {
			_, err := h.region.ApplyDeleteRange(row.RequestID{}, row.Range{Start: []byte(formatKey(rowCount / 10))})
			require.NoError(h.t, err)
			h.flushRegion()
		},
		"unflushed tombstones that scans pay for": func(h *harness) {
			for index := range rowCount * 9 / 10 {
				h.applyOperations(formatKey(index), deleteRow())
			}
			for range 300 {
				listKeys(h.t, h.region)
			}
		},
		"expired cells": func(h *harness) { h.clock.AddDuration(2 * time.Hour) },
		"other half of a split": func(h *harness) {
			left, _, err := h.SplitRegion(h.region, []byte(formatKey(rowCount/10)))
			h.setRegion(left, err)
		},
		"dropped family": func(h *harness) {
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), &pb.Schema{Version: 2}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 3600 * second}, func(h *harness) {
				getStoredBytes := func() (storedBytes uint64) {
					for _, reference := range h.region.GetManifest().Files {
						storedBytes += reference.File.SizeBytes
					}
					return storedBytes
				}
				for index := range rowCount { // Equal values would make the file little more than its metadata.
					h.putRows(index, index+1, strconv.Itoa(index*index*7919%1_000_003))
				}
				h.flushRegion()
				initialBytes := getStoredBytes()
				makeObsolete(h)
				h.Engine.SetCompactionPaused(false)
				h.advanceTime(2 * time.Second)
				require.Less(h.t, getStoredBytes(), initialBytes/4)
				counters := h.Engine.GetCounters()
				require.Zero(h.t, counters.CompactionDebtBytes)
				h.advanceTime(time.Minute)
				require.Equal(h.t, counters.CompactionCount, h.Engine.GetCounters().CompactionCount)
			})
		})
	}
}

func TestRowInEveryFileIsReadFromFewSources(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for index := range 32 {
			h.applyOperations("status", setCell(fmt.Sprint(index%8), fmt.Sprint(index)))
			h.flushRegion()
		}
		require.NotZero(h.t, h.Engine.GetCounters().CompactionDebtBytes)
		require.Equal(h.t, "24 25 26 27 28 29 30 31", h.getValues("status"))
		require.LessOrEqual(h.t, h.Engine.GetCounters().MergedSourceCount, uint64(2))

		view := h.region.AcquireView()
		defer view.Release()
		view.Trace = &region.Trace{}
		require.NoError(h.t, view.Get([]byte("status"), nil, &row.PageBuilder{}, true))
		require.Len(h.t, view.Trace.Sources, 33)
		require.Equal(h.t, []region.SourceTrace{{Name: "memtable", Outcome: "excluded"}, {Name: "file 0-32", Outcome: "merged"}}, view.Trace.Sources[:2])
		require.Equal(h.t, "not reached", view.Trace.Sources[32].Outcome)
	})
}

func TestStartedRegionLoadsItsIndexesAndFilters(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for file := range 3 {
			h.putRows(100*file, 100*file+100, "v")
			h.flushRegion()
		}
		h.restartRegion()
		h.advanceTime(time.Second)
		readCount := h.Files.GetReadCount()
		require.Equal(h.t, "v", h.getValues(formatKey(0)))
		require.Equal(h.t, readCount+1, h.Files.GetReadCount())
	})
}
