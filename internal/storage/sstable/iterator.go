package sstable

import (
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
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
	// A file is sparse if a page of a long scan enters at most maxSparseBlockCount of its
	// blocks. keptBlockCount of its blocks then serve several pages.
	maxSparseBlockCount, keptBlockCount = 2, 4
	// maxBorrowedCount exceeds the blocks of a page, unless it skips many large rows.
	maxBorrowedCount = 256
	// A compaction decodes into bulkBufferCount buffers in turn. A move enters at most two blocks.
	bulkBufferCount = 2*merge.BulkMoveCount + 1
)

// iterator walks top index, partition and block in one direction.
type iterator struct {
	reader  *Reader
	request *merge.Request
	file    *metadata
	// step is 1, or -1 in reverse.
	step int

	partitionPosition int
	partition         partition
	blockPosition     int
	block             block
	position          int
	delta             row.Delta

	// window holds the stored blocks of locations. Each cache miss since the last
	// seek raises readAheadCount.
	window         []byte
	locations      []handle
	readAheadCount int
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
	i := iteratorPool.Get().(*iterator)
	i.hasReadResident = false
	i.reader, i.request, i.step, i.locations = r, request, 1, i.locations[:0]
	if request.Reverse {
		i.step = -1
	}
	return i
}

func (i *iterator) Close() {
	if i.request.Access == merge.AccessScan && i.loadedCount <= maxSparseBlockCount {
		i.cacheNextBlocks()
	}
	i.loadedCount = 0
	for _, payload := range i.borrowed {
		payloadPool.Put(payload)
	}
	clear(i.borrowed)
	i.reader, i.request, i.file, i.borrowed = nil, nil, nil, i.borrowed[:0]
	iteratorPool.Put(i)
}

