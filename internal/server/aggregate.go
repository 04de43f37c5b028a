package server

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// appendAggregate answers as appendScan does, with the page's groups in place of its rows.
func (r *reader) appendAggregate(reply, payload []byte) ([]byte, error) {
	if !r.from.mayBlock() {
		return reply, region.ErrWouldBlock
	}
	var request clientrpc.AggregateRequest
	if err := request.Decode(payload); err != nil {
		return reply, err
	}
	return r.appendScanPage(reply, &request.Scan, func(scanReply []byte) ([]byte, error) {
		page, _, err := clientrpc.DecodeScanReply(scanReply)
		if err != nil {
			return scanReply, err
		}
		extended, err := request.Query.AppendGroups(scanReply, page)
		if err != nil {
			return extended, rpc.Errorf(rpc.CodeInvalid, "%w", err)
		}
		extended = append(extended, scanReply[len(page):]...)
		replyBytes := copy(extended, extended[len(scanReply):])
		// The scan has charged for a copy of its page in a frame, which is not made.
		return extended[:replyBytes], r.memory.Charge(max(2*replyBytes-len(page), 0))
	})
}
