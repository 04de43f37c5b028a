package bigtable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// multiGetSize is the most keys of a row set that are read together.
	multiGetSize = 128
	// progressRowCount is the number of filtered-out rows after which the caller
	// learns the position, so that its retry need not read them again.
	progressRowCount = 10_000
	// maxPooledBytes is the largest message whose buffer is kept.
	maxPooledBytes = 1 << 20
)

// readMemory is the part of a rowReader that the next call reuses.
type readMemory struct {
	buffer    client.Buffer
	evaluator filter.Evaluator
	writer    chunkWriter
	// lastKey is that of the last row that the owner returned.
	lastKey []byte
}

var readMemories = sync.Pool{New: func() any { return new(readMemory) }}

// rowReader answers one ReadRows call.
type rowReader struct {
	*readMemory
	table      *client.Table
	plan       filter.Plan
	isReversed bool
	rowLimit   int64
	counts     bigtablepb.ReadIterationStats
}

// ReadRows streams the rows of a row set that pass a filter.
func (s *dataService) ReadRows(request *bigtablepb.ReadRowsRequest, stream bigtablepb.Bigtable_ReadRowsServer) error {
	ctx, startTime := stream.Context(), time.Now()
	table, err := s.openTarget(ctx, request, pb.Right_RIGHT_READ)
	if err != nil {
		return err
	}
	if request.RowsLimit < 0 {
		return newInvalidError("rows_limit=%d is negative", request.RowsLimit)
	}
	r := &rowReader{table: table.Table, isReversed: request.Reversed, rowLimit: cmp.Or(request.RowsLimit, math.MaxInt64)}
	if r.plan, err = filter.Compile(request.Filter); err != nil {
		return err
	}
	ranges, err := filter.ListRanges(request.Rows, r.plan.Keys)
	if err != nil {
		return err
	}
	// Otherwise the owner checks the table and the families with each read.
	if len(ranges) == 0 || !r.plan.SelectsNamedFamilies() {
		if err := checkFamilies(ctx, r.table, chooseProbeKey(ranges), r.plan.NamedFamilies); err != nil {
			return err
		}
	}
	r.readMemory = readMemories.Get().(*readMemory)
	r.writer.stream = stream
	defer r.releaseMemory()
	// The rows before an error are sent too, so that a retry continues after them.
	err = cmp.Or(r.readRanges(ctx, ranges), r.writer.flushChunks())
	if err != nil || request.RequestStatsView != bigtablepb.ReadRowsRequest_REQUEST_STATS_FULL {
		return err
	}
	return r.writer.sendAlone(&bigtablepb.ReadRowsResponse{RequestStats: &bigtablepb.RequestStats{
		StatsView: &bigtablepb.RequestStats_FullReadStatsView{FullReadStatsView: &bigtablepb.FullReadStatsView{
			ReadIterationStats:  &r.counts,
			RequestLatencyStats: &bigtablepb.RequestLatencyStats{FrontendServerLatency: durationpb.New(time.Since(startTime))},
		}},
	}})
}

func (r *rowReader) releaseMemory() {
	if r.writer.stream = nil; cap(r.writer.chunks) <= maxPooledBytes {
		readMemories.Put(r.readMemory)
	}
}

func (r *rowReader) countRemainingRows() int64 { return r.rowLimit - r.counts.RowsReturnedCount }

// readRanges reads ascending disjoint ranges, and overwrites them.
func (r *rowReader) readRanges(ctx context.Context, ranges []client.Range) error {
	if r.isReversed {
		slices.Reverse(ranges)
	}
	for len(ranges) > 0 && r.countRemainingRows() > 0 {
		var keys [][]byte
		for len(keys) < min(len(ranges), multiGetSize) && isRowKey(ranges[len(keys)]) {
			keys = append(keys, ranges[len(keys)].Start)
		}
		var err error
		if len(keys) > 0 {
			err = r.getRows(ctx, keys)
		} else {
			err = r.scanRange(ctx, &ranges[0])
		}
		switch {
		case isUnknownFamily(err) && !r.plan.Selection.HasAllColumns():
			// Among alternatives, as in "a|b", a missing family matches nothing.
			if err := checkFamilies(ctx, r.table, chooseProbeKey(ranges), r.plan.NamedFamilies); err != nil {
				return err
			}
			r.plan.ClearSelection()
		case err != nil:
			return err
		default:
			ranges = ranges[max(len(keys), 1):]
		}
	}
	return nil
}

func isRowKey(keys client.Range) bool {
	return filter.IsPoint(keys) && len(keys.Start) > 0 && len(keys.Start) <= row.MaxKeyBytes
}

func isUnknownFamily(err error) bool {
	return errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrTableNotFound)
}

