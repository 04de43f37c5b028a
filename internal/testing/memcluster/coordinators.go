package memcluster

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/coordinator"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// SetLeader makes exactly the named coordinators believe that they lead.
func (c *Cluster) SetLeader(names ...string) { c.leaderNames.Store(&names) }

// ListLeaders returns the coordinators that believe that they lead.
func (c *Cluster) ListLeaders() []string { return *c.leaderNames.Load() }

// StartCoordinator starts a coordinator that is not running.
func (c *Cluster) StartCoordinator(name string) {
	host, logger := c.Fabric.GetHost(name), c.options.Logger.With("node", name)
	listener, err := host.Listen(name + peerPort)
	require.NoError(c.t, err)
	c.peerServers[name] = rpc.NewServer(logger)
	var store coordinator.Metastore = member{c, name}
	if c.options.GetCommitLatency != nil {
		store = transferringMember{member{c, name}}
	}
	c.Coordinators[name], err = coordinator.Start(context.Background(), coordinator.Config{
		Name: name, MachineID: name, Rack: c.GetRack(name), Coordinators: c.slots, Metastore: store, PeerServer: c.peerServers[name],
		Network: host, Clock: c.GetClock(name), Logger: logger, SplitBytes: c.options.SplitBytes,
	})
	require.NoError(c.t, err)
	c.Coordinators[name].ServePeers(listener)
}

// KillCoordinator ends a coordinator. It does not choose another leader.
func (c *Cluster) KillCoordinator(name string) {
	c.Fabric.CrashHost(name)
	c.peerServers[name].Close()
	c.Coordinators[name].Close()
	delete(c.Coordinators, name)
}

// member is one coordinator's access to the shared metastore.
type member struct {
	cluster *Cluster
	name    string
}

func (m member) IsLeader() bool { return slices.Contains(*m.cluster.leaderNames.Load(), m.name) }

func (m member) WatchElection() <-chan struct{} { return nil }

func (m member) awaitMetastore(ctx context.Context) error {
	if await := m.cluster.options.AwaitMetastore; await != nil {
		return await(ctx, m.name)
	}
	return nil
}

func (m member) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	if err := m.awaitMetastore(ctx); err != nil {
		return nil, err
	}
	kv := ownershipChecker{m.cluster.Metastore, m.cluster}
	if interceptor := m.cluster.options.Interceptor; interceptor != nil {
		return memkv.InterceptTxns(kv, interceptor).Txn(ctx, txn)
	}
	return kv.Txn(ctx, txn)
}

func (m member) ListPage(ctx context.Context, request *metastore.PageRequest) (*metastore.Page, error) {
	if err := m.awaitMetastore(ctx); err != nil {
		return nil, err
	}
	if fail := m.cluster.options.FailListPage; fail != nil {
		if err := fail(request); err != nil {
			return nil, err
		}
	}
	return m.cluster.Metastore.ListPage(ctx, request)
}

func (m member) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	return m.cluster.Metastore.Watch(ctx, afterRevision, func(events []metastore.Event) error {
		if err := m.awaitMetastore(ctx); err != nil {
			return err
		}
		return apply(events)
	})
}

func (m member) IsVoter(name string) bool {
	return m.cluster.options.IsExcluded == nil || !m.cluster.options.IsExcluded(name)
}

// transferringMember is a member that can hand over its leadership.
type transferringMember struct{ member }

func (m transferringMember) EstimateCommitLatency() time.Duration {
	return m.cluster.options.GetCommitLatency(m.name)
}

func (m transferringMember) TransferLeadership(_ context.Context, name string) bool {
	m.cluster.SetLeader(name)
	return true
}
