package server

import (
	"cmp"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// A page of under maxShortPageRows does not wait for the scan limiter, unless its connection has
// other pages in progress. See journal/fair-clients.md. It then ends at maxShortPageBytes, because
// every connection may request one at once, and consecutive such pages of a scan count together.
const maxShortPageRows, maxShortPageBytes = 256, 32 << 10

// bytesPerShortPage of the requests' share permit one such page at a time, because the buffers of
// its sources are uncharged.
const bytesPerShortPage = 4 << 20

func (r *reader) appendScan(reply, payload []byte) ([]byte, error) {
	if err := r.scan.Decode(payload); err != nil {
		return reply, err
	}
	return r.appendScanPage(reply, &r.scan, keepScanReply)
}

func keepScanReply(scanReply []byte) ([]byte, error) { return scanReply, nil }

// appendScanPage appends a page and its trailer, and returns what finishReply makes of
// the result. finishReply runs within the page's slot of the scan limiter.
func (r *reader) appendScanPage(reply []byte, request *clientrpc.ScanRequest, finishReply func([]byte) ([]byte, error)) (_ []byte, err error) {
	if request.Target.TableID == clientrpc.SystemTableID {
		if err := r.server.authorizeTarget(r.from.identity, &request.Target, pb.Right_RIGHT_READ); err != nil {
			return reply, err
		}
		return finishReply(r.server.catalog.GetSnapshot().AppendSystemScan(reply, request))
	}
	isBulk := request.MaxRows > maxInlineRows
	if isBulk && !r.from.mayBlock() {
		return reply, region.ErrWouldBlock
	}
	start, latency := time.Now(), r.server.metrics.shortScanLatency
	if isBulk {
		latency = r.server.metrics.scanLatency
	}
	defer func() { r.from.observeLatency(latency, start, err) }()
	view, route, err := r.pinView(&request.Target)
	if err != nil {
		return reply, err
	}
	defer view.Release()
	finishPage := func(trailer clientrpc.ScanTrailer, err error) ([]byte, error) {
		if err != nil {
			return reply, translateError(err)
		}
		trailer.RouteVersion, trailer.RouteCause, trailer.CatalogVersion = route.Version, route.Cause, r.server.catalog.GetSnapshot().GetVersion()
		return finishReply(clientrpc.AppendScanTrailer(r.page.GetBuffer(), trailer))
	}
	if !isBulk {
		return finishPage(r.scanRows(&view, reply, request, request.MaxRows))
	}
	r.from.batchSlot.releaseSlot()
	isOnlyPage := r.from.connection.bulkPageCount.Add(1) == 1
	defer r.from.connection.bulkPageCount.Add(-1)
	bypassedRowCount, hasLongScans := &r.from.connection.bypassedRowCount, &r.from.connection.hasLongScans
	if !r.server.scanLimiter.TryAcquire() {
		// Behind a backlog, a short page for each offered scan would take all processors. And a client takes
		// any page for the beginning of its scan, whose next pages then precede new scans.
		isShort, hasBacklog := request.MaxRows < maxShortPageRows, r.server.queue.hasBacklog()
		mayBeShort := bypassedRowCount.Load() < maxShortPageRows && (!hasBacklog || !hasLongScans.Load())
		if isOnlyPage && r.reducer == nil && (isShort || mayBeShort) {
			var trailer clientrpc.ScanTrailer
			reply, trailer, err = r.scanShortPage(&view, reply, *request)
			if err != nil || trailer.IsEnd || trailer.RowCount < maxShortPageRows && (isShort || !hasBacklog) {
				if bypassedRowCount.Add(int64(trailer.RowCount)); trailer.IsEnd || trailer.RowCount == request.MaxRows {
					bypassedRowCount.Store(0)
				}
				return finishPage(trailer, err)
			}
			if hasLongScans.Store(true); len(reply) == 0 { // A waiting page holds no memory.
				r.memory.Release()
				r.recycleBuffer(r.page.GetBuffer())
				reply = nil
			}
		}
		if err := r.server.waitForLimiter(r.server.scanLimiter, &r.from); err != nil {
			return reply, err
		}
		r.from.workTime = time.Now()
	}
	defer r.server.scanLimiter.Release()
	bypassedRowCount.Store(0)
	if len(reply) == 0 { // Otherwise the page is an outcome of a batch.
		reply = r.borrowLargeBuffer()
	}
	trailer, err := r.scanRows(&view, reply, request, request.MaxRows)
	if r.reducer == nil && !r.from.terms.HasBegun {
		hasLongScans.Store(!trailer.IsEnd || trailer.RowCount >= maxShortPageRows)
	}
	return finishPage(trailer, err)
}

// scanShortPage is scanRows for a page that bypasses the scan limiter. It returns reply, or a large buffer if that is empty.
func (r *reader) scanShortPage(view *region.View, reply []byte, request clientrpc.ScanRequest) ([]byte, clientrpc.ScanTrailer, error) {
	slots := r.server.shortPageSlots
	if err := r.server.runCountedWait(&r.server.queue.waitingShortPageCount, func() { slots <- struct{}{} }); err != nil {
		return reply, clientrpc.ScanTrailer{}, err
	}
	defer func() { <-slots }()
	if len(reply) == 0 {
		reply = r.borrowLargeBuffer()
	}
	request.MaxBytes = min(cmp.Or(request.MaxBytes, maxShortPageBytes), maxShortPageBytes)
	trailer, err := r.scanRows(view, reply, &request, min(request.MaxRows, maxShortPageRows))
	return reply, trailer, err
}

// scanRows builds r.page after reply, and returns the part of the trailer that describes it.
func (r *reader) scanRows(view *region.View, reply []byte, request *clientrpc.ScanRequest, maxRows int) (trailer clientrpc.ScanTrailer, err error) {
	start := time.Now()
	r.page.ResetWithReducer(reply, r.reducer)
	r.page.PermitsSeries = request.AcceptsSeries
	limits := region.ScanLimits{RowCount: maxRows, Bytes: request.MaxBytes}
	trailer.ResumeKey, trailer.IsEnd, err = view.Scan(request.Range, request.Reverse, limits, &request.Selection, &r.page, r.from.mayBlock())
	if duration := time.Since(start); err == nil {
		trailer.RowCount = r.page.GetRowCount()
		r.from.account.ChargeWork(duration)
	}
	return trailer, err
}
