package client

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// StartGet is [Table.Get] with a callback, which saves a goroutine and its
// wake-ups per request. These rules hold for all Start methods:
//   - The method does not block. Its arguments must not change until onDone runs.
//   - onDone runs exactly once, on another goroutine, and must not block. Its row
//     or result belongs to it, unless t is from [Table.WithRowReuse].
//   - The end of ctx may be noticed up to 200 ms late.
func (t *Table) StartGet(ctx context.Context, key []byte, selection *Selection, onDone func(Row, error)) {
	a := t.acquireAsyncCall(ctx, rpc.MethodGet, clientrpc.Target{Key: key})
	a.get, a.onRow = clientrpc.GetRequest{Target: a.target, Selection: convertSelection(selection)}, onDone
	a.startRequest(a.get.Validate())
}

// StartGetFirst reads the first row in keys, or with reverse the last, as a
// [Table.Scan] with a limit of 1 does. See [Table.StartGet] for the rules.
func (t *Table) StartGetFirst(ctx context.Context, keys Range, reverse bool, selection *Selection, onDone func(Row, error)) {
	if keys.IsEmpty() {
		go onDone(Row{}, nil)
		return
	}
	a := t.acquireAsyncCall(ctx, rpc.MethodScan, clientrpc.NewRangeTarget(row.Range(keys), reverse))
	a.scan = clientrpc.ScanRequest{Range: row.Range(keys), Reverse: reverse, MaxRows: 1, MaxBytes: firstPageBytes, Selection: convertSelection(selection)}
	a.selection, a.onRow = selection, onDone
	a.startRequest(a.scan.Validate())
}

// StartMutate is [Table.Mutate] with a callback. See [Table.StartGet] for the rules.
func (t *Table) StartMutate(ctx context.Context, mutation *Mutation, onDone func(Result, error)) {
	a := t.acquireAsyncCall(ctx, rpc.MethodMutate, clientrpc.Target{Key: mutation.key})
	a.mutate, a.onResult = clientrpc.MutateRequest{Target: a.target, ID: mutation.id, Mutation: mutation.mutation}, onDone
	a.write = mutation.newWriteState()
	a.startRequest(a.mutate.Validate())
}

// asyncCall is the reusable state of a request with a callback. The first
// attempt needs no goroutine. If it has no cached route or fails, a goroutine
// continues the request as a blocking one.
type asyncCall struct {
	asyncRequest
	first  call
	buffer Buffer
}

// asyncCalls is shared by all clients, so that an idle one holds no call.
var asyncCalls sync.Pool

// asyncRequest holds the arguments of the method in use.
type asyncRequest struct {
	operation
	method rpc.Method
	target clientrpc.Target
	write  writeState

	get    clientrpc.GetRequest
	scan   clientrpc.ScanRequest
	mutate clientrpc.MutateRequest
	echo   echoRequest
	// selection is the caller's form of scan.Selection.
	selection *Selection

	onRow    func(Row, error)
	onResult func(Result, error)
}

func (t *Table) acquireAsyncCall(ctx context.Context, method rpc.Method, target clientrpc.Target) *asyncCall {
	a, found := asyncCalls.Get().(*asyncCall)
	if !found {
		a = &asyncCall{}
		a.first.onReply, a.first.onResult = a.first.handleReply, a.handleFirstResult
	}
	a.table, a.ctx, a.method, a.target = t, ctx, method, target
	return a
}

func (a *asyncCall) startRequest(validationErr error) {
	if validationErr != nil {
		go a.finishRequest(nil, validationErr)
		return
	}
	destination, _ := a.table.client.router.cache.Load().findRoute(a.table.name, a.target)
	if destination.server.connection == nil || a.ctx.Err() != nil || a.write.checkTarget(destination.target) != nil {
		go a.retryRequest(nil)
		return
	}
	a.first.request = a.encodeRequest(a.first.request[:0], destination.target)
	a.first.sendRequest(&a.operation, a.method, &destination)
}

