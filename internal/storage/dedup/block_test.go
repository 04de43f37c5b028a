package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func FuzzRequestBlock(f *testing.F) {
	var seed Block
	seed.AddEntry(NewEntry(row.RequestID{7: 1, 15: 1}, nil))
	seed.AddEntry(NewEntry(row.RequestID{7: 1, 15: 2}, []byte("result")))
	f.Add(seed.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var copied, again Block
		if DecodeBlock(data, 0, copied.AddEntry) == nil {
			require.NoError(t, DecodeBlock(copied.Data, 0, again.AddEntry))
			require.Equal(t, copied, again)
		}
	})
}

func TestConsecutiveRequestIDsShareOneEntry(t *testing.T) {
	var block Block
	for member := range byte(63) {
		block.AddEntry(NewEntry(row.RequestID{7: 1, 15: member}, nil))
	}
	require.Len(t, block.Data, 26)
	var table Table
	require.NoError(t, DecodeBlock(block.Data, 0, table.AddEntry))
	for member := range byte(128) {
		_, isApplied, err := table.FindResult(row.RequestID{7: 1, 15: member}, 1)
		require.NoError(t, err)
		require.Equal(t, member < 63, isApplied)
	}
	require.ErrorIs(t, DecodeBlock(block.Data[:20], 0, table.AddEntry), row.ErrMalformed)
}
