package region_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

var errInjected = errors.New("injected failure")

func TestWriteIsInvisibleUntilDurableAndVisibleWhenAcknowledged(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", "old"))
		h.Log.Suspend()
		var valuesAtReply string
		h.region.Mutate(row.RequestID{}, []byte("r"), &row.Mutation{Operations: []row.Operation{setCell("q", "new")}},
			func(row.Result, error) { valuesAtReply = h.getValues("r") })
		require.Equal(h.t, "old", h.getValues("r"))
		h.Log.Resume()
		require.Equal(h.t, "new", valuesAtReply)
	})
}

func TestGuardRefusesAHeldWrite(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", "kept"))
		cut, err := h.region.PrepareCut(h.t.Context())
		require.NoError(h.t, err)
		cut.PauseWrites()
		var isRevoked atomic.Bool
		outcome := make(chan error, 1)
		h.region.DeleteRange(row.RequestID{}, row.Range{}, change.DeletionCheck{}, func() error {
			if isRevoked.Load() {
				return errInjected
			}
			return nil
		}, func(_ []byte, err error) { outcome <- err })
		isRevoked.Store(true)
		cut.Release()
		require.ErrorIs(h.t, <-outcome, errInjected)
		require.Equal(h.t, "kept", h.getValues("r"))
	})
}

func TestDeferredRangeDeletionKeepsItsDeletionCheck(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.enableChangeLog()
		cut, err := h.region.PrepareCut(h.t.Context())
		require.NoError(h.t, err)
		cut.PauseWrites()
		keys, outcome := row.Range{Start: []byte("a"), End: []byte("b")}, make(chan error, 1)
		check := change.DeletionCheck{Result: change.CheckPassed, Keys: row.Range{Start: []byte("a"), End: []byte("z")}}
		h.region.DeleteRange(row.RequestID{}, keys, check, nil, func(_ []byte, err error) { outcome <- err })
		cut.Release()
		require.NoError(h.t, <-outcome)

		view := h.region.AcquireView()
		defer view.Release()
		page, err := view.ReadChanges(change.Query{MaxSchemaVersion: h.region.GetManifest().Schema.Version}, true)
		require.NoError(h.t, err)
		var entry change.Entry
		for rest := page.Entries; entry.Kind != change.KindDeleteRange; {
			rest, err = entry.Decode(rest)
			require.NoError(h.t, err)
		}
		require.Equal(h.t, check.Append(keys.Append(nil)), entry.Body)
	})
}

func TestReadModifyWriteSeesPendingWritesAndWaitsForThem(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", appendValue("deleted"))
		h.Log.Suspend()
		h.region.DeleteRange(row.RequestID{}, row.Range{}, change.DeletionCheck{}, nil, func([]byte, error) {})
		h.submitMutation(row.RequestID{}, "r", appendValue("a"))
		appended := h.submitMutation(row.RequestID{}, "r", appendValue("b"))
		rejected := h.submitMutation(row.RequestID{}, "r", incrementValue())
		require.False(h.t, appended.isDone || rejected.isDone)
		h.Log.Resume()
		require.Equal(h.t, "ab", string(appended.result.Cells[0].Value))
		require.ErrorIs(h.t, rejected.err, region.ErrInvalid)
	})
}

func TestWritesKeepTheirOrderBehindFileRead(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", appendValue("a"))
		h.setRegion(h.MoveRegion(h.region))
		h.restartRegion()
		diskReady := make(chan struct{})
		h.Files.SetReadHook(func() error { <-diskReady; return nil })
		first := h.submitMutation(row.RequestID{}, "r", appendValue("b"))
		h.submitMutation(row.RequestID{}, "r", setCell("q", "x"))
		last := h.submitMutation(row.RequestID{}, "r", appendValue("y"))
		require.False(h.t, first.isDone)
		close(diskReady)
		synctest.Wait()
		require.Equal(h.t, "ab", string(first.result.Cells[0].Value))
		require.Equal(h.t, "xy", string(last.result.Cells[0].Value))
	})
}

func TestUnreadableRowIsNotTreatedAsAbsent(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", incrementValue())
		h.flushRegion()
		h.restartRegion()
		h.Files.SetReadHook(func() error { return errInjected })
		require.ErrorIs(h.t, h.submitMutation(row.RequestID{}, "r", incrementValue()).err, region.ErrUnavailable)
		view := h.region.AcquireView()
		defer view.Release()
		require.ErrorIs(h.t, view.Get([]byte("r"), nil, &row.PageBuilder{}, true), errInjected)
	})
}

