package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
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

func TestInterruptedRestoreLeavesNoTableWithoutItsProtectionAndGrants(t *testing.T) {
	for _, testCase := range []struct{ replaysChanges, shouldRemoveTTL bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runWithRetention(t, time.Hour, func(f fixture) { f.checkInterruptedRestore(testCase.replaysChanges, testCase.shouldRemoveTTL) })
		})
	}
}

func (f fixture) checkInterruptedRestore(replaysChanges, shouldRemoveTTL bool) {
	attributes := map[string][]byte{row.ProtectionAttribute: []byte("true")}
	require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightWrite))
	require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetAttributes: attributes, SetFamilies: []client.Family{{Name: "expiring", TTL: time.Hour}}}))
	f.createBackup()
	if replaysChanges {
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		f.writeRows(0, 1, 10)
		time.Sleep(coverageDelay)
	}
	f.cluster.Fabric.SetDelay(5*time.Millisecond, 5*time.Millisecond)
	ctx, cancel := context.WithCancel(f.Context())
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer cancel()
	pollers.Go(func() { // Overlapping requests find the table before the command gets its reply.
		for clock.Sleep(ctx, 5*time.Millisecond) {
			pollers.Go(func() {
				if _, err := f.client.Table("copy").DescribeLastKnown(ctx); err == nil {
					cancel()
				}
			})
		}
	})
	// With one region, the rewrite without TTLs replaces every row, which a protected table refuses.
	_, err := Restore(ctx, f.client, "copy", f.store, RestoreOptions{Keys: client.Range{End: formatKey(1)}, ShouldGrant: true, ShouldRemoveTTL: shouldRemoveTTL})
	require.ErrorIs(f, err, context.Canceled)
	info, err := f.client.Table("copy").Describe(f.Context())
	require.NoError(f, err)
	require.Equal(f, attributes, info.Attributes)
	require.Equal(f, map[string]client.Right{"billing": client.RightWrite}, info.Grants)
}
