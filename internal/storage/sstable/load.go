package sstable

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// maxResidentReadBytes bounds a block, stored and decoded, that a non-blocking read loads.
const maxResidentReadBytes = 32 << 10

// loadBuffers is the scratch memory of one block read.
type loadBuffers struct{ stored, payload []byte }

var loadBufferPool = sync.Pool{New: func() any { return new(loadBuffers) }}

func (r *Reader) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("read file %d-%d: %w", r.incarnation, r.number, err)
	}
	return nil
}

func getPriority(access merge.Access) blockcache.Priority {
	if access == merge.AccessPoint {
		return blockcache.High
	}
	return blockcache.Low
}

func (r *Reader) getCacheKey(location handle) blockcache.Key {
	return blockcache.Key{r.incarnation, r.number, location.offset}
}

// getCachedBlock returns the payload of a block, or nil.
func (r *Reader) getCachedBlock(location handle, access merge.Access) []byte {
	if access == merge.AccessBulk {
		return nil
	}
	return r.cache.Get(r.getCacheKey(location), getPriority(access))
}

// loadBlock returns the immutable payload of a block. validate, which may be nil,
// runs once, before the payload is cached.
func (r *Reader) loadBlock(location handle, access merge.Access, mayBlock bool, validate func([]byte) error) ([]byte, error) {
	if payload := r.getCachedBlock(location, access); payload != nil {
		return payload, nil
	}
	buffers := loadBufferPool.Get().(*loadBuffers)
	defer loadBufferPool.Put(buffers)
	var err error
	buffers.stored, err = r.readStoredBlock(buffers.stored, location, mayBlock)
	if err != nil {
		return nil, err
	}
	return r.decodeBlock(&buffers.payload, buffers.stored, location, access, validate)
}

// loadUncachedBlock is a blocking loadBlock that holds a large block only once, unless that is compressed.
func (r *Reader) loadUncachedBlock(location handle, validate func([]byte) error) ([]byte, error) {
	if location.length <= blockcache.MaxBlockBytes {
		return r.loadBlock(location, merge.AccessBulk, true, validate)
	}
	stored, err := r.readStoredBlocks(nil, location)
	if err != nil {
		return nil, err
	}
	var buffer []byte
	if stored[len(stored)-trailerBytes] == 0 { // Without a codec, the payload is copied onto itself.
		buffer = stored
	}
	return r.decodePayload(&buffer, stored, location, validate)
}

// readStoredBlock returns a verified block in the memory of buffer. Without mayBlock it reads only
// a small block from the page cache, which is cheaper than repeating the request on another
// goroutine. Only a blocking read repairs damage.
func (r *Reader) readStoredBlock(buffer []byte, location handle, mayBlock bool) ([]byte, error) {
	if mayBlock {
		return r.readStoredBlocks(buffer, location)
	}
	file, ok := r.file.(vfs.ResidentReader)
	if !ok || location.length < trailerBytes || location.length > maxResidentReadBytes {
		return buffer, merge.ErrWouldBlock
	}
	buffer = slices.Grow(buffer[:0], int(location.length))[:location.length]
	isResident := file.ReadResident(buffer, int64(location.offset))
	if !isResident || verifyStoredBlock(buffer, location.offset) != nil || getPayloadLength(buffer) > maxResidentReadBytes {
		return buffer, merge.ErrWouldBlock
	}
	return buffer, nil
}

// loadChargedBlock is loadBlock for a block that may be too large for the cache.
func (r *Reader) loadChargedBlock(request *merge.Request, location handle) ([]byte, error) {
	if payload := r.getCachedBlock(location, request.Access); payload != nil {
		return payload, nil
	}
	if !request.MayBlock {
		return nil, merge.ErrWouldBlock
	}
	buffers := loadBufferPool.Get().(*loadBuffers)
	storedBytes := int(location.length)
	if storedBytes <= blockcache.MaxBlockBytes {
		storedBytes = 0
		defer loadBufferPool.Put(buffers)
	}
	err := chargeBlock(request, storedBytes)
	if err == nil {
		buffers.stored, err = r.readStoredBlocks(buffers.stored, location)
	}
	if err != nil {
		return nil, err
	}
	payloadBytes := getPayloadLength(buffers.stored)
	if payloadBytes <= blockcache.MaxBlockBytes {
		return r.decodeBlock(&buffers.payload, buffers.stored, location, request.Access, nil)
	}
	if err := chargeBlock(request, max(payloadBytes-storedBytes, 0)); err != nil {
		return nil, err
	}
	if storedBytes > 0 && buffers.stored[storedBytes-trailerBytes] == 0 { // It has no codec, and its buffer is not pooled.
		return buffers.stored[:payloadBytes], nil
	}
	return r.decodePayload(new([]byte), buffers.stored, location, nil)
}

// chargeBlock also reserves what the merge will charge, so that a read that lacks
// memory fails before its I/O.
func chargeBlock(request *merge.Request, byteCount int) error {
	err := request.Memory.Charge((1 + merge.RowCopyCount) * byteCount)
	if err == nil {
		request.Memory.Uncharge(merge.RowCopyCount * byteCount)
	}
	return err
}

