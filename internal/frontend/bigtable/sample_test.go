package bigtable

import (
	"fmt"
	"slices"
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestSampleRowKeysReportsUncompressedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// A memtable with so few rows is sampled whole, so no estimate is random.
		const rowCount, valueBytes = 1000, 3000
		ctx := t.Context()
		var keys []string
		var mutations []*client.Mutation
		for index := range rowCount {
			keys = append(keys, fmt.Sprintf("k4-%04d", index))
			mutations = append(mutations, client.NewMutation([]byte(keys[index])).Set("a", "q", make([]byte, valueBytes)))
		}
		_, err := f.native.MutateBatch(ctx, mutations)
		require.NoError(t, err)
		checkSamples := func(startKey, endKey string, expectedCount int) {
			t.Helper()
			samples, err := receiveAll(f.data.SampleRowKeys(ctx, parseMessage[bigtablepb.SampleRowKeysRequest](
				`table_name: %q row_range { start_key_closed: %q end_key_open: %q }`, tableName, startKey, endKey)))
			require.NoError(t, err)
			require.Len(t, samples, expectedCount)
			require.Equal(t, endKey, string(samples[expectedCount-1].RowKey))
			startIndex, _ := slices.BinarySearch(keys, startKey)
			for _, sample := range samples {
				endIndex := rowCount
				if len(sample.RowKey) > 0 {
					require.Greater(t, string(sample.RowKey), startKey)
					startKey = string(sample.RowKey)
					endIndex, _ = slices.BinarySearch(keys, startKey)
				}
				require.InDelta(t, (endIndex-startIndex)*valueBytes, sample.OffsetBytes, 0.05*rowCount*valueBytes, "key %q", sample.RowKey)
			}
		}
		checkSamples("", "", 1+8+1)
		require.NoError(t, f.native.Flush(ctx))
		checkSamples("", "", 1+8+1)
		checkSamples(keys[100], keys[400], 3)
		require.NoError(t, f.native.SplitRegion(ctx, []byte(keys[rowCount/2])))
		f.KillServer(f.findOwner(keys[0]))
		checkSamples("", "", 1+5+5+1)
	})
}
