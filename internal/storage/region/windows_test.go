package region_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	windowDuration                    = 30 * 24 * time.Hour
	windowRowCount, readingValueBytes = 20, 4000
	windowBytes                       = windowRowCount * readingValueBytes
)

var windowConfig = region.Config{Policy: compaction.Policy{MinWindowBytes: 1}}

func formatReadingKey(meter, reading int) string { return fmt.Sprintf("%03d#%05d", meter, reading) }

// writeWindows flushes one reading of each meter in each of windowCount windows. The key has the window's number.
func (h *harness) writeWindows(windowCount int) {
	for window := range windowCount {
		h.clock.AddDuration(windowDuration)
		for meter := range windowRowCount {
			h.applyOperations(formatReadingKey(meter, window), setCell("q", generateValue(readingValueBytes)), setCell("small", "v"))
		}
		h.flushRegion()
	}
}

func (h *harness) listFileNumbers() (numbers []uint64) {
	for _, reference := range h.region.GetManifest().Files {
		numbers = append(numbers, reference.File.Number)
	}
	return numbers
}

func (h *harness) ingestRow(key string, operations ...row.Operation) {
	h.t.Helper()
	ingestion, err := h.region.BeginIngestion(h.t.Context())
	require.NoError(h.t, err)
	defer ingestion.Release()
	require.NoError(h.t, ingestion.AddRows(&singleRow{request{key: []byte(key), mutation: &row.Mutation{Operations: operations}}}))
	clusterTime, _ := h.clusterClock.ReadTime()
	require.NoError(h.t, ingestion.Commit(newRequestID(clusterTime, ingestion.UploadID), nil))
}

func TestAppendsRewriteNoClosedWindow(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.writeWindows(20)
		closedNumbers := h.listFileNumbers()[:19]
		for reading := range 30 {
			h.applyOperations(formatReadingKey(0, 100+reading), setCell("q", generateValue(windowBytes)))
			h.flushRegion()
			h.runScheduler(time.Second)
		}
		require.Subset(h.t, h.listFileNumbers(), closedNumbers)
		require.Less(h.t, h.getFileCount(), 19+10)
		require.InEpsilon(h.t, 19*windowBytes, h.region.GetReport().OtherWindowBytes, 0.1)

		h.writeWindows(1)
		h.runScheduler(time.Second)
		require.Equal(h.t, 21, h.getFileCount(), "the window that has closed is one file")
	})
}

func TestSplitKeepsTheWindows(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.writeWindows(10)
		left, _, err := h.SplitRegion(h.region, []byte(formatReadingKey(windowRowCount/2, 0)))
		h.setRegion(left, err)
		h.runScheduler(2 * time.Second)
		require.Equal(h.t, 10, h.getFileCount())
		for _, reference := range h.region.GetManifest().Files {
			require.InEpsilon(h.t, windowBytes/2, reference.File.SizeBytes, 0.1)
		}
	})
}

func TestOverwrittenWindowsAreMerged(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
		for range 20 {
			h.writeWindows(1)
			h.runScheduler(time.Second)
			require.Less(h.t, h.getFileBytes(), uint64(3*windowBytes))
		}
	})
}

func TestNoWindowsBelowClusterVersion4(t *testing.T) {
	config := windowConfig
	config.GetClusterVersion = func() clusterversion.Version { return clusterversion.V3 }
	runWithRegion(t, config, &pb.Family{TtlMicroseconds: 2000 * day}, func(h *harness) {
		h.writeWindows(6)
		for _, reference := range h.region.GetManifest().Files {
			require.Zero(h.t, reference.WindowTimestamp|reference.LastExpiryTimestamp|int64(reference.OverlapBytes))
		}
		h.runScheduler(time.Second)
		require.Equal(h.t, 1, h.getFileCount())
	})
}

func TestExpiredFileIsDroppedWithoutARead(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{TtlMicroseconds: 300 * day}, func(h *harness) {
		h.writeWindows(10)
		h.runScheduler(time.Second)
		numbers, readCount := h.listFileNumbers(), h.Files.GetReadCount()
		h.clock.AddDuration(2*windowDuration + time.Minute)
		h.runScheduler(2 * time.Second)
		require.Equal(h.t, numbers[2:], h.listFileNumbers())
		require.Equal(h.t, readCount, h.Files.GetReadCount())
	})
}