func (a *asyncCall) encodeRequest(payload []byte, target clientrpc.Target) []byte {
	switch a.method {
	case rpc.MethodGet:
		a.get.Target = target
		return a.get.Append(payload)
	case rpc.MethodScan:
		a.scan.Target = target
		return a.scan.Append(payload)
	case rpc.MethodMutate:
		a.mutate.Target, a.mutate.ID = target, a.write.getID(&a.table.client.requestIDs)
		return a.mutate.Append(payload)
	default:
		return a.echo.encodeRequest(payload, target)
	}
}

func (a *asyncCall) handleFirstResult(payload []byte, err error) {
	switch client := a.table.client; {
	case err == nil:
		a.finishRequest(payload, nil)
	case errors.Is(err, errRerouted) && client.router.cache.Load().isRerouted(a.table.name, &a.first.destination):
		// A failover reroutes many requests at once, and a goroutine would double the cost of each resend.
		a.recordFailedAttempt(&a.first.attempt, err)
		if a.method == rpc.MethodMutate {
			a.write.recordFailure(a.first.destination.target, err, &client.requestIDs) // It refuses no retry after errRerouted.
		}
		a.lastErr = selectCause(a.lastErr, err)
		client.retryCount.Add(1)
		a.startRequest(nil)
	default:
		go a.retryRequest(err)
	}
}

// retryRequest continues after the first attempt has failed with err, or with nil was not sent.
func (a *asyncCall) retryRequest(err error) {
	var write *writeState
	if a.method == rpc.MethodMutate {
		write = &a.write
	}
	if err != nil {
		a.recordFailedAttempt(&a.first.attempt, err)
		err = a.prepareRetry(&a.first.destination, write, err)
	}
	var reply []byte
	if err == nil {
		reply, _, err = a.sendUntilAnswered(a.method, a.target, write, nil, a.encodeRequest)
	}
	a.finishRequest(reply, err)
}

// finishRequest runs the callback and releases the call.
func (a *asyncCall) finishRequest(reply []byte, err error) {
	table, key := a.table, a.target.Key
	switch a.method {
	case rpc.MethodGet:
		a.deliverRow("get row", reply, err)
	case rpc.MethodScan:
		var trailer clientrpc.ScanTrailer
		if err == nil {
			reply, trailer, err = clientrpc.DecodeScanReply(reply)
		}
		if err == nil && trailer.RowCount == 0 && !trailer.IsEnd {
			go a.scanFirstRow()
			return
		}
		a.deliverRow("scan from", reply, err)
	case rpc.MethodMutate:
		if !table.reusesRows {
			reply = bytes.Clone(reply)
		}
		a.onResult(table.decodeResult(key, reply, a.write.markOutcome(err)))
	default:
		a.deliverRow("echo to the owner of", nil, err)
	}
	a.releaseAsyncCall()
}

func (a *asyncCall) deliverRow(operationName string, page []byte, err error) {
	var result Row
	switch {
	case err != nil:
	case a.table.reusesRows:
		result, err = a.buffer.decodeFirstRow(page, nil)
	default:
		result, err = copyFirstRow(page)
	}
	a.onRow(result, a.table.wrapError(operationName, a.target.Key, err))
}

// scanFirstRow serves a StartGetFirst whose row is beyond the first page.
func (a *asyncCall) scanFirstRow() {
	defer a.releaseAsyncCall()
	options := ScanOptions{Reverse: a.scan.Reverse, Limit: 1, Selection: a.selection}
	for result, err := range a.table.Scan(a.ctx, Range(a.scan.Range), options) {
		a.onRow(result, err)
		return
	}
	a.onRow(Row{}, nil)
}

func (a *asyncCall) releaseAsyncCall() {
	a.releaseContext()
	a.asyncRequest = asyncRequest{}
	a.first.dropReferences()
	clear(a.buffer.cells)
	asyncCalls.Put(a)
}
