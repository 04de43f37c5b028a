package region_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

func TestOldLogDoesNotRestoreDeletedRow(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", "v"))
		h.setRegion(h.MoveRegion(h.region))
		h.applyOperations("r", deleteRow())
		h.compactRegion()
		require.Zero(h.t, h.getFileCount())
		h.setRegion(h.MoveRegion(h.region))
		h.Crash(0)
		h.setRegion(h.Recover(h.region))
		require.Empty(h.t, listKeys(h.t, h.region))
	})
}

func TestPartialCompactionKeepsTombstones(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for index := range 20_000 {
			h.applyOperations(formatKey(index), setCell("q", fmt.Sprintf("%x", uint64(index)*0x9e3779b97f4a7c15)))
		}
		h.flushRegion()
		h.applyOperations(formatKey(7), deleteRow())
		for index := range 4 {
			h.applyOperations(fmt.Sprint("small", index), setCell("q", "v"))
			h.flushRegion()
		}
		largeFile := h.region.GetManifest().Files[0].File.Number
		h.Engine.SetCompactionPaused(false)
		h.advanceTime(time.Second)
		require.Equal(h.t, 2, h.getFileCount())
		require.Equal(h.t, largeFile, h.region.GetManifest().Files[0].File.Number)
		require.Empty(h.t, h.getCells(formatKey(7)))
		h.restartRegion()
		require.Empty(h.t, h.getCells(formatKey(7)))
	})
}

func TestSurplusVersionNeverReturnsAndDeleteHidesNoLaterWrite(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 2}, func(h *harness) {
		for version := range int64(3) {
			h.applyOperations("r", setVersion("q", version+1, fmt.Sprint("v", version+1)))
			h.flushRegion()
		}
		h.applyOperations("r", row.Operation{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: []byte("q"), TimeRange: row.TimeRange{Start: 3}})
		h.applyOperations("s", deleteRow())
		h.applyOperations("s", setVersion("q", 0, "later"))
		for range 2 {
			require.Equal(h.t, "v2", h.getValues("r"))
			require.Equal(h.t, "later", h.getValues("s"))
			h.compactRegion()
		}
	})
}

func TestRangeDeletionSurvivesFlushCompactionAndSplit(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for start := 0; start < 400; start += 80 {
			h.putRows(start, start+80, "old")
			h.flushRegion()
		}
		_, err := h.region.ApplyDeleteRange(row.RequestID{}, row.Range{Start: []byte(formatKey(100)), End: []byte(formatKey(300))})
		require.NoError(h.t, err)
		h.putRows(195, 205, "new")
		var expectedKeys []string
		for index := range 400 {
			if index < 100 || index >= 300 || index >= 195 && index < 205 {
				expectedKeys = append(expectedKeys, formatKey(index))
			}
		}
		require.Equal(h.t, expectedKeys, listKeys(h.t, h.region))
		left, right, err := h.SplitRegion(h.region, []byte(formatKey(200)))
		require.NoError(h.t, err)
		require.Equal(h.t, expectedKeys, append(listKeys(h.t, left), listKeys(h.t, right)...))
		// The right half's copy of the tombstone is newer than the left half's file.
		require.NoError(h.t, left.Compact(h.t.Context()))
		h.setRegion(h.CoalesceRegions(left, right))
		require.Equal(h.t, expectedKeys, listKeys(h.t, h.region))
		h.compactRegion()
		require.Equal(h.t, expectedKeys, listKeys(h.t, h.region))
	})
}

func TestSplitIncludesInheritedRecords(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("a", setCell("q", "v"))
		h.restartRegion()
		h.applyOperations("z", setCell("q", "v"))
		h.restartRegion()
		left, right, err := h.SplitRegion(h.region, []byte("m"))
		require.NoError(h.t, err)
		require.Equal(h.t, [][]string{{"a"}, {"z"}}, [][]string{listKeys(h.t, left), listKeys(h.t, right)})
	})
}

func TestLogIsKeptUntilFlushCommits(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 10, "v")
		h.SetCommitHook(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		h.Engine.FlushBefore(h.Log.GetNextPosition())
		synctest.Wait()
		h.putRows(10, 20, "v")
		h.restartRegion()
		require.Len(h.t, listKeys(h.t, h.region), 20)
		require.Equal(h.t, 1, h.Files.GetPinnedCount(), "the abandoned commit may still reference its file")
	})
}

