package region_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// submitBeforeStepBack submits a mutation while cluster time is at least the issue time of id.
func (h *harness) submitBeforeStepBack(id row.RequestID, key string, operations ...row.Operation) *reply {
	now := h.clock.GetMicroseconds()
	h.clock.SetMicroseconds(max(now, id.GetIssueTime()))
	defer h.clock.SetMicroseconds(now)
	return h.submitMutation(id, key, operations...)
}

func TestSharedRequestIDAppliesOncePerRow(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime, 1)
		for index, interrupt := range interruptions {
			interrupt(h)
			h.advanceTime(5 * time.Second)
			for _, key := range []string{"a", "b", "y", "z"}[:index+1] {
				outcome := h.submitMutation(id, key, appendValue(key))
				require.NoError(h.t, outcome.err)
				require.Equal(h.t, key, string(outcome.result.Cells[0].Value))
				require.Equal(h.t, key, h.getValues(key))
			}
		}
	})
}

// submitBatchEntry appends "a" with an id that a client generated. A sequential one is stored
// without its row, as every id was before cluster version 3.
func (h *harness) submitBatchEntry(id row.RequestID, key string, isSequential bool) error {
	replies := make(chan error, 1)
	h.region.MutateGroup([]region.RowWrite{{
		ID: id, Key: []byte(key), Mutation: &row.Mutation{Operations: []row.Operation{appendValue("a")}},
		HasGeneratedID: true, HasSequentialID: isSequential, Done: func(_ row.Result, err error) { replies <- err },
	}})
	return <-replies
}

func TestGeneratedRequestIDAppliesOnceInEitherForm(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for index, key := range []string{"bound first", "unbound first"} {
			for attempt := range 2 {
				require.NoError(h.t, h.submitBatchEntry(newRequestID(startTime, uint64(index+1)), key, attempt != index))
			}
			require.Equal(h.t, "a", h.getValues(key))
		}
	})
}

func TestRequestIDThatIsStoredWithoutItsRowAcknowledgesNoWrite(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime, 1)
		require.NoError(h.t, h.submitBatchEntry(id, "first", true))
		for _, interrupt := range interruptions {
			interrupt(h)
			for _, key := range []string{"first", "second"} {
				require.ErrorAs(h.t, h.submitMutation(id, key, appendValue("b")).err, new(*dedup.StaleRequestError))
			}
		}
		require.Equal(h.t, "a", h.getValues("first"))
		require.Empty(h.t, h.getValues("second"))
	})
}

func TestRequestIDWithoutIssueTimeIsRefused(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for _, issueTime := range []int64{0, -1} {
			require.ErrorIs(h.t, h.submitMutation(newRequestID(issueTime, 1), "r", appendValue("a")).err, region.ErrInvalid)
			_, err := h.region.ApplyDeleteRange(newRequestID(issueTime, 1), row.Range{})
			require.ErrorIs(h.t, err, region.ErrInvalid)
		}
		require.Empty(h.t, h.getValues("r"))
	})
}

func TestRequestIDAppliesOnceAtAnyLead(t *testing.T) {
	for _, lead := range []int64{300 * second, 600 * second, 705 * second, 1200 * second} {
		runWithDefaultRegion(t, func(h *harness) {
			for range 50 {
				h.submitMutation(newRequestID(startTime+lead, 1), "r", appendValue("a"))
				h.advanceTime(90 * time.Second)
			}
			require.Equal(h.t, "a", h.getValues("r"), "lead=%d", lead)
		})
	}
}

func TestCurrentRequestIDInAForgottenRangeIsStored(t *testing.T) {
	for index, interrupt := range interruptions {
		runWithDefaultRegion(t, func(h *harness) {
			require.NoError(h.t, h.submitBeforeStepBack(newRequestID(startTime+900*second, 1), "x", setCell("q", "v")).err)
			h.advanceTime(90 * time.Second) // The id enters a forgotten range.
			h.advanceTime(810 * time.Second)
			id := newRequestID(startTime+900*second, 2)
			require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
			interrupt(h)
			require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
			require.Equal(h.t, "a", h.getValues("r"), index)
		})
	}
}

func TestRequestIDsFromAFastClockDoNotExceedTheirMemory(t *testing.T) {
	const memoryBytes = 16 << 20
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		var err error
		for index := range uint64(2000) {
			h.applyOperations("r", setCell("q", strings.Repeat("v", 4<<10)))
			err = h.submitMutation(newRequestID(startTime+300*second, index+1), "r", appendValue("a")).err
			if index%20 == 0 {
				h.advanceTime(time.Second)
			}
		}
		require.ErrorAs(h.t, err, new(*dedup.StaleRequestError))
		require.Less(h.t, h.Engine.GetCounters().RequestBytes, uint64(memoryBytes/8))
		require.NoError(h.t, h.submitMutation(newRequestID(h.clock.GetMicroseconds(), 1), "r", appendValue("a")).err)
	})
}

func TestRequestIDFromTheFutureIsRefusedOnceItIsForgotten(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		id := newRequestID(startTime+1200*second, 1)
		require.NoError(h.t, h.submitBeforeStepBack(id, "r", appendValue("a")).err)
		h.advanceTime(90 * time.Second)
		h.advanceTime(810 * time.Second) // The lead alone refuses no id.
		require.ErrorAs(h.t, h.submitMutation(id, "r", appendValue("a")).err, new(*dedup.StaleRequestError))
		require.Equal(h.t, "a", h.getValues("r"))
	})
}
