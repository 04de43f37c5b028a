package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// AggregateOptions configure [Table.Aggregate].
type AggregateOptions struct {
	// Family and Qualifier name the column. Only its newest version counts, and a row
	// without it is omitted.
	Family, Qualifier string
	// GroupPrefixLength is the number of leading key bytes that name a row's group. A
	// shorter key is a group by itself. With 0, all rows are one group.
	GroupPrefixLength int
	// GroupPeriod is "hour", "day" or "month", and also groups by the first digits after the
	// prefix, which must be a Unix time of 10, 13, 16 or 19 digits. A group's Prefix is then
	// the key up to that time.
	GroupPeriod string
	// TimeZone is the zone of GroupPeriod's calendar, such as "Europe/Berlin" or "UTC+1". The default is UTC.
	// The servers apply this process's rules for it. Those of release 0.6.0 or earlier refuse a zone whose offset has ever changed.
	TimeZone string
	// IntervalEnd says that each time is the end of an interval, so that the reading of midnight counts
	// in the day before it. Servers of release 0.5.0 refuse it, and a fixed offset as TimeZone.
	IntervalEnd bool
	// Int64 reads values as 8-byte big-endian integers, such as those of
	// [Mutation.Increment], instead of decimal text such as "-12.5" or "1e-3".
	Int64 bool
	// KeyTimes is as in [ScanOptions].
	KeyTimes TimeRange
	// UsesSchema checks that each key and value fits the table's [TableSchema], and takes the time of GroupPeriod from
	// its key. GroupPrefixLength must then be 0, or end at that time. KeyTimes implies it.
	UsesSchema bool
}

// Group is the aggregate of the rows whose keys have one prefix.
type Group struct {
	Prefix []byte `json:"group"`
	// StartTime is the start of the period in its zone, and zero without a GroupPeriod.
	StartTime time.Time `json:"start_time,omitzero"`
	Count     int64     `json:"count"`
	// Sum, Min and Max are exact decimal text without an exponent.
	Sum string `json:"sum"`
	Min string `json:"min"`
	Max string `json:"max"`
}

// Count returns the number of rows in keys. It reads them as [Table.Aggregate] does.
func (t *Table) Count(ctx context.Context, keys Range) (rowCount int64, err error) {
	return t.CountKeyTimes(ctx, keys, TimeRange{})
}

// CountKeyTimes is [Table.Count] with the KeyTimes of [ScanOptions].
func (t *Table) CountKeyTimes(ctx context.Context, keys Range, times TimeRange) (rowCount int64, err error) {
	job := aggregation{table: t, selection: Selection{KeysOnly: true}, keyTimes: times}
	err = job.yieldGroups(ctx, keys, func(group *aggregate.Group) bool {
		rowCount = group.Count
		return true
	})
	return rowCount, t.wrapError("count rows from", keys.Start, err)
}

// Aggregate yields the groups of the rows in keys that have a column, in key order. The
// owners compute them, for up to 32 regions at once. As in [Table.Scan], no row counts
// twice, none that is present throughout is omitted, and the result is not a snapshot.
// Memory does not grow with the number of groups.
//
// An error is the last element, and the groups before it are complete. A value that is
// not a number is an [ErrInvalid] that names its row.
func (t *Table) Aggregate(ctx context.Context, keys Range, options AggregateOptions) iter.Seq2[Group, error] {
	job := aggregation{
		table: t,
		query: aggregate.Query{
			Encoding: aggregate.EncodingDecimal, PrefixLength: options.GroupPrefixLength, Period: aggregate.Period(options.GroupPeriod), TimeZone: options.TimeZone,
			IsIntervalEnd: options.IntervalEnd,
		},
		selection: Selection{Columns: []Column{{Family: []byte(options.Family), Qualifier: []byte(options.Qualifier)}}, MaxVersions: 1},
		keyTimes:  options.KeyTimes, usesSchema: options.UsesSchema,
	}
	if options.Int64 {
		job.query.Encoding = aggregate.EncodingInt64
	}
	location, zoneErr := job.query.BindZone()
	return func(yield func(Group, error) bool) {
		if zoneErr != nil {
			yield(Group{}, t.wrapError("aggregate from", keys.Start, zoneErr))
			return
		}
		var convertErr error
		err := job.yieldGroups(ctx, keys, func(group *aggregate.Group) bool {
			result := Group{Prefix: append([]byte{}, group.Prefix...), Count: group.Count, Sum: group.Sum.String(), Min: group.Min.String(), Max: group.Max.String()}
			if options.GroupPeriod != "" {
				result.Prefix, result.StartTime, convertErr = aggregate.CutStartTime(result.Prefix)
				result.StartTime = result.StartTime.In(location)
			}
			return convertErr == nil && yield(result, nil)
		})
		if err := cmp.Or(err, convertErr); err != nil {
			yield(Group{}, t.wrapError("aggregate from", keys.Start, err))
		}
	}
}

type aggregation struct {
	table      *Table
	query      aggregate.Query
	selection  Selection
	keyTimes   TimeRange
	usesSchema bool
}

func (a *aggregation) appendRequest(scan *clientrpc.ScanRequest, payload []byte) []byte {
	return (&clientrpc.AggregateRequest{Query: a.query, Scan: *scan}).Append(payload)
}

// prepareRead returns nil if no key has a time in keyTimes.
func (a *aggregation) prepareRead(ctx context.Context) (*partitionedRead, error) {
	if a.keyTimes.IsUnbounded() && !a.usesSchema {
		return &partitionedRead{table: a.table, selection: a.selection, method: rpc.MethodAggregate, appendRequest: a.appendRequest}, nil
	}
	table, query, err := a.table.selectKeyTimes(ctx, a.keyTimes)
	if err != nil {
		return nil, err
	}
	plan, err := aggregate.NewPlan(query)
	if err != nil || len(plan.Ranges) == 0 {
		return nil, err
	}
	plan.Query = &a.query
	return table.newPlanRead(plan, a.selection)
}

// yieldGroups adds the partial groups of adjacent pages, and yields the complete ones.
func (a *aggregation) yieldGroups(ctx context.Context, keys Range, yield func(*aggregate.Group) bool) error {
	if err := cmp.Or(a.query.Validate(), a.selection.Validate(), keys.Validate()); err != nil || keys.IsEmpty() {
		return err
	}
	read, err := a.prepareRead(ctx)
	if read == nil || err != nil {
		return err
	}
	var group, next aggregate.Group
	for encoded, err := range read.fetchChunks(ctx, keys) {
		if err != nil {
			// The detail names the group of an invalid row, so the previous group is complete.
			refusal, found := errors.AsType[*rpc.Error](err)
			if found && refusal.Code == rpc.CodeInvalid && len(refusal.Detail) > 0 && group.Count > 0 && !bytes.Equal(refusal.Detail, group.Prefix) && !yield(&group) {
				return nil
			}
			return err
		}
		for len(encoded) > 0 {
			encoded, err = next.Decode(encoded)
			switch {
			case err != nil:
				return err
			case group.Count > 0 && bytes.Equal(next.Prefix, group.Prefix):
				group.AddGroup(&next)
			case group.Count > 0 && !yield(&group):
				return nil
			default:
				group = next
			}
		}
	}
	if group.Count > 0 {
		yield(&group)
	}
	return nil
}