func TestFlushWaitsForPendingWrites(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "r", setCell("q", "v"))
		h.Engine.FlushBefore(h.Log.GetNextPosition())
		synctest.Wait()
		require.Zero(h.t, h.getFileCount())
		h.Log.Resume()
		synctest.Wait()
		require.Equal(h.t, 1, h.getFileCount())
	})
}

func TestRaisedLimitsRestoreNothing(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 10 * second}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.advanceTime(5 * time.Second)
		for _, value := range []string{"v1", "v2"} {
			h.applyOperations("r", setCell("q", value))
			h.flushRegion()
		}
		h.advanceTime(6 * time.Second)
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{MaxVersions: 5})))
		h.applyOperations("r", setCell("q", "v3"))
		h.applyOperations("backfill", setVersion("q", 1, "v"))
		h.advanceTime(time.Minute)
		for _, next := range []func(){h.restartRegion, h.compactRegion, func() {}} {
			require.Equal(h.t, "v3 v2", h.getValues("r"))
			require.Equal(h.t, []string{"backfill", "r"}, listKeys(h.t, h.region))
			next()
		}
		require.Nil(h.t, h.region.GetManifest().SchemaChange)
	})
}

func TestRecreatedFamilyIsEmpty(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", "v"))
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), &pb.Schema{Version: 2}))
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(3, &pb.Family{MaxVersions: 1})))
		require.Empty(h.t, listKeys(h.t, h.region))
		require.EqualValues(h.t, 3, h.region.GetReport().SchemaVersion)
	})
}

func TestQuiesceAbortsCompactionAndStopsCommits(t *testing.T) {
	const tierCount = compaction.SmallRegionFileCount
	runWithDefaultRegion(t, func(h *harness) {
		for index := range tierCount {
			h.putRows(index, index+1, "v")
			h.flushRegion()
		}
		h.Files.SetFinishHook(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		h.Engine.SetCompactionPaused(false)
		synctest.Wait()
		h.Files.SetFinishHook(nil)
		h.putRows(tierCount, tierCount+1, "v")
		manifest, err := h.region.Quiesce(h.t.Context())
		require.NoError(h.t, err)
		h.advanceTime(time.Minute)
		require.Len(h.t, manifest.Files, tierCount+1)
		require.Equal(h.t, tierCount+1, h.getFileCount())
		require.Len(h.t, listKeys(h.t, h.region), tierCount+1)
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "r", setCell("q", "v")).err, region.ErrUnavailable)
		require.ErrorIs(h.t, h.region.UpdateManifest(h.t.Context(), func(*pb.Manifest) {}), region.ErrUnavailable)
		h.region.Resume()
		h.applyOperations("r", setCell("q", "v"))
		h.advanceTime(time.Second)
		require.Equal(h.t, 1, h.getFileCount())
	})
}

func TestFailedQuiesceResumesWrites(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 1, "v")
		h.Files.SetFinishHook(func(context.Context) error { return errInjected })
		_, err := h.region.Quiesce(h.t.Context())
		require.ErrorIs(h.t, err, errInjected)
		h.putRows(1, 2, "v")
		require.Len(h.t, listKeys(h.t, h.region), 2)
	})
}

func TestFailedCommitEndsWrites(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 1, "v")
		h.SetCommitHook(func(context.Context) error { return regiontest.ErrFenced })
		require.ErrorIs(h.t, h.region.Flush(h.t.Context()), region.ErrClosed)
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "r", setCell("q", "v")).err, region.ErrClosed)
		require.Zero(h.t, h.Engine.GetOldestUnflushedPosition(h.Log.GetNextPosition()))
	})
}

func TestViewOutlivesCompaction(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", "old"))
		h.flushRegion()
		view := h.region.AcquireView()
		h.applyOperations("r", setCell("q", "new"))
		h.compactRegion()
		h.CollectGarbage()
		var page row.PageBuilder
		require.NoError(h.t, view.Get([]byte("r"), nil, &page, true))
		require.Equal(h.t, "old", string(decodePage(h.t, &page)[0].cells[0].Value))
		require.Equal(h.t, 2, h.Files.GetPinnedCount())
		view.Release()
		require.Equal(h.t, 1, h.Files.GetPinnedCount())
	})
}