// cacheNextBlocks admits the current block and some that were read ahead. Each page of a
// scan has new iterators, and would otherwise read them again from every sparse file.
func (i *iterator) cacheNextBlocks() {
	start := slices.Index(i.locations, i.location)
	for count := 0; start >= 0 && count < keptBlockCount && uint(start+count*i.step) < uint(len(i.locations)); count++ {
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
	i.readAheadCount = 0
	i.partitionPosition = top.findLowerBound(key)
	if reverse && (len(key) == 0 || i.partitionPosition == top.count) {
		i.partitionPosition = top.count
		return i.enterNextPartition()
	}
	if i.partitionPosition == top.count {
		return nil, nil
	}
	if err := i.loadPartition(); err != nil {
		return nil, err
	}
	i.blockPosition = i.partition.findBlock(key)
	if err := i.loadBlock(); err != nil {
		return nil, err
	}
	i.position = i.block.findLowerBound(key)
	if reverse {
		i.position--
	}
	return i.decodeCurrent()
}

func (i *iterator) Next() (*row.Delta, error) {
	i.position += i.step
	return i.decodeCurrent()
}

// GetBatch implements merge.BatchIterator. A batch is a block.
func (i *iterator) GetBatch(batch *merge.Batch) (index, entryCount int) {
	*batch = i.block.Batch
	start, end, bounds := 0, i.block.count, &i.reader.bounds
	if i.file.isClipped && (!bounds.Contains(batch.GetKey(0)) || !bounds.Contains(batch.GetKey(end-1))) {
		start = i.block.findLowerBound(bounds.Start)
		if len(bounds.End) > 0 {
			end = i.block.findLowerBound(bounds.End)
		}
	}
	if i.step < 0 {
		return i.position, i.position + 1 - start
	}
	return i.position, end - i.position
}

// SeekIndex implements merge.BatchIterator.
func (i *iterator) SeekIndex(index int) (*row.Delta, error) {
	i.position = index
	return i.decodeCurrent()
}

// decodeCurrent returns the entry at position, which may be just off the block.
func (i *iterator) decodeCurrent() (*row.Delta, error) {
	if uint(i.position) >= uint(i.block.count) {
		i.blockPosition += i.step
		return i.enterBlock()
	}
	i.block.DecodeDelta(i.position, &i.delta)
	if i.file.isClipped && !i.reader.bounds.Contains(i.delta.Key) {
		return nil, nil
	}
	return &i.delta, nil
}

// getFirstPosition returns where the iterator enters a list of count elements.
func (i *iterator) getFirstPosition(count int) int {
	if i.step < 0 {
		return count - 1
	}
	return 0
}

func (i *iterator) enterBlock() (*row.Delta, error) {
	if uint(i.blockPosition) >= uint(i.partition.count) {
		return i.enterNextPartition()
	}
	if err := i.loadBlock(); err != nil {
		return nil, err
	}
	if i.request.Access == merge.AccessScan {
		i.prefetchLookups()
		bytesutil.TouchCacheLines(i.block.Payload) // A merge has more streams than the hardware prefetcher follows.
	}
	i.position = i.getFirstPosition(i.block.count)
	return i.decodeCurrent()
}

// prefetchLookups prepares the cache's lookups of the next blocks, a group at a time.
func (i *iterator) prefetchLookups() {
	if i.blockPosition%blockcache.PrefetchCount != 0 {
		return
	}
	keys := make([]blockcache.Key, 0, blockcache.PrefetchCount)
	for position := i.blockPosition + i.step; uint(position) < uint(i.partition.count) && len(keys) < cap(keys); position += i.step {
		keys = append(keys, i.reader.getCacheKey(i.partition.getHandle(position)))
	}
	i.reader.cache.Prefetch(keys)
}

func (i *iterator) enterNextPartition() (*row.Delta, error) {
	i.partitionPosition += i.step
	if uint(i.partitionPosition) >= uint(i.file.topIndex.count) {
		return nil, nil
	}
	if err := i.loadPartition(); err != nil {
		return nil, err
	}
	i.blockPosition = i.getFirstPosition(i.partition.count)
	return i.enterBlock()
}

func (i *iterator) loadPartition() error {
	return i.reader.loadPartition(i.file, i.partitionPosition, i.request.Access, i.request.MayBlock, &i.partition)
}

func (i *iterator) loadBlock() (err error) {
	location := i.partition.getHandle(i.blockPosition)
	payload, stored := i.reader.findDataBlock(location, i.request.Access)
	if stored != nil {
		payload, err = i.reader.decodeCachedBlock(i.borrowBuffer(), stored, location)
	} else if payload == nil {
		payload, err = i.readMissedBlock(location)
	}
	if err != nil {
		return err
	}
	i.location, i.loadedCount = location, i.loadedCount+1
	i.block.resetPayload(payload)
	return nil
}

// readMissedBlock returns the payload of the current block.
func (i *iterator) readMissedBlock(location handle) (payload []byte, err error) {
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
		return nil, err
	}
	return i.reader.decodeMissedBlock(i.borrowBuffer(), i.getStoredBlock(location), location, i.request.Access)
}

// borrowBuffer returns memory that is valid for as long as merge.Source promises.
func (i *iterator) borrowBuffer() *[]byte {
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
// probably supplies most of a long scan's page, and reads that at once. Other reads start
// short, and grow.
func (i *iterator) selectReadAheadCount() int {
	if i.request.Access == merge.AccessScan && i.file.RowCount > maxBloomKeyCount {
		limits, rowBytes := &i.request.Limits, int(i.file.DataBytes/i.file.RowCount)
		// An eighth allows for the blocks' headers, and the first and the last block are used in part.
		pageBlockCount := min(limits.Bytes, limits.RowCount*rowBytes)*9/8/defaultBlockBytes + 2
		if remainingCount := pageBlockCount - i.loadedCount; remainingCount > scanReadAheadCount {
			return remainingCount
		}
	}
	minCount := scanReadAheadCount
	if i.request.Access == merge.AccessPoint {
		minCount = 1
	}
	i.readAheadCount = min(max(readAheadGrowth*i.readAheadCount, minCount), maxPartitionBlockCount)
	return i.readAheadCount
}

// countRequestedBlocks returns the number of blocks of the partition from the current one to
// the first that is beyond the request's keys.
func (i *iterator) countRequestedBlocks() int {
	boundary := i.request.Keys.End
	if i.step < 0 {
		boundary = i.request.Keys.Start
	}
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
		if max(next.getEnd(), current.getEnd())-min(next.offset, current.offset) > maxReadAheadBytes {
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
