package spool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(AppendRecord(nil, []byte("a"), []client.Cell{{Family: []byte("m"), Timestamp: 5, Value: []byte("1")}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second client.Row
		if _, err := DecodeRecord(input, &first); err == nil {
			_, err = DecodeRecord(AppendRecord(nil, first.Key, first.Cells), &second)
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}
