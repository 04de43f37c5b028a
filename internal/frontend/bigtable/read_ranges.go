package bigtable

import (
	"bytes"
	"context"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// scanRanges reads ranges up to the row limit, with one request per server if they are
// short. After an error, it removes what it has read from the ranges after readCount.
func (r *rowReader) scanRanges(ctx context.Context, ranges []client.Range) (readCount int, _ error) {
	scanBytes := r.fetchedBytes
	for stored, err := range r.table.MultiScan(ctx, ranges, r.newScanOptions(ctx)) {
		if err == nil {
			readCount, r.fetchedBytes = stored.RangeIndex, scanBytes+extension.GetBufferedBytes(stored)
			err = r.sendRow(ctx, stored.Row)
		}
		if err != nil {
			for index := readCount; index < len(ranges); index++ {
				ranges[index] = r.removeReadKeys(ranges[index])
			}
			return readCount, err
		}
		if r.countRemainingRows() == 0 {
			break
		}
	}
	return len(ranges), nil
}

func (r *rowReader) newScanOptions(ctx context.Context) client.ScanOptions {
	return client.ScanOptions{Reverse: r.isReversed, Selection: &r.plan.Selection, OnEmptyPage: func(boundary []byte) error {
		return r.sendBoundary(ctx, boundary)
	}}
}

// removeReadKeys returns the part of keys beyond r.lastKey.
func (r *rowReader) removeReadKeys(keys client.Range) client.Range {
	switch {
	case len(r.lastKey) == 0:
		return keys
	case r.isReversed:
		return keys.Intersect(client.Range{End: bytes.Clone(r.lastKey)})
	default:
		return keys.Intersect(client.Range{Start: row.AppendSuccessor(nil, r.lastKey)})
	}
}