func TestExpiredFileKeepsWhatMinVersionsOrALongerTTLNeeds(t *testing.T) {
	for name, family := range map[string]*pb.Family{"min versions": {MinVersions: 1, TtlMicroseconds: hour}, "longer TTL": {TtlMicroseconds: 100 * hour}} {
		runWithRegion(t, windowConfig, family, func(h *harness) {
			h.applyOperations("r", setVersion("q", startTime-1, "older"), setVersion("q", startTime, "newer"))
			h.flushRegion()
			// A restore leaves the estimates of the source's limits.
			require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) { manifest.Files[0].LastExpiryTimestamp = startTime + hour }))
			h.advanceTime(time.Second)
			h.clock.AddDuration(2 * time.Hour)
			h.advanceTime(time.Second)
			h.compactRegion()
			require.Contains(h.t, h.getValues("r"), "newer", name)
		})
	}
}

func TestExpiredFileKeepsItsTombstones(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{TtlMicroseconds: hour}, func(h *harness) {
		h.applyOperations("deleted", setVersion("q", startTime+100*hour, "v"))
		h.flushRegion()
		h.applyOperations("deleted", deleteRow())
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.clock.AddDuration(2 * time.Hour)
		h.advanceTime(time.Second)
		require.NoError(h.t, h.region.CompactNewerFiles(h.t.Context(), 1, 1))
		require.Empty(h.t, listKeys(h.t, h.region))
	})
}

// listDeletions returns ways to delete the large cell of a row, and the values that each leaves.
func listDeletions() map[string]struct {
	apply          func(h *harness, key string)
	expectedValues string
} {
	applyOperations := func(operations ...row.Operation) func(*harness, string) {
		return func(h *harness, key string) { h.applyOperations(key, operations...) }
	}
	return map[string]struct {
		apply          func(h *harness, key string)
		expectedValues string
	}{
		"row":      {applyOperations(deleteRow()), ""},
		"replaced": {applyOperations(deleteRow(), setCell("other", "new")), "new"},
		"family":   {applyOperations(row.Operation{Kind: row.DeleteFamily, Family: []byte("f")}), ""},
		"column":   {applyOperations(row.Operation{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: []byte("q")}), "v"},
		"range": {func(h *harness, key string) {
			_, err := h.region.ApplyDeleteRange(row.RequestID{}, row.Range{Start: []byte(key), End: []byte(key + "\x00")})
			require.NoError(h.t, err)
		}, ""},
	}
}

func TestPurgeRewritesOnlyTouchedWindowsAtTheirPositions(t *testing.T) {
	for name, deletion := range listDeletions() {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
				h.writeWindows(8)
				numbers, initialBytes := h.listFileNumbers(), h.getFileBytes()
				keys := []string{formatReadingKey(3, 1), formatReadingKey(3, 4)}
				for _, key := range keys {
					deletion.apply(h, key)
				}
				h.applyOperations(formatReadingKey(4, 1), setCell("q", "corrected"))
				h.flushRegion()
				h.clock.AddDuration(compaction.MaxObsoleteAge)
				stepCount := 0
				for ; stepCount == 0 || compaction.AwaitsPurge(h.region.GetManifest().Files); stepCount++ {
					require.NoError(h.t, h.region.RunDuePlan())
					h.restartRegion()
					for _, key := range keys {
						require.Equal(h.t, deletion.expectedValues, h.getValues(key), "step %d", stepCount)
					}
					require.Equal(h.t, "corrected v", h.getValues(formatReadingKey(4, 1)))
				}
				require.GreaterOrEqual(h.t, stepCount, 9)
				for window, number := range h.listFileNumbers()[:7] {
					require.Equal(h.t, window == 1 || window == 4, number != numbers[window], "window %d", window)
				}
				require.Less(h.t, h.getFileBytes(), initialBytes-readingValueBytes*3/2)
				require.False(h.t, slices.ContainsFunc(h.region.GetManifest().Files, compaction.HasDeletions), "the tombstones are gone")
			})
		})
	}
}

func TestTombstoneStaysUntilEveryOlderFileIsRewritten(t *testing.T) {
	for name, deletion := range listDeletions() {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
				h.writeWindows(4)
				initialBytes, key := h.getFileBytes(), formatReadingKey(3, 1)
				deletion.apply(h, key)
				h.flushRegion()
				require.NoError(h.t, h.region.BeginPurge(h.t.Context()))
				require.NoError(h.t, h.region.CompactNewerFiles(h.t.Context(), 3, 2))
				require.Equal(h.t, deletion.expectedValues, h.getValues(key))
				h.clock.AddDuration(compaction.MaxObsoleteAge)
				h.runScheduler(time.Second)
				require.Equal(h.t, deletion.expectedValues, h.getValues(key))
				require.Less(h.t, h.getFileBytes(), initialBytes-readingValueBytes/2)
			})
		})
	}
}

