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

func TestResultsOfAppendsAreBoundedAndNoRetryAppliesTwice(t *testing.T) {
	const memoryBytes, appendCount, suffixBytes = 16 << 20, 200, 1000
	runWithRegion(t, region.Config{MemoryBytes: memoryBytes}, &pb.Family{MaxVersions: 1}, func(h *harness) {
		sendAppend := func(index int) (row.Result, error) {
			mutation := &row.Mutation{Operations: []row.Operation{appendValue(strings.Repeat("v", suffixBytes))}}
			return h.region.Apply(newRequestID(startTime, uint64(index+1)), []byte("a"), mutation)
		}
		requireResult := func(index int) {
			result, err := sendAppend(index)
			require.NoError(h.t, err, "append %d", index)
			require.Len(h.t, result.Cells[0].Value, (index+1)*suffixBytes)
		}
		for index := range appendCount {
			requireResult(index)
			requireResult(index)
			h.advanceTime(20 * time.Millisecond)
		}
		require.Less(h.t, h.Engine.GetCounters().RequestBytes, uint64(memoryBytes/10))

		for range 2 {
			requireResult(10)
			_, err := sendAppend(appendCount / 2)
			require.ErrorAs(h.t, err, new(*dedup.StaleRequestError), "its result was evicted")
			require.Len(h.t, h.getValues("a"), appendCount*suffixBytes)
			h.restartRegion()
		}
	})
}
