package server

import (
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// restoreRange fails with rpc.CodeInvalid if no retry of the request can succeed.
func (s *Server) restoreRange(ctx context.Context, request *pb.RestoreRangeRequest) (*pb.RestoreRangeResponse, error) {
	if len(request.RequestId) != row.RequestIDBytes || request.RestoreId == 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "request_id has %d bytes and restore_id=%d, expected %d bytes and a nonzero id", len(request.RequestId), request.RestoreId, row.RequestIDBytes)
	}
	regions, err := s.current.Load().getRegions([]*pb.RegionTarget{request.Region})
	if err != nil {
		return nil, err
	}
	part, err := s.loadPart(ctx, request.PartId)
	if err != nil {
		return nil, err
	}
	owned, keys := regions[0], row.Range{Start: request.StartKey, End: request.EndKey}
	// The leader's check of the whole range misses concurrent deletions and restores.
	if unregister, err := s.admitRangeDeletion(ctx, owned.route.TableId, keys); err == nil {
		defer unregister()
	} else if !owned.HasRestored(request.RestoreId, row.RequestID(request.RequestId), keys) { // A duplicate finds its own rows.
		return nil, err
	}
	var check change.DeletionCheck
	if _, err := check.Decode(request.DeletionCheck); err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "deletion_check: %w", err)
	} else if check.Result == change.CheckPassed {
		ownCheck, err := protection.SimulateRestoreCheck(ctx, s.controlPool, s.GetCatalog, owned.route.TableId, keys)
		if err != nil {
			return nil, err
		}
		check.Result = max(check.Result, ownCheck.Result)
	}
	commit := func(ctx context.Context, manifest *pb.Manifest) error {
		return owned.commitManifestIf(ctx, manifest, metastore.RequirePart(part))
	}
	endKey, err := owned.RestoreRangeOnce(ctx, request.RestoreId, row.RequestID(request.RequestId), keys, part.Manifest, check, commit)
	if _, isStale := errors.AsType[*dedup.StaleRequestError](err); isStale {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	return &pb.RestoreRangeResponse{EndKey: endKey}, translateError(err)
}

func (s *Server) countExpiredCells(ctx context.Context, request *pb.CountExpiredCellsRequest) (*pb.CountExpiredCellsResponse, error) {
	if request.Schema == nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the request has no schema")
	}
	part, err := s.loadPart(ctx, request.PartId)
	if err != nil {
		return nil, err
	}
	cellCount, err := s.engine.CountExpiredCells(ctx, part.Manifest, row.Range{Start: request.StartKey, End: request.EndKey}, request.Schema)
	return &pb.CountExpiredCellsResponse{CellCount: cellCount}, translateError(err)
}

func (s *Server) loadPart(ctx context.Context, partID uint64) (metastore.SnapshotPart, error) {
	parts, err := s.metastore.GetParts(ctx, []uint64{partID})
	if err != nil {
		return metastore.SnapshotPart{}, translateError(err)
	}
	if len(parts) == 0 {
		return metastore.SnapshotPart{}, rpc.Errorf(rpc.CodeInvalid, "the snapshot with part %d was dropped", partID)
	}
	freezeTime := s.engine.GetFreezeTime()
	if freezeTime == 0 {
		return parts[0], nil
	}
	snapshot, err := s.metastore.GetSnapshot(ctx, parts[0].SnapshotId)
	if err != nil {
		return metastore.SnapshotPart{}, translateError(err)
	}
	checkpointRevision, err := s.metastore.GetTimeCheckpointRevision(ctx)
	if err != nil {
		return metastore.SnapshotPart{}, translateError(err)
	}
	return parts[0].InferFreezeTime(snapshot, freezeTime, checkpointRevision), nil
}
