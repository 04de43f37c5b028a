package sstable

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// maxReadAheadBytes bounds one I/O of an iterator.
	maxReadAheadBytes = 128 << 10
	// An SSD reads scanReadAheadCount blocks in about the time of one, and a long
	// scan seeks again for each page.
	scanReadAheadCount = 8
	readAheadGrowth    = 4
	// After a seek over more than maxSequentialBytes, the next one is likely to pass what is read ahead.
	maxSequentialBytes = 16 << 10
	// A file is sparse if a page of a long scan enters at most maxSparseBlockCount of its
	// blocks. keptBlockCount of its blocks then serve several pages.
	maxSparseBlockCount, keptBlockCount = 2, 4
	// maxBorrowedCount exceeds the blocks of a page, unless it skips many large rows.
	maxBorrowedCount = 256
	// The window after a seek has one row, and each further one windowGrowth times as many.
	windowGrowth = 8
	// A compaction decodes into bulkBufferCount buffers in turn. A move decodes at most two blocks or windows.
	bulkBufferCount = 2*merge.BulkMoveCount + 1
)

// iterator walks top index, partition and block in one direction.
type iterator struct {
	reader  *Reader
	request *merge.Request
	file    *metadata
	// step is 1, or -1 in reverse.
	step int

	// partition is that at loadedPartitionPosition, unless it is empty.
	partitionPosition, loadedPartitionPosition int
	partition                                  partition
	blockPosition                              int
	block                                      dataBlock
	position                                   int
	delta                                      row.Delta
	// batch has the rows [batchStart, batchEnd) of block: all of a row block, or a window
	// of a columnar one. The next window has up to windowRowCount rows.
	batch                merge.Batch
	batchStart, batchEnd int
	windowRowCount       int
	defersDecoding       bool
	// decodedRowCount counts the rows of the windows since the last seek.
	decodedRowCount int
	// The rows [rowStart, rowEnd) of block are within the reader's bounds.
	rowStart, rowEnd int
	timestamps       timestampBounds

	// window holds the stored blocks of locations. Each cache miss since the last
	// seek raises readAheadCount.
	window         []byte
	locations      []handle
	readAheadCount int
	skipsBlocks    bool
	// hasReadResident limits a non-blocking scan to one block from the page cache.
	hasReadResident bool
	// borrowed holds, until Close, the payloads that the iterator has decoded.
	borrowed []*[]byte
	// loadedCount is the number of blocks that the iterator has entered, and location the last.
	loadedCount int
	location    handle
}

var iteratorPool = sync.Pool{New: func() any { return new(iterator) }}

var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// NewIterator implements merge.Source.
func (r *Reader) NewIterator(request *merge.Request) merge.Iterator {
	prefetch.LoadObject(r)
	i := iteratorPool.Get().(*iterator)
	i.hasReadResident, i.skipsBlocks, i.timestamps = false, false, allTimestamps
	i.reader, i.request, i.step, i.locations = r, request, 1, i.locations[:0]
	if request.Reverse {
		i.step = -1
	}
	return i
}

func (i *iterator) Close() {
	switch {
	case i.request.Access != merge.AccessScan:
	case i.request.ExpectsNextPage:
		i.cacheNextBlocks(len(i.locations))
	case i.loadedCount <= maxSparseBlockCount:
		i.cacheNextBlocks(keptBlockCount)
	}
	i.loadedCount = 0
	for _, payload := range i.borrowed {
		payloadPool.Put(payload)
	}
	clear(i.borrowed)
	i.block.releaseBlock()
	i.partition.releasePayload()
	i.batch, i.delta = merge.Batch{}, row.Delta{}
	i.reader, i.request, i.file, i.borrowed = nil, nil, nil, i.borrowed[:0]
	iteratorPool.Put(i)
}

// cacheNextBlocks admits the current block and those that were read ahead, up to maxCount. Each
// page of a scan has new iterators, and would otherwise read them again from every file.
func (i *iterator) cacheNextBlocks(maxCount int) {
	start := slices.Index(i.locations, i.location)
	for count := 0; start >= 0 && count < maxCount && uint(start+count*i.step) < uint(len(i.locations)); count++ {
		location := i.locations[start+count*i.step]
		i.reader.cache.Put(i.reader.getStoredKey(location), i.getStoredBlock(location), blockcache.Low)
	}
}

// getStoredBlock returns the part of the window for one of its locations.
func (i *iterator) getStoredBlock(location handle) []byte {
	return i.window[location.offset-i.locations[0].offset:][:location.length]
}

