package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// callTimeout ends a call whose proposal was lost without a leader change.
	callTimeout = 2 * time.Second
	// callTimeoutFactor times the election timeout applies instead if that is longer.
	callTimeoutFactor = 3
	// maxBackgroundTxnCount bounds the flush commits that one member can put in
	// the Raft log ahead of a fence.
	maxBackgroundTxnCount = 32
)

var errNoLeader = rpc.Errorf(rpc.CodeUnavailable, "metastore has no leader")

// callServer runs call with a context that also ends when the leader changes,
// since etcd would wait seconds for a proposal that it sent to a dead leader.
func (i *instance) callServer(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	return i.callLocal(ctx, max(timeout, callTimeoutFactor*i.getElectionTimeout()), func(ctx context.Context) error {
		if !i.hasLeader() {
			return errNoLeader
		}
		ctx, cancel := syncutil.LinkContexts(ctx, *i.leaderContext.Load())
		defer cancel()
		return call(ctx)
	})
}

// callLocal runs call while the database is open, and stops the instance if call finds damage
// or may have seen the effect of a wrongly applied transaction.
func (i *instance) callLocal(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	i.calls.RLock()
	defer i.calls.RUnlock()
	if i.ctx.Err() != nil {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(i.ctx, cancel)()
	err := call(ctx)
	if err == nil {
		err = i.applyVerifier.verifyRevision()
	}
	return i.stopIfDamaged(err)
}

// Txn implements metastore.KV.
func (i *instance) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	if err := metastore.ValidateTxn(txn); err != nil {
		return nil, err
	}
	if txn.Background {
		select {
		case i.backgroundSlots <- struct{}{}:
			defer func() { <-i.backgroundSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var response *etcdserverpb.TxnResponse
	err := i.callServer(ctx, callTimeout, func(ctx context.Context) (err error) {
		request := convertTxn(txn)
		if response, err = i.server.Txn(ctx, request); err == nil {
			err = i.applyVerifier.verifyOutcome(request, response)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	result := convertTxnResponse(txn, response)
	var stored []*metastore.Entry
	for _, operation := range response.Responses {
		for _, found := range operation.GetResponseRange().GetKvs() {
			stored = append(stored, convertEntry(found))
		}
	}
	if err := i.verifyEntries(ctx, result.Revision, stored); err != nil {
		// The transaction may have committed, so the cause must not match metastore.ErrCompacted.
		return nil, rpc.Errorf(rpc.CodeUnavailable, "verify the result of a transaction: %s", err.Error())
	}
	return result, nil
}

func convertTxnResponse(txn *metastore.Txn, response *etcdserverpb.TxnResponse) *metastore.TxnResult {
	result := &metastore.TxnResult{Committed: response.Succeeded, Revision: response.Header.Revision}
	for index, read := range response.Responses[len(response.Responses)-len(txn.Reads):] {
		entry := &metastore.Entry{Key: txn.Reads[index]}
		if found := read.GetResponseRange().Kvs; len(found) > 0 {
			entry = convertEntry(found[0])
		}
		result.Entries = append(result.Entries, entry)
	}
	return result
}

func (i *instance) verifyEntries(ctx context.Context, revision int64, entries []*metastore.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	return i.callLocal(ctx, callTimeout, func(ctx context.Context) error { return i.checksums.verifyEntries(ctx, revision, entries) })
}

func convertTxn(txn *metastore.Txn) *etcdserverpb.TxnRequest {
	request := &etcdserverpb.TxnRequest{}
	for _, condition := range txn.Conditions {
		compare := &etcdserverpb.Compare{Key: []byte(condition.Key), Target: etcdserverpb.Compare_MOD,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: condition.Revision}}
		if condition.AnyRevision {
			compare.Result = etcdserverpb.Compare_GREATER
		}
		request.Compare = append(request.Compare, compare)
	}
	for _, key := range txn.Deletes {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{
			RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte(key)}}})
	}
	for _, put := range txn.Puts {
		request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{
			RequestPut: &etcdserverpb.PutRequest{Key: []byte(put.Key), Value: put.Value}}})
	}
	for _, key := range txn.Reads {
		request.Failure = append(request.Failure, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{
			RequestRange: &etcdserverpb.RangeRequest{Key: []byte(key)}}})
	}
	request.Success = append(request.Success, request.Failure...)
	return request
}

