package sstable

import (
	"bytes"
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// SampleRowsBySize returns the key of the row at every strideBytes-th stored byte, so a large row recurs.
// A block's largest row stands for that block.
func (r *Reader) SampleRowsBySize(ctx context.Context, strideBytes uint64) (keys [][]byte, _ error) {
	file, start, end, err := r.locateRange(r.bounds)
	if err != nil {
		return nil, err
	}
	request := &merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessScan}
	var view dataBlock
	for offset := start + strideBytes/2; offset < end; offset += strideBytes {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		var blocks partition
		_, position, err := r.locateOffset(file, offset, &blocks)
		if err != nil {
			return nil, err
		}
		if err := r.loadDataBlock(&view, &blocks, position, request); err != nil {
			return nil, err
		}
		keys = append(keys, view.selectKeyAtOffset(offset))
	}
	return keys, nil
}

// selectKeyAtOffset takes the first block that ends after offset. The fragments of its wide rows precede it.
func (b *dataBlock) selectKeyAtOffset(offset uint64) (key []byte) {
	var request merge.Request
	var delta row.Delta
	maxBytes := -1
	for position := range b.getCount() {
		request.SetKey(nil)
		b.decodeDelta(position, &request, &delta)
		if delta.Flags&row.Indirect != 0 && decodeHandle(delta.Data).getEnd() > offset {
			return bytes.Clone(delta.Key)
		}
		if len(delta.Data) > maxBytes {
			key, maxBytes = append(key[:0], delta.Key...), len(delta.Data)
		}
	}
	return key
}
