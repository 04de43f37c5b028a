package overlay

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// listServerNames returns serverCount names, each after a space.
func listServerNames(serverCount int) string {
	var names strings.Builder
	for index := range serverCount {
		fmt.Fprint(&names, " server-", index)
	}
	return names.String()
}

// runWithOneRelay runs "a", "b" and candidateCount other servers, of which only "c" reaches "b".
// The link between "a" and "b" still works.
func runWithOneRelay(t *testing.T, candidateCount int, test func(t *testing.T, f *fixture)) {
	others := listServerNames(candidateCount - 1)
	runNodes(t, "a b c"+others, func(t *testing.T, f *fixture) {
		f.cutLinks("b", "coordinator"+others)
		test(t, f)
	})
}

func TestSuccessiveSearchesTryEveryServer(t *testing.T) {
	const searchCount = 3
	for range 30 {
		runWithOneRelay(t, searchCount*maxSampledServerCount, func(t *testing.T, f *fixture) {
			isFound := false
			for index := 0; index < searchCount && !isFound; index++ {
				_, isFound = f.networks["a"].searchPaths(t.Context(), "b"+port)
			}
			require.True(t, isFound)
		})
	}
}

func TestOnlyRelayOfALargeClusterIsFoundWithinThirtySeconds(t *testing.T) {
	for _, candidateCount := range []int{500, 1000} {
		runWithOneRelay(t, candidateCount, func(_ *testing.T, f *fixture) {
			f.cutLinks("a", "b")
			f.requireEcho(30 * time.Second)
		})
	}
}

func TestNodeThatReachesOneServerOfALargeClusterFindsAllItsPeers(t *testing.T) {
	runWithOneRelay(t, 500, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var dials errgroup.Group
		for name := range strings.FieldsSeq("coordinator" + listServerNames(20)) {
			dials.Go(func() error {
				for ; ; time.Sleep(100 * time.Millisecond) {
					if conn, err := f.networks["b"].Dial(ctx, name+port); err == nil {
						return conn.Close()
					} else if ctx.Err() != nil {
						return err
					}
				}
			})
		}
		require.NoError(t, dials.Wait())
	})
}

func TestSilentPeerCausesAtMostOnePassOverAllServers(t *testing.T) {
	const serverCount = 500
	for name, passCount := range map[string]int{"b": 1, "coordinator": 0} {
		runNodes(t, "a b"+listServerNames(serverCount), func(t *testing.T, f *fixture) {
			f.Isolate(name)
			const maxSearchCount = 10
			for range 60 {
				f.networks["a"].getLink(name + port).recordWrite()
				time.Sleep(time.Second)
			}
			require.Less(t, int(f.dialCount.Load()), 2*(passCount*serverCount+maxSearchCount*(maxSampledServerCount+2)), name)
		})
	}
}

// A search finds the path through c and d only by chance, so the test tries up to maxClusterCount clusters.
func TestCallsBetweenTwoLargeGroupsWithOneLinkWaitUntilTheNetworkHeals(t *testing.T) {
	const maxClusterCount = 20
	groupA := "a" + listServerNames(250)
	groupB := "b" + strings.ReplaceAll(listServerNames(250), "server", "other")
	var err error
	for index := 0; index < maxClusterCount && err == nil; index++ {
		runNodes(t, "c d "+groupA+" "+groupB, func(_ *testing.T, f *fixture) {
			f.cutLinks("coordinator "+groupA, "d "+groupB)
			f.cutLinks("c", groupB)
			err = f.callEcho(30 * time.Second)
			f.Heal()
			f.requireEcho(30 * time.Second)
		})
	}
	require.Error(t, err, "each of maxClusterCount=%d clusters found the path within 30 s", maxClusterCount)
}
