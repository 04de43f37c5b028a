package region_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// writeDuringStep writes the row "step" while cluster time is lead ahead of startTime.
func (h *harness) writeDuringStep(lead int64) {
	h.clock.SetMicroseconds(startTime + lead)
	h.applyOperations("step", setCell("q", "v"))
	h.clock.SetMicroseconds(startTime + second)
}

func TestMillisecondVersionsStayDistinctAfterABackwardStep(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		const stepSize, writeCount = 20_000, 60
		h.region.SetGranularity(1000)
		h.clock.SetMicroseconds(startTime + second + stepSize)
		h.applyOperations("r", setCell("q", "before"))
		for index := range int64(writeCount) {
			h.clock.SetMicroseconds(startTime + second + index*1300)
			h.applyOperations("r", setCell("q", fmt.Sprint(index)))
			if index == 5 {
				h.restartRegion()
				h.region.SetGranularity(1000)
			}
		}
		require.Len(h.t, h.getCells("r"), 1+writeCount)
		for index := range int64(2000) {
			h.clock.SetMicroseconds(startTime + second + writeCount*1300 + index*100)
			h.applyOperations("busy", setCell("q", "v"))
		}
		require.Equal(h.t, row.RoundDown(h.clock.GetMicroseconds(), 1000), h.getCells("busy")[0].Timestamp, "cluster time catches up")
	})
}

func TestShorterTTLAppliesByClusterTimeUnderAFutureClock(t *testing.T) {
	for _, previousTTL := range []int64{0, 10 * day} {
		runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: previousTTL}, func(h *harness) {
			h.applyOperations("old", setVersion("q", startTime-5*day, "v"))
			h.applyOperations("new", setCell("q", "v"))
			h.writeDuringStep(2 * day)
			require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: day})))
			for index, interrupt := range interruptions[:3] {
				interrupt(h)
				h.applyOperations("step", setCell("q", "v"))
				require.Equal(h.t, []string{"new", "step"}, listKeys(h.t, h.region), index)
			}
		})
	}
}

func TestSchemaChangeUnderAFutureClockRestoresNoExpiredCell(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: day}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.writeDuringStep(2 * day)
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: day / 2})))
		for index, interrupt := range interruptions[:3] {
			interrupt(h)
			require.Equal(h.t, []string{"step"}, listKeys(h.t, h.region), index)
		}
	})
}

func TestRangeRestoreRefusesCellsThatAFutureClockWouldExpire(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 600 * second}, func(h *harness) {
		h.applyOperations("a", setCell("q", "v"))
		h.applyOperations("b", setVersion("q", startTime+500*second, "v"))
		h.flushRegion()
		snapshot := h.region.GetManifest()
		h.writeDuringStep(840 * second)
		restoreRange := func(start string, random uint64) error {
			err := h.restoreRange(h.region, newRequestID(startTime, random<<32), row.Range{Start: []byte(start)}, snapshot)
			return err
		}
		require.ErrorContains(h.t, restoreRange("a", 1), "clock repair")
		require.Equal(h.t, []string{"b", "step"}, listKeys(h.t, h.region))
		require.NoError(h.t, restoreRange("b", 2))
		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		require.NoError(h.t, restoreRange("a", 3))
		require.Equal(h.t, []string{"a", "b"}, listKeys(h.t, h.region))
	})
}

func TestCopyResetsItsFutureTTLClockAndKeepsItsTimestamps(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 600 * second}, func(h *harness) {
		h.applyOperations("expired", setCell("q", "v"))
		h.flushRegion()
		h.writeDuringStep(840 * second)
		h.region.SetReplayRules(&pb.Table{Follower: &pb.Follower{}})
		h.advanceTime(2 * time.Second)
		h.applyOperations("new", setVersion("q", startTime+second, "v"))
		for index, interrupt := range interruptions[:3] {
			interrupt(h)
			require.Equal(h.t, []string{"new", "step"}, listKeys(h.t, h.region), index)
			require.Equal(h.t, startTime+840*second, h.getCells("step")[0].Timestamp, index)
		}
	})
}

func TestCurrentRequestIDAppliesOnceAfterAStepForwardsAndBack(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + 600*second)
		forgottenID := newRequestID(startTime+600*second, 1)
		require.NoError(h.t, h.submitMutation(forgottenID, "r", appendValue("a")).err)
		h.advanceTime(90 * time.Second)
		h.clock.SetMicroseconds(startTime + 90*second)

		currentID := newRequestID(startTime+90*second, 2)
		for range 2 {
			require.NoError(h.t, h.submitMutation(currentID, "r", appendValue("b")).err)
			h.advanceTime(30 * time.Second)
		}
		h.advanceTime(90 * time.Second)
		for _, clusterTime := range []int64{startTime + 90*second, startTime + 600*second} {
			h.clock.SetMicroseconds(clusterTime)
			require.Error(h.t, h.submitMutation(currentID, "r", appendValue("b")).err)
			require.Error(h.t, h.submitMutation(forgottenID, "r", appendValue("a")).err)
		}

		h.clock.SetMicroseconds(startTime + 300*second)
		laterID := newRequestID(startTime+300*second, 3)
		require.NoError(h.t, h.submitMutation(laterID, "r", appendValue("c")).err)
		for index, interrupt := range interruptions[:3] {
			interrupt(h)
			h.advanceTime(time.Second)
			h.submitMutation(laterID, "r", appendValue("c"))
			require.Equal(h.t, "abc", string(h.getCells("r")[0].Value), index)
		}
	})
}

