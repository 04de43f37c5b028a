package pointintime_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// A region cannot advance its own TTL clock during a freeze, so the restore must.
func TestRestoreDuringAFreezeReturnsNoCellThatExpiredBeforeIt(t *testing.T) {
	runCluster(t, 24*time.Hour, func(t *testing.T, f *fixture) {
		f.putExpiringRows()
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "before"))
		require.NotEmpty(t, f.scanRows(tableName, client.Range{}))
		time.Sleep(10 * time.Minute)
		f.freezeExpiry(func() {})
		require.NoError(t, f.client.Table("restored").RestoreSnapshot(t.Context(), "before"))
		require.Empty(t, f.scanRows("restored", client.Range{}))
	})
}