func TestDuplicateWaitsForItsOriginal(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.Log.Suspend()
		id := newRequestID(startTime, 1)
		h.submitMutation(id, "r", appendValue("a"))
		duplicate := h.submitMutation(id, "r", appendValue("a"))
		require.False(h.t, duplicate.isDone)
		h.Log.Crash(0)
		require.ErrorIs(h.t, duplicate.err, region.ErrOutcomeUnknown)
		require.ErrorIs(h.t, h.submitMutation(id, "r", appendValue("a")).err, region.ErrClosed)
	})
}

func TestLateRetryDoesNotRestoreOverwrittenValue(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"nothing":    func(*harness) {},
		"recovery":   (*harness).restartRegion,
		"move":       func(h *harness) { h.setRegion(h.MoveRegion(h.region)) },
		"compaction": func(h *harness) { h.flushRegion(); h.putRows(0, 1, "v"); h.compactRegion(); h.restartRegion() },
		"split and merge": func(h *harness) {
			left, right, err := h.SplitRegion(h.region, []byte("m"))
			require.NoError(h.t, err)
			h.setRegion(h.CoalesceRegions(left, right))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaultRegion(t, func(h *harness) {
				conditional := &row.Mutation{
					Condition:  row.Condition{Kind: row.ConditionValueEquals, Family: []byte("f"), Qualifier: []byte("q"), Value: []byte("2")},
					Operations: []row.Operation{setCell("q", "3")},
				}
				for attempt := range 2 {
					require.NoError(h.t, h.submitMutation(newRequestID(startTime, 1), "x", setCell("q", "1")).err)
					result, err := h.region.Apply(newRequestID(startTime, 2), []byte("x"), conditional)
					require.NoError(h.t, err)
					require.False(h.t, result.Matched)
					if attempt == 0 {
						h.applyOperations("x", setCell("q", "2"))
						interrupt(h)
					}
				}
				require.Equal(h.t, "2", h.getValues("x"))
			})
		})
	}
}

func TestForgottenRequestIDIsRefusedAcrossRestart(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime, 1)
		h.submitMutation(id, "r", appendValue("a"))
		h.advanceTime(time.Minute)
		require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
		h.advanceTime(time.Minute)
		require.Zero(h.t, h.Engine.GetCounters().RequestBytes)
		h.compactRegion()
		h.restartRegion()
		var stale *dedup.StaleRequestError
		require.ErrorAs(h.t, h.submitMutation(id, "r", appendValue("a")).err, &stale)
		require.NoError(h.t, h.submitMutation(newRequestID(stale.RegionTime, 2), "r", appendValue("b")).err)
		require.Equal(h.t, "ab", h.getValues("r"))
	})
}

func TestWrongClocksDoNotBreakDeduplication(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		ids := []row.RequestID{newRequestID(startTime-86400*second, 1), newRequestID(startTime, 1), newRequestID(startTime+600*second, 1), newRequestID(startTime+86400*second, 1)}
		require.NoError(h.t, h.submitBeforeStepBack(ids[3], "r", appendValue("a")).err)
		for _, step := range []time.Duration{0, 100 * time.Hour, -200 * time.Hour} {
			h.clock.AddDuration(step)
			h.advanceTime(time.Second)
			for _, id := range ids {
				require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
			}
		}
		require.Equal(h.t, "aaaa", h.getValues("r"))
	})
}

func TestTimestampsAndExpiryNeverGoBackwards(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1, TtlMicroseconds: 5 * second}, func(h *harness) {
			h.applyOperations("expired", setCell("q", "v"))
			h.advanceTime(4 * time.Second)
			require.Equal(h.t, "v", h.getValues("expired"))
			h.applyOperations("r", setCell("q", "old"))
			h.advanceTime(2 * time.Second)
			require.Empty(h.t, h.getValues("expired"))
			if isFlushed {
				h.flushRegion()
			}
			h.clock.SetMicroseconds(startTime - 3600*second)
			h.restartRegion()
			require.Empty(h.t, h.getValues("expired"))
			h.applyOperations("r", setCell("q", "new"))
			require.Equal(h.t, "new", h.getValues("r"))
		})
	}
}

func TestRefusedWriteHasNoEffect(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime, 1)
		h.Log.SetAppendError(errInjected)
		require.ErrorIs(h.t, h.submitMutation(id, "r", appendValue("a")).err, region.ErrUnavailable)
		h.Log.SetAppendError(nil)
		require.NoError(h.t, h.submitMutation(id, "r", appendValue("b")).err)
		h.restartRegion()
		require.Equal(h.t, "b", h.getValues("r"))
	})
}

