package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// The slow commit lets each announced region load before its route arrives. It cannot start, and loads again.
func TestRegionsWithAnUndecidedTailOpenConcurrently(t *testing.T) {
	delayCommit := func(ctx context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		if len(txn.Puts) > 0 {
			clock.Sleep(ctx, 30*time.Millisecond)
		}
		return next()
	}
	runCluster(t, memcluster.Options{ServerCount: 3, Interceptor: delayCommit}, 600, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		time.Sleep(3 * time.Second)
		for _, name := range []string{"server-2", "server-3"} {
			f.DelayLinks(name, []string{"coordinator-1", "coordinator-2", "coordinator-3"}, 2*time.Millisecond)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.Disks["server-1"].SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationWrite {
				<-ctx.Done()
			}
			return nil
		})
		var decidedKeys [][]byte
		for index := 0; index < f.keyCount; index += keysPerRegion {
			f.table.StartMutate(ctx, client.NewMutation(formatKey(index)).Set(family, "q", []byte("undecided")), func(client.Result, error) {})
			decidedKeys = append(decidedKeys, formatKey(index+1))
		}
		time.Sleep(20 * time.Millisecond)
		f.Fabric.Isolate("server-1")
		startTime := time.Now()
		_, err := f.table.MultiGet(t.Context(), decidedKeys, nil)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 600*time.Millisecond)
	})
}
