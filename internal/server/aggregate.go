package server

import (
	"bytes"
	_ "time/tzdata" // A query may name a zone, and the host may have no zone database.

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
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
	reducer := &aggregate.Reducer{Query: request.Query}
	r.reducer = reducer
	defer func() { r.reducer = nil }()
	return r.appendScanPage(reply, &request.Scan, func(scanReply []byte) ([]byte, error) {
		groups, trailer, err := clientrpc.DecodeScanReply(scanReply)
		if err != nil {
			return scanReply, err
		}
		if request.Scan.Target.TableID == clientrpc.SystemTableID {
			groups = reducePage(reducer, groups)
		}
		trailer.ResumeKey = bytes.Clone(trailer.ResumeKey) // The last group overwrites it.
		groups, err = reducer.FinishPage(groups)
		if err != nil && (reducer.ValidRowCount == 0 || request.Scan.Reverse) {
			refusal := rpc.Errorf(rpc.CodeInvalid, "%w", err)
			refusal.Detail = reducer.InvalidPrefix
			return groups, refusal
		} else if err != nil { // The next page reports it.
			trailer.ResumeKey, trailer.IsEnd, trailer.RowCount = reducer.InvalidKey, false, reducer.ValidRowCount
		}
		return clientrpc.AppendScanTrailer(groups, trailer), nil
	})
}

// reducePage returns the complete groups of a page of the catalog, which no merge produces.
func reducePage(reducer row.Reducer, page []byte) (groups []byte) {
	var rows row.PageReader
	for rows.Reset(page); rows.Next(); {
		groups = reducer.ReduceRow(groups, &rows.Row)
	}
	return groups
}
