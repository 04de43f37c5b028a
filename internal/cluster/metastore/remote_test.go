package metastore_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

// serveKV serves kv on port 1 of host; a nil kv registers no methods.
func serveKV(t *testing.T, fabric *memnet.Fabric, host string, kv metastore.KV) {
	listener, err := fabric.GetHost(host).Listen(host + ":1")
	require.NoError(t, err)
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	if kv != nil {
		metastore.RegisterHandlers(server, kv)
	}
	server.Serve(listener)
	t.Cleanup(server.Close)
}

func TestRemoteFailsOverAndFollowsReplacements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fabric, kv := t.Context(), memnet.New(1), memkv.New()
		serveKV(t, fabric, "silent", kv)
		serveKV(t, fabric, "starting", nil)
		serveKV(t, fabric, "healthy", kv)
		serveKV(t, fabric, "replacement", kv)
		fabric.Isolate("silent")
		coordinatorDirectory := metastore.NewCoordinatorDirectory([]string{"silent:1", "dead:1", "starting:1", "healthy:1"})
		var remote *metastore.Remote
		for range 40 { // Each starts with a random coordinator.
			remote = metastore.NewRemote(fabric.GetHost("server"), coordinatorDirectory)
			t.Cleanup(remote.Close)
			start := time.Now()
			registerServer(t, metastore.NewStore(remote), "a")
			require.Less(t, time.Since(start), time.Second)
		}

		kv.CompactHistory()
		_, err := remote.ListPage(ctx, &metastore.PageRequest{Revision: 1})
		require.ErrorIs(t, err, metastore.ErrCompacted)

		go coordinatorDirectory.FollowStore(ctx, remote, membership.NewDirectory())
		require.NoError(t, metastore.NewStore(kv).SetCoordinator(ctx, []*pb.Coordinator{{Name: "c", PeerAddress: "replacement:1"}}, 0))
		time.Sleep(2 * metastore.DirectoryRefreshInterval)
		fabric.CrashHost("healthy")
		registerServer(t, metastore.NewStore(remote), "b")
	})
}

func TestDirectoryAdoptsASuggestionOnlyIfNoKnownCoordinatorAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, fabric, kv := t.Context(), memnet.New(1), memkv.New()
		serveKV(t, fabric, "original", kv)
		serveKV(t, fabric, "replacement", kv)
		setAddress := func(address string) {
			require.NoError(t, metastore.NewStore(kv).SetCoordinator(ctx, []*pb.Coordinator{{Name: "c", PeerAddress: address}}, 0))
		}
		setAddress("original:1")
		directory := metastore.NewCoordinatorDirectory([]string{"original:1"})
		remote := metastore.NewRemote(fabric.GetHost("server"), directory)
		t.Cleanup(remote.Close)
		go directory.FollowStore(ctx, remote, membership.NewDirectory())

		directory.SuggestAddresses([]string{"stale:1"})
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"original:1"}, directory.GetAddresses())

		fabric.CrashHost("original")
		setAddress("replacement:1")
		time.Sleep(time.Minute)
		directory.SuggestAddresses([]string{"replacement:1"})
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"replacement:1"}, directory.GetAddresses())
		require.Equal(t, "c", directory.GetCoordinators()[0].Name, "the stored list replaces the suggestion")
	})
}
