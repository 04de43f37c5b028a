package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

var errUnknownOperation = rpc.Errorf(rpc.CodeInvalid, "admin request has no known operation")

// admin executes administrative requests.
type admin struct {
	termCtx      context.Context
	coordinators []*pb.Coordinator
	logger       *slog.Logger
	tracker      *tracker
	store        *metastore.Store
	kv           metastore.KV
	pool         *rpc.Pool
	logs         wal.Environment
	timeKeeper   *clustertime.Keeper
	events       *eventLog
	caller       *serverCaller
	sampler      *sampler
	transitions  *transitionRunner
	loads        *loadModel
	recovery     *recovery
	balancer     *balancer
	status       *statusReporter

	// isRenewed holds, by id, the tables in creation and the temporary tables and snapshots that a request has used recently.
	isRenewed       syncutil.ExpiringMap[uint64, bool]
	serverStateLock *semaphore.Weighted
	// restoreQueues holds, by table id, the requests that wait in acquireRestoreLock.
	restoreQueues syncutil.Map[uint64, *semaphore.Weighted]
	// v3Revision is the last result of metastore.Store.LoadV3Revision.
	v3Revision atomic.Uint64
	// untrimmedAttributeBytes is the size of the attribute records since the start of their last trim.
	untrimmedAttributeBytes atomic.Int64
	attributeTrimRequests   chan struct{}
}

// executeRequest returns when the operation of request is complete. A repeated
// request continues the operation and does not apply it again.
func (a *admin) executeRequest(ctx context.Context, request *pb.AdminRequest) (*pb.AdminResponse, error) {
	if request.RequestId == 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "admin request has request_id=0")
	}
	err := a.tracker.mirror.Sync(ctx)
	if err != nil {
		return nil, err
	}
	response := &pb.AdminResponse{}
	switch operation := request.Operation.(type) {
	case nil:
		err = errUnknownOperation
	case *pb.AdminRequest_GetStatus:
		response.Status, err = a.status.buildStatus(ctx)
	case *pb.AdminRequest_ListRegions:
		response.Regions, err = a.status.listRegions(ctx, request.Table)
	case *pb.AdminRequest_ListSnapshots:
		response.Snapshots = a.status.buildRetentionReport().snapshots
	case *pb.AdminRequest_ListAuditRecords:
		response.AuditRecords, err = a.listAuditRecords(ctx)
	case *pb.AdminRequest_GetSnapshotCursor:
		response.SnapshotCursor, err = a.getSnapshotCursor(ctx, request.Table, operation.GetSnapshotCursor)
	case *pb.AdminRequest_GetClusterTime:
		if response.ClusterTime, err = a.getClusterTime(ctx, request.Table); err == nil {
			response.ClusterTime.V3Revision, err = a.store.LoadV3Revision(ctx)
		}
	case *pb.AdminRequest_CheckHistory:
		response.HistoryCheck, err = a.checkHistory(ctx, operation.CheckHistory)
	case *pb.AdminRequest_RenewSnapshot:
		response.TemporarySnapshot, err = a.renewSnapshot(operation.RenewSnapshot)
	case *pb.AdminRequest_RenewTable:
		err = a.renewTable(request.Table)
	case *pb.AdminRequest_FinishImport:
		err = a.finishImport(ctx, operation.FinishImport)
	case *pb.AdminRequest_RecordRangeDeletion:
		err = a.recordRangeDeletion(request.Table, operation.RecordRangeDeletion)
	case *pb.AdminRequest_RecordImport:
		err = a.recordImport(ctx, request, operation.RecordImport)
	case *pb.AdminRequest_AuditDeletions:
		err = a.auditDeletions(ctx, request, operation.AuditDeletions)
	default:
		if response.StartRevision, err = a.checkStartRevision(ctx, request); err == nil && response.StartRevision == 0 {
			err = a.auditChange(ctx, request, func() error { return a.executeOnce(ctx, request, response) })
		}
	}
	if err == nil {
		err = a.tracker.mirror.Sync(ctx)
	}
	response.CatalogVersion = a.tracker.getCatalog().GetVersion()
	return response, err
}

