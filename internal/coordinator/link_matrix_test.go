package coordinator_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/availability"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

var (
	firstMatrixSeed = flag.Uint64("first-matrix-seed", 1, "first seed of TestRandomLinkMatrices")
	matrixCount     = flag.Uint64("matrix-count", 12, "number of seeds of TestRandomLinkMatrices")
)

const (
	// A region serves if a write and two reads take less than servingTimeout.
	servingTimeout = time.Second
	// observationDuration is how long after the last fault the regions are probed.
	observationDuration = availability.Deadline + 15*time.Second
	electionDuration    = time.Second
)

// linkMatrix injects lasting faults, and models Raft under them: a leader needs
// direct links to a majority, and a member needs one to the leader.
type linkMatrix struct {
	*fixture
	availability.Topology
	blocked    map[[2]string]bool
	leaderName string
	// members holds the coordinators that reach the metastore; nil means all.
	members       atomic.Pointer[[]string]
	lastFaultTime time.Time
}

func runLinkMatrix(t *testing.T, options memcluster.Options, regionCount int, test func(*testing.T, *linkMatrix)) {
	m := &linkMatrix{blocked: map[[2]string]bool{}, leaderName: "coordinator-1"}
	options.AwaitMetastore = func(ctx context.Context, name string) error {
		for m.members.Load() != nil && !slices.Contains(*m.members.Load(), name) && ctx.Err() == nil {
			clock.Sleep(ctx, 200*time.Millisecond)
		}
		return ctx.Err()
	}
	runCluster(t, options, regionCount, func(t *testing.T, f *fixture) {
		m.fixture, m.Topology = f, availability.Topology{
			Coordinators: slices.Sorted(maps.Keys(f.Coordinators)), Servers: slices.Sorted(maps.Keys(f.Servers)),
			IsUp:     func(name string) bool { return f.Coordinators[name] != nil || f.Servers[name] != nil },
			IsLinked: func(from, to string) bool { return !m.blocked[[2]string{from, to}] },
		}
		f.writeFilesAndLog()
		test(t, m)
	})
}

func (m *linkMatrix) blockLink(from, to string) {
	m.Fabric.Block(from, to)
	m.blocked[[2]string{from, to}], m.lastFaultTime = true, time.Now()
}

func (m *linkMatrix) cutLinks(name string, peers ...string) {
	for _, peer := range peers {
		m.blockLink(name, peer)
		m.blockLink(peer, name)
	}
}

func (m *linkMatrix) killNode(name string) {
	m.t.Log("killed", name)
	if slices.Contains(m.Servers, name) {
		m.KillServer(name)
	} else {
		m.KillCoordinator(name)
	}
	m.lastFaultTime = time.Now()
}

// electLeader keeps the leader if it reaches a majority. leaderName is empty if nobody does.
func (m *linkMatrix) electLeader() {
	listFollowers := func(leader string) []string {
		return slices.DeleteFunc(slices.Clone(m.Coordinators), func(name string) bool {
			return !m.IsUp(leader) || !m.IsUp(name) || !m.IsLinked(leader, name) || !m.IsLinked(name, leader)
		})
	}
	canLead := func(name string) bool { return 2*len(listFollowers(name)) > len(m.Coordinators) }
	if !canLead(m.leaderName) {
		m.leaderName = ""
		m.members.Store(&[]string{})
		m.SetLeader()
		time.Sleep(electionDuration)
		if index := slices.IndexFunc(m.Coordinators, canLead); index >= 0 {
			m.leaderName = m.Coordinators[index]
		}
	}
	m.members.Store(new(listFollowers(m.leaderName)))
	m.SetLeader(m.leaderName)
}

// listCopyHolders returns the servers of each file and log segment.
func (m *linkMatrix) listCopyHolders() (copyHolders [][]string) {
	addHolders := func(serverIDs ...uint64) {
		var names []string
		for _, serverID := range serverIDs {
			server, err := metastore.NewStore(m.Metastore).GetServer(m.t.Context(), serverID)
			require.NoError(m.t, err)
			names = append(names, server.Name)
		}
		copyHolders = append(copyHolders, names)
	}
	for _, entry := range m.listEntries("manifest/") {
		manifest := &pb.Manifest{}
		require.NoError(m.t, metastore.DecodeValue(entry, manifest))
		for _, reference := range manifest.Files {
			addHolders(reference.File.ReplicaServerIds...)
		}
	}
	for _, entry := range m.listEntries("log/") {
		state := &pb.LogState{}
		require.NoError(m.t, metastore.DecodeValue(entry, state))
		for _, segment := range state.ClosedSegments {
			addHolders(segment.ServerIds...)
		}
		for _, segment := range state.OpenSegments {
			addHolders(segment.Replicas[0].ServerId, segment.Replicas[1].ServerId, segment.Replicas[2].ServerId)
		}
	}
	return copyHolders
}

func (m *linkMatrix) listEntries(prefix string) []*metastore.Entry {
	entries, _, err := metastore.ListEntries(m.t.Context(), m.Metastore, prefix)
	require.NoError(m.t, err)
	return entries
}

