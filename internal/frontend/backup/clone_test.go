package backup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// From its new epoch on, the fixture's cluster is the clone. The original makes no call meanwhile.
func TestCloneThatBacksUpFirstPrunesNoBackupOfTheOriginal(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithTable(t, func(f fixture) {
		original := f.createBackup()
		f.startEpoch()
		require.NoError(t, f.table.DeleteRange(f.Context(), client.Range{}))
		f.createBackup()
		pruned, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(t, err)
		openbug.RequireCorrect(f, !slices.Contains(pruned.BackupIDs, original.ID), "the prune has deleted the only backup of the original")
	})
}
