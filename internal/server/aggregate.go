package server

import (
	"context"
	"errors"
	"time"
	_ "time/tzdata" // A query may name a zone, and the host may have no zone database.

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// maxInlineSelectBytes bounds a short select that the event loop decodes.
	maxInlineSelectBytes = 2 << 10
	// planMemoryRatio is about the memory of a decoded and compiled plan, for each byte of a request.
	planMemoryRatio, maxPlanMemoryBytes = 16, 4 << 20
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
	return r.appendReducedPage(reply, &request.Scan, aggregate.NewReducer(&aggregate.Plan{Query: &request.Query, Select: aggregate.Select{IsReverse: request.Scan.Reverse}}))
}

// appendSelect answers as appendScan does, with the results of a plan in place of the page's rows.
func (r *reader) appendSelect(reply, payload []byte) ([]byte, error) {
	if !r.from.mayBlock() && len(payload) > maxInlineSelectBytes {
		return reply, region.ErrWouldBlock
	}
	var request clientrpc.SelectRequest
	if err := request.Decode(payload); err != nil {
		return reply, err
	}
	if !r.from.mayBlock() && request.Scan.MaxRows > maxInlineRows {
		return reply, region.ErrWouldBlock
	}
	if err := r.memory.Charge(min(planMemoryRatio*len(request.Plan), maxPlanMemoryBytes)); err != nil {
		return reply, err
	}
	plan, err := aggregate.DecodePlan(request.Plan, request.Ranges)
	if err != nil {
		return reply, rpc.Errorf(rpc.CodeInvalid, "%w", err)
	}
	if plan.IsReverse != request.Scan.Reverse || request.Scan.Target.TableID == clientrpc.SystemTableID {
		return reply, rpc.Errorf(rpc.CodeInvalid, "a select has another direction than its scan, or reads the system table")
	}
	if columns := request.Scan.Selection.Columns; len(columns) == 1 {
		plan.QueryCell = columns[0]
	}
	start := time.Now()
	reducer := aggregate.NewReducer(plan)
	r.from.account.Charge(int(time.Since(start) / usage.OperationDuration))
	return r.appendReducedPage(reply, &request.Scan, reducer)
}

func (r *reader) appendReducedPage(reply []byte, request *clientrpc.ScanRequest, reducer *aggregate.Reducer) ([]byte, error) {
	r.reducer, reducer.Memory = reducer, &r.memory
	defer func() { r.reducer = nil }()
	return r.appendScanPage(reply, request, func(scanReply []byte) ([]byte, error) {
		results, trailer, err := clientrpc.DecodeScanReply(scanReply)
		if err != nil {
			return scanReply, err
		}
		if request.Target.TableID == clientrpc.SystemTableID {
			results = reducePage(reducer, results)
		} else if table := r.server.catalog.GetSnapshot().GetTable(request.Target.TableID); reducer.Schema != nil && table != nil &&
			string(table.Attributes[schema.Attribute]) != reducer.Schema.GetEncoding() {
			return results, rpc.Errorf(rpc.CodeInvalid, "%w", schema.ErrChanged)
		}
		trailer.ResumeKey, trailer.IsEnd = reducer.GetResumeKey(request.Range, trailer.ResumeKey, trailer.IsEnd)
		trailer.RowCount = reducer.ValidRowCount
		// A page with rows ends before one that does not fit, and the next page reports that.
		if results, err = reducer.FinishPage(results); err == nil || reducer.ValidRowCount > 0 {
			return clientrpc.AppendScanTrailer(results, trailer), nil
		} else if errors.Is(err, admission.ErrExhausted) || errors.Is(err, context.Canceled) {
			return results, err
		}
		refusal := rpc.Errorf(rpc.CodeInvalid, "%w", err)
		refusal.Detail = reducer.InvalidPrefix
		return results, refusal
	})
}

// reducePage returns the results of a page of the catalog, which no merge produces.
func reducePage(reducer row.Reducer, page []byte) (results []byte) {
	var rows row.PageReader
	for rows.Reset(page); rows.Next(); {
		results = reducer.ReduceRow(results, &rows.Row)
	}
	return results
}