// probeRegion writes the region's first row, and reads it and a row that predates the faults.
func (m *linkMatrix) probeRegion(regionIndex int) error {
	ctx, cancel := context.WithTimeout(m.t.Context(), servingTimeout)
	defer cancel()
	firstIndex, value := regionIndex*keysPerRegion, time.Now().String()
	// Each probe has its own column, because one that timed out may still apply.
	if _, err := m.table.Mutate(ctx, client.NewMutation(formatKey(firstIndex)).Set(family, value, []byte(value))); err != nil {
		return err
	}
	for offset, cell := range [][2]string{{value, value}, {"q", m.expectedValue}} {
		row, err := m.table.Get(ctx, formatKey(firstIndex+offset), nil)
		if err != nil {
			return err
		}
		assert.Equal(m.t, cell[1], string(row.GetValue(family, cell[0])))
	}
	return nil
}

// observeRegions probes every region until duration after the last fault. It returns
// how long after that fault a probe last failed, and how many regions still fail.
func (m *linkMatrix) observeRegions(duration time.Duration) (outage time.Duration, failingCount int) {
	outages, errs := make([]time.Duration, m.keyCount/keysPerRegion), make([]error, m.keyCount/keysPerRegion)
	var probes sync.WaitGroup
	for index := range outages {
		probes.Go(func() {
			for ; time.Since(m.lastFaultTime) < duration; time.Sleep(500 * time.Millisecond) {
				errs[index] = m.probeRegion(index)
				if errs[index] != nil {
					outages[index] = time.Since(m.lastFaultTime)
				}
			}
		})
	}
	probes.Wait()
	return slices.Max(outages), len(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
}

// hasPath reports whether two-way links between running nodes connect from and to.
func (m *linkMatrix) hasPath(from, to string) bool {
	reached := []string{from}
	for index := 0; index < len(reached); index++ {
		for _, node := range slices.Concat(m.Coordinators, m.Servers) {
			if m.IsUp(node) && m.IsLinked(reached[index], node) && m.IsLinked(node, reached[index]) && !slices.Contains(reached, node) {
				reached = append(reached, node)
			}
		}
	}
	return slices.Contains(reached, to)
}

// requireAvailabilityRule checks the rule, and that paths suffice in place of links
// while a coordinator leads. It returns the status, or nil if none can lead.
func (m *linkMatrix) requireAvailabilityRule() *pb.ClusterStatus {
	closure, copyHolders := m.Topology, m.listCopyHolders()
	closure.IsLinked = m.hasPath
	mustServe, isConnected := m.MustServe(copyHolders), closure.MustServe(copyHolders)
	m.electLeader()
	outage, failingCount := m.observeRegions(observationDuration)
	m.t.Logf("isConnected=%v mustServe=%v outage=%.1f failingCount=%d leader=%s", isConnected, mustServe, outage.Seconds(), failingCount, m.leaderName)
	if m.leaderName == "" {
		require.False(m.t, mustServe)
		return nil
	}
	status, err := m.Cluster.Coordinators[m.leaderName].GetStatus(m.t.Context())
	require.NoError(m.t, err)
	require.GreaterOrEqual(m.t, int(status.UnavailableRegionCount), failingCount, "%v", status)
	if isConnected {
		require.Less(m.t, outage, availability.Deadline, "%v", status)
		require.Zero(m.t, status.UnavailableRegionCount, "%v", status)
	}
	return status
}

func TestRandomLinkMatrices(t *testing.T) {
	for seed := *firstMatrixSeed; seed < *firstMatrixSeed+*matrixCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := memcluster.Options{ServerCount: 3 + random.IntN(7), CoordinatorCount: 3 + 2*random.IntN(2), Seed: seed}
			runLinkMatrix(t, options, 10, func(_ *testing.T, m *linkMatrix) {
				// A second wave of faults hits during or after the reaction to the first.
				for range random.IntN(2) {
					m.injectRandomFaults(random)
					m.electLeader()
					m.observeRegions(time.Duration(random.IntN(15_000)) * time.Millisecond)
				}
				m.injectRandomFaults(random)
				m.requireAvailabilityRule()
			})
		})
	}
}

func (m *linkMatrix) injectRandomFaults(random *rand.Rand) {
	nodes := slices.Concat(m.Coordinators, m.Servers)
	cutProbability := 0.4 * random.Float64()
	m.lastFaultTime = time.Now()
	for index, node := range nodes {
		for _, peer := range nodes[:index] {
			switch draw := random.Float64() / cutProbability; {
			case draw < 0.25:
				m.blockLink(node, peer)
			case draw < 0.5:
				m.blockLink(peer, node)
			case draw < 1:
				m.cutLinks(node, peer)
			}
		}
		switch draw := random.IntN(25); {
		case draw == 0 && m.IsUp(node):
			m.killNode(node)
		case draw == 1:
			m.cutLinks(node, slices.Concat(nodes[:index], nodes[index+1:])...)
		}
	}
}
