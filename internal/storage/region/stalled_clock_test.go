package region_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// runWithPendingAppend stalls the log at an append to a cell that expires in 30 s.
// The row "early" expires in 10 s, and "late" in 60 s.
func runWithPendingAppend(t *testing.T, check func(*harness)) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
		h.applyOperations("early", setCell("q", "v"))
		h.advanceTime(20 * time.Second)
		h.applyOperations("appended", setCell("q", "v"))
		h.advanceTime(30 * time.Second)
		h.applyOperations("late", setCell("q", "v"))
		h.Log.Suspend()
		defer h.Log.Resume()
		h.submitMutation(row.RequestID{}, "appended", appendValue("w"))
		check(h)
	})
}

func TestCellsExpireUntilTheExpiryOfTheCellOfAPendingAppend(t *testing.T) {
	runWithPendingAppend(t, func(h *harness) {
		h.advanceTime(20 * time.Second)
		require.Empty(h.t, h.getValues("early"))
		require.Equal(h.t, "v", h.getValues("appended"))
		h.advanceTime(20 * time.Second)
		require.ErrorIs(h.t, h.getReadError("appended", nil), region.ErrOverdueCell)
	})
}

func TestOtherRowsStayReadableAfterTheCellOfAPendingAppendHasExpired(t *testing.T) {
	runWithPendingAppend(t, func(h *harness) {
		h.advanceTime(70 * time.Second)
		require.Empty(h.t, h.getValues("late"))
		require.ErrorIs(h.t, h.getReadError("appended", nil), region.ErrOverdueCell)
		h.Log.Resume()
		synctest.Wait()
		require.Empty(h.t, h.getValues("appended"), "the result of the append has expired too")
	})
}

// scanKeys returns the keys that a scan of the whole region yields before its end or error.
func (h *harness) scanKeys(reverse bool) (scannedKeys []string, err error) {
	view := h.region.AcquireView()
	defer view.Release()
	for keys := (row.Range{}); ; {
		var page row.PageBuilder
		resumeKey, isEnd, err := view.Scan(keys, reverse, region.ScanLimits{}, nil, &page, true)
		var rows row.PageReader
		for rows.Reset(page.GetBuffer()); rows.Next(); {
			scannedKeys = append(scannedKeys, string(rows.Row.Key))
		}
		switch {
		case isEnd || err != nil:
			return scannedKeys, err
		case reverse:
			keys.End = resumeKey
		default:
			keys.Start = resumeKey
		}
	}
}

func TestScanStopsAtTheExpiredCellOfAPendingAppend(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
		for _, key := range []string{"a", "e"} {
			h.applyOperations(key, setVersion("q", startTime+600*second, "v"))
		}
		for _, key := range []string{"b", "c", "d"} {
			h.applyOperations(key, setCell("q", "v"))
		}
		h.advanceTime(50 * time.Second)
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "c", appendValue("w"))
		h.advanceTime(20 * time.Second)
		for reverse, expectedKey := range map[bool]string{false: "a", true: "e"} {
			keys, err := h.scanKeys(reverse)
			require.ErrorIs(h.t, err, region.ErrOverdueCell)
			require.Equal(h.t, []string{expectedKey}, keys)
		}
		h.Log.Resume()
		keys, err := h.scanKeys(false)
		require.NoError(h.t, err)
		require.Equal(h.t, []string{"a", "c", "e"}, keys)
	})
}

func TestRowsOfPendingAppendsStayReadableWhileMinVersionsKeepsTheirCells(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MinVersions: 1}, func(h *harness) {
		expectedKeys := []string{"a", "b", "c", "d", "e"}
		for _, key := range expectedKeys {
			h.applyOperations(key, setCell("q", "v"))
		}
		h.applyOperations("b", setCell("q", "newest"))
		h.Log.Suspend()
		defer h.Log.Resume()
		for _, key := range []string{"a", "c", "d"} {
			h.submitMutation(row.RequestID{}, key, appendValue("w"))
		}
		h.advanceTime(70 * time.Second)
		require.Equal(h.t, "v", h.getValues("c"))
		require.Equal(h.t, "newest", h.getValues("b"))
		for _, reverse := range []bool{false, true} {
			keys, err := h.scanKeys(reverse)
			require.NoError(h.t, err)
			require.Equal(h.t, expectedKeys, keys)
			slices.Reverse(expectedKeys)
		}
	})
}

