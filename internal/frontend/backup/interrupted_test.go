package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
)

func TestPruneCountsTheFilesThatItSparesForAnInterruptedBackup(t *testing.T) {
	runWithTable(t, func(f fixture) {
		f.createBackup()
		f.changeRows(0)
		interrupted, err := Create(f.Context(), f.client, sourceName, faultyStore{f.store, func(operation, name string) error {
			if operation == "put" && strings.HasPrefix(name, completeDirectory) {
				return errors.New("injected")
			}
			return nil
		}}, Options{})
		require.ErrorContains(f, err, "injected")
		require.Positive(f, interrupted.CopiedFileCount)
		pruned, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Equal(f, Pruned{SparedFileCount: interrupted.CopiedFileCount, SparedBytes: interrupted.CopiedBytes}, pruned)
	})
}

func TestSupersededInterruptedBackupIsPrunedOrListedAsAHolder(t *testing.T) {
	// A killed command writes no stop marker.
	for isKilled, expectedCount := range map[bool]int{false: 0, true: 1} {
		runWithTable(t, func(f fixture) {
			_, err := Create(f.Context(), f.client, sourceName, faultyStore{f.store, func(operation, name string) error {
				if operation == "put" && (strings.HasPrefix(name, backupfile.Directory) || isKilled && strings.HasPrefix(name, stopMarkerPrefix)) {
					return errors.New("injected")
				}
				return nil
			}}, Options{})
			require.ErrorContains(f, err, "injected")
			f.changeRows(0)
			f.createBackup()
			_, err = Prune(f.Context(), f.store, 1, false)
			require.NoError(f, err)
			require.Len(f, f.listObjects(runningDirectory), expectedCount)
			holders, err := ListHolders(f.Context(), f.store)
			require.NoError(f, err)
			require.Len(f, holders, 1+expectedCount)
		})
	}
}
