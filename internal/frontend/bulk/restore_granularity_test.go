package bulk_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// Release 0.2.0 stored microsecond server timestamps in millisecond tables.
func TestRestoreKeepsMicrosecondCellsOfAMillisecondTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()
		require.NoError(t, cluster.CreateTable(ctx, client.TableSpec{Name: "source", Families: []client.Family{{Name: "f"}}}))
		source, restored := cluster.Table("source"), cluster.Table("restored")
		put := client.NewMutation([]byte("r")).SetAt("f", "q", 1234, []byte("v"))
		_, err := source.Mutate(ctx, put)
		require.NoError(t, err)
		require.NoError(t, source.Alter(ctx, client.TableChange{SetAttributes: map[string][]byte{row.MillisecondsAttribute: []byte("true")}}))

		directory := filepath.Join(t.TempDir(), "backup")
		_, err = bulk.Backup(ctx, source, directory, &bulk.Progress{})
		require.NoError(t, err)
		_, err = bulk.Restore(ctx, cluster, "restored", directory, bulk.RestoreOptions{})
		require.NoError(t, err)

		stored, err := restored.Get(ctx, []byte("r"), nil)
		require.NoError(t, err)
		require.EqualValues(t, 1234, stored.Cells[0].Timestamp)
		time.Sleep(time.Second) // Servers learn attributes from the catalog.
		_, err = restored.Mutate(ctx, put)
		require.ErrorContains(t, err, "granularity")
	})
}
