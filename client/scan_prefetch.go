package client

import (
	"bytes"
	"context"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// maxPrefetchCount bounds the regions that a scan reads ahead.
	maxPrefetchCount = 16
	// smallPageBytes is the size below which a page costs less than its round trip.
	smallPageBytes = 64 << 10
)

// regionPrefetch is a request for the first page of a region ahead of the scan.
type regionPrefetch struct {
	// keys is the rest of the scan's range from the region's cached boundary.
	keys Range
	page chan scanPage
}

// regionPrefetcher reads small regions concurrently. A page is used only if the
// scan arrives at exactly the key from which it was requested, so a stale
// boundary wastes a request and cannot skip or repeat a row.
type regionPrefetcher struct {
	queue []regionPrefetch // in the order of the scan
	depth int
}

// adaptDepth grows the depth while regions are small, but not beyond the regions
// that the scan's limit is likely to reach.
func (c *scanCursor) adaptDepth(page *scanPage, requestedRowCount int) {
	p := &c.prefetcher
	if len(page.rows) >= min(smallPageBytes, c.pageBytes) || page.trailer.RowCount >= requestedRowCount {
		p.depth = 0
		return
	}
	p.depth = min(2*p.depth+1, maxPrefetchCount)
	if c.options.Limit > 0 {
		p.depth = min(p.depth, (c.options.Limit-c.rowCount)/max(page.trailer.RowCount, 1))
	}
}

// fillPrefetchQueue requests the regions after the last requested one.
func (c *scanCursor) fillPrefetchQueue(ctx context.Context) {
	for p := &c.prefetcher; len(p.queue) < p.depth; {
		keys := c.keys
		if len(p.queue) > 0 {
			keys = p.queue[len(p.queue)-1].keys
		}
		keys, found := c.table.skipRegion(keys, c.options.Reverse)
		if !found {
			return
		}
		table, request, page := c.table, c.newRequest(keys, min(c.pageBytes, firstPageBytes)), make(chan scanPage, 1)
		go func() { page <- table.requestPage(ctx, request) }()
		p.queue = append(p.queue, regionPrefetch{keys, page})
	}
}

// skipRegion returns keys without the cached region in which their scan begins.
func (t *Table) skipRegion(keys Range, reverse bool) (rest Range, found bool) {
	region, found := t.findCachedRegion(clientrpc.NewRangeTarget(row.Range(keys), reverse))
	boundary := region.End
	if reverse {
		boundary, keys.End = region.Start, region.Start
	} else {
		keys.Start = boundary
	}
	return keys, found && len(boundary) > 0 && !keys.IsEmpty()
}

func (t *Table) findCachedRegion(position clientrpc.Target) (region catalog.Entry[catalog.Location], found bool) {
	table, found := t.client.router.cache.Load().tables[t.name]
	if !found {
		return region, false
	}
	return table.locations.Find(position.Key, position.Before)
}

// takePrefetch removes the requests that the scan has reached, and returns the
// one for its position, or nil.
func (c *scanCursor) takePrefetch() chan scanPage {
	for p := &c.prefetcher; len(p.queue) > 0; {
		next := p.queue[0]
		order := bytes.Compare(next.keys.Start, c.keys.Start)
		if c.options.Reverse {
			order = bytes.Compare(c.keys.End, next.keys.End)
		}
		if order > 0 {
			break
		}
		p.queue = p.queue[1:]
		if order == 0 {
			return next.page
		}
		pageBuffers.Put((<-next.page).buffer)
	}
	return nil
}

// discardQueue waits for the outstanding requests, which end with their context.
func (p *regionPrefetcher) discardQueue() {
	for _, next := range p.queue {
		pageBuffers.Put((<-next.page).buffer)
	}
}
