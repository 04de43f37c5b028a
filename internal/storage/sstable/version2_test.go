package sstable_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// The file is writeFile(t, 4200, 512, nil) of release 0.2.0, with the limit of a resident filter
// lowered to 4 KiB. It has three partitions each of index and of Bloom filter.
func TestPartitionsOfVersion2AreRead(t *testing.T) {
	const rowCount = 4200
	content, err := os.ReadFile("testdata/version2.sst")
	require.NoError(t, err)
	file := &sstabletest.File{Buffer: *bytes.NewBuffer(content)}
	for _, testCase := range []struct {
		cacheBytes int64
		isWarmed   bool
	}{{8 << 20, true}, {8 << 20, false}, {0, true}, {0, false}} {
		source := file.Open(row.Range{}, blockcache.New(testCase.cacheBytes))
		if testCase.isWarmed {
			require.NoError(t, source.Warm(t.Context()))
		}
		require.Less(t, countFalsePositives(t, source, rowCount, formatKey), rowCount/100)
		var reader merge.Reader
		query := newQuery(source)
		for index := range 2 * rowCount {
			result, err := reader.GetRow(query, formatKey(index))
			require.True(t, err == nil && (index%2 == 0) == (result != nil), "index=%d, error=%v", index, err)
		}
		for _, reverse := range []bool{false, true} {
			keys, err := scanKeys(query, row.Range{Start: formatKey(1)}, reverse)
			require.NoError(t, err)
			require.Len(t, keys, rowCount-1)
		}
		middleKey, err := source.FindMiddleKey()
		require.NoError(t, err)
		require.True(t, row.Range{Start: formatKey(4000), End: formatKey(4400)}.Contains(middleKey), "key=%s", middleKey)
	}
}