func TestBadRequestsAreRejected(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.setRegion(h.CreateRegion(row.Range{Start: []byte("c"), End: []byte("m")}, newSchema(1, &pb.Family{})))
		noID := row.RequestID{}
		require.ErrorIs(h.t, h.submitMutation(noID, "m", setCell("q", "v")).err, region.ErrOutOfRange)
		require.ErrorIs(h.t, h.submitMutation(noID, "", setCell("q", "v")).err, region.ErrInvalid)
		require.ErrorIs(h.t, h.submitMutation(noID, "d", row.Operation{Kind: row.DeleteFamily, Family: []byte("g")}).err, region.ErrUnknownFamily)
		require.ErrorIs(h.t, h.submitMutation(newRequestID(1<<63-1, 1), "d", setCell("q", "v")).err, region.ErrInvalid)
		h.applyOperations("d", appendValue(strings.Repeat("v", row.MaxValueBytes)))
		require.ErrorIs(h.t, h.submitMutation(noID, "d", setCell("other", "v"), appendValue("v")).err, region.ErrInvalid)
		require.Len(h.t, h.getCells("d"), 1)

		view := h.region.AcquireView()
		defer view.Release()
		var page row.PageBuilder
		require.ErrorIs(h.t, view.Get([]byte("b"), nil, &page, true), region.ErrOutOfRange)
		require.ErrorIs(h.t, view.Get([]byte("d"), &row.Selection{Families: [][]byte{[]byte("g")}}, &page, true), region.ErrUnknownFamily)
		for _, reverse := range []bool{false, true} {
			for _, keys := range []row.Range{{}, {Start: []byte("m"), End: []byte("n")}, {Start: []byte("a"), End: []byte("c")}} {
				_, _, err := view.Scan(keys, reverse, region.ScanLimits{}, nil, &page, true)
				require.ErrorIs(h.t, err, region.ErrOutOfRange)
			}
		}
		h.region.Close()
		require.ErrorIs(h.t, view.Get([]byte("d"), nil, &page, true), region.ErrClosed)
	})
}

// TestConcurrentReadsSeeAtomicAcknowledgedRows runs on real time, so that the
// race detector sees readers, writers, flushes and compactions overlap.
func TestConcurrentReadsSeeAtomicAcknowledgedRows(t *testing.T) {
	const rowCount, incrementCount = 4, 3000
	fixture := regiontest.NewFixture(region.Config{FlushBytes: 16 << 10})
	defer fixture.Close()
	opened, err := fixture.CreateRegion(row.Range{}, newSchema(1, &pb.Family{MaxVersions: 1}))
	require.NoError(t, err)
	other := incrementValue()
	other.Qualifier = []byte("other")
	mutation := &row.Mutation{Operations: []row.Operation{incrementValue(), other}}

	ctx, stopReaders := context.WithCancel(t.Context())
	var writers, readers sync.WaitGroup
	for index := range rowCount {
		key := formatKey(index)
		var acknowledgedCount atomic.Uint64
		writers.Go(func() {
			for range incrementCount {
				_, err := opened.Apply(row.NewRequestID(time.Now()), []byte(key), mutation)
				assert.NoError(t, err)
				acknowledgedCount.Add(1)
			}
		})
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Microsecond) {
				expectedCount := acknowledgedCount.Load()
				if cells := getCells(t, opened, key); expectedCount > 0 && assert.Len(t, cells, 2) {
					assert.Equal(t, cells[0].Value, cells[1].Value)
					assert.GreaterOrEqual(t, binary.BigEndian.Uint64(cells[0].Value), expectedCount)
				}
			}
		})
	}
	writers.Wait()
	stopReaders()
	readers.Wait()
	for index := range rowCount {
		require.EqualValues(t, incrementCount, binary.BigEndian.Uint64(getCells(t, opened, formatKey(index))[0].Value), fmt.Sprint(index))
	}
	require.NotZero(t, fixture.Engine.GetCounters().FlushCount)
}

// A large result makes the payload large although the delta, and so the scratch, stays small.
func TestPayloadThatTheLogRetainsIsNotReused(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setCell("q", strings.Repeat("v", 2<<20)))
		appendSuffix := setCell("q", "suffix")
		appendSuffix.Kind = row.Append
		h.applyOperations("r", appendSuffix, deleteRow(), setCell("q", "small"))
		h.applyOperations("other", setCell("q", "later"))
		h.Crash(0)
		h.setRegion(h.Recover(h.region))
		require.Equal(h.t, "small", h.getValues("r"))
		require.Equal(h.t, "later", h.getValues("other"))
	})
}
