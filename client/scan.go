package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// By default, pages double in size between these bounds: a caller that stops
// early wastes little, and a long scan needs few round trips. A scan with a
// limit has said how much it needs, and starts at the largest size. Compact pages
// double once more.
const (
	firstPageBytes   = 128 << 10
	largestPageBytes = 512 << 10
)

// pageBuffer is the reusable memory of a page and of its current row.
type pageBuffer struct {
	Buffer
	unpacker row.Unpacker
	codec    row.PageCodec
	series   columnar.SeriesDecoder
}

// pageBuffers is shared by all clients, so that an idle one holds no page.
var pageBuffers = sync.Pool{New: func() any { return &pageBuffer{} }}

// ScanOptions configure a scan. The zero value reads every cell of every row in
// ascending key order.
type ScanOptions struct {
	// Reverse returns the same rows in descending key order.
	Reverse bool
	// Limit bounds the number of rows, unless it is 0.
	Limit     int
	Selection *Selection
	// KeyTimes selects the rows by the first timestamp in the key of the table's [TableSchema]. The servers
	// skip the other times of each prefix. [Table.MultiScan] refuses it.
	KeyTimes TimeRange
	// PageRows and PageBytes bound one reply of a server. Zero selects the default.
	PageRows, PageBytes int
	// OnEmptyPage, if set, is called in order with the rows for each page that has
	// none, except the last. boundary is the start of the rest of the range, or its
	// exclusive end if Reverse is set.
	OnEmptyPage func(boundary []byte) error
}

func (o *ScanOptions) validateLimit() error {
	if o.Limit < 0 {
		return fmt.Errorf("limit=%d is negative: %w", o.Limit, ErrInvalid)
	}
	return nil
}

// Scan yields the rows in keys in strict key order, each at most once. It skips
// no row that is present throughout, whatever happens to regions and servers.
// It is not a snapshot: each page is read when it is fetched, one page or up to
// 16 small regions ahead of the caller. An error is the last element.
//
// The rows belong to the caller, unless t is from [Table.WithRowReuse]. Adjacent small rows share
// up to 16 KiB, which a kept row retains and its [Row.Clone] does not.
func (t *Table) Scan(ctx context.Context, keys Range, options ScanOptions) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := options.validateLimit(); err != nil {
			yield(Row{}, t.wrapError("scan from", keys.Start, err))
			return
		}
		if keys.IsEmpty() {
			return
		}
		if !options.KeyTimes.IsUnbounded() {
			if err := t.scanKeyTimes(ctx, keys, options, yield); err != nil {
				yield(Row{}, t.wrapError("scan from", keys.Start, err))
			}
			return
		}
		pageBytes := firstPageBytes
		if options.Limit > 0 {
			pageBytes = largestPageBytes
		}
		cursor := scanCursor{table: t, options: options, keys: keys, pageBytes: cmp.Or(options.PageBytes, pageBytes)}
		ctx := ctx
		if options.Limit == 0 || options.Limit >= minBulkScanRows {
			ctx = beginBulkRead(ctx)
		}
		first := cursor.fetchPage(ctx)
		consumer := t.newRowConsumer()
		defer consumer.releaseCopier()
		cursor.yieldPages(ctx, &first, consumer, yield)
	}
}

// yieldPages yields first and the rest of the cursor's keys. It reports whether it
// reached their end or the limit.
func (c *scanCursor) yieldPages(ctx context.Context, first *scanPage, consumer rowConsumer, yield func(Row, error) bool) bool {
	if first.isLast {
		return first.yieldRows(consumer, yield)
	}
	return yieldWithPrefetch(ctx, *c, *first, consumer, yield)
}

// yieldWithPrefetch yields first and the pages that follow it. One goroutine
// owns the cursor, so each page starts exactly where its predecessor ended.
func yieldWithPrefetch(ctx context.Context, cursor scanCursor, first scanPage, consumer rowConsumer, yield func(Row, error) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	pages := make(chan scanPage)
	go func() {
		defer close(pages)
		defer cursor.prefetcher.discardQueue()
		for isLast := false; !isLast; {
			page := cursor.fetchPage(ctx)
			isLast = page.isLast
			pages <- page
		}
	}()
	defer func() {
		cancel()
		for page := range pages {
			pageBuffers.Put(page.buffer)
		}
	}()
	for page := first; page.yieldRows(consumer, yield); page = <-pages {
		if page.isLast {
			return true
		}
	}
	return false
}