func TestErasureDeadlineAppliesToExistingFiles(t *testing.T) {
	for name, makeObsolete := range map[string]func(*harness){
		"deletion": func(h *harness) { h.applyOperations("obsolete", deleteRow()) },
		"expiry":   func(h *harness) { h.clock.AddDuration(24 * time.Hour) },
	} {
		for _, isShortened := range []bool{false, true} {
			const ttl = 1000 * day
			runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: ttl}, func(h *harness) {
				setDeadline := func(microseconds int64) {
					schema := proto.CloneOf(h.region.GetManifest().Schema)
					schema.Version, schema.ErasureDeadlineMicroseconds = schema.Version+1, microseconds
					require.NoError(h.t, h.region.SetSchema(h.t.Context(), schema))
				}
				setDeadline(90 * day)
				h.applyOperations("kept", setCell("q", "v"))
				h.applyOperations("obsolete", setVersion("q", startTime-ttl+map[string]int64{"deletion": 500 * day, "expiry": day}[name], "v"))
				h.flushRegion()
				// The age rule purges a smaller region before its deadline.
				require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) { manifest.Files[0].ReferencedBytes = 1 << 30 }))
				makeObsolete(h)
				h.clock.AddDuration(88 * 24 * time.Hour)
				h.runScheduler(2 * time.Second)
				require.Zero(h.t, h.Engine.GetCounters().CompactionCount, name)
				if isShortened {
					setDeadline(0)
				} else {
					h.clock.AddDuration(24 * time.Hour)
				}
				h.runScheduler(2 * time.Second)
				require.EqualValues(h.t, 1, h.Engine.GetCounters().CompactionCount, name)
			})
		}
	}
}

func TestImportedHistoryHasWindowsAndIsNewestInAge(t *testing.T) {
	const windowCount = 100 // above the number of files at which ingestions wait
	runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
		getTimestamp := func(window int) int64 { return startTime - int64(windowCount-window)*windowDuration.Microseconds() }
		for window := range windowCount {
			h.ingestRow(formatReadingKey(0, window), setVersion("q", getTimestamp(window), generateValue(readingValueBytes)))
		}
		h.applyOperations(formatReadingKey(0, 5), deleteRow())
		newValue := generateValue(readingValueBytes)
		h.applyOperations("live", setCell("q", "v"))
		for window := range 12 { // These follow the deletion, and join its window.
			h.ingestRow(formatReadingKey(0, window), setVersion("q", getTimestamp(window), newValue))
		}
		h.runScheduler(time.Second)
		require.InDelta(h.t, windowCount+1, h.getFileCount(), 3)
		require.Zero(h.t, h.Engine.GetCounters().CompactionDebtBytes)
		for window := range 12 {
			require.Equal(h.t, newValue, h.getValues(formatReadingKey(0, window)))
		}
	})
}

func TestFileOfManyWindowsIsCutAsItExpires(t *testing.T) {
	const windowCount = 60
	runWithRegion(t, windowConfig, &pb.Family{TtlMicroseconds: windowCount * windowDuration.Microseconds()}, func(h *harness) {
		h.writeWindows(windowCount)
		h.compactRegion()
		initialBytes := h.Engine.GetCounters().CompactedBytes
		for remainingCount := windowCount; remainingCount > 0; remainingCount-- {
			h.clock.AddDuration(windowDuration + time.Minute)
			h.runScheduler(time.Second)
			h.clock.AddDuration(compaction.MaxObsoleteAge)
			h.runScheduler(time.Second)
			clusterTime, _ := h.clusterClock.ReadTime()
			expectedCount := max(2*windowCount-int((clusterTime-startTime)/windowDuration.Microseconds()), 0)
			require.Len(h.t, listKeys(h.t, h.region), expectedCount*windowRowCount)
		}
		require.Zero(h.t, h.getFileCount())
		writeCount := float64(h.Engine.GetCounters().CompactedBytes-initialBytes) / float64(initialBytes)
		h.t.Logf("%.1f writes per row", writeCount)
		require.Less(h.t, writeCount, 8.0)
	})
}

