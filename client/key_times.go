package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// keyTimeBatchCount is the number of prefixes whose rows a scan requests together.
const keyTimeBatchCount = 1000

// selectKeyTimes returns a query for the rows whose keys have a time in times.
func (t *Table) selectKeyTimes(ctx context.Context, times TimeRange) (*aggregate.Select, error) {
	info, err := t.DescribeLastKnown(ctx)
	if err != nil {
		return nil, err
	}
	tableSchema, err := schema.Decode(info.Attributes[schema.Attribute])
	if tableSchema == nil || tableSchema.FindKeyTime() < 0 {
		return nil, cmp.Or(err, fmt.Errorf("a range of key times needs a schema with a timestamptz in its key; set one with `regiondb table schema`: %w", ErrInvalid))
	}
	return &aggregate.Select{Schema: tableSchema, Filter: aggregate.NewTimeFilter(tableSchema.FindKeyTime(), row.TimeRange(times))}, nil
}

// scanKeyTimes is Scan with KeyTimes. A skip scan finds the prefixes that have rows in that time, and MultiScan reads their ranges.
func (t *Table) scanKeyTimes(ctx context.Context, keys Range, options ScanOptions, yield func(Row, error) bool) error {
	query, err := t.selectKeyTimes(ctx, options.KeyTimes)
	if err != nil {
		return err
	}
	plan, err := aggregate.NewPlan(query)
	if err != nil || len(plan.Ranges) == 0 {
		return err
	}
	options.KeyTimes, options.OnEmptyPage = TimeRange{}, nil
	if plan.Skip.PartCount == 0 { // The time is the first part.
		t.Scan(ctx, keys.Intersect(Range(plan.Ranges[0])), options)(yield)
		return nil
	}
	query.Columns, query.IsReverse, query.PrefixLimit, query.PrefixPartCount = query.Schema.ListKeyColumns(plan.Skip.PartCount), options.Reverse, 1, plan.Skip.PartCount
	var ranges []Range
	yieldRanges := func() (mayContinue bool) {
		for found, err := range t.MultiScan(ctx, ranges, options) {
			if !yield(found.Row, err) || err != nil || options.Limit == 1 {
				return false
			}
			options.Limit = max(options.Limit-1, 0)
		}
		ranges = ranges[:0]
		return true
	}
	for parts, err := range t.selectRows(ctx, keys, query) {
		if err != nil {
			if yieldRanges() {
				yield(Row{}, err)
			}
			return nil
		}
		prefix := []byte(query.Schema.KeyStart)
		for index, value := range parts {
			prefix, _ = query.Schema.AppendPart(prefix, index, value)
		}
		ranges = append(ranges, keys.Intersect(Range(plan.Skip.GetKeys(slices.Clip(prefix)))))
		if (len(ranges) == keyTimeBatchCount || len(ranges) == options.Limit) && !yieldRanges() {
			return nil
		}
	}
	yieldRanges()
	return nil
}