// executeOnce executes the operations that have a marker. Each makes its change through
// getRequestStore or executeUntilFinal, or only after hasFinalOutcome.
func (a *admin) executeOnce(ctx context.Context, request *pb.AdminRequest, response *pb.AdminResponse) (err error) {
	switch operation := request.Operation.(type) {
	case *pb.AdminRequest_MoveRegion:
		err = a.executeUntilFinal(ctx, request, func() error { return a.executeMove(ctx, request, operation.MoveRegion) })
	case *pb.AdminRequest_SplitRegion:
		err = a.executeUntilFinal(ctx, request, func() error { return a.executeSplit(ctx, request, operation.SplitRegion.GetKey()) })
	case *pb.AdminRequest_MergeRegion:
		err = a.executeUntilFinal(ctx, request, func() error { return a.removeBoundary(ctx, request, operation.MergeRegion.GetKey()) })
	case *pb.AdminRequest_PurgeDeleted:
		err = a.executeUntilFinal(ctx, request, func() error { return a.purgeDeleted(ctx, request, operation.PurgeDeleted, response) })
	case *pb.AdminRequest_MaintainRegions:
		err = a.executeUntilFinal(ctx, request, func() error { return a.maintainRegions(ctx, request, operation.MaintainRegions) })
	case *pb.AdminRequest_ForgetConsumer:
		err = a.executeUntilFinal(ctx, request, func() error { return a.forgetConsumer(ctx, request, operation.ForgetConsumer) })
	case *pb.AdminRequest_ConfirmTime:
		err = a.confirmTime(ctx, request)
	case *pb.AdminRequest_CreateTable:
		err = a.createTable(ctx, request, operation.CreateTable)
	case *pb.AdminRequest_AlterTable:
		err = a.alterTable(ctx, request, operation.AlterTable)
	case *pb.AdminRequest_DropTable:
		err = a.dropTable(ctx, request, pb.Table_STATE_RETAINING)
	case *pb.AdminRequest_PurgeTable:
		err = a.dropTable(ctx, request, pb.Table_STATE_DROPPING)
	case *pb.AdminRequest_UndropTable, *pb.AdminRequest_UndropTableWithoutTtl:
		response.RestoreResult, err = a.undropTable(ctx, request)
	case *pb.AdminRequest_CreateSnapshot, *pb.AdminRequest_BeginBackup:
		err = a.createSnapshot(ctx, request, cmp.Or(request.GetCreateSnapshot(), request.GetBeginBackup()))
	case *pb.AdminRequest_DropSnapshot:
		err = a.dropSnapshot(ctx, request, operation.DropSnapshot)
	case *pb.AdminRequest_RestoreSnapshot, *pb.AdminRequest_RestoreSnapshotWithoutTtl:
		response.RestoreResult, err = a.restoreSnapshot(ctx, request, cmp.Or(request.GetRestoreSnapshot(), request.GetRestoreSnapshotWithoutTtl()))
	case *pb.AdminRequest_BeginRestore:
		err = a.beginRestore(ctx, request, operation.BeginRestore)
	case *pb.AdminRequest_SetSnapshotExpiry:
		err = a.setSnapshotExpiry(ctx, request, operation.SetSnapshotExpiry)
	case *pb.AdminRequest_SetGrant:
		err = a.setGrant(ctx, request, operation.SetGrant)
	case *pb.AdminRequest_SetSettings:
		err = a.getRequestStore(request).UpdateSettings(ctx, func(settings *pb.Settings) {
			if !request.KeepsCompactionPaused {
				settings.CompactionPaused = operation.SetSettings.GetCompactionPaused()
			}
			if !request.KeepsBalancerPaused {
				settings.BalancerPaused = operation.SetSettings.GetBalancerPaused()
			}
		})
	case *pb.AdminRequest_SetClientLimit:
		err = a.setClientLimit(ctx, request, operation.SetClientLimit)
	case *pb.AdminRequest_FinalizeUpgrade:
		err = a.finalizeUpgrade(ctx, request)
	case *pb.AdminRequest_SetServerState:
		err = a.setServerState(ctx, request, operation.SetServerState)
	case *pb.AdminRequest_DeclareGone:
		response.Consequence, err = a.declareGone(ctx, request)
	case *pb.AdminRequest_AcceptDataLoss:
		err = a.acceptDataLoss(ctx, request, operation.AcceptDataLoss.GetServer())
	default:
		return errUnknownOperation
	}
	return a.finalizeOutcome(ctx, request, err)
}
