package overlay

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

const port = ":1"

// fixture is a node named "coordinator" and some servers, which all echo requests.
// Its client calls from server "a" to server "b".
type fixture struct {
	*memnet.Fabric
	t                    *testing.T
	networks             map[string]*Network
	client               *rpc.Client
	dialCount            atomic.Int64
	coordinatorDialCount atomic.Int64
	lateAddresses        sync.Map
	// isFenced is the state of server "b".
	isFenced atomic.Bool
}

type countingNetwork struct {
	transport.Network
	dialCount *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.Network.Dial(ctx, address)
}

func runNodes(t *testing.T, serverNames string, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Fabric: memnet.New(1), t: t, networks: map[string]*Network{}}
		logger := slog.New(slog.DiscardHandler)
		var servers []string
		for name := range strings.FieldsSeq(serverNames) {
			servers = append(servers, name+port)
		}
		for name := range strings.FieldsSeq(serverNames + " coordinator") {
			f.networks[name] = Start(Config{
				Direct:  countingNetwork{observedNetwork{f.GetHost(name), f}, &f.dialCount},
				Address: name + port, Logger: logger,
				ListServers:      func() []string { return servers },
				IsFenced:         func(address string) bool { return address == "b"+port && f.isFenced.Load() },
				ListCoordinators: func() []string { return []string{"coordinator" + port} },
			})
			t.Cleanup(f.networks[name].Close)
			listener, err := f.networks[name].Listen(name + port)
			require.NoError(t, err)
			server := rpc.NewServer(logger)
			server.Handle(rpc.MethodEcho, func(call *rpc.Call) { call.Reply(call.Payload) })
			server.Serve(listener)
			t.Cleanup(server.Close)
		}
		f.client = rpc.NewClient(f.networks["a"], "b"+port)
		t.Cleanup(f.client.Close)
		f.requireEcho(0)
		test(t, f)
	})
}

func (f *fixture) cutLinks(sideA, sideB string) {
	f.Partition(strings.Fields(sideA), strings.Fields(sideB))
}