func TestCellThatAReadOmittedWhileTheLogStalledDoesNotReturnUnderAHold(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
		h.applyOperations("r", setCell("q", "v"))
		h.Log.Suspend()
		h.advanceTime(time.Second)
		h.advanceTime(2 * time.Minute)
		expected := h.getValues("r")
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.Log.Resume()
		h.restartRegion()
		require.Equal(h.t, expected, h.getValues("r"))
	})
}

func TestCellExpiresWhileTheLogRefusesWrites(t *testing.T) {
	for name, stopLog := range map[string]func(h *harness){
		"refused": func(h *harness) { h.Log.SetAppendError(region.ErrUnavailable) },
		"stalled": func(h *harness) { h.Log.Suspend() },
		"pending write": func(h *harness) {
			h.Log.Suspend()
			h.submitMutation(row.RequestID{}, "other", setCell("q", "v"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
				h.applyOperations("r", setCell("q", "v"))
				stopLog(h)
				h.advanceTime(58 * time.Second)
				require.Equal(h.t, "v", h.getValues("r"))
				h.advanceTime(4 * time.Second)
				require.Empty(h.t, h.getValues("r"))

				h.clusterClock.IsExpiryFrozen.Store(true)
				h.Log.SetAppendError(nil)
				h.Log.Resume()
				for _, step := range []func(){func() {}, h.flushRegion, h.restartRegion} {
					h.applyOperations("later", setCell("q", "v"))
					step()
					require.Empty(h.t, h.getValues("r"))
				}
			})
		})
	}
}

func TestFutureClockOfAStalledLogIsRepaired(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
		h.applyOperations("r", setCell("q", "expired"))
		h.Log.Suspend()
		h.advanceTime(time.Second)
		h.clock.SetMicroseconds(startTime + 600*second)
		h.advanceTime(2 * time.Second)
		h.clock.SetMicroseconds(startTime + 3*second)
		h.Log.Resume()
		h.advanceTime(time.Second)

		require.True(h.t, h.region.HasFutureClock())
		require.NoError(h.t, h.region.RepairClock(h.t.Context()))
		h.applyOperations("r", setVersion("q", h.clock.GetMicroseconds(), "current"))
		require.Equal(h.t, "current", h.getValues("r"))
	})
}

func TestPendingAppendRestoresNoCellThatAReadOmitted(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MaxVersions: 1}, func(h *harness) {
		h.applyOperations("r", setCell("q", "v"))
		h.advanceTime(50 * time.Second)
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "r", appendValue("w"))
		h.advanceTime(20 * time.Second)
		require.ErrorIs(h.t, h.getReadError("r", nil), region.ErrUnavailable)
		h.Log.Resume()
		require.Equal(h.t, "vw", h.getValues("r"))
	})
}

func (h *harness) getReadError(key string, selection *row.Selection) error {
	view := h.region.AcquireView()
	defer view.Release()
	return view.Get([]byte(key), selection, &row.PageBuilder{}, true)
}

func TestOnlyReadsOfExpiredCellsAreRefusedWhileNothingCanBeStored(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second}, func(h *harness) {
			unexpired := setVersion("q", startTime+600*second, "v")
			h.applyOperations("a", unexpired)
			h.applyOperations("b", setCell("q", "v"))
			h.applyOperations("c", setCell("q", "v"), unexpired)
			if isFlushed {
				h.flushRegion()
			}
			h.Log.Suspend()
			h.SetCommitHook(func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
			h.advanceTime(time.Second)
			h.advanceTime(2 * time.Minute)
			require.Equal(h.t, "v", h.getValues("a"))
			require.ErrorIs(h.t, h.getReadError("b", nil), region.ErrUnavailable)
			require.ErrorIs(h.t, h.getReadError("b", &row.Selection{KeysOnly: true}), region.ErrUnavailable)
			require.ErrorIs(h.t, h.getReadError("c", nil), region.ErrUnavailable)
			require.NoError(h.t, h.getReadError("c", &row.Selection{MaxVersions: 1}))

			view, page := h.region.AcquireView(), &row.PageBuilder{}
			defer view.Release()
			resumeKey, _, err := view.Scan(row.Range{}, false, region.ScanLimits{}, nil, page, true)
			require.NoError(h.t, err)
			require.Equal(h.t, 1, page.GetRowCount())
			require.Equal(h.t, "b", string(resumeKey))
			_, _, err = view.Scan(row.Range{Start: []byte("b")}, false, region.ScanLimits{}, nil, page, true)
			require.ErrorIs(h.t, err, region.ErrUnavailable)

			h.Log.Resume()
			h.advanceTime(time.Second)
			require.Empty(h.t, h.getValues("b"))
		})
	}
}

