package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestRestoreKeepsTheErasureDeadline(t *testing.T) {
	runWithTable(t, func(f fixture) {
		deadline := 90 * 24 * time.Hour
		require.NoError(f, f.table.Alter(f.Context(), client.TableChange{ErasureDeadline: &deadline}))
		f.createBackup()
		require.Equal(f, f.scanRows(sourceName), f.restoreRows("copy", RestoreOptions{}))
		info, err := f.client.Table("copy").Describe(f.Context())
		require.NoError(f, err)
		require.Equal(f, deadline, info.ErasureDeadline)
	})
}
