package memkv

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// Interceptor handles a transaction in place of a KV. To inject a fault, it
// calls next now, later or never, and returns an error.
type Interceptor func(ctx context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error)

// InterceptTxns returns a KV that passes each transaction of kv to interceptor.
func InterceptTxns(kv metastore.KV, interceptor Interceptor) metastore.KV {
	return interceptedKV{kv, interceptor}
}

type interceptedKV struct {
	metastore.KV
	interceptor Interceptor
}

func (kv interceptedKV) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	return kv.interceptor(ctx, txn, func() (*metastore.TxnResult, error) {
		return kv.KV.Txn(context.WithoutCancel(ctx), txn)
	})
}
