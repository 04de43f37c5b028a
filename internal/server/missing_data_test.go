package server_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestLossOfAllCopiesCanBeAcceptedOnLiveServers(t *testing.T) {
	for name, isFlushed := range map[string]bool{"log": false, "file": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				expectedRows, names := f.putRows(3, "kept"), slices.Sorted(maps.Keys(f.Servers))
				require.NoError(t, f.table.Flush(t.Context()))
				oldDisks := map[string]*memfs.FS{}
				for _, name := range names {
					oldDisks[name] = f.Disks[name].Clone()
				}
				f.putRows(5, "lost")
				if isFlushed {
					require.NoError(t, f.table.Flush(t.Context()))
				}
				// The owner stops last and cleanly, so its log is final and no other server replays it.
				owner := f.findOwner("row000")
				peers := slices.DeleteFunc(names, func(name string) bool { return name == owner })
				for _, name := range append(peers, owner) {
					require.NoError(t, f.StopServer(name))
				}
				maps.Copy(f.Disks, oldDisks)

				f.StartServer(owner)
				require.ErrorContains(t, f.client.AcceptDataLoss(t.Context(), owner), "may be on another server")
				for _, name := range peers {
					f.StartServer(name)
				}
				ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
				defer cancel()
				_, err := f.table.Get(ctx, []byte("row000"), nil)
				require.Error(t, err)

				require.NoError(t, f.client.AcceptDataLoss(t.Context(), owner))
				require.Equal(t, expectedRows, f.scanTable())
				require.Equal(t, f.putRows(5, "new"), f.scanTable())
			})
		})
	}
}
