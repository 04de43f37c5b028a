package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestRegionsReturnAfterTheClientsHaveConnected(t *testing.T) {
	for name, testCase := range map[string]struct {
		connectDuration, expectedDelay time.Duration
	}{
		"no clients":         {0, 0},
		"burst":              {3 * time.Second, 3 * time.Second},
		"continuous dialing": {20 * time.Second, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{}))
				f.putRows(10, "before")
				owner := f.findOwner("row000")
				require.NoError(t, f.StopServer(owner))
				f.StartServer(owner)
				startTime := time.Now()
				for time.Since(startTime) < testCase.connectDuration && f.findOwner("row000") != owner {
					_, err := f.connectToServer(owner).Connect(t.Context())
					require.NoError(t, err)
					time.Sleep(4 * time.Millisecond)
				}
				f.waitUntil("the region has returned", func() bool { return f.findOwner("row000") == owner })
				require.GreaterOrEqual(t, time.Since(startTime), testCase.expectedDelay-100*time.Millisecond)
				require.Less(t, time.Since(startTime), testCase.expectedDelay+time.Second)
			})
		})
	}
}
