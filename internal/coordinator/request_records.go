package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The records of a request make its attempts, on any leader and however late, act as one.

const (
	// requestKeyPrefix holds, by request id, what a request addressed
	// at its first attempt.
	requestKeyPrefix = "admin/"
	// markerKeyPrefix holds, by request id, the pb.AdminOutcome of a request.
	markerKeyPrefix = requestKeyPrefix + "outcome/"
	// horizonKey holds the pb.RequestHorizon.
	horizonKey = requestKeyPrefix + "horizon"
	// requestRetention is the least time for which both kinds of record are kept.
	requestRetention   = time.Hour
	recordTrimInterval = 5 * time.Minute
)

var errRecordsExpired = rpc.Errorf(rpc.CodeConflict,
	"the request began over %v ago, and its records have expired; check its effect before you repeat it", requestRetention)

func formatMarkerKey(request *pb.AdminRequest) string {
	return metastore.FormatKey(markerKeyPrefix, request.RequestId)
}

// checkStartRevision returns a start revision if request asks for one. It refuses a request
// whose records may have been deleted, unless it only rewrites files, which can take hours.
func (a *admin) checkStartRevision(ctx context.Context, request *pb.AdminRequest) (startRevision int64, err error) {
	if maintain := request.GetMaintainRegions(); request.StartRevision == nil || maintain != nil && !maintain.RepairClock || request.GetPurgeDeleted() != nil {
		return 0, nil
	}
	if *request.StartRevision == 0 {
		return a.tracker.getRevision(), nil
	}
	horizon := &pb.RequestHorizon{}
	if _, err = metastore.ReadRecord(ctx, a.kv, horizonKey, horizon); err == nil && *request.StartRevision < horizon.Revision {
		err = errRecordsExpired
	}
	return 0, err
}

// getRequestStore returns the store for the one update that request makes. A
// paused node can deliver an attempt after the request has completed and later
// requests have reversed it.
func (a *admin) getRequestStore(request *pb.AdminRequest) *metastore.Store {
	return a.store.WithMarker(formatMarkerKey(request))
}

// hasFinalOutcome reports whether an attempt of request has made its change or was refused.
func (a *admin) hasFinalOutcome(ctx context.Context, request *pb.AdminRequest) (bool, error) {
	marker, err := metastore.GetEntry(ctx, a.kv, formatMarkerKey(request))
	return marker.GetRevision() != 0, err
}

// finalizeOutcome stores a refusal or a success as the request's marker, so that no other
// attempt can apply after it. It returns the stored refusal, or else attemptErr.
func (a *admin) finalizeOutcome(ctx context.Context, request *pb.AdminRequest, attemptErr error) error {
	return a.storeFirstOutcome(ctx, formatMarkerKey(request), attemptErr)
}

// storeFirstOutcome is finalizeOutcome for the pb.AdminOutcome at key.
func (a *admin) storeFirstOutcome(ctx context.Context, key string, attemptErr error) (err error) {
	stored := &pb.AdminOutcome{}
	switch {
	case isRefusal(attemptErr):
		stored.Code, stored.Message = uint32(rpc.GetCode(attemptErr)), []byte(attemptErr.Error())
		fallthrough
	case attemptErr == nil:
		_, err = metastore.SwapRecord(ctx, a.kv, key, 0, stored)
	case ctx.Err() == nil:
		_, err = metastore.ReadRecord(ctx, a.kv, key, stored)
	}
	if err != nil {
		return rpc.Errorf(rpc.CodeOutcomeUnknown, "finalize the outcome of the request: %w", err)
	}
	if stored.Code != 0 {
		return refusalError{rpc.Errorf(rpc.Code(stored.Code), "%s", stored.Message)}
	}
	return attemptErr
}

// executeUntilFinal calls execute unless request has a marker. It is for the operations
// whose change is no single transaction, and whose marker finalizeOutcome stores.
func (a *admin) executeUntilFinal(ctx context.Context, request *pb.AdminRequest, execute func() error) error {
	if isFinal, err := a.hasFinalOutcome(ctx, request); isFinal || err != nil {
		return err
	}
	return execute()
}

// resolveOnce returns what resolve returned at the first attempt of requestID,
// on any leader. It turns a relative request, such as "merge with the next
// region", into an absolute one, which is idempotent.
func resolveOnce[Message any, Resolution interface {
	*Message
	proto.Message
}](ctx context.Context, a *admin, requestID uint64, resolve func() (Resolution, error)) (Resolution, error) {
	key, stored := metastore.FormatKey(requestKeyPrefix, requestID), Resolution(new(Message))
	if revision, err := metastore.ReadRecord(ctx, a.kv, key, stored); err != nil || revision != 0 {
		return stored, err
	}
	resolution, err := resolve()
	if err != nil {
		return nil, err
	}
	stored = proto.CloneOf(resolution) // It may be a record of the mirror.
	_, err = metastore.SwapRecord(ctx, a.kv, key, 0, stored)
	return stored, err
}

// trimRecords deletes the old records of requests and of the audit log, until the term ends.
func (a *admin) trimRecords() {
	// Records have no time. Those up to oldRevision were stored before oldTime.
	oldRevision, oldTime := a.tracker.getRevision(), time.Now()
	for clock.Sleep(a.termCtx, recordTrimInterval) {
		for _, prefix := range auditPrefixes {
			a.deleteRecords(prefix, func(_ *metastore.Entry, newerCount int) bool { return newerCount >= maxAuditRecordCount })
		}
		if time.Since(oldTime) >= requestRetention {
			a.expireRequests(oldRevision, recordTrimInterval)
			oldRevision, oldTime = a.tracker.getRevision(), time.Now()
		}
	}
}

// expireRequests refuses the requests that began before revision, and deletes the records up to
// it after delay, in which the attempts that were already admitted read theirs.
func (a *admin) expireRequests(revision int64, delay time.Duration) {
	txn := &metastore.Txn{Puts: []*metastore.Entry{metastore.NewPut(horizonKey, &pb.RequestHorizon{Revision: revision})}, Background: true}
	if _, err := metastore.CommitTxn(a.termCtx, a.kv, txn); err == nil && clock.Sleep(a.termCtx, delay) {
		a.deleteRecords(requestKeyPrefix, func(entry *metastore.Entry, _ int) bool { return entry.Revision <= revision })
	}
}

// deleteRecords uses one background transaction per expired record, and stops at the first error.
func (a *admin) deleteRecords(prefix string, isExpired func(entry *metastore.Entry, newerCount int) bool) {
	entries, err := a.listOldestFirst(a.termCtx, prefix)
	for index, entry := range entries {
		if err == nil && isExpired(entry, len(entries)-1-index) {
			_, err = metastore.CommitTxn(a.termCtx, a.kv, &metastore.Txn{Deletes: []string{entry.Key}, Background: true})
		}
	}
	if err != nil && a.termCtx.Err() == nil {
		a.logger.Warn("old records were not deleted", "prefix", prefix, "error", err)
	}
}

func (a *admin) listOldestFirst(ctx context.Context, prefix string) ([]*metastore.Entry, error) {
	entries, _, err := metastore.ListEntries(ctx, a.kv, prefix)
	slices.SortFunc(entries, func(a, b *metastore.Entry) int { return cmp.Compare(a.Revision, b.Revision) })
	return entries, err
}