// scanPage is a fetched page or the error that ends a scan.
type scanPage struct {
	buffer  *pageBuffer
	rows    []byte // aliases buffer
	trailer clientrpc.ScanTrailer
	target  clientrpc.Target
	// isCompact is set if rows had at most half of their size on the wire.
	isCompact bool
	// maxRowCount cuts a page that was requested before the scan neared its limit.
	maxRowCount int
	onEmptyPage func(boundary []byte) error
	isLast      bool
	err         error
}

// yieldRows consumes the page and reports whether the scan may continue.
func (p *scanPage) yieldRows(consumer rowConsumer, yield func(Row, error) bool) bool {
	defer pageBuffers.Put(p.buffer)
	var reader row.PageReader
	reader.ResetWithSeries(p.rows, &p.buffer.series)
	mayContinue, err := true, p.err
	switch {
	case err != nil:
	case consumer.copier == nil:
		mayContinue, err = p.yieldReusedRows(&reader, consumer.admitRow, yield)
	default:
		mayContinue, err = p.yieldCopiedRows(&reader, consumer.copier, yield)
	}
	if !mayContinue {
		return false
	}
	if err == nil && p.trailer.RowCount == 0 && !p.isLast && p.onEmptyPage != nil {
		err = p.onEmptyPage(bytes.Clone(p.trailer.ResumeKey))
	}
	err = cmp.Or(err, reader.Err())
	if err != nil {
		yield(Row{}, err)
	}
	return err == nil
}

func (p *scanPage) yieldReusedRows(reader *row.PageReader, admitRow rowAdmission, yield func(Row, error) bool) (mayContinue bool, err error) {
	for buffer := p.buffer; p.maxRowCount > 0 && reader.Next(); p.maxRowCount-- {
		if admitRow != nil {
			if buffer.cells, err = admitRow.reserveCells(&reader.Row, buffer.cells); err != nil {
				break
			}
		}
		if buffer.cells, err = buffer.unpacker.UnpackCells(&reader.Row, buffer.cells); err != nil {
			break
		}
		if !yield(Row{Key: reader.Row.Key, Cells: castSlice[Cell](buffer.cells)}, nil) {
			return false, nil
		}
	}
	return true, err
}

func (p *scanPage) yieldCopiedRows(reader *row.PageReader, copier *row.Copier, yield func(Row, error) bool) (mayContinue bool, err error) {
	for rowCount := 0; rowCount < p.maxRowCount; {
		copies, err := copier.CopyRows(reader, max(1, min(p.maxRowCount, p.trailer.RowCount)-rowCount))
		if copies.GetRowCount() == 0 {
			return true, err
		}
		for index := range copies.GetRowCount() {
			if key, cells := copies.GetRow(index); !yield(Row{Key: key, Cells: castSlice[Cell](cells)}, nil) {
				return false, nil
			}
		}
		rowCount += copies.GetRowCount()
	}
	return true, nil
}

// tableIdentity distinguishes a table from earlier and later ones with its name.
type tableIdentity struct{ clusterID, tableID uint64 }

func getTableIdentity(target clientrpc.Target) tableIdentity {
	return tableIdentity{target.ClusterID, target.TableID}
}

// checkUnchanged stores the first identity that it is given, and fails for any other.
func (i *tableIdentity) checkUnchanged(current tableIdentity) error {
	*i = cmp.Or(*i, current)
	if *i != current {
		return fmt.Errorf("table was dropped and created again: %w", ErrTableNotFound)
	}
	return nil
}

// scanCursor is the position of a scan.
type scanCursor struct {
	table   *Table
	options ScanOptions
	// keys is the part of the range that is not fetched yet. It is never empty.
	keys       Range
	rowCount   int
	pageBytes  int
	prefetcher regionPrefetcher

	// These are of the first page's cluster, table and catalog.
	identity      tableIdentity
	startVersion  int64
	countedCauses [pb.RouteCause_ROUTE_CAUSE_FAILURE + 1]bool
}

// fetchPage reads the next page and advances the cursor past it.
func (c *scanCursor) fetchPage(ctx context.Context) (page scanPage) {
	request, prefetched := c.newRequest(c.keys, c.pageBytes), c.takePrefetch()
	c.fillPrefetchQueue(ctx)
	if prefetched != nil {
		page = <-prefetched
	} else {
		page = c.table.requestPage(ctx, request)
	}
	c.acceptPage(&page, &request)
	return page
}

// acceptPage advances the cursor past page, which answers request, and completes its fields.
func (c *scanCursor) acceptPage(page *scanPage, request *clientrpc.ScanRequest) {
	if page.err == nil {
		page.err = c.identity.checkUnchanged(getTableIdentity(page.target))
	}
	if page.err == nil {
		page.maxRowCount, page.onEmptyPage = clientrpc.MaxPageRows, c.options.OnEmptyPage
		if c.options.Limit > 0 {
			page.maxRowCount = c.options.Limit - c.rowCount
		}
		c.countReroute(&page.trailer)
		page.isLast, page.err = c.advancePast(&page.trailer)
		c.adaptPageSize(page)
		c.adaptDepth(page, request.MaxRows)
	}
	if page.err != nil {
		page.isLast, page.err = true, c.table.wrapError("scan from", request.Target.Key, page.err)
	}
}

