package server_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
)

func TestResultThatRepeatsAColumnIsLimitedByTheBudget(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, budget *admission.Budget) {
		const valueBytes = 100 << 10
		table := f.setSchema(client.TableSchema{Key: "{key}", Columns: "key text, note text"})
		f.mutateRow(client.NewMutation([]byte("a")).Set(family, "note", bytes.Repeat([]byte("x"), valueBytes)))
		for range 2 {
			for _, copyCount := range []int{15, 500} {
				for name, query := range map[string]*aggregate.Select{
					"columns":    {Schema: table, Columns: slices.Repeat([]int{1}, copyCount)},
					"group keys": {Schema: table, GroupKeys: slices.Repeat([]aggregate.Operand{{Column: 1}}, copyCount)},
					"maxima":     {Schema: table, Aggregates: slices.Repeat([]aggregate.Aggregate{{Function: aggregate.FunctionMax, Column: 1}}, copyCount)},
				} {
					results, err := listResults(t.Context(), f.table, query, nil)
					if copyCount*valueBytes > maxSizeBytes {
						require.ErrorIs(t, err, client.ErrInvalid, name)
						require.ErrorContains(t, err, "raise --memory-mib", name)
						continue
					}
					require.NoError(t, err, name)
					require.Len(t, results, 1, name)
					require.Len(t, results[0], copyCount, name)
					require.Len(t, results[0][copyCount-1].GetText(), valueBytes, name)
				}
			}
			require.NoError(t, f.table.Flush(t.Context()))
		}
		require.Zero(t, budget.Work.GetCounters().ReservedBytes)
	})
}
