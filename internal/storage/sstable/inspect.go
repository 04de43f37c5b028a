package sstable

import (
	"bytes"
	"cmp"
	"math"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// GetProperties describes the whole file, whatever the reader's bounds. It loads
// the resident metadata.
func (r *Reader) GetProperties() (Properties, error) {
	file, err := r.getMetadata(true)
	if err != nil {
		return Properties{}, err
	}
	return file.Properties, nil
}

// GetFormatVersion returns the version of the file's format. It loads the resident metadata.
func (r *Reader) GetFormatVersion() (uint32, error) {
	file, err := r.getMetadata(true)
	if err != nil {
		return 0, err
	}
	return file.version, nil
}

// GetTimestampBound returns Properties.MaxTimestamp, or math.MaxInt64 if that would need I/O.
func (r *Reader) GetTimestampBound() (timestamp int64, isExact bool) {
	if r.isLoaded.Load() {
		return r.metadata.MaxTimestamp, true
	}
	return math.MaxInt64, false
}

// GetRangeTombstoneBytes returns the memory that the file's range tombstones take now. It performs no I/O.
func (r *Reader) GetRangeTombstoneBytes() int {
	if r.isLoaded.Load() {
		return r.metadata.rangeTombstoneBytes
	}
	return 0
}

// ReadSideBlock returns the data given to Writer.SetSideBlock, or nil.
func (r *Reader) ReadSideBlock() ([]byte, error) {
	file, err := r.getMetadata(true)
	if err != nil || file.sideBlock.length == 0 {
		return nil, err
	}
	return r.loadUncachedBlock(file.sideBlock, nil)
}

// GetSideBlockBytes returns the stored size of the side block.
func (r *Reader) GetSideBlockBytes() (int, error) {
	file, err := r.getMetadata(true)
	if err != nil {
		return 0, err
	}
	return int(file.sideBlock.length), nil
}

// EstimateSize returns the stored bytes of the blocks that may hold rows of keys
// within the bounds, and their share of the Bloom filter, which can be larger than they are.
func (r *Reader) EstimateSize(keys row.Range) (uint64, error) {
	file, start, end, err := r.locateRange(keys.Intersect(r.bounds))
	if err != nil || start == end {
		return 0, err
	}
	if len(file.filter) == 0 {
		return end - start, nil
	}
	dataBytes := max(file.topIndex.getHandle(file.topIndex.count-1).offset, end)
	return (end - start) + (end-start)*file.filterBytes/dataBytes, nil
}

// locateRange returns the offsets between which the rows of keys are stored.
func (r *Reader) locateRange(keys row.Range) (file *metadata, start, end uint64, err error) {
	file, err = r.getMetadata(true)
	if err != nil || keys.IsEmpty() || !keys.EndsAfter(file.FirstKey) {
		return file, 0, 0, err
	}
	first, err := r.locateBlock(file, keys.Start, merge.AccessScan, true)
	if first.length == 0 {
		return file, 0, 0, err
	}
	// The fragments of a wide row precede its block.
	if bytes.Compare(keys.Start, file.FirstKey) > 0 {
		start = first.offset
	}
	if keys.EndsAfter(file.LastKey) {
		keys.End = file.LastKey
	}
	last, err := r.locateBlock(file, keys.End, merge.AccessScan, true)
	return file, start, max(start, last.getEnd()), err
}

// FindMiddleKey returns a stored key that halves the bytes within the bounds and
// has a row below it, or nil if there are fewer than two rows.
func (r *Reader) FindMiddleKey() ([]byte, error) {
	file, start, end, err := r.locateRange(r.bounds)
	if err != nil || start == end {
		return nil, err
	}
	var blocks partition
	_, position, err := r.locateOffset(file, start+(end-start)/2, &blocks)
	if err != nil {
		return nil, err
	}
	var view dataBlock
	var middle row.Delta
	request := &merge.Request{MayBlock: true, Access: merge.AccessScan}
	if err := r.loadDataBlock(&view, &blocks, position, request); err != nil {
		return nil, err
	}
	view.decodeDelta(view.getCount()/2, request, &middle)
	return r.findInnerKey(middle.Key)
}

// findInnerKey returns the last row within the bounds that is not above limit, or
// the second row if that would be the first.
func (r *Reader) findInnerKey(limit []byte) ([]byte, error) {
	request := merge.Request{Selection: &row.Selection{}, MayBlock: true, Access: merge.AccessScan}
	forward := r.NewIterator(&request)
	defer forward.Close()
	delta, err := forward.Seek(nil)
	if delta != nil {
		delta, err = forward.Next()
	}
	if delta != nil && bytes.Compare(delta.Key, limit) < 0 {
		reverseRequest := request
		reverseRequest.Reverse = true
		reverse := r.NewIterator(&reverseRequest)
		defer reverse.Close()
		delta, err = reverse.Seek(row.AppendSuccessor(nil, limit))
	}
	if delta == nil {
		return nil, err
	}
	return bytes.Clone(delta.Key), nil
}

// locateOffset finds the first data block that ends after offset, or the last one, and
// loads its partition into blocks.
func (r *Reader) locateOffset(file *metadata, offset uint64, blocks *partition) (partitionPosition, blockPosition int, err error) {
	partitionPosition = sort.Search(file.topIndex.count-1, func(position int) bool {
		err = cmp.Or(err, r.loadPartition(file, position, merge.AccessScan, true, blocks))
		return err != nil || blocks.getHandle(blocks.count-1).getEnd() > offset
	})
	if err := cmp.Or(err, r.loadPartition(file, partitionPosition, merge.AccessScan, true, blocks)); err != nil {
		return 0, 0, err
	}
	return partitionPosition, sort.Search(blocks.count-1, func(position int) bool { return blocks.getHandle(position).getEnd() > offset }), nil
}
