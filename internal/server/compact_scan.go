package server

import (
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// isLoopbackPlain is false for some seeds of the invariants build, whose clusters on one machine then use the codec.
var isLoopbackPlain = invariants.DrawThreshold("plain loopback pages", 1, 0) == 1

// handleCompactScan transposes no page over loopback, where bytes cost less than the codec;
// see journal/compact-pages.md.
func (s *Server) handleCompactScan(call *rpc.Call) {
	if isLoopbackPlain && call.IsLoopback() {
		s.serveRead(call, (*reader).appendScan)
	} else {
		s.serveRead(call, (*reader).appendCompactScan)
	}
}

// appendCompactScan answers as appendScan does, with a compact page if that has at most
// half the size. It and its copy in a frame then fit the charge for the plain page's copy.
func (r *reader) appendCompactScan(reply, payload []byte) ([]byte, error) {
	if err := r.scan.Decode(payload); err != nil {
		return reply, err
	}
	return r.appendScanPage(reply, &r.scan, func(scanReply []byte) ([]byte, error) {
		page, trailer, err := clientrpc.DecodeScanReply(scanReply)
		if err != nil || trailer.RowCount <= maxInlineRows || len(page) > clientrpc.MaxPageBytes || 2*r.page.GetSeriesBytes() > len(page) {
			return scanReply, err
		}
		extended, isComplete := r.codec.AppendCompactPage(scanReply, page)
		if !isComplete {
			return extended[:len(scanReply)], nil
		}
		extended = append(extended, scanReply[len(page):]...)
		return extended[:copy(extended, extended[len(scanReply):])], nil
	})
}
