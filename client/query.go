package client

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxShortSelectRows is the highest limit of a select that a server answers like a get, without its queue.
const maxShortSelectRows = 16

// newPlanRead returns the read of a plan that has ranges.
func (t *Table) newPlanRead(plan *aggregate.Plan, selection Selection) (*partitionedRead, error) {
	encoded, err := plan.Encode()
	read := &partitionedRead{table: t, selection: selection, ranges: plan.Ranges, isReverse: plan.IsReverse, isSequential: plan.Limit > 0, method: rpc.MethodSelect}
	read.chargeMemory = plan.ChargeMemory
	read.appendRequest = func(scan *clientrpc.ScanRequest, payload []byte) []byte {
		request := clientrpc.SelectRequest{Plan: encoded, Ranges: read.findRanges(scan.Range), Scan: *scan}
		if len(request.Ranges) == 0 { // A page has ended after the last range of its partition.
			request.Ranges = plan.Ranges[:1]
		}
		return request.Append(payload)
	}
	if first := plan.Ranges[0]; len(plan.Ranges) == 1 && bytes.Equal(first.End, row.AppendSuccessor(nil, first.Start)) {
		read.isSequential, read.firstPageRows = true, 2
	} else if plan.Limit <= maxShortSelectRows && plan.Filter == nil && plan.Skip.PartCount == 0 {
		read.firstPageRows = plan.Limit
	}
	// The rows of one meter are mostly in one region, whose goroutine would cost a tenth of their time.
	if prefix, isFound := plan.Schema.CutPrefix(plan.Ranges[0].Start, 1); isFound && len(prefix) > 0 && len(plan.Schema.KeyParts) > 1 {
		end := plan.Ranges[len(plan.Ranges)-1].End
		read.isSequential = read.isSequential || bytes.HasPrefix(end, prefix) || bytes.Equal(end, row.AppendPrefixEnd(nil, prefix))
	}
	return read, err
}

// selectRows yields the results of query among keys. It reuses their slice.
func (t *Table) selectRows(ctx context.Context, keys Range, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return func(yield func([]schema.Value, error) bool) {
		plan, err := aggregate.NewPlan(query)
		if err == nil && len(plan.Ranges) > 0 {
			err = t.yieldResults(ctx, keys, plan, yield)
		}
		if err != nil {
			yield(nil, t.wrapError("query from", keys.Start, err))
		}
	}
}

// yieldResults applies the limits again, since each page counts from zero.
func (t *Table) yieldResults(ctx context.Context, keys Range, plan *aggregate.Plan, yield func([]schema.Value, error) bool) error {
	valueCount := len(plan.Columns) + len(plan.GroupKeys) + len(plan.Aggregates)
	plan.Columns = slices.Concat(plan.Columns, plan.Schema.ListKeyColumns(plan.PrefixPartCount))
	selection := plan.GetSelection()
	read, err := t.newPlanRead(plan, Selection{KeysOnly: selection.KeysOnly, MaxVersions: selection.MaxVersions})
	if err != nil {
		return err
	}
	values, lastPrefix := make([]schema.Value, valueCount+plan.PrefixPartCount), make([]schema.Value, plan.PrefixPartCount)
	rowCount, prefixRowCount := 0, 0
	for encoded, err := range read.fetchChunks(ctx, keys) {
		for err == nil && len(encoded) > 0 {
			if encoded, err = aggregate.ReadResult(encoded, values); err != nil {
				break
			}
			if prefixRowCount++; !slices.Equal(values[valueCount:], lastPrefix) {
				prefixRowCount = 1
				copy(lastPrefix, values[valueCount:])
			}
			if plan.PrefixLimit > 0 && prefixRowCount > plan.PrefixLimit {
				continue
			}
			if rowCount++; !yield(values[:valueCount:valueCount], nil) || rowCount == plan.Limit {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
