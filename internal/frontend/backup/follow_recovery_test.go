package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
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

func TestLatestStateHasNoRightThatWasRevokedDuringABackwardStep(t *testing.T) {
	for _, isFollowing := range []bool{false, true} {
		t.Run(fmt.Sprint("isFollowing=", isFollowing), func(t *testing.T) {
			runWithRetention(t, time.Hour, func(f fixture) {
				require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightWrite))
				stopFollower := f.startFollower(f.store, time.Hour)
				time.Sleep(70 * time.Second) // No backup may be dated before the first one.
				f.stepClusterTime(-time.Minute)
				f.createBackup()
				time.Sleep(coverageDelay)
				if !isFollowing {
					require.ErrorIs(f, stopFollower(), context.Canceled)
				}
				require.NoError(f, f.table.Grant(f.Context(), "billing", client.RightNone))
				if isFollowing {
					time.Sleep(coverageDelay)
					require.ErrorIs(f, stopFollower(), context.Canceled)
				} else {
					f.createBackup()
				}
				restored, err := Restore(f.Context(), f.client, "latest", f.store, RestoreOptions{IsDryRun: true})
				require.NoError(f, err)
				require.Empty(f, restored.Grants)
			})
		})
	}
}

func TestFollowerReplacesAnOlderSegmentThatWasDeleted(t *testing.T) {
	for _, retention := range []time.Duration{time.Hour, time.Minute} {
		t.Run(fmt.Sprint("retention=", retention), func(t *testing.T) {
			runWithRetention(t, retention, func(f fixture) {
				stopFollower := f.startFollower(f.store, time.Hour)
				state := f.changeRows(0)
				time.Sleep(3 * coverageDelay)
				tree, err := listSegments(f.Context(), f.store)
				require.NoError(f, err)
				require.NoError(f, f.store.DeleteObject(f.Context(), tree[1].Name))
				time.Sleep(5*time.Minute + coverageDelay)
				require.ErrorIs(f, stopFollower(), context.Canceled)
				require.Equal(f, state.rows, f.restoreAndPurge(RestoreOptions{}))
				if retention == time.Hour {
					f.requireStates(state)
				}
			})
		})
	}
}

// A symbolic link to another file system replaces a mount, which would need root.
func TestFollowerWritesNothingBelowAMountPoint(t *testing.T) {
	volumePath, err := os.MkdirTemp("/dev/shm", "regiondb-volume-") //nolint:usetesting // It needs another file system.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(volumePath)) })
	if os.Rename(volumePath, filepath.Join(t.TempDir(), "moved")) == nil {
		t.Skip("/dev/shm has the file system of the temporary directory")
	}
	runWithRetention(t, time.Hour, func(f fixture) {
		mountPoint := filepath.Join(f.TempDir(), "mount")
		require.NoError(f, os.Symlink(volumePath, mountPoint))
		f.store = objectstore.Directory(filepath.Join(mountPoint, "location"))
		defer f.startFollower(f.store, time.Hour)() //nolint:errcheck // It is canceled.
		require.NoError(f, errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o700)))
		state := f.changeRows(0)
		time.Sleep(2 * time.Minute)
		require.NoError(f, os.Remove(mountPoint), "the mount point is empty")
		require.NoError(f, os.Symlink(volumePath, mountPoint))
		time.Sleep(3 * coverageDelay)
		f.requireStates(state)
	})
}

func TestPruneDeletesTheSegmentsOfASourceWithoutABackup(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.coverPastInstants()
		stored := f.listObjects(completeDirectory)[0]
		manifest, err := readManifest(f.Context(), f.store, stored)
		require.NoError(f, err)
		f.restoreRows("other", RestoreOptions{})
		_, err = Create(f.Context(), f.client, "other", f.store, Options{})
		require.NoError(f, err)
		countPrunedSegments := func() int {
			segmentCount := len(f.listObjects(segmentDirectory))
			_, err := Prune(f.Context(), f.store, 1, false)
			require.NoError(f, err)
			return segmentCount - len(f.listObjects(segmentDirectory))
		}
		require.NoError(f, errors.Join(f.store.DeleteObject(f.Context(), stored.Name), writeManifest(f.Context(), f.store, runningDirectory, manifest)))
		require.Zero(f, countPrunedSegments(), "a backup is running")
		require.NoError(f, f.store.DeleteObject(f.Context(), runningDirectory+formatID(manifest)))
		require.Positive(f, countPrunedSegments())
		require.Empty(f, f.listObjects(segmentDirectory))
	})
}

func TestPruneDeletesTheSegmentsOfATableBesideTheBackupOfAnEarlierOne(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.createBackup()
		require.NoError(f, f.table.Drop(f.Context()))
		require.NoError(f, f.table.Undrop(f.Context()))
		removed := f.createBackup()
		f.coverPastInstants()
		require.NotEmpty(f, f.listObjects(segmentDirectory))
		require.NoError(f, f.store.DeleteObject(f.Context(), completeDirectory+removed.ID))
		_, err := Prune(f.Context(), f.store, 1, false)
		require.NoError(f, err)
		require.Empty(f, f.listObjects(segmentDirectory))
	})
}
