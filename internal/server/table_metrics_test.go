package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestTableCounterSurvivesMove(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		owner := f.findOwner("a")
		gatherWriteCounts := func() map[string]float64 {
			families, err := f.Servers[owner].GetMetrics().Gather()
			require.NoError(t, err)
			counts := map[string]float64{}
			for _, family := range families {
				if family.GetName() == "regiondb_table_writes_total" {
					for _, metric := range family.Metric {
						counts[metric.Label[0].GetValue()] = metric.Counter.GetValue()
					}
				}
			}
			return counts
		}
		for index := range 3 {
			f.mutateRow(newPut("a", "1"))
			require.EqualValues(t, index+1, gatherWriteCounts()[tableName])
		}
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("a"), ""))
		require.NotEqual(t, owner, f.findOwner("a"))
		require.EqualValues(t, 3, gatherWriteCounts()[tableName])
	})
}
