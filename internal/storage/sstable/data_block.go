package sstable

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// The cache holds a data block as stored. A columnar block is read in that form. A row block is up
// to five times smaller than its payload, which the cache holds too, as a blockcache.Derived block, from
// the second time that it supplies the stored block: keeping a payload costs more than decoding it
// twice. See journal/block-cache.md.

// dataBlock is a view of a row block or, if isColumnar is set, of a columnar one.
type dataBlock struct {
	isColumnar bool
	rows       block
	columns    columnar.Block
	// stored and payload hold a block that is not read in the cache.
	stored, payload []byte
}

func (b *dataBlock) getCount() int {
	if b.isColumnar {
		return b.columns.GetCount()
	}
	return b.rows.count
}

// LendBuffer returns memory that is valid until the view's next block.
func (b *dataBlock) LendBuffer() *[]byte { return &b.payload }

// releaseBlock drops the references to the cache. A view that is kept would keep a whole evicted segment alive.
func (b *dataBlock) releaseBlock() {
	b.rows = block{}
	b.columns.Release()
}

// findLowerBound returns the position of the first row at or above key, or the count.
func (b *dataBlock) findLowerBound(key []byte) int {
	if b.isColumnar {
		position, _ := b.columns.Search(key)
		return position
	}
	prefetch.GetSliceSpan(b.rows.Payload).Load() // Each step of the search would wait for a cache miss.
	return b.rows.findLowerBound(key)
}

// findKey returns the position of request.Key, or -1.
func (b *dataBlock) findKey(request *merge.Request) int {
	if !b.isColumnar {
		return b.rows.findKey(request.Key, request.KeyHash)
	}
	if position, isFound := b.columns.Search(request.Key); isFound {
		return position
	}
	return -1
}

// decodeDelta sets delta to the row at position, which is valid until the next SetKey of request. It is a
// copy, so a get holds only its row of each file.
func (b *dataBlock) decodeDelta(position int, request *merge.Request, delta *row.Delta) {
	buffer := request.LendBuffer()
	if b.isColumnar {
		*buffer = b.columns.DecodeDelta((*buffer)[:0], position, delta)
		return
	}
	*buffer = b.rows.CopyDelta((*buffer)[:0], position, delta)
}

// storedKeyBit distinguishes the cache key of a stored block from that of its payload.
const storedKeyBit = 1 << 63

func (r *Reader) getStoredKey(location handle) blockcache.Key {
	return blockcache.Key{r.incarnation, r.number, location.offset | storedKeyBit}
}

// A bufferLender provides the memory for a row block's payload.
type bufferLender interface{ LendBuffer() *[]byte }

// findCachedBlock points view at a block of blocks, if that is cached. With request.HoldsManyBlocks it
// is a copy, because each would keep its segment alive. A long scan copies no row block: the scan limiter bounds those.
func (r *Reader) findCachedBlock(view *dataBlock, blocks *partition, location handle, request *merge.Request, lender bufferLender) (isCached bool, err error) {
	access := request.Access
	if access == merge.AccessBulk {
		return false, nil
	}
	key := r.getCacheKey(location)
	if !blocks.isColumnar() {
		if payload := r.cache.Probe(key, getPriority(access)); payload != nil {
			if request.HoldsManyBlocks && access == merge.AccessPoint {
				buffer := lender.LendBuffer()
				*buffer = append((*buffer)[:0], payload...)
				payload = *buffer
			}
			view.isColumnar = false
			view.rows.resetPayload(payload)
			return true, nil
		}
	}
	stored := r.cache.Get(r.getStoredKey(location), getPriority(access))
	if stored == nil {
		return false, nil
	}
	// One row has a few bytes in each vector, and their offsets are known only after the header is parsed.
	prefetch.GetSliceSpan(stored).Load()
	if request.HoldsManyBlocks && stored[len(stored)-trailerBytes] == codecColumnar {
		view.stored = append(view.stored[:0], stored...)
		stored = view.stored
	}
	err = r.openStoredBlock(view, stored, location, lender)
	if err == nil && !view.isColumnar && r.cache.AdmitBlock(key, blockcache.Derived) {
		r.cache.Put(key, view.rows.Payload, blockcache.Derived)
	}
	return true, err
}

// openStoredBlock points view at a verified block. A columnar one is read in the memory of stored.
func (r *Reader) openStoredBlock(view *dataBlock, stored []byte, location handle, lender bufferLender) error {
	contentBytes := len(stored) - trailerBytes
	view.isColumnar = stored[contentBytes] == codecColumnar
	if !view.isColumnar {
		payload, err := r.decodePayload(lender.LendBuffer(), stored, location, validateBlock)
		if err == nil {
			view.rows.resetPayload(payload)
		}
		return err
	}
	err := view.columns.ResetRepeatedly(stored[:contentBytes])
	if err == nil && r.isForeign {
		err = view.columns.Validate()
	}
	if err != nil {
		return r.wrapError(fmt.Errorf("offset %d: %w", location.offset, markCorrupt(err)))
	}
	return nil
}

// openMissedBlock is openStoredBlock, and offers the stored block to the cache.
func (r *Reader) openMissedBlock(view *dataBlock, stored []byte, location handle, access merge.Access, lender bufferLender) error {
	if key, priority := r.getStoredKey(location), getPriority(access); access != merge.AccessBulk && r.cache.AdmitBlock(key, priority) {
		r.cache.Put(key, stored, priority)
	}
	return r.openStoredBlock(view, stored, location, lender)
}

// loadDataBlock points view at the block of blocks at position.
func (r *Reader) loadDataBlock(view *dataBlock, blocks *partition, position int, request *merge.Request) error {
	location := blocks.getHandle(position)
	isCached, err := r.findCachedBlock(view, blocks, location, request, view)
	if isCached {
		return err
	}
	view.stored, err = r.readStoredBlock(view.stored, location, request.MayBlock)
	if err != nil {
		return err
	}
	return r.openMissedBlock(view, view.stored, location, request.Access, view)
}

// Preload caches the data blocks within the bounds as stored. It calls acquireBytes before each read.
func (r *Reader) Preload(acquireBytes func(byteCount int) error) error {
	file, start, end, err := r.locateRange(r.bounds)
	if err != nil || start == end {
		return err
	}
	var blocks partition
	window := bytesutil.AcquireBuffer(maxReadAheadBytes)
	defer func() { bytesutil.ReleaseBuffer(window) }()
	for position := file.topIndex.findLowerBound(r.bounds.Start); position < file.topIndex.count && start < end; position++ {
		if err := r.loadPartition(file, position, merge.AccessBulk, true, &blocks); err != nil {
			return err
		}
		for index := blocks.findBlock(r.bounds.Start); index < blocks.count && start < end; {
			locations := listAdjacentBlocks(blocks.getHandle, index, blocks.count)
			index, start = index+len(locations), locations[len(locations)-1].getEnd()
			if err := acquireBytes(int(start - locations[0].offset)); err != nil {
				return err
			}
			window, err = r.readStoredBlocks(window, locations...)
			if err != nil {
				return err
			}
			for _, location := range locations {
				r.cache.Put(r.getStoredKey(location), window[location.offset-locations[0].offset:][:location.length], blockcache.Low)
			}
		}
	}
	return nil
}
