package coordinator_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestDrainOfTheLastWritableActiveServerIsRefused(t *testing.T) {
	for name, injectFault := range map[string]func(*memfs.FS){"full": fillDiskToItsReserve, "read-only": makeDiskReadOnly} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
				f.writeFilesAndLog()
				injectFault(f.Disks["server-1"])
				time.Sleep(20 * time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, f.client.DrainServer(ctx, "server-2"))
				require.NoError(t, f.client.DrainServer(ctx, "server-3"))
				err := f.client.DrainServer(ctx, "server-4")
				require.ErrorIs(t, err, client.ErrInvalid)
				require.ErrorContains(t, err, "full or failed disk")
				require.NoError(t, f.client.DrainServer(ctx, "server-1"))
				f.requireRows()
			})
		})
	}
}

func TestDrainedServersReplaceTheLastActiveServerWhileItsDiskFails(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 4}, 4, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for _, name := range []string{"server-2", "server-3", "server-4"} {
			require.NoError(t, f.client.DrainServer(ctx, name))
		}
		makeDiskReadOnly(f.Disks["server-1"])
		time.Sleep(30 * time.Second)
		require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: "added", Families: []client.Family{{Name: "m"}}}))
		_, err := f.client.Table("added").Mutate(ctx, client.NewMutation([]byte("key")).Set("m", "q", nil))
		require.NoError(t, err)
		require.NotEqual(t, "server-1", f.FindOwner("added", nil))
		f.requireRows()

		require.NoError(t, f.client.UndrainServer(ctx, "server-4"))
		time.Sleep(30 * time.Second)
		require.Equal(t, "server-4", f.FindOwner("added", nil))
	})
}

func TestImpairedServersPassNoRegionsToEachOther(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, f *fixture) {
		for _, name := range []string{"server-3", "server-4", "server-5"} {
			require.NoError(t, f.client.DrainServer(t.Context(), name))
		}
		for _, name := range []string{"server-1", "server-2"} {
			// The disk probe still succeeds, so the server's record shows no failed disk.
			f.Disks[name].SetFault(func(operation memfs.Operation, path string) error {
				if operation != memfs.OperationRead && strings.Contains(path, "/files/") {
					return syscall.EPERM
				}
				return nil
			})
			f.writeFilesAndLog()
			time.Sleep(15 * time.Second)
		}
		for range 10 {
			f.writeFilesAndLog()
			time.Sleep(3 * time.Second)
			regionCounts := f.countRegionsByServer()
			require.Zero(t, regionCounts["server-1"]+regionCounts["server-2"], "regionCounts=%v", regionCounts)
		}
		f.requireRows()
	})
}
