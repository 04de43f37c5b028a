package sstable

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// EstimateRowSize returns the stored bytes of the row with key, or zero if there is none. Of a
// wide row, only the fragments that may have a family or column of selection count.
func (r *Reader) EstimateRowSize(key []byte, selection *row.Selection) (uint64, error) {
	file, err := r.getMetadata(true)
	if err != nil || !r.bounds.Contains(key) {
		return 0, err
	}
	request := &merge.Request{Selection: selection, MayBlock: true, Access: merge.AccessScan}
	request.SetKey(key)
	var blocks partition
	blockPosition, _, err := r.findKeyBlock(file, request, &blocks)
	if blockPosition < 0 {
		return 0, err
	}
	var view dataBlock
	if err := r.loadDataBlock(&view, &blocks, blockPosition, request); err != nil {
		return 0, err
	}
	position := view.findKey(request)
	if position < 0 {
		return 0, nil
	}
	var delta row.Delta
	view.decodeDelta(position, request, &delta)
	if delta.Flags&row.Indirect != 0 {
		if len(selection.Families)+len(selection.Columns) > 0 {
			return r.measureSelectedFragments(decodeHandle(delta.Data), request)
		}
		return r.measureWideRow(decodeHandle(delta.Data), request)
	}
	// Only one of the view's two blocks is set.
	blockBytes := uint64(len(view.rows.Payload) + view.columns.DeltaBytes)
	return max(uint64(blocks.getHandle(blockPosition).length)*uint64(len(delta.Key)+len(delta.Data))/blockBytes, 1), nil
}

// measureSelectedFragments reads only directories.
func (r *Reader) measureSelectedFragments(root handle, request *merge.Request) (sizeBytes uint64, err error) {
	fragments := fragmentReader{file: r, request: request}
	for _, err = fragments.enterDirectory(root, false); len(fragments.path) > 0 && err == nil; {
		var next span
		var hasSpan bool
		hasSpan, err = fragments.path[len(fragments.path)-1].readSelectedSpan(request.Selection, &next)
		switch {
		case !hasSpan:
			fragments.path = fragments.path[:len(fragments.path)-1]
		case next.isDirectory:
			_, err = fragments.enterDirectory(next.block, false)
		default:
			sizeBytes += uint64(next.block.length)
		}
	}
	return sizeBytes, err
}

// measureWideRow returns the distance from the row's first fragment to the end of its root
// directory, between which the writer stores nothing else.
func (r *Reader) measureWideRow(root handle, request *merge.Request) (uint64, error) {
	fragments, first := fragmentReader{file: r, request: request}, span{block: root, isDirectory: true}
	for first.isDirectory {
		if _, err := fragments.enterDirectory(first.block, false); err != nil {
			return 0, err
		}
		if hasSpan, err := fragments.path[len(fragments.path)-1].readSelectedSpan(request.Selection, &first); !hasSpan {
			return 0, err
		}
	}
	return root.getEnd() - min(first.block.offset, root.offset), nil
}