func (i *iterator) Seek(key []byte) (*row.Delta, error) {
	var err error
	i.file, err = i.reader.getMetadata(i.request.MayBlock)
	if err != nil {
		return nil, err
	}
	top, reverse := &i.file.topIndex, i.request.Reverse
	if i.file.isClipped && reverse {
		key = row.Range{End: key}.Intersect(i.reader.bounds).End
	} else if i.file.isClipped {
		key = row.Range{Start: key}.Intersect(i.reader.bounds).Start
	}
	i.readAheadCount, i.windowRowCount, i.decodedRowCount = 0, 1, 0
	i.partitionPosition = top.findLowerBound(key)
	if reverse && (len(key) == 0 || i.partitionPosition == top.count) {
		i.partitionPosition, i.blockPosition = top.count, -1
		return i.enterBlock()
	}
	if i.partitionPosition == top.count {
		return nil, nil
	}
	if err := i.loadPartition(); err != nil {
		return nil, err
	}
	rowIndex := -1
	if i.partition.hasRuns() {
		i.blockPosition, rowIndex, _ = i.partition.searchRuns(key, reverse)
	} else {
		i.blockPosition = i.partition.findBlock(key)
	}
	if i.isBlockOmitted(i.blockPosition) {
		return i.enterBlock()
	}
	offset := i.partition.getHandle(i.blockPosition).offset
	i.skipsBlocks = i.loadedCount > 0 && max(offset, i.location.offset)-min(offset, i.location.offset) > maxSequentialBytes
	if err := i.loadBlock(); err != nil {
		return nil, err
	}
	if i.position = min(rowIndex, i.block.getCount()); rowIndex < 0 {
		i.position = i.block.findLowerBound(key)
	}
	if reverse {
		i.position--
	}
	return i.decodeCurrent()
}

func (i *iterator) Next() (*row.Delta, error) {
	i.position += i.step
	return i.decodeCurrent()
}

// countEntries returns the number of rows from the current one on, among [start, end) and within the bounds.
func (i *iterator) countEntries(start, end int) int {
	if i.step < 0 {
		return i.position + 1 - max(start, i.rowStart)
	}
	return min(end, i.rowEnd) - i.position
}

// GetBatch implements merge.BatchIterator.
func (i *iterator) GetBatch(batch *merge.Batch) (index, entryCount int) {
	*batch = i.batch
	return i.position - i.batchStart, i.countEntries(i.batchStart, i.batchEnd)
}

// SeekIndex implements merge.BatchIterator.
func (i *iterator) SeekIndex(index int) (*row.Delta, error) {
	i.position = i.batchStart + index
	return i.decodeCurrent()
}

// GetBlock implements merge.BlockIterator.
func (i *iterator) GetBlock() (block *columnar.Block, index, entryCount int) {
	if !i.block.isColumnar {
		return nil, 0, 0
	}
	return &i.block.columns, i.position, i.countEntries(0, i.rowEnd)
}

// SeekBlock implements merge.BlockIterator.
func (i *iterator) SeekBlock(key []byte) (*row.Delta, error) {
	i.defersDecoding = true
	delta, err := i.Seek(key)
	i.defersDecoding = false
	return delta, err
}

// SeekRow implements merge.BlockIterator.
func (i *iterator) SeekRow(index int) (*row.Delta, error) {
	i.position, i.windowRowCount = index, 1
	return i.decodeCurrent()
}

// LeaveBlock implements merge.BlockIterator.
func (i *iterator) LeaveBlock() (*row.Delta, error) {
	i.defersDecoding = true
	delta, err := i.SeekRow(i.position + i.step*i.countEntries(0, i.rowEnd))
	i.defersDecoding = false
	return delta, err
}

// RestrictTimestamps implements merge.BlockIterator.
func (i *iterator) RestrictTimestamps(minTimestamp, maxTimestamp int64) {
	i.timestamps = timestampBounds{minTimestamp, maxTimestamp}
}

func (i *iterator) isBlockOmitted(position int) bool {
	return i.timestamps != allTimestamps && !i.partition.mayHaveTimestamps(position, i.timestamps)
}

// decodeCurrent returns the entry at position, which may be just off the block.
func (i *iterator) decodeCurrent() (*row.Delta, error) {
	if i.position < i.rowStart || i.position >= i.rowEnd {
		if uint(i.position) < uint(i.block.getCount()) {
			return nil, nil
		}
		i.blockPosition += i.step
		return i.enterBlock()
	}
	if i.position < i.batchStart || i.position >= i.batchEnd {
		if i.defersDecoding {
			return &i.delta, nil
		}
		if err := i.decodeWindow(); err != nil {
			return nil, err
		}
	}
	i.batch.DecodeDelta(i.position-i.batchStart, &i.delta)
	return &i.delta, nil
}

