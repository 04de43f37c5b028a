package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSilentCoordinatorStallsNoReadOfKeyTimes(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("001#1750000000", "1"))
		var otherHosts []string
		for name := range f.Servers {
			otherHosts = append(otherHosts, name)
		}
		for index, silentName := range coordinatorNames {
			f.setSchema(client.TableSchema{Key: "{id:3}#{time:unix}", Columns: typedColumns, SkipsOtherKeys: index%2 == 0})
			f.Fabric.Partition([]string{silentName}, otherHosts)
			for range 50 {
				start := time.Now()
				rowCount, err := f.table.CountKeyTimes(t.Context(), client.Range{}, client.TimeRange{Start: 1})
				require.NoError(t, err)
				require.EqualValues(t, 1, rowCount)
				require.Less(t, time.Since(start), 200*time.Millisecond, "in simulated time")
				time.Sleep(20 * time.Millisecond)
			}
			f.Fabric.Heal()
			time.Sleep(15 * time.Second)
		}
	})
}
