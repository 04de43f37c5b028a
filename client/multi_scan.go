package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// multiScanPageBytes is the default size of the first page of each range.
	multiScanPageBytes = 32 << 10
	// maxMultiScanBytes is the size of unread pages above which no batch is requested.
	maxMultiScanBytes = 4 << 20
)

// RangeRow is a row of a [Table.MultiScan].
type RangeRow struct {
	Row
	// RangeIndex is the index of the range that has the row.
	RangeIndex int
	// bufferedBytes is the size of the fetched pages of later ranges.
	bufferedBytes int
}

// MultiScan yields what [Table.Scan] yields for each of ranges in turn, but reads the
// first pages of up to 1,000 ranges with one request per server. options apply to each
// range, so Reverse with a Limit of 1 yields the last row of each. Ranges may overlap
// and be in any order. An error is the last element.
func (t *Table) MultiScan(ctx context.Context, ranges []Range, options ScanOptions) iter.Seq2[RangeRow, error] {
	return func(yield func(RangeRow, error) bool) {
		scan := multiScan{table: t, ranges: ranges, options: options, consumer: t.newRowConsumer()}
		defer scan.consumer.releaseCopier()
		if err := scan.prepareEntries(); err != nil {
			yield(RangeRow{}, err)
			return
		}
		index, ctx := 0, ctx
		yieldRow := func(stored Row, err error) bool { return yield(RangeRow{stored, index, scan.bufferedBytes}, err) }
		for ; index < len(ranges); index++ {
			if ranges[index].IsEmpty() {
				continue
			}
			first, cursor := scan.fetchFirstPage(ctx, index)
			ctx = continueBulkRead(ctx)
			if !cursor.yieldPages(ctx, &first, scan.consumer, yieldRow) {
				return
			}
		}
	}
}

// multiScan is the state of one MultiScan.
type multiScan struct {
	table   *Table
	ranges  []Range
	options ScanOptions
	// request is the same for every range, but for its Range and Target.
	request clientrpc.ScanRequest
	// entries has the request for the first page of each range.
	entries       []batchEntry
	bufferedBytes int
	identity      tableIdentity
	consumer      rowConsumer
}

func (s *multiScan) newCursor(keys Range) scanCursor {
	return scanCursor{
		table: s.table, options: s.options, keys: keys,
		pageBytes: cmp.Or(s.options.PageBytes, multiScanPageBytes), identity: s.identity,
	}
}

func (s *multiScan) prepareEntries() error {
	if err := s.options.validateLimit(); err != nil {
		return s.table.wrapError("scan from", nil, err)
	}
	if !s.options.KeyTimes.IsUnbounded() {
		return s.table.wrapError("scan from", nil, fmt.Errorf("KeyTimes is only for Scan: %w", ErrInvalid))
	}
	cursor := s.newCursor(Range{})
	s.request, s.entries = cursor.newRequest(cursor.keys, cursor.pageBytes), make([]batchEntry, len(s.ranges))
	for index, keys := range s.ranges {
		s.request.Range = row.Range(keys)
		target, entry := clientrpc.NewRangeTarget(s.request.Range, s.options.Reverse), &s.entries[index]
		entry.key, entry.isBeforeKey, entry.isDone = target.Key, target.Before, keys.IsEmpty()
		if err := s.request.Validate(); err != nil && !entry.isDone {
			return s.table.wrapError("scan from", entry.key, kindError{err, ErrInvalid})
		}
	}
	return nil
}

// fetchFirstPage returns the first page of the range at index, and the cursor after it.
func (s *multiScan) fetchFirstPage(ctx context.Context, index int) (scanPage, scanCursor) {
	entry, cursor := &s.entries[index], s.newCursor(s.ranges[index])
	if !entry.isDone {
		s.bufferedBytes += s.table.sendBatch(ctx, rpc.MethodMultiScan, s.entries[index:], maxMultiScanBytes-s.bufferedBytes,
			func(payload []byte, offset int, target clientrpc.Target) []byte {
				s.request.Range, s.request.Target, s.request.AcceptsSeries = row.Range(s.ranges[index+offset]), target, s.table.acceptsSeries()
				return s.request.Append(payload)
			})
	}
	var first scanPage
	if entry.isDone {
		first = scanPage{buffer: pageBuffers.Get().(*pageBuffer), target: entry.route.target, err: entry.err}
		if first.err == nil {
			first.rows, first.trailer, first.err = clientrpc.DecodeScanReply(entry.reply)
		}
		s.request.Target.Key = entry.key
		cursor.acceptPage(&first, &s.request)
		s.bufferedBytes, entry.reply = s.bufferedBytes-len(entry.reply), nil
	} else {
		first = cursor.fetchPage(ctx) // The pages of later ranges have reached maxMultiScanBytes.
	}
	s.identity = cursor.identity
	return first, cursor
}
