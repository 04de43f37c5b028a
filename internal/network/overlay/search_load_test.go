package overlay

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// observedNetwork counts the dials of the coordinator, and connects to a late address without ever answering.
type observedNetwork struct {
	transport.Network
	fixture *fixture
}

func (n observedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == "coordinator"+port {
		n.fixture.coordinatorDialCount.Add(1)
	}
	if _, isLate := n.fixture.lateAddresses.Load(address); isLate {
		unread, _ := net.Pipe()
		return unread, nil
	}
	return n.Network.Dial(ctx, address)
}

// stallLinks isolates peers, and has each of the other servers write to them for 10 s.
func (f *fixture) stallLinks(serverNames string, peers ...string) {
	for _, peer := range peers {
		f.Isolate(peer)
	}
	for range 20 {
		for name := range strings.FieldsSeq(serverNames) {
			for _, peer := range peers {
				f.networks[name].getLink(peer + port).recordWrite()
			}
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func TestRelaysDoNotDialASilentCoordinator(t *testing.T) {
	const serverCount = 40
	names := "a b" + listServerNames(serverCount-2)
	runNodes(t, names, func(t *testing.T, f *fixture) {
		f.stallLinks(names, "coordinator")
		require.Less(t, int(f.coordinatorDialCount.Load()), serverCount*maxSampledServerCount, "one search would dial as often")
	})
}

func TestSearchesOfALargeClusterShareTheCoordinator(t *testing.T) {
	const searchingCount = 10
	runNodes(t, "a b c d"+listServerNames(1000), func(t *testing.T, f *fixture) {
		f.stallLinks(listServerNames(searchingCount), "b", "c", "d")
		require.Less(t, int(f.coordinatorDialCount.Load()), 3*searchingCount, "one search for each peer would dial as often")
	})
}

// measureDialRate returns the dials a second in the second minute for which "a" writes to 30 peers that do not answer.
func (f *fixture) measureDialRate() float64 {
	for second := range 120 {
		if second == 60 {
			f.dialCount.Store(0)
		}
		for name := range strings.FieldsSeq(listServerNames(30)) {
			f.networks["a"].getLink(name + port).recordWrite()
		}
		time.Sleep(time.Second)
	}
	return float64(f.dialCount.Load()) / 60
}

func TestIsolatedNodeOfALargeClusterRunsOneSearchAtATime(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		f.Isolate("a")
		require.Less(t, f.measureDialRate(), 2*maxSampledServerCount/probeTimeout.Seconds())
	})
}

func TestLatePeersOfALargeClusterCauseFewSearches(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		for name := range strings.FieldsSeq(listServerNames(30)) {
			f.lateAddresses.Store(name+port, true)
		}
		const probeRate = 30 / 4.5 // A link stalls after 3 s, and its probe takes 1.5 s.
		require.Less(t, f.measureDialRate(), 2*probeRate)
	})
}

// The searches of an overloaded machine, whose connections fail, are part of its load.
func TestIsolatedNodeOfALargeClusterComesToRest(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		f.Isolate("a")
		require.Less(t, f.measureDialRate(), 3.0, "one probe of each link would be 1.5 dials a second")
		// The next 70 s include the end of the pause that failedPassPauseFactor sets.
		f.dialCount.Store(0)
		for range 7 {
			f.stallLinks("a", strings.Fields(listServerNames(30))...)
		}
		require.Less(t, int(f.dialCount.Load()), 3*70)
	})
}

func TestIsolatedNodeOfALargeClusterRecoversWhenItsLinksHeal(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		f.Isolate("a")
		f.measureDialRate()
		// The longest wait follows a search that has just failed.
		time.Sleep(time.Until(*f.networks["a"].nextSearchTime.Load()) + probeTimeout + 2*coordinatorDelay)
		require.True(t, f.networks["a"].isSearchPaused())
		f.Heal()
		f.cutLinks("a", "b")
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		direct, err := f.networks["a"].Dial(ctx, "server-0"+port)
		require.NoError(t, err, "a healed link needs no search")
		require.NoError(t, direct.Close())
		f.requireEcho(20 * time.Second)
	})
}

func TestDeadPeersOfALargeClusterPauseNoSearch(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		for range 4 {
			f.stallLinks("a", "server-0", "server-1", "server-2")
		}
		require.True(t, f.networks["a"].isPassPaused(newLink("b"+port)))
		require.Nil(t, f.networks["a"].nextSearchTime.Load())
		f.cutLinks("a", "b")
		f.requireEcho(10 * time.Second)
	})
}

func TestNodeThatReachesOnlyTheCoordinatorRepairsHundredsOfLinks(t *testing.T) {
	const linkCount = 300
	others := listServerNames(1000)
	runNodes(t, "a b"+others, func(t *testing.T, f *fixture) {
		f.cutLinks("a", "b"+others)
		for name := range strings.FieldsSeq(listServerNames(linkCount)) {
			f.networks["a"].getLink(name + port).recordWrite()
		}
		time.Sleep(20 * time.Second)
		require.GreaterOrEqual(t, len(f.networks["a"].ListAddresses(StateRelayed)), linkCount)
	})
}
