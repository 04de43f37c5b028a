package etcd

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3alarm"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// seedKind says what is known about the writes that a seed's log lacks.
type seedKind int

const (
	// seedComplete has every acknowledged write.
	seedComplete seedKind = iota
	// seedDeclared has them too, unless a disk is an old copy.
	seedDeclared
	// seedLossy follows an accepted loss.
	seedLossy
)

const (
	// minRevisionGap exceeds the revisions of years, and does not depend on a clock.
	minRevisionGap = 1 << 36
	// revisionsPerMillisecond exceeds any rate of commits, and keeps revisions below 2^53.
	revisionsPerMillisecond = 64
	// minTermGap exceeds the terms of 1,023 groups, and does not depend on a clock.
	minTermGap = 1024 * seedTermIncrement
	// maxTermMilliseconds keeps a wrong clock from overflowing the term.
	maxTermMilliseconds = 1 << 63 / seedTermIncrement
)

// computeForcedTerm raises term above that of any log that a declaration abandons. The slots
// that answer may know none of that log's groups, which can include an earlier forced start.
func computeForcedTerm(term uint64, now time.Time) uint64 {
	return max(term+minTermGap, uint64(min(max(0, now.UnixMilli()), maxTermMilliseconds))*seedTermIncrement)
}

// computeForcedRevision returns a revision, and a region id, that no lost write can have used.
// Only the clock separates it from the result of an earlier forced start whose disks are lost too,
// so the gaps do not add up, unless revision shows that the clock is behind.
func computeForcedRevision(revision int64, now time.Time) int64 {
	const minClockLead = 1000 * revisionsPerMillisecond
	if clockRevision := now.UnixMilli()*revisionsPerMillisecond + minRevisionGap; clockRevision > revision+minClockLead {
		return clockRevision
	}
	return revision + minRevisionGap
}

// applyForcedStart applies the rest of source's log to database, and then skips the revisions
// that lost writes may have used as ids. The order matters: conditions refer to revisions.
func (d disk) applyForcedStart(database backend.Backend, source verifiedLog, kind seedKind) error {
	ctx, closed := context.Background(), newClosedKV(d.zapLogger, database)
	alarms, err := v3alarm.NewAlarmStore(d.zapLogger, schema.NewAlarmBackend(d.zapLogger, database))
	if err != nil {
		return errors.Join(err, closed.store.Close())
	}
	for _, request := range decodeRequests(selectWrites(source.entries, source.checkpoint.AppliedIndex)) {
		switch alarm := request.Alarm; {
		case alarm.GetAction() == etcdserverpb.AlarmRequest_ACTIVATE:
			alarms.Activate(types.ID(alarm.MemberID), alarm.Alarm)
		case alarm.GetAction() == etcdserverpb.AlarmRequest_DEACTIVATE:
			alarms.Deactivate(types.ID(alarm.MemberID), alarm.Alarm)
		case request.Txn != nil && (len(alarms.Get(etcdserverpb.AlarmType_NOSPACE)) == 0 || !hasPut(request.Txn)):
			_, txnErr := closed.applyTxn(ctx, request.Txn)
			err = errors.Join(err, txnErr)
		}
	}
	err = errors.Join(err, metastore.NewStore(closed).StartEpoch(ctx)) // The skipped revisions belong to no earlier epoch.
	revision := computeForcedRevision(closed.store.Rev(), time.Now())
	if err := errors.Join(err, closed.store.Close()); err != nil {
		return err
	}
	setCompactedRevision(database, revision)
	closed = newClosedKV(d.zapLogger, database)
	store := metastore.NewStore(closed)
	err = store.SkipRegionIDs(ctx, uint64(revision))
	if err == nil && kind == seedLossy {
		err = errors.Join(store.RecordRollback(ctx), store.RecordForcedStart(ctx))
	}
	return errors.Join(err, closed.store.Close())
}

// hasPut reports whether etcd refuses request during a quota alarm.
func hasPut(request *etcdserverpb.TxnRequest) bool {
	return slices.ContainsFunc(request.Success, func(operation *etcdserverpb.RequestOp) bool { return operation.GetRequestPut() != nil })
}

// closedKV is a metastore.KV over a database that no etcd server runs.
type closedKV struct {
	logger *zap.Logger
	store  mvcc.KV
}

func newClosedKV(logger *zap.Logger, database backend.Backend) closedKV {
	return closedKV{logger, mvcc.NewStore(logger, database, &lease.FakeLessor{}, mvcc.StoreConfig{})}
}

func (k closedKV) applyTxn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	response, _, err := txn.Txn(ctx, k.logger, request, true, k.store, &lease.FakeLessor{}, false)
	return response, err
}

// Txn implements metastore.KV. Its errors are definite, since a retry cannot help.
func (k closedKV) Txn(ctx context.Context, request *metastore.Txn) (*metastore.TxnResult, error) {
	response, err := k.applyTxn(ctx, convertTxn(request))
	if err != nil {
		return nil, errors.Join(err, metastore.ErrInvalid)
	}
	return convertTxnResponse(request, response), nil
}

// ListPage implements metastore.KV.
func (k closedKV) ListPage(ctx context.Context, request *metastore.PageRequest) (*metastore.Page, error) {
	page, err := readPage(ctx, k.store, request)
	if err != nil {
		return nil, errors.Join(err, metastore.ErrInvalid)
	}
	return page, nil
}