// checkFamilies fails unless the caller may read the table and it has families. It
// asks the owner of key, because only an owner's schema is current.
func checkFamilies(ctx context.Context, table *client.Table, key []byte, families []string) error {
	selection := client.Selection{Qualifiers: filter.NewPointRange(nil), MaxVersions: 1, KeysOnly: true}
	for _, family := range families {
		selection.Families = append(selection.Families, []byte(family))
	}
	_, err := table.Get(ctx, key, &selection)
	if isUnknownFamily(err) {
		return fmt.Errorf("filter names the families %q: requested column family not found: %w", families, errors.Unwrap(err))
	}
	return err
}

// chooseProbeKey returns a valid row key, if possible in a region that ranges need.
func chooseProbeKey(ranges []client.Range) []byte {
	if len(ranges) == 0 || len(ranges[0].Start) == 0 {
		return []byte{0}
	}
	return ranges[0].Start[:min(len(ranges[0].Start), row.MaxKeyBytes)]
}

func (r *rowReader) getRows(ctx context.Context, keys [][]byte) (err error) {
	rows := make([]client.Row, 1)
	if len(keys) == 1 {
		rows[0], err = r.table.GetInto(ctx, keys[0], &r.plan.Selection, &r.buffer)
	} else {
		rows, err = r.table.MultiGet(ctx, keys, &r.plan.Selection)
	}
	for index := 0; err == nil && index < len(rows) && r.countRemainingRows() > 0; index++ {
		if rows[index].Exists() {
			err = r.sendRow(rows[index])
		}
	}
	return err
}

// scanRange reads keys up to the row limit, and removes what it has read from
// keys. It asks the owner for as many rows as are missing, and for more each
// time that the filter drops some.
func (r *rowReader) scanRange(ctx context.Context, keys *client.Range) error {
	options := client.ScanOptions{Reverse: r.isReversed, Selection: &r.plan.Selection}
	for r.countRemainingRows() > 0 {
		options.Limit = int(min(max(r.countRemainingRows(), 4*int64(options.Limit)), math.MaxInt32))
		rowCount, err := r.scanRows(ctx, *keys, options)
		if rowCount > 0 && r.isReversed {
			keys.End = bytes.Clone(r.lastKey)
		} else if rowCount > 0 {
			keys.Start = row.AppendSuccessor(nil, r.lastKey)
		}
		if err != nil || rowCount < options.Limit {
			return err
		}
	}
	return nil
}

func (r *rowReader) scanRows(ctx context.Context, keys client.Range, options client.ScanOptions) (rowCount int, err error) {
	for stored, err := range r.table.Scan(ctx, keys, options) {
		if err != nil {
			return rowCount, err
		}
		rowCount++
		r.lastKey = append(r.lastKey[:0], stored.Key...)
		if err := r.sendRow(stored); err != nil || r.countRemainingRows() == 0 {
			return rowCount, err
		}
	}
	return rowCount, nil
}

func (r *rowReader) sendRow(stored client.Row) error {
	r.counts.RowsSeenCount++
	r.counts.CellsSeenCount += int64(len(stored.Cells))
	switch cells, err := r.evaluator.FilterRow(&r.plan, stored); {
	case err != nil:
		return err
	case len(cells) > 0:
		r.counts.RowsReturnedCount++
		r.counts.CellsReturnedCount += int64(len(cells))
		return r.writer.writeRow(stored.Key, cells)
	case (r.counts.RowsSeenCount-r.counts.RowsReturnedCount)%progressRowCount == 0:
		return r.writer.sendAlone(&bigtablepb.ReadRowsResponse{LastScannedRowKey: stored.Key})
	default:
		return nil
	}
}

// SampleRowKeys streams the end of each region, with the stored bytes before it.
func (s *dataService) SampleRowKeys(request *bigtablepb.SampleRowKeysRequest, stream bigtablepb.Bigtable_SampleRowKeysServer) error {
	table, err := s.openTarget(stream.Context(), request, pb.Right_RIGHT_READ)
	if err != nil {
		return err
	}
	keys, err := filter.ConvertRowRange(request.RowRange)
	if err != nil {
		return err
	}
	regions, err := table.ListRegions(stream.Context())
	if err != nil {
		return err
	}
	var offsetBytes int64
	for _, region := range regions {
		part := keys.Intersect(client.Range{Start: region.StartKey, End: region.EndKey})
		if part.IsEmpty() {
			continue
		}
		offsetBytes += int64(region.FileBytes + region.MemtableBytes)
		if err := stream.Send(&bigtablepb.SampleRowKeysResponse{RowKey: part.End, OffsetBytes: offsetBytes}); err != nil {
			return err
		}
	}
	return nil
}

// PingAndWarm succeeds for every caller with a valid certificate.
func (s *dataService) PingAndWarm(ctx context.Context, _ *bigtablepb.PingAndWarmRequest) (*bigtablepb.PingAndWarmResponse, error) {
	return &bigtablepb.PingAndWarmResponse{}, authorizeCluster(ctx, pb.Right_RIGHT_NONE)
}