// replayFunc is a region.LogReader.
type replayFunc func(apply func(uint64, []byte) error) error

func (f replayFunc) Replay(_ context.Context, _ *pb.LogSource, _, _ uint64, apply, _ func(uint64, []byte) error) error {
	return f(apply)
}

func (replayFunc) HasUnconfirmedEnd(context.Context, *pb.LogSource) (bool, error) { return false, nil }

func (replayFunc) HasLostRecords(context.Context, *pb.LogSource) (bool, error) { return false, nil }

// logWithLoss is a log whose loss of records an operator accepted.
type logWithLoss struct{ replayFunc }

func (logWithLoss) HasLostRecords(context.Context, *pb.LogSource) (bool, error) { return true, nil }

func TestOpenSkipsMissingRecordsOnlyAfterAcceptedLoss(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.putRows(0, 3, "v")
		manifest := h.region.GetManifest()
		source := manifest.Logs[0]
		withoutSecond := replayFunc(func(apply func(uint64, []byte) error) error {
			return regiontest.Logs{source.Incarnation: h.Log}.Replay(h.t.Context(), source, h.region.Route.RegionId, 0, func(sequence uint64, payload []byte) error {
				if sequence == 2 {
					return nil
				}
				return apply(sequence, payload)
			}, nil)
		})
		_, err := h.Engine.Open(h.t.Context(), &pb.Route{Epoch: 2}, manifest, withoutSecond)
		require.ErrorContains(h.t, err, "sequence=3, expected 2")

		opened, err := h.Engine.Open(h.t.Context(), &pb.Route{Epoch: 2}, manifest, logWithLoss{withoutSecond})
		require.NoError(h.t, err)
		defer opened.Close()
		require.Equal(h.t, []string{formatKey(0), formatKey(2)}, listKeys(h.t, &regiontest.Region{Region: opened, Route: h.region.Route}))
	})
}

func TestOpenFailsUnlessReplayIsComplete(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for expectedError, logs := range map[string]replayFunc{
			errInjected.Error():      func(func(uint64, []byte) error) error { return errInjected },
			"sequence=2, expected 1": func(apply func(uint64, []byte) error) error { return apply(2, nil) },
			"version=9, expected 1":  func(apply func(uint64, []byte) error) error { return apply(1, []byte{9}) },
		} {
			_, err := h.Engine.Open(h.t.Context(), &pb.Route{Epoch: 2}, h.region.GetManifest(), logs)
			require.ErrorContains(h.t, err, expectedError)
		}
	})
}

func TestStartRejectsManifestThatChangedAfterOpen(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		noRecords := replayFunc(func(func(uint64, []byte) error) error { return nil })
		speculative, err := h.Engine.Open(h.t.Context(), &pb.Route{Epoch: 2}, h.region.GetManifest(), noRecords)
		require.NoError(h.t, err)
		h.applyOperations("r", setCell("q", strings.Repeat("v", 10)))
		h.flushRegion()
		manifest := proto.CloneOf(h.region.GetManifest())
		manifest.Logs = append(manifest.Logs, &pb.LogSource{Epoch: 2})
		require.ErrorContains(h.t, speculative.Start(2, manifest, h.Log, nil), "has changed")
	})
}

func TestSplitsAndMergesDoNotMultiplyRequestIDs(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		submitWrites := func() {
			for index := range int64(100) {
				require.NoError(h.t, h.submitMutation(newRequestID(startTime+index, 1), "a", setCell("q", fmt.Sprint(index))).err)
				increment := h.submitMutation(newRequestID(startTime+index, 2), "z", incrementValue())
				require.NoError(h.t, increment.err)
				require.EqualValues(h.t, index+1, increment.result.Cells[0].Value[7])
			}
		}
		submitWrites()
		for range 8 {
			left, right, err := h.SplitRegion(h.region, []byte("m"))
			require.NoError(h.t, err)
			require.NoError(h.t, left.Compact(h.t.Context()))
			require.NoError(h.t, right.Compact(h.t.Context()))
			h.setRegion(h.CoalesceRegions(left, right))
			h.compactRegion()
		}
		entryCount, err := h.region.CountStoredRequestEntries()
		require.NoError(h.t, err)
		require.Equal(h.t, 200, entryCount)
		h.restartRegion()
		submitWrites() // Each is a duplicate, and returns its original's result.
	})
}
