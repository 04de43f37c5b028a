package server

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

func (s *Server) handleDeleteRange(call *rpc.Call) { s.enqueueCall(call, s.serveDeleteRange) }

func (s *Server) serveDeleteRange(from caller, payload []byte, responder rpc.Responder) {
	var request clientrpc.DeleteRangeRequest
	if err := request.Decode(payload); err != nil {
		responder.ReplyError(err)
		return
	}
	owned, err := s.admitWrite(&from, &request.Target, request.WriterToken)
	if err == nil {
		err = protection.CheckRange(from.ctx, s.controlPool, s.GetCatalog(), owned.route.TableId, request.Range)
	}
	if err != nil {
		responder.ReplyError(err)
		return
	}
	s.deletions.addDeletion(deletionSource{from.identity, s.GetCatalog().GetTable(owned.route.TableId).GetName()}, request.Range)
	owned.DeleteRange(request.ID, request.Range, s.newWriterGuard(owned.route.TableId, request.WriterToken), func(endKey []byte, err error) {
		if err := owned.checkWriteOutcome(err); err != nil {
			responder.ReplyError(err)
			return
		}
		responder.Reply(endKey)
	})
}

func (s *Server) findRow(ctx context.Context, request *pb.FindRowRequest) (*pb.FindRowResponse, error) {
	regions, err := s.current.Load().getRegions([]*pb.RegionTarget{request.Region})
	if err != nil {
		return nil, err
	}
	view, keys := regions[0].AcquireView(), row.Range{Start: request.StartKey, End: request.EndKey}
	defer view.Release()
	for ctx.Err() == nil {
		var page row.PageBuilder
		resumeKey, isEnd, err := view.Scan(keys, false, region.ScanLimits{RowCount: 1}, &row.Selection{KeysOnly: true}, &page, true)
		if isFound := page.GetRowCount() > 0; isFound || isEnd || err != nil {
			return &pb.FindRowResponse{IsFound: isFound}, translateError(err)
		}
		keys.Start = resumeKey
	}
	return nil, ctx.Err()
}