// readStoredBlocks reads, with one I/O, from the first of the ascending locations
// to the end of the last, and verifies each.
func (r *Reader) readStoredBlocks(buffer []byte, locations ...handle) ([]byte, error) {
	start, end := locations[0].offset, locations[len(locations)-1].getEnd()
	for _, location := range locations {
		if location.length < trailerBytes || location.offset < start || location.offset > r.size || location.getEnd() > min(end, r.size) {
			return buffer, r.wrapError(fmt.Errorf("block at offset %d, length %d, in a file of %d bytes: %w",
				location.offset, location.length, r.size, ErrCorrupt))
		}
	}
	buffer = bytesutil.Grow(buffer[:0], int(end-start))[:end-start]
	return buffer, r.wrapError(r.file.ReadVerified(buffer, int64(start), func(stored []byte) error {
		for _, location := range locations {
			if err := verifyStoredBlock(stored[location.offset-start:location.getEnd()-start], location.offset); err != nil {
				return err
			}
		}
		return nil
	}))
}

// decodeBlock returns the immutable payload of a verified block, and caches it
// unless access is AccessBulk.
func (r *Reader) decodeBlock(scratch *[]byte, stored []byte, location handle, access merge.Access, validate func([]byte) error) ([]byte, error) {
	if access == merge.AccessBulk {
		return r.decodePayload(new([]byte), stored, location, validate)
	}
	payload, err := r.decodePayload(scratch, stored, location, validate)
	if err != nil {
		return nil, err
	}
	return r.cache.Put(r.getCacheKey(location), payload, getPriority(access)), nil
}

// decodePayload returns the payload of a verified block in the memory of buffer.
func (r *Reader) decodePayload(buffer *[]byte, stored []byte, location handle, validate func([]byte) error) ([]byte, error) {
	payload, err := decodeStoredBlock(*buffer, stored)
	*buffer = payload
	if err == nil && validate != nil {
		err = validate(payload)
	}
	if err != nil {
		return nil, r.wrapError(fmt.Errorf("offset %d: %w", location.offset, err))
	}
	return payload, nil
}

func (r *Reader) getMetadata(mayBlock bool) (*metadata, error) {
	if r.isLoaded.Load() {
		return &r.metadata, nil
	}
	return r.loadMetadata(mayBlock)
}

// loadMetadata holds no lock during I/O; of concurrent loads the first one wins.
func (r *Reader) loadMetadata(mayBlock bool) (*metadata, error) {
	if !mayBlock {
		return nil, merge.ErrWouldBlock
	}
	footer, err := r.loadBlock(handle{offset: r.size - uint64(footerBytes), length: uint32(footerBytes)}, merge.AccessBulk, true, validateFooter)
	if err != nil {
		return nil, err
	}
	file := new(metadata)
	payload, err := r.loadUncachedBlock(decodeHandle(footer), file.decodePayload)
	if err != nil {
		return nil, err
	}
	if file.filterBytes > r.size && len(file.filter) == 0 {
		return nil, r.wrapError(fmt.Errorf("filter of %d bytes in a file of %d: %w", file.filterBytes, r.size, ErrCorrupt))
	}
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	if r.isLoaded.Load() {
		return &r.metadata, nil
	}
	// The parts of a split, restored regions and their standbys all read the same files.
	if held := r.cache.HoldBlock(r.getMetadataKey(), payload); &held[0] != &payload[0] {
		*file = metadata{}
		_ = file.decodePayload(held) // Its first holder has decoded it.
	}
	r.holdsMetadata.Store(true)
	for index, tombstone := range file.rangeTombstones {
		file.rangeTombstones[index] = tombstone.Intersect(r.bounds)
	}
	// The copy frees the elements of the other parts of a split, which MeasureRanges does not count.
	file.rangeTombstones = slices.Clone(slices.DeleteFunc(file.rangeTombstones, row.Range.IsEmpty))
	file.isClipped = !r.bounds.Contains(file.FirstKey) || !r.bounds.Contains(file.LastKey)
	file.version = binary.LittleEndian.Uint32(footer[handleBytes:])
	file.hasRangeTombstones, file.rangeTombstoneBytes = len(file.rangeTombstones) > 0, MeasureRanges(file.rangeTombstones)
	r.metadata = *file
	r.metadata.listPartitions()
	r.isLoaded.Store(true)
	return &r.metadata, nil
}

func (r *Reader) getMetadataKey() blockcache.Key { return r.getCacheKey(handle{offset: r.size}) }

func validateFooter(footer []byte) error {
	if len(footer) != footerBytes-trailerBytes || string(footer[handleBytes+4:]) != magic {
		return fmt.Errorf("footer lacks the magic %q: %w", magic, ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(footer[handleBytes:]); version == 0 || version > formatVersion {
		return fmt.Errorf("file format version is %d, expected 1 to %d", version, formatVersion)
	}
	return nil
}
