package bulk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestRestoreCountsExpiredCellsAndCanKeepThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, client: memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()}
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: "source", Families: []client.Family{{Name: "m", TTL: time.Hour}}}))
		source := f.client.Table("source")
		f.setCell(source, "new", "m", "q", time.Now().UnixMicro(), "1")
		f.setCell(source, "old", "m", "q", time.Now().Add(10*time.Second-time.Hour).UnixMicro(), "1")
		directory := f.createBackup(source)
		time.Sleep(20 * time.Second)

		for name, expectedRowCount := range map[string]int{"with-ttl": 1, "without-ttl": 2} {
			backup, err := Restore(t.Context(), f.client, name, directory, RestoreOptions{ShouldRemoveTTL: name == "without-ttl"})
			require.NoError(t, err)
			require.Equal(t, []int64{2, 1}, []int64{backup.CellCount, backup.ExpiredCellCount})
			require.Len(t, f.listRows(f.client.Table(name), nil), expectedRowCount)
		}
	})
}
