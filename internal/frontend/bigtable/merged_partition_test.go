package bigtable

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestPartitionOfMergedRegionsDoesNotSplit(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.enableChangeStream()
		const callCount = 2 * maxPositionCount
		for index := range 16 * callCount {
			f.putValue(fmt.Sprintf("m%02d", index%callCount), strings.Repeat("v", 32<<10))
		}
		for index := range callCount {
			splitKey := fmt.Appendf(nil, "m%02d", index+1)
			require.NoError(t, f.native.SplitRegion(t.Context(), splitKey))
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := f.data.ReadChangeStream(ctx, request)
			require.NoError(t, err)
			// Each call reads two changes, so the backlog stays larger than a page.
			for changeCount := 0; changeCount < 2; {
				response, err := stream.Recv()
				require.NoError(t, err)
				regions, err := f.native.ListRegions(ctx)
				require.NoError(t, err)
				require.LessOrEqual(t, len(regions), maxPositionCount)
				openbug.RequireCorrect(t, response.GetCloseStream() == nil, "a partition of %d regions was closed with new_partitions", len(regions))
				if token := response.GetDataChange().GetToken(); token != "" {
					request, changeCount = newResumeRequest(nil, token), changeCount+1
				}
			}
			cancel()
			require.NoError(t, f.native.MergeRegion(t.Context(), []byte("m")))
		}
	})
}
