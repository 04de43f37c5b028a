package simulation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
)

const (
	maxMetastoreLatency = 2 * time.Millisecond
	maxCommitDelay      = 3 * time.Second
	quorumPollInterval  = 50 * time.Millisecond
)

var errOutcomeUnknown = errors.New("simulated metastore timeout")

// metastoreModel adds the behavior of a replicated metastore to the in-memory
// one: latency, the need for a quorum, and calls with unknown outcome. It is
// safe for concurrent use.
type metastoreModel struct {
	random *sharedRandom
	tasks  *sync.WaitGroup
	// writes receives before and after the commit of a write.
	writes chan struct{}
	// maxFollowerLag bounds the extra delay of the calls and watches of all but leaderName.
	maxFollowerLag time.Duration
	leaderName     atomic.Value
	// disconnected holds the names of the coordinators without a quorum.
	disconnected            sync.Map
	isFaulty, areWritesLost atomic.Bool
}

func newMetastoreModel(random fault.Random, tasks *sync.WaitGroup) *metastoreModel {
	return &metastoreModel{
		random: &sharedRandom{random: random}, tasks: tasks, writes: make(chan struct{}),
		maxFollowerLag: fault.DrawOne(random, 1, 1, 1, 100*time.Millisecond),
	}
}

func (m *metastoreModel) awaitQuorum(ctx context.Context, coordinatorName string) error {
	delay := m.random.drawDuration(maxMetastoreLatency)
	if m.isFaulty.Load() && m.random.drawChance(8) {
		delay *= 100
	}
	if leaderName := m.leaderName.Load(); leaderName != nil && leaderName != coordinatorName {
		delay += m.random.drawDuration(m.maxFollowerLag)
	}
	for ; clock.Sleep(ctx, delay); delay = quorumPollInterval {
		if _, isDisconnected := m.disconnected.Load(coordinatorName); !isDisconnected {
			return nil
		}
	}
	return ctx.Err()
}

func (m *metastoreModel) interceptTxn(
	_ context.Context, txn *metastore.Txn, commit func() (*metastore.TxnResult, error),
) (*metastore.TxnResult, error) {
	if len(txn.Puts)+len(txn.Deletes) == 0 {
		return commit()
	}
	m.announceWrite()
	if m.areWritesLost.Load() {
		return nil, errOutcomeUnknown
	}
	if m.isFaulty.Load() && m.random.drawChance(4) {
		delay := m.random.drawDuration(maxCommitDelay) >> m.random.drawDuration(12)
		m.tasks.Go(func() {
			time.Sleep(delay)
			_, _ = commit()
		})
		return nil, errOutcomeUnknown
	}
	result, err := commit()
	m.announceWrite()
	if m.isFaulty.Load() && m.random.drawChance(3) {
		return nil, errOutcomeUnknown
	}
	return result, err
}

// announceWrite gives a waiting trigger the time to inject its fault.
func (m *metastoreModel) announceWrite() {
	syncutil.SendSignal(m.writes)
	time.Sleep(m.random.drawDuration(maxMetastoreLatency))
}

// electLeader replaces a leader that reaches no majority, and gives the metastore
// to the coordinators that reach the leader. A deposed leader may not notice until
// the faults end.
func (c *cluster) electLeader() {
	candidates := slices.DeleteFunc(slices.Clone(c.coordinatorNames), func(name string) bool {
		return 2*len(c.listReachableCoordinators(name)) < len(c.coordinatorNames)
	})
	// As in etcd.Member.monitorLinks, a leader that accepts no connection hands over to one that has a majority without it.
	isRefusing := func(name string) bool { return c.refusing[name] }
	if accepting := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
		return isRefusing(name) || 2*len(slices.DeleteFunc(c.listReachableCoordinators(name), isRefusing)) < len(c.coordinatorNames)
	}); len(accepting) > 0 {
		candidates = accepting
	}
	var connected []string
	if len(candidates) > 0 {
		if !slices.Contains(candidates, c.leaderName) {
			c.AddLeader(fault.DrawOne(c.random, candidates...))
		}
		connected = c.listReachableCoordinators(c.leaderName)
	}
	c.metastore.leaderName.Store(c.leaderName)
	for _, name := range c.coordinatorNames {
		if slices.Contains(connected, name) {
			c.metastore.disconnected.Delete(name)
		} else {
			c.metastore.disconnected.Store(name, true)
		}
	}
}

// listReachableCoordinators includes name itself, if it runs.
func (c *cluster) listReachableCoordinators(name string) []string {
	return slices.DeleteFunc(slices.Clone(c.coordinatorNames), func(peer string) bool {
		return c.Coordinators[name] == nil || c.Coordinators[peer] == nil || peer != name && (c.isBlocked(name, peer) || c.isBlocked(peer, name))
	})
}

func (c *cluster) AddLeader(name string) {
	c.SetLeader(c.leaderName, name)
	c.leaderName = name
	c.metastore.leaderName.Store(name)
	if c.random.DrawChance(2) {
		c.Metastore.CompactHistory()
	}
}

func (c *cluster) SetMetastoreFaulty(isFaulty bool) { c.metastore.isFaulty.Store(isFaulty) }

func (c *cluster) SetWritesLost(areLost bool) { c.metastore.areWritesLost.Store(areLost) }
