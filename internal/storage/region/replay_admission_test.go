package region_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

// The log of runWithInheritedLog fills about 8% of replayMemoryBytes.
const replayMemoryBytes, inheritedRowCount, inheritedValueBytes = 16 << 20, 1200, 1000

// runWithInheritedLog gives test a function that opens one more copy of the harness's region from its log. A copy is never flushed.
func runWithInheritedLog(t *testing.T, config region.Config, isUndecided bool, test func(h *harness, openCopy func() (*region.Region, error))) {
	config.MemoryBytes = replayMemoryBytes
	runWithRegion(t, config, &pb.Family{MaxVersions: 1}, func(h *harness) {
		h.putRows(0, inheritedRowCount, generateValue(inheritedValueBytes))
		var logs region.LogReader = regiontest.Logs{h.region.Route.Incarnation: h.Log}
		if isUndecided {
			logs = lastRecordUndecided{logs}
		}
		route := proto.CloneOf(h.region.Route)
		route.Epoch++
		test(h, func() (*region.Region, error) {
			ctx, cancel := context.WithTimeout(h.t.Context(), time.Second)
			defer cancel()
			finish, err := h.Engine.AdmitReplay(ctx, inheritedRowCount*inheritedValueBytes)
			if err != nil {
				return nil, err
			}
			defer finish()
			return h.Engine.Open(ctx, route, h.region.GetManifest(), logs)
		})
	})
}

type lastRecordUndecided struct{ region.LogReader }

func (l lastRecordUndecided) Replay(ctx context.Context, source *pb.LogSource, regionID, afterSequence uint64, apply, withhold func(uint64, []byte) error) error {
	return l.LogReader.Replay(ctx, source, regionID, afterSequence, func(sequence uint64, payload []byte) error {
		if sequence == inheritedRowCount {
			return withhold(sequence, payload)
		}
		return apply(sequence, payload)
	}, withhold)
}

func (h *harness) getMemtablePercent() int {
	return int(h.Engine.GetCounters().MemtableBytes * 100 / replayMemoryBytes)
}

func TestReplaysWaitForMemoryAndContinueWhenItIsFreed(t *testing.T) {
	var lacksReplicas atomic.Bool
	runWithInheritedLog(t, region.Config{LacksFileReplicas: lacksReplicas.Load}, false, func(h *harness, openCopy func() (*region.Region, error)) {
		h.SetCommitHook(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		var copies []*region.Region
		openUntilFull := func(limitPercent int) {
			for range 100 {
				opened, err := openCopy()
				if err != nil {
					require.ErrorIs(h.t, err, context.DeadlineExceeded)
					break
				}
				copies = append(copies, opened)
			}
			require.InDelta(h.t, limitPercent+5, h.getMemtablePercent(), 5, "the limit is exceeded by one region")
		}
		openUntilFull(60)
		copies[0].Close()
		openedCount := len(copies)
		openUntilFull(60)
		require.Len(h.t, copies, openedCount+1)

		finish, err := h.Engine.AdmitReplay(h.t.Context(), 0)
		require.NoError(h.t, err, "a region without records needs no memory")
		finish()
		lacksReplicas.Store(true)
		openUntilFull(120)
	})
}

func TestUndecidedRegionsDoNotBlockTheReplaysThatReplaceThem(t *testing.T) {
	runWithInheritedLog(t, region.Config{}, true, func(h *harness, openCopy func() (*region.Region, error)) {
		h.SetCommitHook(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		for h.getMemtablePercent() < 80 {
			opened, err := openCopy()
			require.NoError(h.t, err)
			require.NotZero(h.t, opened.GetUndecidedLog())
		}
	})
}

func TestReplayOfAnySizeIsAdmittedBesideRefusedWrites(t *testing.T) {
	runWithRegion(t, region.Config{MemoryBytes: replayMemoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		permits := h.startBlockedFlush()
		for index := 0; h.getMemtablePercent() < 35; index++ {
			h.submitMutation(row.RequestID{}, formatKey(index), setCell("q", generateValue(inheritedValueBytes)))
		}
		finish, err := h.Engine.AdmitReplay(h.t.Context(), 100*replayMemoryBytes)
		require.NoError(h.t, err)
		var isNextAdmitted atomic.Bool
		go func() {
			_, err := h.Engine.AdmitReplay(h.t.Context(), 1)
			isNextAdmitted.Store(err == nil)
		}()
		time.Sleep(time.Second)
		require.False(h.t, isNextAdmitted.Load(), "a running replay has reserved its memory")
		close(permits)
		time.Sleep(time.Second)
		synctest.Wait()
		require.True(h.t, isNextAdmitted.Load(), "the flush has freed memory")
		finish()
	})
}

func TestUnflushedWritesKeepToWhatARestartCanReplay(t *testing.T) {
	const maxMemtableBytes = 2 << 20
	runWithRegion(t, region.Config{MemoryBytes: 1 << 30, MaxMemtableBytes: maxMemtableBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		permits := h.startBlockedFlush()
		writeRow := func(index int) error {
			return h.submitMutation(row.RequestID{}, formatKey(index), setCell("q", generateValue(inheritedValueBytes))).err
		}
		for index := range 3 * maxMemtableBytes / inheritedValueBytes {
			if err := writeRow(index); err != nil {
				require.ErrorIs(h.t, err, region.ErrOverloaded)
			}
		}
		require.InEpsilon(h.t, maxMemtableBytes, h.Engine.GetCounters().MemtableBytes, 0.25)
		close(permits)
		h.advanceTime(time.Second)
		require.NoError(h.t, writeRow(0), "the limit also causes flushes")
	})
}
