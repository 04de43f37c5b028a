package region_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// The commit flushes the deleted row, so its file is older than the ingested one, but is written later.
func TestIngestedDeletionOfAnUnflushedRowIsPurged(t *testing.T) {
	for name, deletion := range map[string]struct {
		operations []row.Operation
		ranges     []row.Range
	}{
		"row":      {operations: []row.Operation{deleteRow()}},
		"replaced": {operations: []row.Operation{deleteRow(), setCell("other", "v")}},
		"column":   {operations: []row.Operation{{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: []byte("q")}}},
		"range":    {operations: []row.Operation{setCell("other", "v")}, ranges: []row.Range{{Start: []byte("d"), End: []byte("e")}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, func(h *harness) {
				ingestion, err := h.region.BeginIngestion(h.t.Context())
				require.NoError(h.t, err)
				defer ingestion.Release()
				h.applyOperations("deleted", setCell("q", generateValue(readingValueBytes)))
				require.NoError(h.t, ingestion.AddRows(&singleRow{request{key: []byte("deleted"), mutation: &row.Mutation{Operations: deletion.operations}}}))
				require.NoError(h.t, ingestion.Commit(newRequestID(startTime, 1), deletion.ranges))
				require.Greater(h.t, h.getFileBytes(), uint64(readingValueBytes))
				require.Contains(h.t, []string{"", "v"}, h.getValues("deleted"))
				h.clock.AddDuration(compaction.MaxObsoleteAge + time.Second)
				h.runScheduler(2 * time.Second)
				require.Less(h.t, h.getFileBytes(), uint64(readingValueBytes))
			})
		})
	}
}

func TestIngestedDeletionInAnEmptyRegionCausesNoPurge(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.ingestRow("replaced", deleteRow(), setCell("q", "v"))
		require.False(h.t, compaction.HasDeletions(h.region.GetManifest().Files[0]))
	})
}
