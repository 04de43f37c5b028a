package coordinator_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestNodeOfTheLastReleaseIsRefusedByName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 1})
		connection := rpc.NewClient(cluster.Fabric.GetHost("old-server"), "coordinator-1:1")
		defer connection.Close()
		for _, method := range rpc.RetiredMethods {
			_, err := connection.Call(t.Context(), method, nil)
			require.ErrorContains(t, err, "accepts no node of release 0.2.0", "method %d", method)
		}
	})
}