// callEcho repeats a call until it succeeds or timeout has passed.
func (f *fixture) callEcho(timeout time.Duration) error {
	payload := bytes.Repeat([]byte("payload"), 20_000)
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(f.t.Context(), 500*time.Millisecond)
		reply, err := f.client.Call(ctx, rpc.MethodEcho, payload)
		cancel()
		if err == nil {
			require.Equal(f.t, payload, reply)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (f *fixture) requireEcho(timeout time.Duration) {
	f.t.Helper()
	require.NoError(f.t, f.callEcho(timeout))
}

func (f *fixture) requireRoute(expectedState State, expectedRelays ...string) {
	f.t.Helper()
	synctest.Wait()
	require.Equal(f.t, []string{"b" + port}, f.networks["a"].ListAddresses(expectedState))
	require.Equal(f.t, expectedRelays, f.networks["a"].getLink("b"+port).route.Load().relays)
}

func TestWorkingLinkIsNeverProbed(t *testing.T) {
	runNodes(t, "a b c", func(t *testing.T, f *fixture) {
		for range 20 {
			time.Sleep(3 * time.Second)
			f.requireEcho(0)
		}
		require.EqualValues(t, 1, f.dialCount.Load())
	})
}

func TestPeerThatAnswersLateStartsNoSearch(t *testing.T) {
	runNodes(t, "a b c d", func(t *testing.T, f *fixture) {
		// A call stalls the link, and a probe, which also dials, times out.
		const delay = 2 * time.Second
		f.SetLinkDelay("b", "a", delay, delay)
		f.dialCount.Store(0)
		_, err := f.client.Call(t.Context(), rpc.MethodEcho, nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.dialCount.Load())
		f.requireRoute(StateDirect)
	})
}

func TestOneWayCutIsRelayedByServerUntilItHeals(t *testing.T) {
	for _, cut := range [][2]string{{"a", "b"}, {"b", "a"}} {
		runNodes(t, "a b c", func(_ *testing.T, f *fixture) {
			f.Block(cut[0], cut[1])
			f.requireEcho(5 * time.Second)
			f.requireRoute(StateRelayed, "c"+port)
			f.Heal()
			time.Sleep(maxCheckInterval + tickInterval)
			f.requireRoute(StateDirect)
			f.requireEcho(time.Second)
		})
	}
}

func TestFailedRelayIsReplaced(t *testing.T) {
	runNodes(t, "a b c", func(t *testing.T, f *fixture) {
		f.cutLinks("a", "b")
		f.requireEcho(5 * time.Second)
		f.CrashHost("c")
		err := f.callEcho(300 * time.Millisecond)
		require.Error(t, err)
		require.NotEqual(t, rpc.FailureRefused, rpc.GetFailure(err), "a refusal means that the peer's process has ended")
		f.requireEcho(5 * time.Second)
		f.requireRoute(StateRelayed, "coordinator"+port)
	})
}

func TestPathHasSeveralRelays(t *testing.T) {
	runNodes(t, "a b c d", func(_ *testing.T, f *fixture) {
		f.cutLinks("a", "b d coordinator")
		f.cutLinks("c", "b d")
		f.cutLinks("coordinator", "b")
		f.requireEcho(10 * time.Second)
		f.requireRoute(StateRelayed, "c"+port, "coordinator"+port, "d"+port)
	})
}

func TestPeerThatReturnsKeepsItsConnections(t *testing.T) {
	for absence := 500 * time.Millisecond; absence < 10*time.Second; absence += 300 * time.Millisecond {
		runNodes(t, "a b c", func(t *testing.T, f *fixture) {
			f.Isolate("b")
			time.AfterFunc(absence, f.Heal)
			lost, err := f.client.Connect(t.Context())
			require.NoError(t, err)
			_, err = f.client.Call(t.Context(), rpc.MethodEcho, nil)
			require.NoError(t, err)
			select {
			case <-lost:
				t.Fatalf("the connection was closed after absence=%v", absence)
			case <-time.After(time.Minute):
			}
			f.requireRoute(StateDirect)
		})
	}
}

func TestStateTellsSilenceFromRefusal(t *testing.T) {
	runNodes(t, "a b c", func(t *testing.T, f *fixture) {
		f.Isolate("b")
		require.Error(t, f.callEcho(10*time.Second))
		f.requireRoute(StateUnreachable)
		f.CrashHost("b")
		f.Heal()
		time.Sleep(10 * time.Second)
		f.requireRoute(StateRefused)
	})
}

func TestSearchCostDoesNotGrowWithServerCount(t *testing.T) {
	names := []string{"a", "b"}
	for index := range 998 {
		names = append(names, fmt.Sprint("server-", index))
	}
	runNodes(t, strings.Join(names, " "), func(t *testing.T, f *fixture) {
		f.Isolate("b")
		f.dialCount.Store(0)
		_, isFound := f.networks["a"].searchPaths(t.Context(), "b"+port)
		require.False(t, isFound)
		require.EqualValues(t, 2*(maxSampledServerCount+1), f.dialCount.Load())
	})
}

func TestFencedServerIsSoughtOnlyAfterItsReturn(t *testing.T) {
	runNodes(t, "a b c", func(t *testing.T, f *fixture) {
		f.cutLinks("a", "b")
		f.isFenced.Store(true)
		require.Error(t, f.callEcho(time.Minute))
		f.requireRoute(StateUnreachable)

		f.isFenced.Store(false)
		f.requireEcho(10 * time.Second)
		f.requireRoute(StateRelayed, "c"+port)
	})
}

func TestRelayDialsOnlyNodes(t *testing.T) {
	runNodes(t, "a b", func(t *testing.T, f *fixture) {
		f.dialCount.Store(0)
		_, reachedCount, err := dialPath(t.Context(), f.GetHost("a"), []string{"b" + port, "other" + port})
		require.ErrorContains(t, err, "did not connect to other:1")
		require.Equal(t, 1, reachedCount)
		require.Zero(t, f.dialCount.Load())
	})
}
