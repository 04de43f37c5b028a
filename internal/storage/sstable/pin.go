package sstable

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// pinnedBlocks are the partitions of a file. The Reader holds those that gets use until it is
// closed, as far as the cache grants the memory, which saves a lookup in the cache.
type pinnedBlocks struct {
	payloads    []atomic.Pointer[[]byte]
	locateBlock func(position int) handle
	// preparePayload, if set, validates a payload and returns its form in memory.
	preparePayload func(payload []byte) ([]byte, error)
}

// listPartitions initializes the pinnedBlocks of a file of the given format version.
func (m *metadata) listPartitions(version uint32) {
	m.partitions = pinnedBlocks{
		payloads: make([]atomic.Pointer[[]byte], m.topIndex.count), locateBlock: m.topIndex.getHandle,
		preparePayload: func(payload []byte) ([]byte, error) { return payload, validatePartition(payload) },
	}
	if version <= 2 {
		m.partitions.preparePayload = convertIndexPartition
	}
	if len(m.filter) == 0 {
		count := (m.filterBytes + bloomPartitionBytes - 1) / bloomPartitionBytes
		m.bloomPartitions = pinnedBlocks{payloads: make([]atomic.Pointer[[]byte], count), locateBlock: m.locateBloomPartition}
	}
}

// loadPartition points blocks at the entry of the top index at position.
func (r *Reader) loadPartition(file *metadata, position int, access merge.Access, mayBlock bool, blocks *partition) error {
	payload, err := r.loadPinnedBlock(&file.partitions, position, access, mayBlock)
	if err == nil {
		blocks.resetPayload(payload)
	}
	return err
}

func (r *Reader) loadPinnedBlock(pinned *pinnedBlocks, position int, access merge.Access, mayBlock bool) ([]byte, error) {
	if payload := pinned.payloads[position].Load(); payload != nil {
		return *payload, nil
	}
	location := pinned.locateBlock(position)
	if payload := r.getCachedBlock(location, access); payload != nil {
		if access == merge.AccessPoint {
			r.pinBlock(pinned, position, payload)
		}
		return payload, nil
	}
	payload, err := r.loadBlock(location, merge.AccessBulk, mayBlock, nil)
	if err == nil {
		payload, err = r.preparePayload(pinned, payload)
	}
	if err != nil || access == merge.AccessBulk || access == merge.AccessPoint && r.pinBlock(pinned, position, payload) {
		return payload, err
	}
	return r.cache.Put(r.getCacheKey(location), payload, getPriority(access)), nil
}

func (r *Reader) preparePayload(pinned *pinnedBlocks, payload []byte) (_ []byte, err error) {
	if pinned.preparePayload != nil {
		payload, err = pinned.preparePayload(payload)
	}
	return payload, r.wrapError(err)
}

// pinBlock holds a copy of payload, unless the cache refuses the memory.
func (r *Reader) pinBlock(pinned *pinnedBlocks, position int, payload []byte) (isPinned bool) {
	size := int64(len(payload))
	if !r.cache.Pin(size) {
		return false
	}
	if pinned.payloads[position].CompareAndSwap(nil, new(slices.Clone(payload))) {
		r.pinnedBytes.Add(size)
	} else {
		r.cache.Unpin(size)
	}
	return true
}

// Warm loads the metadata, and the index and the filters within the bounds. What it cannot pin
// is cached like the blocks of a scan.
func (r *Reader) Warm(ctx context.Context) error {
	file, err := r.getMetadata(true)
	if err != nil {
		return err
	}
	if err := r.warmBlocks(ctx, &file.bloomPartitions, 0, len(file.bloomPartitions.payloads)); err != nil {
		return err
	}
	end := file.topIndex.count
	if len(r.bounds.End) > 0 {
		end = min(end, file.topIndex.findLowerBound(r.bounds.End)+1)
	}
	return r.warmBlocks(ctx, &file.partitions, file.topIndex.findLowerBound(r.bounds.Start), end)
}

// warmBlocks loads the blocks at the positions [start, end), adjacent ones with one I/O.
func (r *Reader) warmBlocks(ctx context.Context, pinned *pinnedBlocks, start, end int) (err error) {
	var buffers loadBuffers
	var locations []handle
	for position := start; position < end && ctx.Err() == nil; position++ {
		location := pinned.locateBlock(position)
		if pinned.payloads[position].Load() != nil {
			continue
		}
		if payload := r.getCachedBlock(location, merge.AccessScan); payload != nil {
			r.pinBlock(pinned, position, payload)
			continue
		}
		if !slices.Contains(locations, location) {
			locations = pinned.listAdjacentBlocks(position, end)
			buffers.stored, err = r.readStoredBlocks(buffers.stored, locations...)
			if err != nil {
				return err
			}
		}
		payload, err := r.decodePayload(&buffers.payload, buffers.stored[location.offset-locations[0].offset:][:location.length], location, nil)
		if err == nil {
			payload, err = r.preparePayload(pinned, payload)
		}
		if err != nil {
			return err
		}
		if !r.pinBlock(pinned, position, payload) {
			r.cache.Put(r.getCacheKey(location), payload, blockcache.Low)
		}
	}
	return ctx.Err()
}

// listAdjacentBlocks returns the block at start, and those before end that fit into the same I/O.
func (p *pinnedBlocks) listAdjacentBlocks(start, end int) []handle {
	locations := []handle{p.locateBlock(start)}
	for position := start + 1; position < end; position++ {
		next := p.locateBlock(position)
		if next.offset != locations[len(locations)-1].getEnd() || next.getEnd()-locations[0].offset > maxReadAheadBytes {
			break
		}
		locations = append(locations, next)
	}
	return locations
}