// limitWindow ends a window of count rows one row after the last that the request can need.
func (i *iterator) limitWindow(count int) int {
	if remainingCount := i.request.Limits.RowCount + 1 - i.decodedRowCount; remainingCount > 0 && i.request.Limits.RowCount > 0 {
		count = min(count, remainingCount)
	}
	if boundary := i.getFarBoundary(); len(boundary) > 0 && count > windowGrowth {
		if distance := (i.block.findLowerBound(boundary) - i.position) * i.step; distance >= 0 {
			count = min(count, distance+2)
		}
	}
	return count
}

// getFarBoundary returns the end of the request's keys in the iterator's direction.
func (i *iterator) getFarBoundary() []byte {
	if i.step < 0 {
		return i.request.Keys.Start
	}
	return i.request.Keys.End
}

// decodeWindow sets batch to rows of a columnar block from position on.
func (i *iterator) decodeWindow() error {
	decoder, buffer := windowDecoderPool.Get().(*windowDecoder), i.LendBuffer()
	defer windowDecoderPool.Put(decoder)
	for ; i.windowRowCount > 0; i.windowRowCount /= 2 {
		count := i.limitWindow(min(i.windowRowCount, i.countEntries(0, i.rowEnd)))
		i.batchStart = i.position - i.getFirstPosition(count)
		i.batchEnd = i.batchStart + count
		if decoder.decodeWindow(buffer, &i.block.columns, i.request.Selection, i.batchStart, i.batchEnd, &i.batch) {
			i.decodedRowCount += count
			i.windowRowCount = max(min(windowGrowth*i.windowRowCount, maxWindowRowCount, maxBlockBytes*count/len(i.batch.Payload)), 1)
			return nil
		}
	}
	return i.reader.wrapError(fmt.Errorf("row %d of the block at offset %d exceeds 64 KiB: %w", i.position, i.location.offset, ErrCorrupt))
}

// getFirstPosition returns where the iterator enters a list of count elements.
func (i *iterator) getFirstPosition(count int) int {
	if i.step < 0 {
		return count - 1
	}
	return 0
}

// enterBlock moves to the first row of the block at blockPosition, which may be just off the
// partition, or of the next block that is not omitted.
func (i *iterator) enterBlock() (*row.Delta, error) {
	for {
		if uint(i.blockPosition) < uint(i.partition.count) {
			if !i.isBlockOmitted(i.blockPosition) {
				break
			}
			i.blockPosition += i.step
			continue
		}
		i.partitionPosition += i.step
		if uint(i.partitionPosition) >= uint(i.file.topIndex.count) || i.timestamps != allTimestamps && i.isPartitionBeyondKeys() {
			return nil, nil
		}
		if err := i.loadPartition(); err != nil {
			return nil, err
		}
		i.blockPosition = i.getFirstPosition(i.partition.count)
	}
	if err := i.loadBlock(); err != nil {
		return nil, err
	}
	if i.request.Access == merge.AccessScan {
		i.prefetchLookup()
		// A merge has more streams than the hardware prefetcher follows.
		if !i.block.isColumnar {
			prefetch.GetSliceSpan(i.batch.Payload).Load()
		}
	}
	i.position = i.getFirstPosition(i.block.getCount())
	return i.decodeCurrent()
}

// isPartitionBeyondKeys ends the search for a block that is not omitted.
func (i *iterator) isPartitionBeyondKeys() bool {
	keys, top := i.request.Keys.Intersect(i.reader.bounds), &i.file.topIndex
	if i.step < 0 {
		return i.partitionPosition < top.findLowerBound(keys.Start)
	}
	return len(keys.End) > 0 && i.partitionPosition > top.findLowerBound(keys.End)
}

// prefetchLookup prepares the cache's lookup of the next block.
func (i *iterator) prefetchLookup() {
	position := i.blockPosition + i.step
	if uint(position) >= uint(i.partition.count) {
		return
	}
	if location := i.partition.getHandle(position); i.partition.isColumnar() {
		i.reader.cache.Prefetch(i.reader.getStoredKey(location))
	} else {
		i.reader.cache.Prefetch(i.reader.getCacheKey(location))
	}
}

func (i *iterator) loadPartition() error {
	if i.partition.count > 0 && i.loadedPartitionPosition == i.partitionPosition {
		return nil
	}
	i.loadedPartitionPosition, i.partition.count = i.partitionPosition, 0
	return i.reader.loadPartition(i.file, i.partitionPosition, i.request.Access, i.request.MayBlock, &i.partition)
}

