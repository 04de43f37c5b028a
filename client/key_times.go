package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// keyTimeBatchCount is the number of prefixes whose rows a scan requests together.
const keyTimeBatchCount = 1000

// selectKeyTimes returns a query for the rows whose keys have a time in times, and a handle of the table whose schema it has.
func (t *Table) selectKeyTimes(ctx context.Context, times TimeRange) (*Table, *aggregate.Select, error) {
	info, err := t.DescribeLastKnown(ctx)
	if err != nil {
		return nil, nil, err
	}
	tableSchema, err := schema.Decode(info.Attributes[schema.Attribute])
	switch {
	case err != nil:
		return nil, nil, err
	case times.IsUnbounded() && tableSchema == nil:
		return nil, nil, fmt.Errorf("the table has no schema; set one with `regiondb table schema`: %w", ErrInvalid)
	case times.IsUnbounded():
		return t.withBoundTable(info.ID), &aggregate.Select{Schema: tableSchema}, nil
	case tableSchema == nil || tableSchema.FindKeyTime() < 0:
		return nil, nil, fmt.Errorf("a range of key times needs a schema with a timestamptz in its key; set one with `regiondb table schema`: %w", ErrInvalid)
	}
	return t.withBoundTable(info.ID), &aggregate.Select{Schema: tableSchema, Filter: aggregate.NewTimeFilter(tableSchema.FindKeyTime(), row.TimeRange(times))}, nil
}

// keyTimeScan yields the rows of byte ranges whose keys a plan selects.
type keyTimeScan struct {
	table *Table
	plan  *aggregate.Plan
	// options has the remaining Limit.
	options ScanOptions
	values  []schema.Value
	yield   func(Row, error) bool
	// hasBegun is set once ranges have been read.
	hasBegun bool
}

// scanRanges is MultiScan, but reads a single range with Scan, which fetches several regions at once.
func (s *keyTimeScan) scanRanges(ctx context.Context, ranges []Range, options ScanOptions) iter.Seq2[RangeRow, error] {
	if len(ranges) > 1 {
		return s.table.MultiScan(ctx, ranges, options)
	}
	return func(yield func(RangeRow, error) bool) {
		s.table.Scan(ctx, ranges[0], options)(func(found Row, err error) bool { return yield(RangeRow{Row: found}, err) })
	}
}

// yieldRanges takes ranges in the order of the scan.
func (s *keyTimeScan) yieldRanges(ctx context.Context, ranges []Range) (mayContinue bool) {
	options := s.options
	for len(ranges) > 0 {
		var rest []Range
		if s.hasBegun {
			ctx = continueBulkRead(ctx)
		}
		s.hasBegun = true
		for found, err := range s.scanRanges(ctx, ranges, options) {
			fits := false
			if err == nil {
				if fits, err = s.plan.DecodeKey(found.Key, s.values); err != nil {
					err = s.table.wrapError("scan from", ranges[found.RangeIndex].Start, fmt.Errorf("%w: %w", err, ErrInvalid))
				}
			}
			switch {
			case err != nil:
				s.yield(Row{}, err)
				return false
			case fits && (!s.yield(found.Row, nil) || s.options.Limit == 1):
				return false
			case fits:
				s.options.Limit = max(s.options.Limit-1, 0)
			case options.Limit > 0: // The row has counted against the limit of its range.
				if rest, options.Limit = slices.Clone(ranges[found.RangeIndex:]), 0; options.Reverse {
					rest[0].End = slices.Clone(found.Key)
				} else {
					rest[0].Start = row.AppendSuccessor(nil, found.Key)
				}
			}
			if rest != nil {
				break
			}
		}
		ranges = rest
	}
	return true
}

// scanKeyTimes is Scan with KeyTimes. A skip scan finds the prefixes that have rows in that time, and MultiScan reads their ranges.
func (t *Table) scanKeyTimes(ctx context.Context, keys Range, options ScanOptions, yield func(Row, error) bool) error {
	t, query, err := t.selectKeyTimes(ctx, options.KeyTimes)
	if err != nil {
		return err
	}
	plan, err := aggregate.NewPlan(query)
	if err != nil || len(plan.Ranges) == 0 {
		return err
	}
	options.KeyTimes, options.OnEmptyPage = TimeRange{}, nil
	scan := keyTimeScan{table: t, plan: plan, options: options, values: make([]schema.Value, len(plan.Schema.Columns)), yield: yield}
	if plan.Skip.PartCount == 0 { // The time is the first part.
		scan.yieldRanges(ctx, []Range{keys.Intersect(Range(plan.Ranges[0]))})
		return nil
	}
	query.Columns, query.IsReverse, query.PrefixLimit, query.PrefixPartCount = query.Schema.ListKeyColumns(plan.Skip.PartCount), options.Reverse, 1, plan.Skip.PartCount
	var ranges []Range
	yieldRanges := func() (mayContinue bool) {
		mayContinue, ranges = scan.yieldRanges(ctx, ranges), ranges[:0]
		return mayContinue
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
		if (len(ranges) == keyTimeBatchCount || len(ranges) == scan.options.Limit) && !yieldRanges() {
			return nil
		}
	}
	yieldRanges()
	return nil
}
