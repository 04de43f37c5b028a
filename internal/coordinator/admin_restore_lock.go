package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The range restores of a table run one at a time, because a region refuses one whose receipt later restores
// have displaced. The lock is a metastore record, so a restore keeps it while its client finds a new leader.
// Only progress depends on the lock: the receipts keep a restore that has lost it from replacing a row twice.

const (
	// restoreLockPrefix holds, by table id, a pb.Counter with the id of the running request, or zero.
	restoreLockPrefix = requestKeyPrefix + "restore-lock/"
	// restoreLockTimeout is the time without a renewal after which the next request takes the lock.
	restoreLockTimeout         = 10 * time.Second
	restoreLockRenewalInterval = 2 * time.Second
	restoreLockPollInterval    = 20 * time.Millisecond
)

// runWithRestoreLock calls restore with the lock of the request's table. It keeps the lock for a retry unless the outcome is final.
func (a *admin) runWithRestoreLock(ctx context.Context, request *pb.AdminRequest, restore func() error) error {
	table := a.tracker.getCatalog().GetTableByName(request.Table)
	if isFinal, err := a.hasFinalOutcome(ctx, request); err != nil {
		return err
	} else if table == nil {
		return restore()
	} else if isFinal {
		a.swapRestoreLock(ctx, table.Id, request.RequestId, 0)
		return restore()
	}
	if err := a.acquireRestoreLock(ctx, table.Id, request.RequestId); err != nil {
		return err
	}
	stopRenewals := clock.StartRepeating(ctx, restoreLockRenewalInterval, func(ctx context.Context) {
		a.swapRestoreLock(ctx, table.Id, request.RequestId, request.RequestId)
	})
	err := restore()
	if stopRenewals(); err == nil || isRefusal(err) {
		a.swapRestoreLock(ctx, table.Id, request.RequestId, 0)
	}
	return err
}

// acquireRestoreLock admits requests in the order of their arrival at this leader, and a retry of the lock's owner at once.
func (a *admin) acquireRestoreLock(ctx context.Context, tableID, requestID uint64) error {
	key, owner := metastore.FormatKey(restoreLockPrefix, tableID), &pb.Counter{}
	revision, err := metastore.ReadRecord(ctx, a.kv, key, owner)
	if err != nil || owner.Value == requestID {
		return err
	}
	queue := semaphore.NewWeighted(1)
	if existing, isPresent := a.restoreQueues.SetIfAbsent(tableID, queue); isPresent {
		queue = existing
	}
	if err := queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.Release(1)
	for renewalTime := time.Now(); err == nil && owner.Value != requestID; {
		previousRevision := revision
		if owner.Value == 0 || time.Since(renewalTime) >= restoreLockTimeout {
			owner.Value = requestID
			revision, err = metastore.SwapRecord(ctx, a.kv, key, revision, owner)
		} else if owner.Reset(); clock.Sleep(ctx, restoreLockPollInterval) {
			revision, err = metastore.ReadRecord(ctx, a.kv, key, owner)
		} else {
			err = ctx.Err()
		}
		if revision != previousRevision {
			renewalTime = time.Now()
		}
	}
	return err
}

// swapRestoreLock stores nextID if requestID has the lock. After a failure, the lock times out.
func (a *admin) swapRestoreLock(ctx context.Context, tableID, requestID, nextID uint64) {
	key, owner := metastore.FormatKey(restoreLockPrefix, tableID), &pb.Counter{}
	if revision, err := metastore.ReadRecord(ctx, a.kv, key, owner); err == nil && owner.Value == requestID {
		_, _ = metastore.SwapRecord(ctx, a.kv, key, revision, &pb.Counter{Value: nextID})
	}
}
