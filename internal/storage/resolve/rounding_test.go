package resolve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestRoundedSetReadsNoValue(t *testing.T) {
	mutation := &row.Mutation{Operations: []row.Operation{{Kind: row.SetCell, Family: []byte("a"), Timestamp: row.ServerTimestamp, RoundsTimestamp: true}}}
	schema, memory := &pb.Schema{Families: []*pb.Family{{Name: "a"}}}, admission.NewAllowance(1<<10)
	outcome, err := EvaluateMutation(mutation, schema, Times{CellTimestamp: 5_300, Granularity: 1}, &memory, Readers{ReadRow: func(selection *row.Selection) (*row.Row, error) {
		require.True(t, selection.OmitValues)
		return &row.Row{}, nil
	}})
	require.NoError(t, err)
	require.EqualValues(t, 5_000, outcome.Operations[0].Timestamp)
}
