package sstable

import (
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// The cache holds a data block as stored, which is up to five times smaller than its payload.
// It also holds the payload, as a blockcache.Derived block, from the second time that it
// supplies the stored block: keeping a payload costs more than decoding it twice. See journal/block-cache.md.

// storedKeyBit distinguishes the cache key of a stored block from that of its payload.
const storedKeyBit = 1 << 63

func (r *Reader) getStoredKey(location handle) blockcache.Key {
	return blockcache.Key{r.incarnation, r.number, location.offset | storedKeyBit}
}

// findDataBlock returns the payload of a data block if that is cached, else the stored
// block if that is.
func (r *Reader) findDataBlock(location handle, access merge.Access) (payload, stored []byte) {
	if access == merge.AccessBulk {
		return nil, nil
	}
	if payload := r.cache.Probe(r.getCacheKey(location), getPriority(access)); payload != nil {
		return payload, nil
	}
	return nil, r.cache.Get(r.getStoredKey(location), getPriority(access))
}

// decodeCachedBlock returns the payload of a cached stored block in the memory of buffer, and
// offers it to the cache.
func (r *Reader) decodeCachedBlock(buffer *[]byte, stored []byte, location handle) ([]byte, error) {
	payload, err := r.decodePayload(buffer, stored, location, validateBlock)
	if key := r.getCacheKey(location); err == nil && r.cache.AdmitBlock(key, blockcache.Derived) {
		r.cache.Put(key, payload, blockcache.Derived)
	}
	return payload, err
}

// decodeMissedBlock returns the payload of a verified block in the memory of buffer, and offers
// the stored block to the cache.
func (r *Reader) decodeMissedBlock(buffer *[]byte, stored []byte, location handle, access merge.Access) ([]byte, error) {
	if key, priority := r.getStoredKey(location), getPriority(access); access != merge.AccessBulk && r.cache.AdmitBlock(key, priority) {
		r.cache.Put(key, stored, priority)
	}
	return r.decodePayload(buffer, stored, location, validateBlock)
}

// loadDataBlock returns a payload that is valid until the next SetKey of request.
func (r *Reader) loadDataBlock(location handle, request *merge.Request) (payload []byte, err error) {
	payload, stored := r.findDataBlock(location, request.Access)
	if payload != nil {
		return payload, nil
	}
	if stored != nil {
		return r.decodeCachedBlock(request.LendBuffer(), stored, location)
	}
	buffers := loadBufferPool.Get().(*loadBuffers)
	defer loadBufferPool.Put(buffers)
	buffers.stored, err = r.readStoredBlock(buffers.stored, location, request.MayBlock)
	if err != nil {
		return nil, err
	}
	return r.decodeMissedBlock(request.LendBuffer(), buffers.stored, location, request.Access)
}

// Preload caches the data blocks within the bounds as stored. It calls acquireBytes before each read.
func (r *Reader) Preload(acquireBytes func(byteCount int) error) error {
	file, start, end, err := r.locateRange(r.bounds)
	if err != nil || start == end {
		return err
	}
	var blocks partition
	var window []byte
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