func (c *scanCursor) adaptPageSize(previous *scanPage) {
	switch {
	case c.options.PageBytes > 0:
	case previous.isCompact:
		c.pageBytes = min(2*c.pageBytes, 2*largestPageBytes)
	default:
		c.pageBytes = min(2*c.pageBytes, largestPageBytes)
	}
}

func (c *scanCursor) newRequest(keys Range, pageBytes int) clientrpc.ScanRequest {
	request := clientrpc.ScanRequest{
		Target: clientrpc.NewRangeTarget(row.Range(keys), c.options.Reverse), Range: row.Range(keys), Reverse: c.options.Reverse,
		Selection: convertSelection(c.options.Selection), MaxRows: cmp.Or(c.options.PageRows, clientrpc.MaxPageRows), MaxBytes: pageBytes,
	}
	if c.options.Limit > 0 {
		request.MaxRows = min(request.MaxRows, c.options.Limit-c.rowCount)
	}
	return request
}

// acceptsSeries reports whether every server knows clientrpc.ScanRequest.AcceptsSeries.
func (t *Table) acceptsSeries() bool {
	return t.client.router.cache.Load().clusterVersion >= clusterversion.V4
}

func (t *Table) requestPage(ctx context.Context, request clientrpc.ScanRequest) scanPage {
	page := scanPage{buffer: pageBuffers.Get().(*pageBuffer)}
	if err := request.Validate(); err != nil {
		page.err = kindError{err, ErrInvalid}
		return page
	}
	var destination route
	page.buffer.reply, destination, page.err = t.sendRouted(ctx, rpc.MethodCompactScan, request.Target, nil, page.buffer.reply,
		func(payload []byte, target clientrpc.Target) []byte {
			request.Target, request.AcceptsSeries = target, t.acceptsSeries()
			return request.Append(payload)
		})
	page.target = destination.target
	if page.err == nil {
		page.rows, page.trailer, page.err = clientrpc.DecodeScanReply(page.buffer.reply)
	}
	page.isCompact = page.err == nil && row.IsCompactPage(page.rows)
	if page.isCompact {
		page.expandRows()
	}
	return page
}

// expandRows moves a compact page to another buffer, in its plain form.
func (p *scanPage) expandRows() {
	defer pageBuffers.Put(p.buffer)
	p.buffer, p.trailer.ResumeKey = pageBuffers.Get().(*pageBuffer), bytes.Clone(p.trailer.ResumeKey)
	p.rows, p.err = p.buffer.codec.ExpandPage(p.buffer.reply, p.rows, clientrpc.MaxPageBytes)
	p.buffer.reply = p.rows
}

// advancePast moves the cursor to the trailer's resume key, and reports whether
// the scan is complete. An exhausted range or limit ends the scan here, because
// in a request an empty bound or a zero limit would mean "unbounded".
func (c *scanCursor) advancePast(trailer *clientrpc.ScanTrailer) (isComplete bool, err error) {
	c.rowCount += trailer.RowCount
	if trailer.IsEnd || (c.options.Limit > 0 && c.rowCount >= c.options.Limit) {
		return true, nil
	}
	resumeKey := bytes.Clone(trailer.ResumeKey)
	switch {
	case c.options.Reverse && c.keys.EndsAfter(resumeKey):
		c.keys.End = resumeKey
		return bytes.Compare(resumeKey, c.keys.Start) <= 0, nil
	case !c.options.Reverse && bytes.Compare(resumeKey, c.keys.Start) > 0:
		c.keys.Start = resumeKey
		return c.keys.IsEmpty(), nil
	default:
		return true, fmt.Errorf("resumeKey=%.64q does not advance the scan: %w", resumeKey, row.ErrMalformed)
	}
}

// countReroute counts the scan if the page came from a region that changed after
// the first page.
func (c *scanCursor) countReroute(trailer *clientrpc.ScanTrailer) {
	c.startVersion = cmp.Or(c.startVersion, max(trailer.CatalogVersion, trailer.RouteVersion))
	cause := uint(trailer.RouteCause)
	if trailer.RouteVersion > c.startVersion && cause < uint(len(c.countedCauses)) && !c.countedCauses[cause] {
		c.countedCauses[cause] = true
		c.table.client.reroutedScanCounts[cause].Add(1)
	}
}
