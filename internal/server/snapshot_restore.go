package server

import (
	"context"
	"errors"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// restoreRange fails with rpc.CodeInvalid if no retry of the request can succeed.
func (s *Server) restoreRange(ctx context.Context, request *pb.RestoreRangeRequest) (*pb.RestoreRangeResponse, error) {
	if len(request.RequestId) != row.RequestIDBytes {
		return nil, rpc.Errorf(rpc.CodeInvalid, "request_id has %d bytes, expected %d", len(request.RequestId), row.RequestIDBytes)
	}
	regions, err := s.current.Load().getRegions([]*pb.RegionTarget{request.Region})
	if err != nil {
		return nil, err
	}
	parts, err := s.metastore.GetParts(ctx, []uint64{request.PartId})
	if err != nil {
		return nil, translateError(err)
	}
	if len(parts) == 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the snapshot with part %d was dropped", request.PartId)
	}
	owned, part, keys := regions[0], parts[0], row.Range{Start: request.StartKey, End: request.EndKey}
	endKey, err := owned.RestoreRange(ctx, row.RequestID(request.RequestId), keys, part.Manifest, func(ctx context.Context, manifest *pb.Manifest) error {
		return owned.commitManifestIf(ctx, manifest, metastore.RequirePart(part))
	})
	if _, isStale := errors.AsType[*dedup.StaleRequestError](err); isStale {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	return &pb.RestoreRangeResponse{EndKey: endKey}, translateError(err)
}
