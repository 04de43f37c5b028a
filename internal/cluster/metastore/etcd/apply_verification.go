package etcd

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// applyVerifier detects a transaction whose outcome differs from that on intact members. etcd
// evaluates conditions on the database file, without a checksum. The verifier evaluates them
// on etcd's key index, which is in memory, and so predicts the revision after each transaction.
type applyVerifier struct {
	server *etcdserver.EtcdServer
	// mutex keeps etcd from applying the next transaction during a verification.
	mutex sync.Mutex
	// backend is the database of the last prediction, or nil before the first.
	backend backend.Backend
	// appliedIndex is etcd's applied index before the last transaction.
	appliedIndex     uint64
	expectedRevision int64
	// divergence is the first failed verification. Later revisions can match by chance.
	divergence error
}

// predictRevision verifies the previous transaction. etcd must apply request after it returns.
func (v *applyVerifier) predictRevision(request *etcdserverpb.TxnRequest) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.compareRevision(); err != nil {
		return err
	}
	v.backend, v.appliedIndex = v.server.Backend(), v.server.AppliedIndex()
	isOverQuota := len(v.server.Alarms()) > 0 && hasPut(request)
	index := v.openIndex(0)
	defer index.End()
	v.expectedRevision = index.Rev()
	if !isOverQuota && index.meetsConditions(request) && slices.ContainsFunc(request.Success, index.isChangedBy) {
		v.expectedRevision++
	}
	return index.err
}

// verifyRevision fails if a transaction that took effect before the call had a wrong outcome.
func (v *applyVerifier) verifyRevision() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.compareRevision()
}

// compareRevision requires the mutex.
func (v *applyVerifier) compareRevision() error {
	isApplied := v.server.AppliedIndex() > v.appliedIndex
	index := v.openIndex(0)
	revision := index.Rev()
	index.End()
	isWrong := revision > v.expectedRevision || isApplied && revision < v.expectedRevision
	// A snapshot also changes the revision. Backend waits for the end of its installation.
	if v.divergence == nil && isWrong && v.server.Backend() == v.backend {
		v.divergence = fmt.Errorf("%w: the transaction after Raft index %d led to revision %d, expected %d",
			errDamagedDatabase, v.appliedIndex, revision, v.expectedRevision)
	}
	return v.divergence
}

// verifyOutcome covers the outcomes that leave the revision unchanged: that of a read-only
// transaction, and a refusal, which etcd returns before it advances the applied index.
func (v *applyVerifier) verifyOutcome(request *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse) error {
	if slices.ContainsFunc(response.Responses, func(operation *etcdserverpb.ResponseOp) bool {
		return operation.GetResponsePut() != nil || operation.GetResponseDeleteRange().GetDeleted() > 0
	}) {
		return nil
	}
	index := v.openIndex(response.Header.Revision)
	defer index.End()
	if expected := index.meetsConditions(request); index.err == nil && response.Succeeded != expected {
		return fmt.Errorf("%w: conditions evaluated to %t at revision %d, expected %t", errDamagedDatabase, response.Succeeded, index.revision, expected)
	}
	return index.err
}

// indexReader reads etcd's key index, and never the database file.
type indexReader struct {
	mvcc.TxnRead
	// revision is 0 for the current one.
	revision int64
	// err invalidates all results.
	err error
}

// openIndex returns a reader that delays writes until its End.
func (v *applyVerifier) openIndex(revision int64) *indexReader {
	return &indexReader{TxnRead: v.server.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO()), revision: revision}
}

// getKeyRevision returns 0 for an absent key.
func (r *indexReader) getKeyRevision(key []byte) int64 {
	result, err := r.Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: r.revision, FastKeysOnly: true})
	if err != nil {
		r.err = err
	} else if len(result.KVs) > 0 {
		return result.KVs[0].ModRevision
	}
	return 0
}

// meetsConditions supports the comparisons that convertTxn produces.
func (r *indexReader) meetsConditions(request *etcdserverpb.TxnRequest) bool {
	return !slices.ContainsFunc(request.Compare, func(compare *etcdserverpb.Compare) bool {
		if compare.Result == etcdserverpb.Compare_GREATER {
			return r.getKeyRevision(compare.Key) <= compare.GetModRevision()
		}
		return r.getKeyRevision(compare.Key) != compare.GetModRevision()
	})
}

func (r *indexReader) isChangedBy(operation *etcdserverpb.RequestOp) bool {
	deletion := operation.GetRequestDeleteRange()
	return operation.GetRequestPut() != nil || deletion != nil && r.getKeyRevision(deletion.Key) != 0
}
