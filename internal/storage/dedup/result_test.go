package dedup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The lengths are those of the nonce, wait, nonce and wait, resend and claim marks of release 0.5.0.
func TestResultWithAMarkOfAnEarlierReleaseAnswersADuplicate(t *testing.T) {
	id := row.RequestID{7: 1, 15: 1}
	for _, markLength := range []int{6, 8, 14, 16, 56} {
		var block Block
		var table Table
		block.AddEntry(NewEntry(bindToRow(id, []byte("key")), append(Result{resultValue, 1, 0}, bytes.Repeat([]byte{0xff}, markLength)...)))
		require.False(t, block.HasResultData())
		require.NoError(t, DecodeBlock(block.Data, 0, table.AddEntry))
		found, err := table.FindRequest(Request{ID: id, Key: []byte("key")}, 1, Window, &ResultStore{})
		require.NoError(t, err)
		require.True(t, found.IsApplied)
		result, err := found.Result.Decode()
		require.NoError(t, err)
		require.Equal(t, row.Result{Matched: true}, result)
	}
}
