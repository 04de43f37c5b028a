package overlay

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeLate has the servers accept connections without answering.
func (f *fixture) makeLate(serverNames string) {
	for name := range strings.FieldsSeq(serverNames) {
		f.lateAddresses.Store(name+port, true)
	}
}

func TestNodeOfAnOverloadedClusterRarelyDials(t *testing.T) {
	for _, serverCount := range []int{256, 1000} {
		names := listServerNames(serverCount)
		runNodes(t, "a b"+names, func(t *testing.T, f *fixture) {
			f.makeLate(names)
			require.Less(t, f.measureDialRate(), 4.0, "30 probes and a search after each overloadPause are 2 dials a second; serverCount=%d", serverCount)
		})
	}
}

func TestCutLinkIsRelayedAfterAnOverload(t *testing.T) {
	names := listServerNames(256)
	runNodes(t, "a b"+names, func(_ *testing.T, f *fixture) {
		f.makeLate(names)
		f.measureDialRate()
		f.lateAddresses.Clear()
		f.cutLinks("a", "b")
		f.requireEcho(overloadPause + 5*time.Second)
	})
}

func TestLatePeersAmongAnsweringRelaysAreNoOverload(t *testing.T) {
	runNodes(t, "a b"+listServerNames(1000), func(t *testing.T, f *fixture) {
		f.makeLate(listServerNames(20))
		f.measureDialRate()
		require.Nil(t, f.networks["a"].overloadEndTime.Load())
	})
}

func TestSmallClusterLimitsNoChecks(t *testing.T) {
	names := listServerNames(198)
	runNodes(t, "a b"+names, func(t *testing.T, f *fixture) {
		f.makeLate(names)
		f.stallLinks("a", "server-0")
		require.Nil(t, f.networks["a"].overloadEndTime.Load())
	})
}
