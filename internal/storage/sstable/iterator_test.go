package sstable_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

func TestScanBlocksThatAreNotAdmittedStayValidUntilClose(t *testing.T) {
	const rowCount = 50_000
	// A cache without capacity is always full.
	file, blocks := writeFile(t, rowCount, 0, nil), blockcache.New(0)
	for _, reverse := range []bool{false, true} {
		request := &merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessScan, Reverse: reverse}
		iterator := file.Open(row.Range{}, blocks).NewIterator(request)
		var keys [][]byte
		delta, err := iterator.Seek(nil)
		for ; delta != nil; delta, err = iterator.Next() {
			keys = append(keys, delta.Key)
		}
		require.NoError(t, err)
		require.Len(t, keys, rowCount)
		if reverse {
			slices.Reverse(keys)
		}
		for index, key := range keys {
			require.Equal(t, formatKey(2*index), key)
		}
		iterator.Close()
	}
	require.Zero(t, blocks.GetCounters().EvictedBytes)
}

func TestPagesThatUseFewRowsOfAFileShareOneRead(t *testing.T) {
	for _, step := range []int{1, -1} {
		file := writeFile(t, 5000, 0, nil)
		reader := file.Open(row.Range{}, blockcache.New(0))
		request := &merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessScan, Reverse: step < 0}
		readCount := 0
		for page := range 20 {
			iterator := reader.NewIterator(request)
			_, err := iterator.Seek(formatKey(2 * (1000 + 10*page*step)))
			require.NoError(t, err)
			iterator.Close()
			readCount = cmp.Or(readCount, file.ReadCount)
		}
		require.Equal(t, readCount, file.ReadCount)
	}
}

func TestPageOfALargeFileTakesOneReadPerPartition(t *testing.T) {
	file, _ := writeReadings(t, 140_000)
	for _, reverse := range []bool{false, true} {
		source := file.Open(row.Range{}, blockcache.New(8<<20))
		require.NoError(t, source.Warm(t.Context()))
		file.ReadCount = 0
		var page row.PageBuilder
		keys := row.Range{Start: formatReadingKey(3000), End: formatReadingKey(100_000)}
		_, _, err := new(merge.Reader).Scan(newQuery(source), keys, reverse, merge.Limits{}, &page)
		require.NoError(t, err)
		require.Greater(t, page.GetRowCount(), 2000)
		require.LessOrEqual(t, file.ReadCount, 2)
	}
}

func TestCompactionReusesItsInputBuffers(t *testing.T) {
	const rowCount = 5000
	request := &merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessBulk}
	iterator := writeFile(t, rowCount, 1, nil).Open(row.Range{}, blockcache.New(0)).NewIterator(request)
	defer iterator.Close()
	var keys [][]byte
	addresses := map[*byte]bool{}
	delta, err := iterator.Seek(nil)
	for ; delta != nil; delta, err = iterator.Next() {
		keys, addresses[&delta.Key[0]] = append(keys, delta.Key), true
		oldestIndex := max(len(keys)-1-merge.BulkMoveCount, 0)
		require.Equal(t, formatKey(2*oldestIndex), keys[oldestIndex])
	}
	require.NoError(t, err)
	require.Len(t, keys, rowCount)
	require.Less(t, len(addresses), 50)
}
