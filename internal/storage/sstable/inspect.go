package sstable

import (
	"bytes"
	"context"
	"slices"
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

// ReadSideBlock returns the data given to Writer.SetSideBlock, or nil.
func (r *Reader) ReadSideBlock() ([]byte, error) {
	file, err := r.getMetadata(true)
	if err != nil || file.sideBlock.length == 0 {
		return nil, err
	}
	return r.loadBlock(file.sideBlock, merge.AccessBulk, true, nil)
}

// Warm loads the metadata, and caches the filter and the index within the bounds.
func (r *Reader) Warm(ctx context.Context) error {
	file, err := r.getMetadata(true)
	if err != nil {
		return err
	}
	if err := r.warmFilter(ctx, file); err != nil {
		return err
	}
	end := file.topIndex.count
	if len(r.bounds.End) > 0 {
		end = min(end, file.topIndex.findLowerBound(r.bounds.End)+1)
	}
	for position := file.topIndex.findLowerBound(r.bounds.Start); position < end && ctx.Err() == nil; position++ {
		if err := r.loadPartition(file, position, merge.AccessPoint, true, &index{}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// warmFilter reads many of the filter's consecutive partitions with each I/O.
func (r *Reader) warmFilter(ctx context.Context, file *metadata) (err error) {
	const batchCount = maxReadAheadBytes / filterPartitionBytes
	var buffers loadBuffers
	var locations []handle
	for number := 0; number < len(file.pinnedFilter) && ctx.Err() == nil; number++ {
		pinned, location := &file.pinnedFilter[number], file.locateFilterPartition(uint64(number))
		if pinned.Load() != nil {
			continue
		}
		payload := r.getCachedBlock(location, merge.AccessPoint)
		if payload == nil {
			if !slices.Contains(locations, location) {
				locations = locations[:0]
				for next := number; next < min(number+batchCount, len(file.pinnedFilter)); next++ {
					locations = append(locations, file.locateFilterPartition(uint64(next)))
				}
				buffers.stored, err = r.readStoredBlocks(buffers.stored, locations...)
				if err != nil {
					return err
				}
			}
			stored := buffers.stored[location.offset-locations[0].offset:][:location.length]
			payload, err = r.decodeBlock(&buffers.payload, stored, location, merge.AccessPoint, nil)
			if err != nil {
				return err
			}
		}
		r.pinBlock(pinned, payload)
	}
	return ctx.Err()
}

// EstimateSize returns the stored bytes of the blocks that may hold rows of keys
// within the bounds.
func (r *Reader) EstimateSize(keys row.Range) (uint64, error) {
	_, start, end, err := r.locateRange(keys.Intersect(r.bounds))
	return end - start, err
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
	middleOffset := start + (end-start)/2
	var partition index
	if err := r.loadPartition(file, file.topIndex.searchOffset(middleOffset), merge.AccessScan, true, &partition); err != nil {
		return nil, err
	}
	payload, err := r.loadBlock(partition.getHandle(partition.searchOffset(middleOffset)), merge.AccessScan, true, validateBlock)
	if err != nil {
		return nil, err
	}
	var rows block
	rows.resetPayload(payload)
	return r.findInnerKey(rows.GetKey(rows.count / 2))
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

// searchOffset returns the position of the first block that ends after offset, or
// of the last block.
func (x *index) searchOffset(offset uint64) int {
	return sort.Search(x.count-1, func(position int) bool { return x.getHandle(position).getEnd() > offset })
}
