package memcluster

import (
	"context"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// NewHistoryReplacer returns an Options.Interceptor. Once isReplaced is set, the consumers of the cluster's changes
// see an epoch that follows none of their positions, as after a revert to disk images. The servers go on.
func NewHistoryReplacer(isReplaced *atomic.Bool) func(context.Context, *metastore.Txn, func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
	return func(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
		result, err := next()
		if err == nil && isReplaced.Load() && len(txn.Puts) > 0 && txn.Puts[0].Key == "cluster/position-mark" {
			result.Entries[0] = metastore.NewPut(txn.Reads[0], &pb.Counter{Value: 7})
			result.Entries[0].Revision = 1
		}
		return result, err
	}
}
