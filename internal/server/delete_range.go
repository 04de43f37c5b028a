package server

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

func (s *Server) handleDeleteRange(call *rpc.Call) { s.enqueueCall(call, s.serveDeleteRange) }

func (s *Server) serveDeleteRange(from caller, payload []byte, responder rpc.Responder) {
	var request clientrpc.DeleteRangeRequest
	if err := request.Decode(payload); err != nil {
		responder.ReplyError(err)
		return
	}
	owned, err := s.admitWrite(&from, &request.Target)
	if err != nil {
		responder.ReplyError(err)
		return
	}
	s.deletions.addDeletion(deletionSource{from.identity, s.GetCatalog().GetTable(owned.route.TableId).GetName()}, request.Range)
	owned.DeleteRange(request.ID, request.Range, func(endKey []byte, err error) {
		if err := owned.checkWriteOutcome(err); err != nil {
			responder.ReplyError(err)
			return
		}
		responder.Reply(endKey)
	})
}
