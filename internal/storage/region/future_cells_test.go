package region_test

import (
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const nextYear = startTime + 365*day

func (h *harness) ingestRows(rowCount int, operation row.Operation) {
	ingestion := h.beginIngestion(rowCount, operation)
	defer ingestion.Release()
	require.NoError(h.t, ingestion.Commit(newRequestID(h.clock.GetMicroseconds(), uint64(h.getFileCount()+1)), nil))
}

func (h *harness) getTimestamps(key string) (timestamps []int64) {
	for _, cell := range h.getCells(key) {
		timestamps = append(timestamps, cell.Timestamp)
	}
	return timestamps
}

func TestServerTimestampIsAboveAFutureCell(t *testing.T) {
	key, future := formatKey(0), setVersion("q", nextYear, "old")
	storeFutureCell := map[string]func(*harness){
		"logged":          func(h *harness) { h.applyOperations(key, future) },
		"beside an older": func(h *harness) { h.applyOperations(key, setVersion("q", 1, "oldest"), future) },
		"ingested":        func(h *harness) { h.ingestRows(1, future) },
		"wide": func(h *harness) {
			h.applyOperations(key, future, setVersion("q", 1, strings.Repeat("v", 1<<20)))
		},
		"between other files": func(h *harness) {
			for _, operation := range []row.Operation{setCell("q", "oldest"), future, setVersion("q", 1, "newer file")} {
				h.applyOperations(key, operation)
				h.flushRegion()
			}
		},
	}
	writeCell := map[string]func(*harness){
		"set":    func(h *harness) { h.applyOperations(key, setCell("q", "new")) },
		"ingest": func(h *harness) { h.ingestRows(1, setCell("q", "new")) },
		"else": func(h *harness) {
			absent := row.Condition{Kind: row.ConditionColumnExists, Family: []byte("f"), Qualifier: []byte("absent")}
			_, err := h.region.Apply(row.RequestID{}, []byte(key), &row.Mutation{Condition: absent, ElseOperations: []row.Operation{setCell("q", "new")}})
			require.NoError(h.t, err)
		},
	}
	for storeName, store := range storeFutureCell {
		for writeName, write := range writeCell {
			for index, interrupt := range interruptions {
				runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 2}, func(h *harness) {
					store(h)
					interrupt(h)
					write(h)
					require.Equal(h.t, "new old", h.getValues(key), "%s, %s, interruption %d", storeName, writeName, index)
					require.Equal(h.t, []int64{nextYear + 1, nextYear}, h.getTimestamps(key))
				})
			}
		}
	}
}

func TestServerTimestampIsAboveAFutureCellDuringItsFlush(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("r", setVersion("q", nextYear, "old"))
		h.SetCommitHook(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		go func() { _ = h.region.Flush(h.t.Context()) }()
		synctest.Wait()
		h.applyOperations("r", setCell("q", "new"))
		require.Equal(h.t, "new", h.getValues("r"))
	})
}

func TestServerTimestampIsAboveAPendingFutureCell(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		h.Log.Suspend()
		h.submitMutation(row.RequestID{}, "r", setVersion("q", nextYear, "a"))
		h.submitMutation(row.RequestID{}, "r", setCell("q", "b"))
		h.submitMutation(row.RequestID{}, "r", setCell("q", "replaced"), setCell("q", "c"))
		h.submitMutation(row.RequestID{}, "same mutation", setVersion("q", nextYear+day, "a"), setCell("q", "b"))
		h.Log.Resume()
		require.Equal(h.t, "c b a", h.getValues("r"))
		require.Equal(h.t, "b a", h.getValues("same mutation"))
	})
}

