package server

import (
	"bytes"
	"context"
	"errors"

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
	if err != nil {
		responder.ReplyError(err)
		return
	}
	snapshot := s.GetCatalog() // A later one could have a protection that admitRangeDeletion has not enforced.
	unregister, err := s.admitRangeDeletion(from.ctx, owned.route.TableId, request.Range)
	if err != nil {
		responder.ReplyError(err)
		return
	}
	s.deletions.addDeletion(deletionSource{from.identity, s.GetCatalog().GetTable(owned.route.TableId).GetName()}, request.Range)
	check := protection.SimulateCheck(from.ctx, s.controlPool, snapshot, owned.route.TableId, request.Range)
	owned.DeleteRange(request.ID, request.Range, check, s.newWriterGuard(owned.route.TableId, request.WriterToken), func(endKey []byte, err error) {
		if errors.Is(err, region.ErrLogFull) {
			owned.RunAfterPendingWrites(unregister) // The deletion can still apply.
		} else {
			unregister()
		}
		if err := owned.checkWriteOutcome(err); err != nil {
			responder.ReplyError(err)
			return
		}
		responder.Reply(endKey)
	})
}

// admitRangeDeletion applies the table's deletion protection to a write that deletes or replaces
// keys. The caller calls unregister when that write has ended.
func (s *Server) admitRangeDeletion(ctx context.Context, tableID uint64, keys row.Range) (unregister func(), _ error) {
	unregister = s.pendingDeletions.RegisterDeletion(tableID, row.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)})
	if err := protection.CheckRange(ctx, s.controlPool, s.GetCatalog, tableID, keys); err != nil {
		unregister()
		return nil, err
	}
	return unregister, nil
}

func (s *Server) findRow(ctx context.Context, request *pb.FindRowRequest) (*pb.FindRowResponse, error) {
	regions, err := s.current.Load().getRegions([]*pb.RegionTarget{request.Region})
	if err != nil {
		return nil, err
	}
	if err := s.waitForOwnership(ctx, regions[0].owner); err != nil {
		return nil, err
	}
	ranges := []row.Range{{Start: request.StartKey, End: request.EndKey}}
	if request.SkipsPendingDeletions {
		// This precedes the view, which therefore shows every deletion that has ended.
		ranges = s.pendingDeletions.SubtractDeletions(regions[0].route.TableId, ranges[0])
	}
	view := regions[0].AcquireView()
	defer view.Release()
	for len(ranges) > 0 && ctx.Err() == nil {
		var page row.PageBuilder
		resumeKey, isEnd, err := view.Scan(ranges[0], false, region.ScanLimits{RowCount: 1}, &row.Selection{KeysOnly: true}, &page, true)
		if isFound := page.GetRowCount() > 0; isFound || err != nil {
			return &pb.FindRowResponse{IsFound: isFound}, translateError(err)
		}
		if ranges[0].Start = resumeKey; isEnd {
			ranges = ranges[1:]
		}
	}
	return &pb.FindRowResponse{}, ctx.Err()
}