func (i *iterator) loadBlock() error {
	location, borrowedCount := i.partition.getHandle(i.blockPosition), len(i.borrowed)
	isCached, err := i.reader.findCachedBlock(&i.block, &i.partition, location, i.request, i)
	if !isCached {
		err = i.readMissedBlock(location)
	}
	// The merge charges a scan that may block for each source, and this a short one for the blocks that it decodes.
	if err == nil && i.request.Access == merge.AccessPoint && !i.request.MayBlock && len(i.borrowed) > borrowedCount {
		err = i.request.Memory.Charge(len(i.block.rows.Payload))
	}
	if err != nil {
		return err
	}
	i.location, i.loadedCount = location, i.loadedCount+1
	i.rowStart, i.rowEnd, i.batchStart, i.batchEnd = 0, i.block.getCount(), 0, 0
	if !i.block.isColumnar {
		i.batch, i.batchEnd = i.block.rows.Batch, i.rowEnd
	}
	if bounds := &i.reader.bounds; i.file.isClipped {
		i.rowStart = i.block.findLowerBound(bounds.Start)
		if len(bounds.End) > 0 {
			i.rowEnd = i.block.findLowerBound(bounds.End)
		}
	}
	return nil
}

// readMissedBlock points block at location.
func (i *iterator) readMissedBlock(location handle) (err error) {
	switch {
	case slices.Contains(i.locations, location):
	case i.request.MayBlock:
		err = i.readAhead()
	case i.hasReadResident:
		err = merge.ErrWouldBlock
	default:
		i.hasReadResident, i.locations = true, append(i.locations[:0], location)
		i.window, err = i.reader.readStoredBlock(i.window, location, false)
	}
	if err != nil {
		i.locations = i.locations[:0]
		return err
	}
	return i.reader.openMissedBlock(&i.block, i.getStoredBlock(location), location, i.request.Access, i)
}

// LendBuffer returns memory that is valid for as long as merge.Source promises.
func (i *iterator) LendBuffer() *[]byte {
	if i.request.Access == merge.AccessBulk && len(i.borrowed) == bulkBufferCount {
		oldest := i.borrowed[0]
		i.borrowed = append(slices.Delete(i.borrowed, 0, 1), oldest)
		return oldest
	}
	buffer := payloadPool.Get().(*[]byte)
	if len(i.borrowed) < maxBorrowedCount {
		i.borrowed = append(i.borrowed, buffer)
	}
	return buffer
}

// selectReadAheadCount returns the number of blocks for the next read. A large file
// probably supplies its share of a long scan's page, and reads that at once. Other reads start
// short, and grow.
func (i *iterator) selectReadAheadCount() int {
	if i.request.Access == merge.AccessScan && i.file.RowCount > maxBloomKeyCount && !i.skipsBlocks {
		limits, rowBytes := &i.request.Limits, int(i.file.DataBytes/i.file.RowCount)
		blockDeltaBytes := defaultBlockBytes
		if i.partition.isColumnar() {
			blockDeltaBytes = max(blockDeltaBytes, int(uint64(i.partition.getHandle(i.blockPosition).length)*i.file.DataBytes/i.reader.size))
		}
		// An eighth allows for the blocks' headers, and the first and the last block are used in part.
		share := float64(i.file.RowCount) / float64(max(i.request.TotalRowCount, i.file.RowCount))
		pageBlockCount := int(share*float64(min(limits.Bytes, limits.RowCount*rowBytes)))*9/8/blockDeltaBytes + 2
		if remainingCount := pageBlockCount - i.loadedCount; remainingCount > scanReadAheadCount || remainingCount > 0 && i.partition.isColumnar() {
			return remainingCount
		}
	}
	minCount := scanReadAheadCount
	if i.request.Access == merge.AccessPoint || i.skipsBlocks {
		minCount = 1
	}
	i.readAheadCount = min(max(readAheadGrowth*i.readAheadCount, minCount), maxPartitionBlockCount)
	return i.readAheadCount
}

// countRequestedBlocks returns the number of blocks of the partition from the current one to
// the first that is beyond the request's keys.
func (i *iterator) countRequestedBlocks() int {
	boundary := i.getFarBoundary()
	if len(boundary) == 0 {
		return i.partition.count
	}
	return (i.partition.findBlock(boundary)-i.blockPosition)*i.step + 2
}

// readAhead fills the window with the current block and some that follow it.
func (i *iterator) readAhead() (err error) {
	current := i.partition.getHandle(i.blockPosition)
	i.locations = append(i.locations[:0], current)
	blockCount := min(i.selectReadAheadCount(), i.countRequestedBlocks())
	for position := i.blockPosition + i.step; uint(position) < uint(i.partition.count) && len(i.locations) < blockCount; position += i.step {
		next := i.partition.getHandle(position)
		if max(next.getEnd(), current.getEnd())-min(next.offset, current.offset) > maxReadAheadBytes || i.isBlockOmitted(position) {
			break
		}
		i.locations = append(i.locations, next)
	}
	if i.step < 0 {
		slices.Reverse(i.locations)
	}
	i.window, err = i.reader.readStoredBlocks(i.window, i.locations...)
	return err
}

func (i *iterator) Expand(deltas []row.Delta) ([]row.Delta, error) {
	return i.reader.expandWideRow(i.request, i.delta, deltas)
}