func convertEntry(stored *mvccpb.KeyValue) *metastore.Entry {
	return &metastore.Entry{Key: string(stored.Key), Value: stored.Value, Revision: stored.ModRevision}
}

// ListPage implements metastore.KV.
func (i *instance) ListPage(ctx context.Context, request *metastore.PageRequest) (page *metastore.Page, err error) {
	err = i.callServer(ctx, callTimeout, func(ctx context.Context) (err error) {
		if err = i.server.LinearizableReadNotify(ctx); err == nil {
			page, err = readPage(ctx, i.server.KV(), request)
		}
		return err
	})
	if err == nil {
		err = i.verifyEntries(ctx, page.Revision, page.Entries)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func readPage(ctx context.Context, store mvcc.KV, request *metastore.PageRequest) (*metastore.Page, error) {
	start, end := max(request.Prefix, request.AfterKey+"\x00"), []byte{}
	if request.Prefix != "" {
		end = []byte(clientv3.GetPrefixRangeEnd(request.Prefix))
	}
	options := mvcc.RangeOptions{Rev: request.Revision}
	if request.Limit != 0 {
		options.Limit = int64(request.Limit) + 1
	}
	// The server's own Range would count all remaining keys for every page.
	result, err := store.Range(ctx, []byte(start), end, options)
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil, fmt.Errorf("list at revision %d: %w", request.Revision, metastore.ErrCompacted)
	}
	if err != nil {
		return nil, err
	}
	page := &metastore.Page{Revision: cmp.Or(request.Revision, result.Rev)}
	byteCount := 0
	for index, stored := range result.KVs {
		if byteCount > metastore.MaxTxnBytes || int64(index+1) == options.Limit {
			page.HasMore = true
			break
		}
		page.Entries, byteCount = append(page.Entries, convertEntry(stored)), byteCount+len(stored.Key)+len(stored.Value)
	}
	return page, nil
}

// Watch implements metastore.WatchableKV.
func (i *instance) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	return i.watchEvents(ctx, afterRevision, func(events []metastore.Event) error {
		err := i.callLocal(ctx, callTimeout, func(ctx context.Context) error { return i.checksums.verifyEvents(ctx, max(1, afterRevision), events) })
		if err != nil {
			return err
		}
		afterRevision = events[len(events)-1].Entry.Revision
		return apply(events)
	})
}

// watchEvents is Watch without verification. etcd reads the events from the database file unless the watch is current.
func (i *instance) watchEvents(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	stream := i.server.Watchable().NewWatchStream()
	defer stream.Close()
	// An empty, non-nil end selects every key from the start.
	if _, err := stream.Watch(ctx, clientv3.AutoWatchID, []byte{0}, []byte{}, afterRevision+1); err != nil {
		return err
	}
	for {
		select {
		case response := <-stream.Chan():
			if response.CompactRevision != 0 {
				return fmt.Errorf("watch after revision %d: %w", afterRevision, metastore.ErrCompacted)
			}
			events := make([]metastore.Event, len(response.Events))
			for index, event := range response.Events {
				events[index] = metastore.Event{Entry: convertEntry(event.Kv), Deleted: event.Type == mvccpb.DELETE}
			}
			if len(events) > 0 {
				if err := apply(events); err != nil {
					return err
				}
			}
		case <-i.ctx.Done():
			return rpc.Errorf(rpc.CodeUnavailable, "metastore member stopped")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