func TestOnlyTheColumnOfALiveFutureCellGetsAFutureTimestamp(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for _, key := range []string{"kept", "deleted", "replaced", formatKey(0)} {
			h.applyOperations(key, setVersion("q", nextYear, "old"))
		}
		h.flushRegion()
		h.applyOperations("deleted", deleteRow())
		h.flushRegion()
		h.clock.SetMicroseconds(startTime + second)
		h.applyOperations("kept", setCell("p", "v"), setCell("q", "v"))
		require.Equal(h.t, []int64{startTime + second, nextYear + 1}, h.getTimestamps("kept"))
		h.applyOperations("deleted", setCell("q", "v"))
		require.Equal(h.t, []int64{startTime + second + 1}, h.getTimestamps("deleted"))
		h.applyOperations("replaced", deleteRow(), setCell("q", "v"))
		require.Equal(h.t, []int64{startTime + second + 2}, h.getTimestamps("replaced"))

		ingestion, err := h.region.BeginIngestion(h.t.Context())
		require.NoError(h.t, err)
		defer ingestion.Release()
		deletedRanges := []row.Range{{Start: []byte(formatKey(0))}, {End: []byte("a")}}
		ingestion.AnnounceDeletion(deletedRanges)
		require.NoError(h.t, ingestion.AddRows(&rowSequence{0, 1, setCell("q", "v")}))
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), deletedRanges))
		require.Equal(h.t, []int64{ingestion.GetTimestamp()}, h.getTimestamps(formatKey(0)))
	})
}

func TestIngestionBesideAFutureCellReplacesNoWriteOfItsUpload(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.applyOperations("other", setVersion("q", nextYear, "v"))
		ingestion, err := h.region.BeginIngestion(h.t.Context())
		require.NoError(h.t, err)
		defer ingestion.Release()
		h.putRows(0, 1, "concurrent")
		h.flushRegion()
		require.NoError(h.t, ingestion.AddRows(&rowSequence{0, 1, setCell("q", "ingested")}))
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		require.Equal(h.t, "concurrent", h.getValues(formatKey(0)))
	})
}

func TestRaisedTimestampFollowsTheGranularity(t *testing.T) {
	for _, test := range []struct {
		granularity        int64
		maxVersions        uint32
		roundsTimestamp    bool
		stored             int64
		expectedTimestamps []int64
	}{
		{1000, 0, false, nextYear, []int64{nextYear + 1000, nextYear}},
		{1000, 0, true, nextYear + 1, []int64{nextYear + 1000, nextYear + 1}},
		{1000, 1, false, nextYear, []int64{nextYear}},
		{1000, 1, false, nextYear + 1, []int64{nextYear + 1000}},
		{1, 1, true, nextYear, []int64{nextYear}},
		{1, 0, true, nextYear, []int64{nextYear + 1, nextYear}},
		{1, 0, false, math.MaxInt64, []int64{math.MaxInt64}},
		{1000, 0, false, math.MaxInt64, []int64{math.MaxInt64}},
	} {
		runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: test.maxVersions}, func(h *harness) {
			h.region.SetReplayRules(&pb.Table{IsTemporary: true}) // It accepts any timestamp.
			h.applyOperations("r", setVersion("q", test.stored, "old"))
			h.region.SetGranularity(test.granularity)
			operation := setCell("q", "new")
			operation.RoundsTimestamp = test.roundsTimestamp
			h.applyOperations("r", operation)
			require.Equal(h.t, "new", string(h.getCells("r")[0].Value), "%+v", test)
			require.Equal(h.t, test.expectedTimestamps, h.getTimestamps("r"), "%+v", test)
		})
	}
}

// A write that reads a file is deferred, so it is not logged when MutateGroup returns.
func TestSetReadsOnlyFilesThatMayHaveAFutureCell(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		readsFile := func(key string) bool {
			replies := make(chan error, 1)
			mutation := &row.Mutation{Operations: []row.Operation{setCell("q", "v")}}
			group := []region.RowWrite{{Key: []byte(key), Mutation: mutation, Done: func(_ row.Result, err error) { replies <- err }}}
			h.region.MutateGroup(group)
			require.NoError(h.t, <-replies)
			return !group[0].IsLogged
		}
		for _, key := range []string{"a", "b", "c", "d"} {
			h.applyOperations(key, setCell("q", strings.Repeat("v", 1<<20)))
		}
		h.flushRegion()
		require.False(h.t, readsFile("a"))
		h.applyOperations("z", setVersion("q", startTime+day, "v"))
		require.False(h.t, readsFile("b"))
		h.compactRegion()
		require.True(h.t, readsFile("c"))
		h.clock.SetMicroseconds(startTime + day)
		require.False(h.t, readsFile("d"))
	})
}
