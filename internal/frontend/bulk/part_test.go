package bulk

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/client"
)

func TestVersion1BackupIsReadable(t *testing.T) {
	const directory = "testdata/backup-version-1"
	manifest, err := VerifyBackup(t.Context(), directory, &Progress{})
	require.NoError(t, err)
	var lines []byte
	require.NoError(t, visitPart(directory, manifest.Manifest, 0, &Progress{}, func(next client.Row) (err error) {
		lines, err = AppendJSONRow(lines, next.Key, next.Cells)
		return err
	}))
	require.Equal(t, `{"key":"YQ==","cells":[{"family":"m","qualifier":"eA==","timestamp":5,"value":"MQ=="}]}`+"\n", string(lines))
}

func TestPartRangesCoverKeySpace(t *testing.T) {
	for _, splitCount := range []int{0, 1, maxPartCount - 1, maxPartCount, 8000} {
		var splitKeys [][]byte
		for index := range splitCount {
			splitKeys = append(splitKeys, fmt.Appendf(nil, "%05d", index))
		}
		ranges := listPartRanges(splitKeys)
		require.LessOrEqual(t, len(ranges), maxPartCount)
		for index, keys := range ranges {
			require.False(t, keys.IsEmpty())
			require.Equal(t, keys.End, ranges[(index+1)%len(ranges)].Start)
		}
		require.Empty(t, ranges[0].Start)
	}
}

func TestMidpointDividesRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x80, 0xff}), 0, 3)
		bounds := client.Range{Start: generator.Draw(t, "start"), End: generator.Draw(t, "end")}
		if bounds.EndsAfter(append(bytes.Clone(bounds.Start), 0)) {
			middle := computeMidpoint(bounds)
			require.True(t, bounds.Contains(middle) && !bytes.Equal(middle, bounds.Start), "middle=%x", middle)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendRecord(nil, []byte("a"), []client.Cell{{Family: []byte("m"), Timestamp: 5, Value: []byte("1")}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second client.Row
		if _, err := decodeRecord(input, &first); err == nil {
			_, err = decodeRecord(appendRecord(nil, first.Key, first.Cells), &second)
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}
