package region_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// runWithStandby runs test on a region that a standby follows from its start.
func runWithStandby(t *testing.T, config region.Config, test func(h *harness)) {
	runWithRegion(t, config, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.updateStandby()
		test(h)
	})
}

func (h *harness) updateStandby() {
	h.t.Helper()
	require.NoError(h.t, h.UpdateStandby(h.region))
}

func (h *harness) promoteStandby() {
	h.t.Helper()
	h.restartRegion()
	require.NoError(h.t, h.region.PromotionError)
}

func (h *harness) getStandbyBytes() uint64 {
	successor, _ := h.GetSuccessor()
	return successor.GetCounters().StandbyBytes
}

// startBlockedFlush freezes the memtable. Each value sent to the result permits one commit.
func (h *harness) startBlockedFlush() chan<- struct{} {
	permits := make(chan struct{})
	h.SetCommitHook(func(ctx context.Context) error {
		select {
		case <-permits:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	go h.region.Flush(h.t.Context())
	synctest.Wait()
	return permits
}

func TestStandbyGetsOnlyDurableRecords(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.applyOperations("fed", setCell("q", "1"))
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "unsynced", setCell("q", "2"))
		h.updateStandby()
		h.promoteStandby()
		require.Equal(h.t, []string{"fed"}, listKeys(h.t, h.region))
	})
}

func TestPromotionReplaysTheRecordsAfterTheLastUpdate(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.applyOperations("fed", setCell("q", "1"))
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "pending", setCell("q", "2"))
		h.updateStandby()
		h.Log.Resume()
		h.applyOperations("unfed", setCell("q", "3"))
		h.promoteStandby()
		require.Equal(h.t, []string{"fed", "pending", "unfed"}, listKeys(h.t, h.region))
		require.Zero(h.t, h.Engine.GetCounters().StandbyBytes)
		require.NotZero(h.t, h.Engine.GetCounters().MemtableBytes)
	})
}

func TestStandbyDropsTheRecordsThatItsOwnerFlushes(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.putRows(0, 1000, "flushed")
		permits := h.startBlockedFlush()
		h.putRows(1000, 1001, "unflushed")
		h.updateStandby()
		unflushedBytes := h.getStandbyBytes()
		close(permits)
		synctest.Wait()
		h.updateStandby()
		require.Less(h.t, h.getStandbyBytes(), unflushedBytes/10)
		h.promoteStandby()
		require.Len(h.t, listKeys(h.t, h.region), 1001)
	})
}

func TestInheritedLogStaysUntilBothPromotedBuffersAreFlushed(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.applyOperations("frozen", setCell("q", "1"))
		permits := h.startBlockedFlush()
		h.applyOperations("active", setCell("q", "2"))
		h.updateStandby()
		h.promoteStandby()
		permits <- struct{}{}
		synctest.Wait()
		require.Equal(h.t, 1, h.getFileCount())
		h.restartRegion()
		require.Equal(h.t, []string{"active", "frozen"}, listKeys(h.t, h.region))
	})
}

func TestStaleStandbyAdoptsTheStoredManifest(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.applyOperations("key", appendValue("a"))
		h.updateStandby()
		id := newRequestID(startTime, 1)
		require.NoError(h.t, h.submitMutation(id, "key", appendValue("b")).err)
		h.compactRegion()
		h.promoteStandby()
		require.NoError(h.t, h.submitMutation(id, "key", appendValue("b")).err)
		require.Equal(h.t, "ab", h.getValues("key"))
	})
}

func TestStaleStandbyRefusesTheIDsThatItsOwnerForgot(t *testing.T) {
	for name, issueTime := range map[string]int64{"past": startTime, "future": startTime + 3600*second} {
		t.Run(name, func(t *testing.T) {
			runWithDefaultRegion(t, func(h *harness) {
				require.NoError(h.t, h.WarmTarget(h.region))
				id := newRequestID(issueTime, 1)
				require.NoError(h.t, h.submitBeforeStepBack(id, "key", appendValue("a")).err)
				for range 30 {
					h.advanceTime(region.StandbyLifetime / 2)
					require.NoError(h.t, h.WarmTarget(h.region))
				}
				h.setRegion(h.MoveRegion(h.region))
				require.NoError(h.t, h.region.PromotionError)
				h.clock.SetMicroseconds(max(h.clock.GetMicroseconds(), issueTime-300*second)) // The lead alone refuses no id.
				require.ErrorAs(h.t, h.submitMutation(id, "key", appendValue("a")).err, new(*dedup.StaleRequestError))
			})
		})
	}
}

