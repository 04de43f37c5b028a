package bigtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// multiGetSize is the most keys or ranges of a row set that are read together.
const multiGetSize = 128

// rowReader answers one ReadRows call.
type rowReader struct {
	readMemory
	writer      chunkWriter
	table       *client.Table
	budget      *admission.Budget
	bulkLimiter *processors.Limiter
	plan        filter.Plan
	isReversed  bool
	rowLimit    int64
	counts      bigtablepb.ReadIterationStats
	// batchSize is the most keys or ranges that the next fetch reads.
	batchSize int
	// lastKey is the key up to which the row set is complete, or empty.
	lastKey  []byte
	progress readProgress
}

// ReadRows streams the rows of a row set that pass a filter.
func (s *dataService) ReadRows(request *bigtablepb.ReadRowsRequest, stream bigtablepb.Bigtable_ReadRowsServer) error {
	ctx, startTime := stream.Context(), time.Now()
	table, err := s.openTable(ctx, request)
	if err != nil {
		return err
	}
	if request.RowsLimit < 0 {
		return newInvalidError("rows_limit=%d is negative", request.RowsLimit)
	}
	r := &rowReader{budget: s.budget, bulkLimiter: &s.bulkLimiter, isReversed: request.Reversed, rowLimit: cmp.Or(request.RowsLimit, math.MaxInt64)}
	r.table = admitDecodedRows(table.Table, s.budget, r.reserveRow)
	r.plan, err = filter.Compile(request.Filter)
	if err != nil {
		return err
	}
	ranges, err := filter.ListRanges(request.Rows, r.plan.Keys)
	if err != nil {
		return err
	}
	if err := r.admitRead(ctx, ranges); err != nil {
		return err
	}
	// Otherwise the owner checks the table and the families with each read.
	if len(ranges) == 0 || !r.plan.SelectsNamedFamilies() {
		if err := checkFamilies(ctx, r.table, chooseProbeKey(ranges), r.plan.NamedFamilies); err != nil {
			return err
		}
	}
	r.batchSize, r.reservation, r.writer.sendQueue = multiGetSize, s.budget.Work.NewReservation(), newSendQueue(stream)
	r.progress, r.writer.callMemory, r.writer.unsentLimit = newReadProgress(ctx, ranges), &r.reservation, getUnsentLimit(s.budget)
	defer r.releaseMemory(ctx)
	// The rows before an error are sent too, so that a retry continues after them.
	err = cmp.Or(preventRetry(ctx, r.readRanges(ctx, ranges)), r.writer.flushChunks())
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

func (r *rowReader) countRemainingRows() int64 { return r.rowLimit - r.counts.RowsReturnedCount }

// readRanges reads ascending disjoint ranges, and overwrites them.
func (r *rowReader) readRanges(ctx context.Context, ranges []client.Range) error {
	if r.isReversed {
		slices.Reverse(ranges)
	}
	for len(ranges) > 0 && r.countRemainingRows() > 0 {
		readCount, err := r.readFirstRanges(ctx, ranges)
		if ranges = ranges[readCount:]; len(ranges) > 0 && (readCount > 0 || len(r.lastKey) > 0) {
			ctx = extension.ContinueRead(ctx)
		}
		switch {
		case errors.Is(err, errPaused):
			if err := r.waitForCaller(ctx); err != nil {
				return err
			}
		case isUnknownFamily(err) && !r.plan.Selection.HasAllColumns():
			// Among alternatives, as in "a|b", a missing family matches nothing.
			if err := checkFamilies(ctx, r.table, chooseProbeKey(ranges), r.plan.NamedFamilies); err != nil {
				return err
			}
			r.plan.ClearSelection()
		case err != nil:
			return err
		}
	}
	return nil
}

// readFirstRanges reads up to batchSize keys or ranges. It returns how many it
// completed, also with an error.
func (r *rowReader) readFirstRanges(ctx context.Context, ranges []client.Range) (readCount int, err error) {
	var keys [][]byte
	for len(keys) < min(len(ranges), r.batchSize) && isRowKey(ranges[len(keys)]) {
		keys = append(keys, ranges[len(keys)].Start)
	}
	if err := r.prepareMemory(ctx, cmp.Or(int64(len(keys)), r.countRemainingRows())); err != nil {
		return 0, err
	}
	batchCount := cmp.Or(len(keys), int(min(int64(len(ranges)), int64(r.batchSize), r.countRemainingRows())))
	switch {
	case len(keys) > 0:
		readCount, err = r.getRows(ctx, keys)
	case batchCount > 1:
		readCount, err = r.scanRanges(ctx, ranges[:batchCount])
	default:
		err = r.scanRange(ctx, &ranges[0])
		if err == nil {
			readCount = 1
		}
	}
	if isRowTooLarge(err) {
		if batchCount == 1 {
			return r.readWideRow(ctx, &ranges[0], err)
		}
		r.batchSize = 1 // Smaller batches locate the row.
		return readCount, nil
	}
	r.batchSize = min(2*r.batchSize, multiGetSize)
	if readCount < batchCount {
		r.batchSize = max(readCount, 1)
	}
	return readCount, err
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

func (r *rowReader) getRows(ctx context.Context, keys [][]byte) (readCount int, err error) {
	rows := make([]client.Row, 1)
	if len(keys) == 1 {
		rows[0], err = r.table.GetInto(ctx, keys[0], &r.plan.Selection, &r.buffer)
	} else {
		rows, err = r.table.MultiGetUpTo(ctx, keys, &r.plan.Selection, pageBytes)
	}
	for index := 1; index < len(rows); index++ {
		r.fetchedBytes += estimateRowBytes(rows[index]) / copyCount
	}
	for ; err == nil && readCount < len(rows) && r.countRemainingRows() > 0; readCount++ {
		if !rows[readCount].Exists() {
			continue
		}
		err = r.sendRow(ctx, rows[readCount])
		if err != nil {
			break
		}
	}
	return readCount, err
}

// scanRange reads keys up to the row limit, and removes what it has read from
// keys. It asks the owner for as many rows as are missing, and for more each
// time that the filter drops some.
func (r *rowReader) scanRange(ctx context.Context, keys *client.Range) error {
	options := r.newScanOptions(ctx)
	for r.countRemainingRows() > 0 {
		options.Limit = int(min(max(r.countRemainingRows(), 4*int64(options.Limit)), math.MaxInt32))
		rowCount, err := r.scanRows(ctx, *keys, options)
		*keys = r.removeReadKeys(*keys)
		if err != nil || rowCount < options.Limit {
			return err
		}
		ctx = extension.ContinueRead(ctx)
	}
	return nil
}

func (r *rowReader) scanRows(ctx context.Context, keys client.Range, options client.ScanOptions) (rowCount int, err error) {
	for stored, err := range r.table.Scan(ctx, keys, options) {
		if err != nil {
			return rowCount, err
		}
		rowCount++
		if err := r.sendRow(ctx, stored); err != nil || r.countRemainingRows() == 0 {
			return rowCount, err
		}
	}
	return rowCount, nil
}

// sendRow has no effect if it returns errPaused.
func (r *rowReader) sendRow(ctx context.Context, stored client.Row) error {
	if (r.counts.RowsSeenCount+1)%quantumRowCount == 0 && r.bulkLimiter != nil {
		if err := waitForQuantum(ctx, r.bulkLimiter, true); err != nil {
			return err
		}
	}
	extension.BindTable(r.table)
	rowBytes := estimateRowBytes(stored)
	if err := r.reserveRow(rowBytes); err != nil {
		return err
	}
	if err := r.checkCallerReads(ctx); err != nil {
		return err
	}
	cells, err := r.evaluator.FilterRow(ctx, &r.plan, stored)
	if err != nil {
		return err
	}
	return r.sendCells(stored, cells, rowBytes)
}

// sendCells sends the cells of stored that passed the filter.
func (r *rowReader) sendCells(stored client.Row, cells []filter.Cell, rowBytes int) error {
	chunkBytes := measureChunks(stored.Key, cells)
	if chunkBytes > maxRowBytes {
		return status.Errorf(codes.FailedPrecondition, "row %.64q has %d bytes after filtering, the limit is %d", stored.Key, chunkBytes, maxRowBytes)
	}
	// A filter can copy cells.
	if err := r.reserveRow(rowBytes/copyCount + 2*chunkBytes); err != nil {
		return err
	}
	r.lastKey = append(r.lastKey[:0], stored.Key...)
	r.counts.RowsSeenCount++
	r.counts.CellsSeenCount += int64(len(stored.Cells))
	switch isDue := r.progress.takeDueReport(); {
	case len(cells) > 0:
		r.counts.RowsReturnedCount++
		r.counts.CellsReturnedCount += int64(len(cells))
		if err := r.writer.writeRow(stored.Key, cells, chunkBytes); err != nil || !isDue {
			return err
		}
		return r.writer.flushChunks()
	case isDue || (r.counts.RowsSeenCount-r.counts.RowsReturnedCount)%progressRowCount == 0:
		return r.sendPosition()
	default:
		return nil
	}
}

// SampleRowKeys streams the end of each region and keys inside it, with the uncompressed
// bytes before each.
func (s *dataService) SampleRowKeys(request *bigtablepb.SampleRowKeysRequest, stream bigtablepb.Bigtable_SampleRowKeysServer) error {
	table, err := s.openTable(stream.Context(), request)
	if err != nil {
		return err
	}
	keys, err := filter.ConvertRowRange(request.RowRange)
	if err != nil {
		return err
	}
	samples, err := table.SampleKeys(stream.Context(), keys)
	if err != nil {
		return err
	}
	var offsetBytes int64
	for _, sample := range samples {
		offsetBytes += int64(sample.Bytes)
		if err := stream.Send(&bigtablepb.SampleRowKeysResponse{RowKey: sample.EndKey, OffsetBytes: offsetBytes}); err != nil {
			return err
		}
	}
	return nil
}

// PingAndWarm succeeds for every caller with a valid certificate.
func (s *dataService) PingAndWarm(ctx context.Context, _ *bigtablepb.PingAndWarmRequest) (*bigtablepb.PingAndWarmResponse, error) {
	return &bigtablepb.PingAndWarmResponse{}, authorizeCluster(ctx, pb.Right_RIGHT_NONE)
}
