package server_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// misdirectedNetwork dials some addresses elsewhere, as after their reuse or with a stale DNS record.
type misdirectedNetwork struct {
	transport.Network
	// destinations maps an address to a destination.
	destinations *sync.Map
}

type destination struct {
	network transport.Network
	address string
}

func (n misdirectedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if value, found := n.destinations.Load(address); found {
		return value.(destination).network.Dial(ctx, value.(destination).address)
	}
	return n.Network.Dial(ctx, address)
}

func (f *fixture) openMisdirectedClient(destinations *sync.Map) *client.Client {
	config := f.GetClientConfig()
	config.Network = misdirectedNetwork{config.Network, destinations}
	opened, err := client.Open(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, opened.Close()) })
	return opened
}

func startOtherCluster(t *testing.T) *fixture {
	other := &fixture{Cluster: memcluster.Start(t, memcluster.Options{ServerCount: serverCount}), t: t}
	other.createTable(other.OpenClient())
	return other
}

func TestClientIgnoresServersOfAnotherCluster(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		other, destinations := startOtherCluster(t), new(sync.Map)
		other.mutateRow(newPut("key", "other"))
		f.mutateRow(newPut("key", "own"))
		writer, administrator := f.openMisdirectedClient(destinations).Table(tableName), f.openMisdirectedClient(destinations).Table(tableName)
		_, err := writer.Get(t.Context(), []byte("key"), nil)
		require.NoError(t, err)
		_, err = administrator.Describe(t.Context())
		require.NoError(t, err)

		misdirectServer := func(name string) {
			destinations.Store(name+memcluster.ClientPort, destination{other.Fabric.GetHost(memcluster.ClientHost), name + memcluster.ClientPort})
			f.Fabric.ResetConnections(memcluster.ClientHost, name)
		}
		require.NoError(t, f.table.MoveRegion(t.Context(), []byte("key"), ""))
		owner := f.findOwner("key")
		for name := range f.Servers {
			if name != owner {
				misdirectServer(name)
			}
		}
		time.Sleep(time.Second)
		_, err = writer.Mutate(t.Context(), newPut("key", "written"))
		require.NoError(t, err)
		require.Equal(t, "written", f.getValue("key"))

		misdirectServer(owner)
		time.Sleep(time.Second)
		err = administrator.Purge(t.Context())
		require.ErrorContains(t, err, "expected cluster")
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		// These deadlines fall into each step of an attempt.
		for timeout := 100 * time.Microsecond; timeout < 5*time.Millisecond; timeout += 100 * time.Microsecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			err = administrator.Purge(ctx)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.NotErrorIs(t, err, client.ErrOutcomeUnknown, "timeout %v", timeout)
		}
		require.Equal(t, []string{"key=other"}, other.scanTable())
	})
}

func TestSiblingClientIgnoresASeedOfAnotherCluster(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		other, first := startOtherCluster(t), f.OpenClient()
		sibling, err := extension.OpenSibling(first, other.GetClientConfig())
		require.NoError(t, err)
		defer sibling.Close()
		_, err = first.Table(tableName).Get(t.Context(), []byte("key"), nil)
		require.NoError(t, err)
		_, err = sibling.Table(tableName).Mutate(t.Context(), newPut("key", "written"))
		require.ErrorContains(t, err, "expected cluster")
		require.Empty(t, other.scanTable())
	})
}

func TestClientRecoversFromAStaleServerAddress(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		destinations, owner := new(sync.Map), f.findOwner("key")
		for name := range f.Servers {
			if name != owner {
				destinations.Store(owner+memcluster.ClientPort, destination{f.Fabric.GetHost(memcluster.ClientHost), name + memcluster.ClientPort})
			}
		}
		time.AfterFunc(5*time.Second, destinations.Clear)
		_, err := f.openMisdirectedClient(destinations).Table(tableName).Mutate(t.Context(), newPut("key", "v"))
		require.NoError(t, err)
	})
}

func TestServersRecoverFromStalePeerAddresses(t *testing.T) {
	for _, isOtherCluster := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			destinations := new(sync.Map)
			f := &fixture{t: t, Cluster: memcluster.Start(t, memcluster.Options{ServerCount: 3, ConfigureServer: func(config *server.Config) {
				config.PeerNetwork = misdirectedNetwork{config.PeerNetwork, destinations}
			}})}
			f.createTable(f.OpenClient())
			f.mutateRow(newPut("key", "old"))
			owner, reached := f.findOwner("key"), f
			if isOtherCluster {
				reached = startOtherCluster(t)
			}
			for name, address := range map[string]string{"server-1": "server-2:1", "server-2": "server-3:1", "server-3": "server-1:1"} {
				if isOtherCluster {
					address = name + ":1"
				}
				destinations.Store(name+":1", destination{reached.Fabric.GetHost("stranger"), address})
				f.Fabric.ResetConnections(owner, name)
			}
			time.AfterFunc(5*time.Second, destinations.Clear)
			f.mutateRow(newPut("key", "new"))
			require.NoError(t, f.table.Flush(t.Context()))
			time.Sleep(10 * time.Second)
			if isOtherCluster {
				require.Zero(t, reached.CountFileCopies())
			}
			f.waitUntil("the file has three copies", func() bool { return f.CountFileCopies() == 3 })
		})
	}
}

func TestSlowClientClockDoesNotFailTheFirstRetry(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Minute)
		f.mutateRow(newPut("other", "v"))
		time.Sleep(2 * time.Minute)
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			f.GetClock(memcluster.ClientHost).SetOffset(offset)
			table, owner := f.OpenClient().Table(tableName), f.findOwner("key")
			_, err := table.Get(t.Context(), []byte("key"), nil)
			require.NoError(t, err)
			f.Fabric.Block(memcluster.ClientHost, owner)
			time.AfterFunc(100*time.Millisecond, func() {
				f.Fabric.ResetConnections(memcluster.ClientHost, owner)
				f.Fabric.Unblock(memcluster.ClientHost, owner)
			})
			_, err = table.Mutate(t.Context(), newPut("key", "v"))
			require.NoError(t, err)
		}
	})
}

func TestMissingTableDoesNotBlockOtherTablesWithoutCoordinators(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("key", "v"))
		time.Sleep(5 * time.Second)
		for _, name := range coordinatorNames {
			f.KillCoordinator(name)
		}
		reader := f.OpenClient()
		reader.Table("missing").StartGet(t.Context(), []byte("key"), nil, func(client.Row, error) {})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := reader.Table(tableName).Get(ctx, []byte("key"), nil)
		require.NoError(t, err)
	})
}