func TestScanOfOneMeterOpensOnlyTheWindowsOfItsReadings(t *testing.T) {
	runWithRegion(t, windowConfig, &pb.Family{}, func(h *harness) {
		h.writeWindows(70)
		for _, reverse := range []bool{false, true} {
			sourceCount := h.Engine.GetCounters().MergedSourceCount
			var page row.PageBuilder
			view := h.region.AcquireView()
			keys := row.Range{Start: []byte(formatReadingKey(7, 30)), End: []byte(formatReadingKey(7, 33))}
			_, _, err := view.Scan(keys, reverse, region.ScanLimits{}, nil, &page, true)
			view.Release()
			require.NoError(h.t, err)
			require.Equal(h.t, 3, page.GetRowCount())
			require.LessOrEqual(h.t, h.Engine.GetCounters().MergedSourceCount-sourceCount, uint64(4), "reverse=%t", reverse)
		}
	})
}

// TestPurgeRemovesOneRowAmongCopiedBlocks has regular rows, which a compaction stores in columnar blocks.
func TestPurgeRemovesOneRowAmongCopiedBlocks(t *testing.T) {
	const readingCount = 3000
	for name, deletion := range listDeletions() {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
				for index := range 3 * readingCount {
					h.applyOperations(formatReadingKey(index/readingCount, index%readingCount), setCell("q", fmt.Sprint(index)), setCell("small", "v"))
				}
				h.compactRegion()
				h.clock.AddDuration(windowDuration)
				key := formatReadingKey(1, readingCount/2)
				deletion.apply(h, key)
				h.applyOperations(formatReadingKey(0, readingCount), setCell("q", "later"))
				h.flushRegion()
				h.clock.AddDuration(compaction.MaxObsoleteAge)
				h.runScheduler(time.Second)
				require.Equal(h.t, 2, h.getFileCount())
				require.Equal(h.t, deletion.expectedValues, h.getValues(key))
				// Without the newer file, a cell that the purge has missed would appear.
				require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) { manifest.Files = manifest.Files[:1] }))
				require.Contains(h.t, []string{"", "v"}, h.getValues(key))
				require.GreaterOrEqual(h.t, len(listKeys(h.t, h.region)), 3*readingCount-1)
			})
		})
	}
}

func TestLoweredTTLRewritesOneWindowAtATime(t *testing.T) {
	const windowCount, keptCount = 10, 6
	for _, isRaisedAtOnce := range []bool{false, true} {
		runWithRegion(t, windowConfig, &pb.Family{}, func(h *harness) {
			h.writeWindows(windowCount)
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: keptCount*windowDuration.Microseconds() - day})))
			if isRaisedAtOnce {
				require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(3, &pb.Family{TtlMicroseconds: 2 * windowCount * windowDuration.Microseconds()})))
			}
			require.Len(h.t, listKeys(h.t, h.region), keptCount*windowRowCount)
			h.runScheduler(time.Second)
			require.Len(h.t, listKeys(h.t, h.region), keptCount*windowRowCount)
			require.InEpsilon(h.t, keptCount*windowBytes, h.getFileBytes(), 0.05)
			if !isRaisedAtOnce {
				require.Equal(h.t, keptCount, h.getFileCount())
			}
		})
	}
}

func TestRestartBetweenWindowsOfALoweredTTLRestoresNoCell(t *testing.T) {
	const windowCount, keptCount = 10, 6
	for stepCount := range windowCount {
		runWithRegion(t, windowConfig, &pb.Family{MaxVersions: 1}, func(h *harness) {
			h.writeWindows(windowCount - 2)
			overwrittenKey, deletedKey := formatReadingKey(0, windowCount-3), formatReadingKey(1, windowCount-3)
			h.clock.AddDuration(windowDuration / 2)
			h.applyOperations(overwrittenKey, setCell("q", "new"))
			h.applyOperations(deletedKey, deleteRow())
			h.clock.AddDuration(windowDuration / 2)
			h.flushRegion()
			h.writeWindows(1)
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{MaxVersions: 1, TtlMicroseconds: keptCount*windowDuration.Microseconds() - day})))
			require.Nil(h.t, h.region.GetManifest().SchemaChange)
			expectedKeys := listKeys(h.t, h.region)
			require.Len(h.t, expectedKeys, (keptCount-1)*windowRowCount-1)
			checkCells := func() {
				require.Equal(h.t, expectedKeys, listKeys(h.t, h.region), "stepCount=%d", stepCount)
				require.Len(h.t, h.getCells(overwrittenKey), 2, "one version of each column")
			}
			for range stepCount {
				require.NoError(h.t, h.region.RunDuePlan())
				checkCells()
			}
			h.restartRegion()
			checkCells()
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(3, &pb.Family{MaxVersions: 5})))
			checkCells()
			h.restartRegion()
			h.compactRegion()
			checkCells()
		})
	}
}
