package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func FuzzRecord(f *testing.F) {
	f.Add((&record{timestamp: 1, result: []byte{1, 0}}).appendEncoding(nil))
	f.Add((&record{kind: recordDelta, delta: row.Delta{Row: row.Row{Key: []byte("key")}, Flags: row.Complete}}).appendEncoding(nil))
	f.Add((&record{kind: recordDeleteRange, id: row.RequestID{1}, keys: row.Range{End: []byte("end")}}).appendEncoding(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoded, again record
		if decoded.decodePayload(payload) == nil {
			require.NoError(t, again.decodePayload(decoded.appendEncoding(nil)))
			require.Equal(t, decoded, again)
		}
	})
}

func FuzzRequestBlock(f *testing.F) {
	var seed requestBlock
	seed.addEntry(newRequestEntry(row.RequestID{7: 1, 15: 1}, nil))
	seed.addEntry(newRequestEntry(row.RequestID{7: 1, 15: 2}, []byte("result")))
	f.Add(seed.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var copied, again requestBlock
		if decodeRequestBlock(data, 0, copied.addEntry) == nil {
			require.NoError(t, decodeRequestBlock(copied.data, 0, again.addEntry))
			require.Equal(t, copied, again)
		}
	})
}

func TestConsecutiveRequestIDsShareOneEntry(t *testing.T) {
	var block requestBlock
	for member := range byte(63) {
		block.addEntry(newRequestEntry(row.RequestID{7: 1, 15: member}, nil))
	}
	require.Len(t, block.data, 26)
	var table requestTable
	require.NoError(t, decodeRequestBlock(block.data, 0, table.addEntry))
	for member := range byte(128) {
		_, isApplied, err := table.findResult(row.RequestID{7: 1, 15: member}, 1)
		require.NoError(t, err)
		require.Equal(t, member < 63, isApplied)
	}
	require.ErrorIs(t, decodeRequestBlock(block.data[:20], 0, table.addEntry), row.ErrMalformed)
}
