package metastore

import (
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
)

// Methods 64 to 79; package etcd uses 80 to 95.
var (
	txnProcedure      = rpc.Procedure[*Txn, *TxnResult]{Method: rpc.MethodTxn}
	listPageProcedure = rpc.Procedure[*PageRequest, *Page]{Method: rpc.MethodListPage}
)

// wireErrors maps the definite errors of a KV to their codes.
var wireErrors = map[rpc.Code]error{rpc.CodeInvalid: ErrInvalid, rpc.CodeConflict: ErrCompacted}

// RegisterHandlers serves kv to Remotes.
func RegisterHandlers(server *rpc.Server, kv KV) {
	txnProcedure.Handle(server, withWireErrors(func(ctx context.Context, txn *Txn) (*TxnResult, error) {
		guarded, err := guardRegistration(ctx, kv, txn)
		if err != nil {
			return nil, err
		}
		return kv.Txn(ctx, guarded)
	}))
	listPageProcedure.Handle(server, withWireErrors(kv.ListPage))
}

func withWireErrors[Request, Response any](
	handler func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		response, err := handler(ctx, request)
		for code, sentinel := range wireErrors {
			if errors.Is(err, sentinel) {
				return response, &rpc.Error{Code: code, Message: err.Error(), Detail: []byte(sentinel.Error())}
			}
		}
		return response, err
	}
}

// Remote is a KV over the coordinators' peer ports.
type Remote struct {
	// Coordinators also serves the node's other calls, so that all of them leave a failed coordinator together.
	Coordinators *noderpc.Client
	pool         *rpc.Pool
}

// NewRemote returns a KV over the coordinators of directory, which must have at least one.
func NewRemote(network transport.Network, directory *CoordinatorDirectory) *Remote {
	pool := rpc.NewPool(network)
	return &Remote{noderpc.NewClient(pool, directory.GetAddresses), pool}
}

// Close closes the connections.
func (r *Remote) Close() {
	r.pool.Close()
}

// Txn implements KV.
func (r *Remote) Txn(ctx context.Context, txn *Txn) (*TxnResult, error) {
	if err := ValidateTxn(txn); err != nil {
		return nil, err
	}
	isRead, call := len(txn.Puts)+len(txn.Deletes) == 0, noderpc.CallPreferred[*Txn, *TxnResult]
	if isRead && !txn.Background {
		call = noderpc.CallHedged[*Txn, *TxnResult]
	}
	result, err := call(ctx, r.Coordinators, txnProcedure, txn)
	if isRead && rpc.IsOversizedPayload(err) {
		return nil, fmt.Errorf("%s: %w", err.Error(), ErrLargeReply)
	}
	return decodeWireError(result, err)
}

// ListPage implements KV.
func (r *Remote) ListPage(ctx context.Context, request *PageRequest) (*Page, error) {
	return decodeWireError(noderpc.CallHedged(ctx, r.Coordinators, listPageProcedure, request))
}

// decodeWireError reverses withWireErrors. The detail tells a KV's error from the
// CodeInvalid of a port that does not serve the method.
func decodeWireError[Response any](response Response, err error) (Response, error) {
	if reply, ok := errors.AsType[*rpc.Error](err); ok {
		if sentinel := wireErrors[reply.Code]; sentinel != nil && string(reply.Detail) == sentinel.Error() {
			return response, fmt.Errorf("%s: %w", err.Error(), sentinel)
		}
	}
	return response, err
}