func TestDelayedUpdateDoesNotUndoAClockRepair(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.clock.AddDuration(time.Hour)
		h.applyOperations("future", setCell("q", "1"))
		h.flushRegion()
		delayed := h.BuildUpdate(h.region)
		h.updateStandby()
		h.clock.SetMicroseconds(startTime)
		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		h.applyOperations("present", setCell("q", "2"))
		h.updateStandby()
		_, standbys := h.GetSuccessor()
		require.NoError(h.t, standbys.ApplyUpdate(h.t.Context(), delayed))
		h.promoteStandby()
		require.False(h.t, h.region.HasFutureClock())
	})
}

func TestStandbyOfAnEarlierEpochIsNotPromoted(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.putRows(0, 5, "first epoch")
		h.updateStandby()
		h.setRegion(h.MoveRegion(h.region))
		h.restartRegion()
		require.ErrorContains(h.t, h.region.PromotionError, "it follows epoch=1, expected 2")
		require.Len(h.t, listKeys(h.t, h.region), 5)
	})
}

func TestStandbyRefusesAGap(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.putRows(0, 1, "skipped")
		h.region.Feed.AcknowledgeUpdate(h.BuildUpdate(h.region))
		h.putRows(1, 2, "fed")
		require.ErrorContains(h.t, h.UpdateStandby(h.region), "sequence=2, expected 1")
		h.restartRegion()
		require.Len(h.t, listKeys(h.t, h.region), 2)
	})
}

func TestStandbyWithoutUpdatesExpires(t *testing.T) {
	runWithStandby(t, region.Config{}, func(h *harness) {
		h.putRows(0, 5, "value")
		h.updateStandby()
		h.advanceTime(region.StandbyLifetime + time.Second)
		require.Zero(h.t, h.getStandbyBytes())
		require.ErrorIs(h.t, h.UpdateStandby(h.region), region.ErrNoStandby)
	})
}

func TestUnacknowledgedFeedStopsWithinItsBudget(t *testing.T) {
	runWithStandby(t, region.Config{MemoryBytes: 16 << 20}, func(h *harness) {
		h.putRows(0, 100, strings.Repeat("x", 10_000))
		require.Equal(h.t, region.FeedStopped, h.region.Feed.GetState())
		require.Zero(h.t, h.Engine.GetCounters().StandbyBytes)
	})
}

func TestStandbysStayWithinTheirBudget(t *testing.T) {
	const memoryBytes = 16 << 20
	runWithDefaultRegion(t, func(h *harness) {
		successor := region.NewEngine(region.Config{MemoryBytes: memoryBytes, Clock: &h.clusterClock})
		defer successor.Close()
		standbys := successor.NewStandbys()
		var err error
		for index := 0; !errors.Is(err, region.ErrOverloaded); index++ {
			require.NoError(h.t, err)
			require.Less(h.t, successor.GetCounters().StandbyBytes, uint64(memoryBytes/2))
			update := h.BuildUpdate(h.region)
			err = standbys.ApplyUpdate(h.t.Context(), update)
			h.region.Feed.AcknowledgeUpdate(update)
			h.putRows(index, index+1, strings.Repeat("x", 100_000))
		}
		require.Zero(h.t, successor.GetCounters().StandbyBytes)
	})
}

func TestPromotedStandbyReadsHotRowsWithoutIO(t *testing.T) {
	runWithStandby(t, region.Config{BlockBytes: 512}, func(h *harness) {
		h.putRows(0, 3000, "value")
		h.flushRegion()
		h.BuildUpdate(h.region) // Takes the sampled keys of the writes.
		for range 200 {
			h.getCells(formatKey(500))
		}
		h.updateStandby()
		h.advanceTime(time.Second)
		h.promoteStandby()
		view := h.region.AcquireView()
		defer view.Release()
		require.NoError(h.t, view.Get([]byte(formatKey(500)), nil, &row.PageBuilder{}, false))
		require.ErrorIs(h.t, view.Get([]byte(formatKey(2900)), nil, &row.PageBuilder{}, false), region.ErrWouldBlock)
	})
}
