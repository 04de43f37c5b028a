package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestEveryRegionServesInPartialPartition(t *testing.T) {
	testCases := []struct {
		name               string
		serverCount        int
		injectFaults       func(m *linkMatrix)
		expectedFenceCount uint64
	}{{
		"one follower is dead and a server is cut from the other", 5, func(m *linkMatrix) {
			m.killNode("coordinator-2")
			m.cutLinks("server-1", "coordinator-3")
		}, 0,
	}, {
		"the leader is cut from two servers and another dies", 5, func(m *linkMatrix) {
			m.cutLinks("coordinator-1", "server-1", "server-2")
			time.Sleep(5 * time.Second)
			m.killNode("server-3")
		}, 1,
	}, {
		"the leader is cut from four of nine servers", 9, func(m *linkMatrix) {
			m.cutLinks("coordinator-1", m.Servers[:4]...)
		}, 0,
	}, {
		"three servers are cut from three and one dies", 6, func(m *linkMatrix) {
			for _, name := range m.Servers[:3] {
				m.cutLinks(name, m.Servers[3:]...)
			}
			m.observeRegions(20 * time.Second)
			m.killNode("server-1")
		}, 1,
	}}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runLinkMatrix(t, memcluster.Options{ServerCount: testCase.serverCount}, 20, func(t *testing.T, m *linkMatrix) {
				testCase.injectFaults(m)
				status := m.requireAvailabilityRule()
				require.Zero(t, status.UnavailableRegionCount)
				require.Equal(t, testCase.expectedFenceCount, m.getLeaderCounters().FenceCount.Load())
				m.writeFilesAndLog()
				m.requireRows()
			})
		})
	}
}

func TestStatusNamesRelayedLinksUntilTheyHeal(t *testing.T) {
	runLinkMatrix(t, memcluster.Options{ServerCount: 5}, 10, func(t *testing.T, m *linkMatrix) {
		m.cutLinks("coordinator-1", "server-1", "server-2")
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{
			"coordinator-1 can reach server-1, server-2 only through other nodes",
			"server-1, server-2 can reach coordinator-1 only through other nodes",
		}, m.getStatus().Cuts)
		m.Fabric.Heal()
		m.lastFaultTime = time.Now()
		outage, _ := m.observeRegions(10 * time.Second)
		require.Zero(t, outage)
		require.Empty(t, m.getStatus().Cuts)
	})
}

func TestStatusCountsUnwritableRegionsAndNamesTheCut(t *testing.T) {
	runLinkMatrix(t, memcluster.Options{ServerCount: 4}, 10, func(t *testing.T, m *linkMatrix) {
		for _, name := range m.Servers[2:] {
			m.cutLinks(name, "coordinator-1", "coordinator-2", "coordinator-3", "server-1", "server-2")
		}
		status := m.requireAvailabilityRule()
		require.EqualValues(t, 10, status.UnavailableRegionCount)
		require.EqualValues(t, 10, status.ReadOnlyRegionCount)
		require.Equal(t, []string{"coordinator-1, server-1, server-2 cannot reach server-3, server-4"}, status.Cuts)
	})
}
