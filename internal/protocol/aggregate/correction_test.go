package aggregate

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// A reducer decodes up to the end of its key range, which is beyond the end of the first run.
func TestReducerSeesACorrectionAfterAnEarlierRun(t *testing.T) {
	buildRow := func(index int, value uint64) (delta row.Delta) {
		var builder row.Builder
		builder.AddCell(&row.Cell{Family: []byte("m"), Timestamp: 1, Value: binary.BigEndian.AppendUint64(nil, value)})
		builder.Build(fmt.Appendf(nil, "m#%06d", index), &delta)
		return delta
	}
	var writer columnar.Writer
	for index := range 300 {
		delta := buildRow(index, uint64(index))
		writer.Add(&delta)
	}
	var block columnar.Block
	var vectors columnar.Vectors
	require.NoError(t, block.Reset(writer.Finish(nil)))
	vectors.Reset(&block, 1)
	reducer := NewReducer(&Plan{Query: &Query{Encoding: EncodingInt64}, Ranges: []row.Range{{End: []byte("m#000200")}}})
	encoded := reducer.ReduceRun(nil, &vectors, 0, 50)
	require.True(t, vectors.CorrectRow(100, new(buildRow(100, 1_000_100).Row), []int{0}))
	encoded, err := reducer.FinishPage(reducer.ReduceRun(encoded, &vectors, 50, 300))
	require.NoError(t, err)
	var group Group
	_, err = group.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, "1019900", fmt.Sprint(group.Sum))
}
