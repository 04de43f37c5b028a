package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// The count leaves out the flush of the handover, which the stopped process performed.
func TestRestartFlushesARegionOnce(t *testing.T) {
	for _, role := range []string{"owner", "successor"} {
		t.Run(role, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{})) // Regions return only if the balancer runs.
				f.putRows(10, "before")
				names := map[string]string{"owner": f.findOwner("row000"), "successor": f.waitForSuccessor()}
				require.NoError(t, f.StopServer(names[role]))
				time.Sleep(2 * time.Second)
				expectedRows := f.putRows(10, "during")
				f.StartServer(names[role])
				time.Sleep(3 * time.Second)
				require.Equal(t, names["owner"], f.findOwner("row000"))
				require.Equal(t, 1, f.getMetric(names["owner"], "regions_with_standby"))
				require.Equal(t, 1, f.sumMetric("flushes_total"))
				require.Zero(t, f.sumMetric("file_copied_bytes_total"))
				require.Equal(t, expectedRows, f.scanTable())
			})
		})
	}
}

func TestServerRegistersOnlyAfterItHasReadItsJournal(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.StopServer("server-1"))
		before, err := metastore.NewStore(f.Metastore).ListServers(t.Context())
		require.NoError(t, err)
		file, err := f.Disks["server-1"].CreateFile(memcluster.DataDirectory + "/log/foreign")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		f.SpawnServer("server-1")
		require.ErrorContains(t, f.AwaitServer("server-1"), "is not a journal file")
		after, err := metastore.NewStore(f.Metastore).ListServers(t.Context())
		require.NoError(t, err)
		require.Equal(t, before[0].Incarnation, after[0].Incarnation)
	})
}

// The log must stay open while the server has regions, because a final log has no replicas that grant.
func TestCleanStopDelaysNoReadAtAnyHeartbeatPhase(t *testing.T) {
	delayLogCommits := func(_ context.Context, txn *metastore.Txn, apply func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if len(txn.Puts) > 0 && strings.HasPrefix(txn.Puts[0].Key, "log/") {
			time.Sleep(30 * time.Millisecond)
		}
		return apply()
	}
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 50 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			runCluster(t, memcluster.Options{Interceptor: delayLogCommits}, func(t *testing.T, f *fixture) {
				f.putRows(1, "value")
				owner := f.findOwner("row000")
				f.waitForSuccessor()
				time.Sleep(2*time.Second + phase) // The lease of the start has expired.
				var stop errgroup.Group
				stop.Go(func() error { return f.StopServer(owner) })
				var longestRead time.Duration
				for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
					startTime := time.Now()
					_, err := f.table.Get(t.Context(), []byte("row000"), nil)
					assert.NoError(t, err)
					longestRead = max(longestRead, time.Since(startTime))
				}
				require.NoError(t, stop.Wait())
				require.Less(t, longestRead, 10*time.Millisecond)
			})
		})
	}
}
