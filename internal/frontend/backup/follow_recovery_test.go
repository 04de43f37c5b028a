package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestLatestStateHasNoRightThatWasRevokedBeforeItsBackup(t *testing.T) {
	for _, scenario := range []string{"backward step", "final segment", "final segment without a coordinator"} {
		t.Run(scenario, func(t *testing.T) {
			runWithRetention(t, time.Hour, func(f fixture) {
				require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightWrite))
				stopFollower := f.startFollower(f.store, time.Hour)
				if scenario == "backward step" {
					f.stepClusterTime(-20 * time.Second)
					time.Sleep(coverageDelay)
					require.ErrorIs(f, stopFollower(), context.Canceled)
					time.Sleep(30 * time.Second)
				}
				require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightNone))
				f.createBackup()
				time.Sleep(1500 * time.Millisecond)
				switch scenario {
				case "final segment":
					require.ErrorIs(f, stopFollower(), context.Canceled)
				case "final segment without a coordinator":
					f.cluster.KillCoordinator("coordinator-1")
					require.ErrorIs(f, stopFollower(), context.Canceled)
					f.cluster.StartCoordinator("coordinator-1")
					time.Sleep(10 * time.Second)
				}
				restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{})
				require.NoError(f, err)
				require.Empty(f, restored.Grants)
			})
		})
	}
}

func TestStaleCatalogRestoresNoRevokedRight(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		const staleServer = "server-1"
		require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightWrite))
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		f.cluster.Fabric.Partition([]string{staleServer}, []string{"coordinator-1"})
		ctx, cancel := context.WithTimeout(f.Context(), 200*time.Millisecond)
		defer cancel()
		for range 16 { // Each call selects a random server, and staleServer cannot forward it.
			go func() { _ = f.table.Grant(ctx, "billing", client.RightNone) }()
		}
		<-ctx.Done()
		f.cluster.KillCoordinator("coordinator-1")
		f.cluster.Fabric.ResetConnections("coordinator-1", staleServer)
		f.cluster.Fabric.Heal()
		isRevoked := false
		for range 30 {
			time.Sleep(segmentInterval)
			restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{IsDryRun: true})
			require.NoError(f, err)
			if isRevoked = isRevoked || len(restored.Grants) == 0; isRevoked {
				require.Empty(f, restored.Grants)
			}
		}
		require.True(f, isRevoked)
	})
}

func TestFollowerCopiesAgainWhatItWroteToAnUnmountedVolume(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		states := []tableState{f.changeRows(0)}
		volumePath := filepath.Join(f.TempDir(), "volume")
		require.NoError(f, os.Rename(f.store.String(), volumePath))
		states = append(states, f.changeRows(1))
		time.Sleep(coverageDelay)
		require.NoError(f, os.RemoveAll(f.store.String()))
		require.NoError(f, os.Rename(volumePath, f.store.String()))
		states = append(states, f.changeRows(2))
		time.Sleep(2 * coverageDelay)
		f.requireStates(states...)
	})
}
