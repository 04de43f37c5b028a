package metastore_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

// See journal/bug-H2800-quick-reads-starve-slow-commits.md.
func TestSlowCommitEndsBesideQuickReads(t *testing.T) {
	for _, commitDelay := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			fabric, server := memnet.New(1), rpc.NewServer(slog.New(slog.DiscardHandler))
			defer server.Close()
			metastore.RegisterHandlers(server, memkv.InterceptTxns(memkv.New(),
				func(ctx context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
					result, err := next()
					if len(txn.Puts) > 0 {
						clock.Sleep(ctx, commitDelay)
					}
					return result, err
				}))
			listener, err := fabric.GetHost("coordinator").Listen("coordinator:1")
			require.NoError(t, err)
			server.Serve(listener)
			remote := metastore.NewRemote(fabric.GetHost("server"), metastore.NewCoordinatorDirectory([]string{"coordinator:1"}))
			defer remote.Close()
			defer clock.StartRepeating(t.Context(), 3*time.Millisecond, func(ctx context.Context) {
				_, _ = metastore.GetEntry(ctx, remote, "other") // It fails only at the end of the test.
			})()
			ctx, cancel := context.WithTimeout(t.Context(), 4*commitDelay)
			defer cancel()
			_, err = metastore.CommitTxn(ctx, remote, &metastore.Txn{Puts: []*metastore.Entry{{Key: "key"}}})
			require.NoError(t, err, "commitDelay=%v", commitDelay)
		})
	}
}