func TestFirstReadAfterAnOutageReturnsNoExpiredCell(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{TtlMicroseconds: 60 * second, MinVersions: 1}, func(h *harness) {
		h.applyOperations("kept", setCell("q", "v"))
		h.applyOperations("r", setVersion("q", startTime-second, "expiring"), setCell("q", "kept"))
		h.clock.SetMicroseconds(startTime + 120*second)
		h.restartRegion()
		require.Equal(h.t, "v", h.getValues("kept"))
		require.ErrorIs(h.t, h.getReadError("r", nil), region.ErrUnavailable)
		h.advanceTime(time.Millisecond)
		require.Equal(h.t, "kept", h.getValues("r"))
	})
}

func TestCurrentRequestIDIsAcceptedByANewOwnerAfterABackwardStep(t *testing.T) {
	for name, changeOwner := range map[string]func(*harness){
		"restart": (*harness).restartRegion,
		"standby": func(h *harness) { h.updateStandby(); h.promoteStandby() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStandby(t, region.Config{}, func(h *harness) {
				h.clock.SetMicroseconds(startTime + 600*second)
				forgottenID, currentID := newRequestID(startTime+600*second, 1), newRequestID(startTime+90*second, 2)
				require.NoError(h.t, h.submitMutation(forgottenID, "r", appendValue("a")).err)
				for range 90 {
					h.advanceTime(time.Second)
					h.updateStandby()
				}
				h.flushRegion()
				h.clock.SetMicroseconds(startTime + 90*second)
				changeOwner(h)
				for index, interrupt := range interruptions {
					interrupt(h)
					require.NoError(h.t, h.submitMutation(currentID, "r", appendValue("b")).err, index)
					h.advanceTime(time.Second)
				}
				h.advanceTime(90 * time.Second)
				for _, interrupt := range interruptions {
					interrupt(h)
					for _, id := range []row.RequestID{currentID, forgottenID} {
						h.clock.SetMicroseconds(id.GetIssueTime())
						h.submitMutation(id, "r", appendValue("c"))
					}
				}
				require.Equal(h.t, "ab", string(h.getCells("r")[0].Value))
			})
		})
	}
}

func TestMergedRegionKeepsOnlyTheTimesThatBothHaveNotUsed(t *testing.T) {
	const unit = 1 << 30
	newManifest := func(floor, start, end int64) *pb.Manifest {
		return &pb.Manifest{Schema: &pb.Schema{}, RequestFloor: floor * unit, UnusedRequestTimes: []*pb.IssueTimeRange{{Start: start * unit, End: end * unit}}}
	}
	merged, err := region.CoalesceManifests(newManifest(5, 1, 4), newManifest(9, 2, 7))
	require.NoError(t, err)
	require.EqualExportedValues(t, []*pb.IssueTimeRange{{Start: 2 * unit, End: 4 * unit}, {Start: 5 * unit, End: 7 * unit}}, merged.UnusedRequestTimes)
}

func TestRequestIDOfAForgottenTimeIsRefusedAfterABackwardStep(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		require.NoError(h.t, h.submitMutation(newRequestID(startTime, 1), "r", appendValue("a")).err)
		h.advanceTime(90 * time.Second)
		h.clock.SetMicroseconds(startTime)
		var stale *dedup.StaleRequestError
		for _, number := range []uint64{1, 2} { // The region cannot tell the applied id from the new one.
			require.ErrorAs(h.t, h.submitMutation(newRequestID(startTime, number), "r", appendValue("b")).err, &stale)
		}
		require.NoError(h.t, h.submitMutation(newRequestID(stale.RegionTime, 3), "r", appendValue("c")).err)
	})
}

func TestCellsExpireByClusterTimeUnderAFutureClock(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		h.applyOperations("expiring", setCell("q", "v"))
		h.writeDuringStep(600 * second)
		require.NoError(h.t, h.region.SetSchema(h.t.Context(), newSchema(2, &pb.Family{TtlMicroseconds: 10 * second})))
		h.clusterClock.IsExpiryFrozen.Store(true)
		h.advanceTime(20 * time.Second)
		require.Equal(h.t, []string{"expiring", "step"}, listKeys(h.t, h.region))
		h.clusterClock.IsExpiryFrozen.Store(false)
		h.advanceTime(time.Second)
		for index, interrupt := range interruptions[:3] {
			interrupt(h)
			require.Equal(h.t, []string{"step"}, listKeys(h.t, h.region), index)
		}
	})
}
