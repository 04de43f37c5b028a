package region_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// rowSequence is a region.MutationReader of the rows [index, end), which all get operation.
type rowSequence struct {
	index, end int
	operation  row.Operation
}

func (s *rowSequence) PeekKey() ([]byte, error) {
	if s.index == s.end {
		return nil, nil
	}
	return []byte(formatKey(s.index)), nil
}

func (s *rowSequence) ReadMutation() (*row.Mutation, error) {
	s.index++
	return &row.Mutation{Operations: []row.Operation{s.operation}}, nil
}

func (h *harness) beginIngestion(rowCount int, operation row.Operation) *region.Ingestion {
	ingestion, err := h.region.BeginIngestion(h.t.Context())
	require.NoError(h.t, err)
	require.NoError(h.t, ingestion.AddRows(&rowSequence{0, rowCount, operation}))
	return ingestion
}

func TestIngestionAdvancesTheClockAndBypassesTheLog(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + second)
		ingestion, position := h.beginIngestion(1, setCell("q", "ingested")), h.Log.GetNextPosition()
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		ingestion.Release()
		require.Equal(h.t, position, h.Log.GetNextPosition())
		h.clock.SetMicroseconds(startTime)
		h.restartRegion()
		require.Equal(h.t, "ingested", h.getValues(formatKey(0)))
		h.putRows(0, 1, "later")
		require.Equal(h.t, "later", h.getValues(formatKey(0)))
		h.putRows(1, 2, "other row")
		require.Greater(h.t, h.getCells(formatKey(1))[0].Timestamp, ingestion.GetTimestamp())
	})
}

func TestNoWritePassesTheCommitOfAnIngestion(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		ingestion := h.beginIngestion(1, setCell("q", "a"))
		defer ingestion.Release()
		var concurrent *reply
		h.SetCommitHook(func(context.Context) error {
			concurrent = h.submitMutation(row.RequestID{}, formatKey(0), appendValue("b"))
			return nil
		})
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		require.ErrorIs(h.t, concurrent.err, region.ErrUnavailable)
		h.applyOperations(formatKey(0), appendValue("c"))
		require.Equal(h.t, "ac", h.getValues(formatKey(0)))
	})
}

func TestIngestionFollowsTheGranularity(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + 1234)
		earlier := h.beginIngestion(1, setCell("q", "a"))
		defer earlier.Release()
		h.region.SetGranularity(1000)
		require.ErrorIs(h.t, earlier.Commit(newRequestID(startTime, 1), nil), region.ErrIngestionAborted)

		rounded, invalid := h.beginIngestion(1, setCell("q", "a")), h.beginIngestion(0, row.Operation{})
		defer rounded.Release()
		defer invalid.Release()
		require.ErrorContains(h.t, invalid.AddRows(&rowSequence{0, 1, setVersion("q", 1234, "a")}), "granularity")
		require.NoError(h.t, rounded.Commit(newRequestID(startTime, 2), nil))
		require.Equal(h.t, startTime+1000, h.getCells(formatKey(0))[0].Timestamp)
	})
}

func TestIngestionsStayWithinTheMemoryBudget(t *testing.T) {
	// With a block for each row, few rows make a large index.
	runWithRegion(t, region.Config{MemoryBytes: 4 << 20, BlockBytes: 1}, &pb.Family{}, func(h *harness) {
		const rowCount = 100_000
		first := h.beginIngestion(1, setCell("q", "a"))
		require.False(h.t, first.ShouldCommit())
		_, err := h.region.BeginIngestion(h.t.Context())
		require.ErrorIs(h.t, err, region.ErrOverloaded)
		require.NoError(h.t, first.AddRows(&rowSequence{1, rowCount, setCell("q", "a")}))
		require.True(h.t, first.ShouldCommit())
		require.ErrorIs(h.t, first.AddRows(&rowSequence{rowCount, 9 * rowCount, setCell("q", "a")}), region.ErrIngestionAborted)
		first.Release()
		require.Zero(h.t, h.Files.GetPinnedCount())
		large := h.beginIngestion(1, setCell("q", strings.Repeat("a", 1<<20)))
		require.True(h.t, large.ShouldCommit())
		large.Release()
	})
}

// The write follows the flush with which an ingestion of deletions begins its commit.
func TestIngestedDeletionRemovesAWriteDuringItsCommit(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		ingestion := h.beginIngestion(1, deleteRow())
		defer ingestion.Release()
		h.Files.SetFinishHook(func(context.Context) error {
			h.Files.SetFinishHook(nil)
			h.putRows(0, 2, "concurrent")
			return nil
		})
		require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), nil))
		require.Equal(h.t, []string{formatKey(1)}, listKeys(h.t, h.region))
	})
}
