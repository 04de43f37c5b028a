package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowFirstLoadOutlastsItsTimeout(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		const roundTrip = lookupAttemptTimeout * 3 / 4
		cluster.fabric.SetDelay(roundTrip/2, roundTrip/2)
		start := time.Now()
		requireValue(t, table, "a", "")
		// A dial, a handshake and a call, each for the load and for the get.
		require.LessOrEqual(t, time.Since(start), 6*roundTrip)
	})
}
