package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestWriteThatCompletesAfterTheLeaseHasAnUnknownOutcome(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		const replicationDelay = 20 * time.Millisecond
		f.putRows(1, "v")
		owner := f.findOwner("r")
		for peer := range f.Servers {
			f.Fabric.SetLinkDelay(owner, peer, replicationDelay, replicationDelay)
		}
		f.Fabric.Partition([]string{owner}, coordinatorNames)

		connection := f.connectToServer(owner)
		var outcomes []chan error // one write for each millisecond of the lease
		for ; f.Servers[owner].CheckHealth() == nil; time.Sleep(time.Millisecond) {
			outcome := make(chan error, 1)
			payload := encodePut(f.newTarget("r"), family, fmt.Append(nil, len(outcomes)))
			connection.Send(rpc.MethodMutate, payload, func(_ []byte, err error) { outcome <- err })
			outcomes = append(outcomes, outcome)
		}
		require.NoError(t, <-outcomes[0])
		require.Equal(t, rpc.CodeOutcomeUnknown, rpc.GetCode(<-outcomes[len(outcomes)-5]))
	})
}

func TestLogKeepsTheRecordsOfRegionsThatClosedUnflushed(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		expectedRows := f.putRows(20, "unflushed")
		f.Servers[f.findOwner("row000")].AbortDuringLogTrim()
		time.Sleep(time.Second)
		require.Equal(t, expectedRows, f.scanTable())
	})
}
