package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// refusingNetwork refuses new connections while isRefusing is set, as a firewall's REJECT rule does.
type refusingNetwork struct {
	transport.Network
	isRefusing *atomic.Bool
}

type refusingListener struct {
	net.Listener
	isRefusing *atomic.Bool
}

func (n refusingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return refusingListener{listener, n.isRefusing}, err
}

func (l refusingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !l.isRefusing.Load() {
			return conn, err
		}
		conn.Close()
	}
}

// findServerRecord returns the stored record of the server with name.
func (f *fixture) findServerRecord(name string) *pb.Server {
	servers, err := metastore.NewStore(f.Metastore).ListServers(f.t.Context())
	require.NoError(f.t, err)
	return servers[slices.IndexFunc(servers, func(record *pb.Server) bool { return record.Name == name })]
}

func TestSuspicionWithoutAFenceSealsNothing(t *testing.T) {
	var dropsFences, hasDroppedFence atomic.Bool
	refusals := map[string]*atomic.Bool{}
	runCluster(t, memcluster.Options{
		HasSupervisors: true,
		ConfigureServer: func(config *server.Config) {
			refusals[config.Record.Name] = new(atomic.Bool)
			config.PeerNetwork = refusingNetwork{config.PeerNetwork, refusals[config.Record.Name]}
		},
		Interceptor: func(_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
			if dropsFences.Load() && slices.ContainsFunc(txn.Deletes, func(key string) bool { return strings.HasPrefix(key, "live/") }) {
				time.Sleep(20 * time.Millisecond) // A concurrent seal would complete meanwhile.
				hasDroppedFence.Store(true)
				return nil, errors.New("the proposal was lost in an election")
			}
			return commit()
		},
	}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		time.Sleep(5 * time.Second)
		owner := f.findOwner("r")
		incarnation := f.findServerRecord(owner).Incarnation

		dropsFences.Store(true)
		refusals[owner].Store(true)
		for _, name := range coordinatorNames {
			f.Fabric.ResetConnections(owner, name)
		}
		f.waitUntil("the leader tries to fence", hasDroppedFence.Load)
		time.Sleep(20 * time.Millisecond)
		f.SetLeader() // An election of 400 ms.
		refusals[owner].Store(false)
		time.Sleep(400 * time.Millisecond)
		dropsFences.Store(false)
		f.SetLeader("coordinator-2")

		ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
		defer cancel()
		_, err := f.table.Mutate(ctx, newPut("r", "new"))
		require.NoError(t, err)
		require.Equal(t, pb.Incarnation_STATE_LIVE, f.getIncarnation(incarnation).GetState())
	})
}

func TestOwnerOfASealedLogTakesANewIncarnation(t *testing.T) {
	for _, sealsOwnReplica := range []bool{false, true} {
		t.Run(fmt.Sprintf("sealsOwnReplica=%t", sealsOwnReplica), func(t *testing.T) { checkOwnerOfSealedLog(t, sealsOwnReplica) })
	}
}

// A seal also ends the lease, but a failed commit of the log's state does not.
func TestOwnerOfAFailedLogTakesANewIncarnationDespiteItsLease(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner := f.findServerRecord(f.findOwner("r"))
		f.Servers[owner.Name].AbortLog()
		time.Sleep(500 * time.Millisecond)
		require.Greater(t, f.findServerRecord(owner.Name).Incarnation, owner.Incarnation)
		require.Equal(t, "old", f.getValue("r"))
	})
}

func checkOwnerOfSealedLog(t *testing.T, sealsOwnReplica bool) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "old"))
		owner := f.findServerRecord(f.findOwner("r"))
		pool := rpc.NewPool(f.Fabric.GetHost(coordinatorNames[0]))
		defer pool.Close()
		for name := range f.Servers {
			if name == owner.Name && !sealsOwnReplica {
				continue // The seal of its own replica ends its lease directly.
			}
			replica := f.findServerRecord(name)
			_, err := logstore.InspectLog(t.Context(), pool.GetClient(replica.PeerAddress),
				&pb.InspectLogRequest{ServerId: replica.Id, Incarnation: owner.Incarnation, Seal: true})
			require.NoError(t, err)
		}

		ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
		defer cancel()
		_, err := f.table.Mutate(ctx, newPut("r", "new"))
		require.NoError(t, err)
		require.Equal(t, "new", f.getValue("r"))
		require.Greater(t, f.findServerRecord(owner.Name).Incarnation, owner.Incarnation)
	})
}
