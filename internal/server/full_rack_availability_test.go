package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestFullRackRefusesWritesUntilItHasSpace(t *testing.T) {
	runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
		f.fillDisk("server-4")
		for range 2 {
			time.Sleep(30 * time.Second)
			_, err := f.table.Mutate(t.Context(), newPut("refused", "value"))
			require.ErrorIs(t, err, client.ErrNoSpace)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		}
		require.NoError(t, f.Disks["server-4"].RemoveFile("/filler"))
		time.Sleep(5 * time.Second)
		f.mutateRow(newPut("accepted", "value"))
		count, err := f.table.Count(t.Context(), client.Range{})
		require.NoError(t, err)
		require.EqualValues(t, 1, count, "a refused write has applied")
	})
}