func TestCompactionKeepsTheExpiredCellOfAPendingAppend(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
		h.applyOperations("r", setCell("q", "v"))
		h.flushRegion()
		h.advanceTime(50 * time.Second)
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "r", appendValue("w"))
		h.advanceTime(20 * time.Second)
		require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(manifest *pb.Manifest) { manifest.Files[0].IsMarkedForCompaction = true }))
		require.NoError(h.t, h.region.CompactMarkedFiles())
		require.ErrorIs(h.t, h.getReadError("r", nil), region.ErrOverdueCell)
		h.Log.Resume()
		require.Equal(h.t, "vw", h.getValues("r"))
	})
}

func TestRefusedReadsOfManyRegionsCommitTheirClocksAtOnce(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		regions := make([]*regiontest.Region, 200)
		for index := range regions {
			h.setRegion(h.CreateRegion(row.Range{}, newSchema(1, &pb.Family{TtlMicroseconds: 5 * second})))
			h.applyOperations("r", setCell("q", "v"))
			regions[index] = h.region
		}
		h.Log.Suspend()
		defer h.Log.Resume()
		h.advanceTime(time.Second)
		h.advanceTime(time.Second)
		h.clock.AddDuration(5 * time.Second)
		for _, h.region = range regions {
			require.ErrorIs(h.t, h.getReadError("r", nil), region.ErrOverdueCell)
		}
		synctest.Wait()
		for _, h.region = range regions {
			require.Empty(h.t, h.getValues("r"))
		}
	})
}

func TestCellsExpireWhileASchemaChangeWaitsForTheLog(t *testing.T) {
	runWithPendingAppend(t, func(h *harness) {
		outcome := make(chan error, 1)
		go func() {
			outcome <- h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: 600 * second, MaxVersions: 1}))
		}()
		synctest.Wait()
		h.advanceTime(20 * time.Second)
		require.Empty(h.t, outcome)
		require.Empty(h.t, h.getValues("early"))
		h.Log.Resume()
		require.NoError(h.t, <-outcome)
		require.Empty(h.t, h.getValues("early"), "the raised TTL restores no cell")
		require.Equal(h.t, "vw", h.getValues("appended"))
	})
}

// expiryLimitCauses give the next record an expiry limit. Each returns the function that lets cells expire again.
var expiryLimitCauses = map[string]func(*harness) func(){
	"hold": func(h *harness) func() {
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.clock.SetMicroseconds(startTime + day)
		return func() { h.clusterClock.IsExpiryFrozen.Store(false) }
	},
	"future clock": func(h *harness) func() {
		require.NoError(h.t, h.region.AdvanceClocks(h.t.Context(), &pb.ClockAdvance{MinTimestamp: startTime + day}))
		return func() { h.clock.SetMicroseconds(startTime + 70*second) }
	},
}

func TestCellsExpireWhileTheLogStallsAfterARecordWithAnExpiryLimit(t *testing.T) {
	for name, limitExpiry := range expiryLimitCauses {
		for index, interrupt := range interruptions[:3] {
			runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
				h.applyOperations("expired", setCell("q", "v"))
				h.applyOperations("appended", setCell("q", "v"))
				h.flushRegion()
				resumeExpiry := limitExpiry(h)
				h.applyOperations("live", setCell("q", "v"))
				h.Log.Suspend()
				h.submitMutation(row.RequestID{}, "appended", appendValue("w"))
				resumeExpiry()
				h.advanceTime(time.Second)
				require.Empty(h.t, h.getValues("expired"), name)
				require.Equal(h.t, "v", h.getValues("live"), name)
				require.ErrorIs(h.t, h.getReadError("appended", nil), region.ErrOverdueCell, name)

				h.clusterClock.IsExpiryFrozen.Store(true)
				h.Log.Resume()
				require.NoError(h.t, h.region.UpdateManifest(h.t.Context(), func(*pb.Manifest) {}))
				interrupt(h)
				require.Empty(h.t, h.getValues("expired"), "%s, index=%d", name, index)
				h.applyOperations("expired", appendValue("w"))
				for key, expected := range map[string]string{"expired": "w", "appended": "vw", "live": "v"} {
					require.Equal(h.t, expected, h.getValues(key), "%s, index=%d", name, index)
				}
			})
		}
	}
}
