package sstable

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// groupBlockCount partitions are pinned as one allocation. A server has over 100,000
// partitions, and each garbage collection visits every allocation.
const groupBlockCount = 32

// blockGroup holds consecutive payloads. Those outside the Reader's bounds are empty.
type blockGroup struct {
	payloads []byte
	offsets  [groupBlockCount + 1]uint32
}

// groupSlot holds its group once isPinned is set. The first to set isClaimed stores it.
type groupSlot struct {
	isClaimed, isPinned atomic.Bool
	blockGroup
}

// pinnedBlocks are the partitions of a file. After Warm, the Reader holds them until it is
// closed, as far as the cache grants the memory. The others are cached like data blocks.
type pinnedBlocks struct {
	count       int
	groups      []groupSlot
	locateBlock func(position int) handle
	// preparePayload validates a payload and returns its form in memory.
	preparePayload func(payload []byte) ([]byte, error)
}

func newPinnedBlocks(count int, locateBlock func(int) handle, preparePayload func([]byte) ([]byte, error)) pinnedBlocks {
	return pinnedBlocks{count, make([]groupSlot, (count+groupBlockCount-1)/groupBlockCount), locateBlock, preparePayload}
}

// getPayload returns an empty payload if the block at position is not pinned.
func (p *pinnedBlocks) getPayload(position int) []byte {
	group, index := &p.groups[position/groupBlockCount], position%groupBlockCount
	if !group.isPinned.Load() {
		return nil
	}
	return group.payloads[group.offsets[index]:group.offsets[index+1]]
}

// listPartitions initializes the pinnedBlocks of a file.
func (m *metadata) listPartitions() {
	preparePartition := func(payload []byte) ([]byte, error) { return payload, validatePartition(payload) }
	if m.version <= 2 {
		preparePartition = convertIndexPartition
	}
	m.partitions = newPinnedBlocks(m.topIndex.count, m.topIndex.getHandle, preparePartition)
	m.groupSpan = prefetch.GetSliceSpan(m.partitions.groups[:min(len(m.partitions.groups), 2)])
	if len(m.filter) == 0 {
		count := int((m.filterBytes + bloomPartitionBytes - 1) / bloomPartitionBytes)
		m.bloomPartitions = newPinnedBlocks(count, m.locateBloomPartition, func(payload []byte) ([]byte, error) { return payload, nil })
	}
}

// loadPartition points blocks at the entry of the top index at position.
func (r *Reader) loadPartition(file *metadata, position int, access merge.Access, mayBlock bool, blocks *partition) error {
	payload, err := r.loadPinnedBlock(&file.partitions, position, access, mayBlock)
	if err == nil {
		prefetch.GetSliceSpan(payload[:min(len(payload), maxPrefetchBytes)]).Load()
		blocks.resetPayload(payload)
	}
	return err
}

func (r *Reader) loadPinnedBlock(pinned *pinnedBlocks, position int, access merge.Access, mayBlock bool) ([]byte, error) {
	if payload := pinned.getPayload(position); len(payload) > 0 {
		return payload, nil
	}
	location := pinned.locateBlock(position)
	if payload := r.getCachedBlock(location, access); payload != nil {
		return payload, nil
	}
	payload, err := r.loadBlock(location, merge.AccessBulk, mayBlock, nil)
	if err != nil {
		return nil, err
	}
	payload, err = pinned.preparePayload(payload)
	if err != nil || access == merge.AccessBulk {
		return payload, r.wrapError(err)
	}
	return r.cache.Put(r.getCacheKey(location), payload, getPriority(access)), nil
}

// Warm loads the metadata, and pins the index and the filters within the bounds until the
// cache refuses the memory.
func (r *Reader) Warm(ctx context.Context) error {
	file, err := r.getMetadata(true)
	if err != nil {
		return err
	}
	if err := r.pinBlocks(ctx, &file.bloomPartitions, 0, file.bloomPartitions.count); err != nil {
		return err
	}
	end := file.topIndex.count
	if len(r.bounds.End) > 0 {
		end = min(end, file.topIndex.findLowerBound(r.bounds.End)+1)
	}
	return r.pinBlocks(ctx, &file.partitions, file.topIndex.findLowerBound(r.bounds.Start), end)
}

// maxSmallIndexBytes is half of the largest Bloom filter, which a small file always keeps in memory.
const maxSmallIndexBytes = 128 << 10

// WarmPartly is Warm for a small file, or one whose index is small. Of another it loads only the
// metadata, which is a hundredth of the memory. A get then reads a partition before its block.
func (r *Reader) WarmPartly(ctx context.Context) error {
	file, err := r.getMetadata(true)
	if err != nil {
		return err
	}
	if top := &file.topIndex; len(file.filter) == 0 && top.count > 0 && top.getHandle(top.count-1).getEnd()-top.getHandle(0).offset > maxSmallIndexBytes {
		return nil
	}
	return r.Warm(ctx)
}

// pinBlocks pins the blocks at the positions [start, end).
func (r *Reader) pinBlocks(ctx context.Context, pinned *pinnedBlocks, start, end int) error {
	var buffers loadBuffers
	var scratch []byte
	for index := start / groupBlockCount; index*groupBlockCount < end && ctx.Err() == nil; index++ {
		if pinned.groups[index].isPinned.Load() {
			continue
		}
		group := &blockGroup{payloads: scratch[:0]}
		if err := r.fillGroup(group, &buffers, pinned, max(start, index*groupBlockCount), min(end, (index+1)*groupBlockCount)); err != nil {
			return err
		}
		scratch, group.payloads = group.payloads, slices.Clone(group.payloads)
		sizeBytes := int64(len(group.payloads))
		if isGranted := r.cache.Pin(sizeBytes); !isGranted {
			break
		}
		if slot := &pinned.groups[index]; slot.isClaimed.CompareAndSwap(false, true) {
			slot.blockGroup = *group
			slot.isPinned.Store(true)
			r.pinnedBytes.Add(sizeBytes)
		} else {
			r.cache.Unpin(sizeBytes)
		}
	}
	return ctx.Err()
}

// fillGroup loads the blocks at the positions [start, end), adjacent ones with one I/O.
func (r *Reader) fillGroup(group *blockGroup, buffers *loadBuffers, pinned *pinnedBlocks, start, end int) (err error) {
	for position := start; position < end; {
		locations := listAdjacentBlocks(pinned.locateBlock, position, end)
		buffers.stored, err = r.readStoredBlocks(buffers.stored, locations...)
		if err != nil {
			return err
		}
		for _, location := range locations {
			payload, err := r.decodePayload(&buffers.payload, buffers.stored[location.offset-locations[0].offset:][:location.length], location, nil)
			if err != nil {
				return err
			}
			payload, err = pinned.preparePayload(payload)
			if err != nil {
				return r.wrapError(err)
			}
			group.payloads = append(group.payloads, payload...)
			for index := position % groupBlockCount; index < groupBlockCount; index++ {
				group.offsets[index+1] = uint32(len(group.payloads))
			}
			position++
		}
	}
	return nil
}

// listAdjacentBlocks returns the block at start, and those before end that fit into the same I/O.
func listAdjacentBlocks(locateBlock func(position int) handle, start, end int) []handle {
	locations := []handle{locateBlock(start)}
	for position := start + 1; position < end; position++ {
		next := locateBlock(position)
		if next.offset != locations[len(locations)-1].getEnd() || next.getEnd()-locations[0].offset > maxReadAheadBytes {
			break
		}
		locations = append(locations, next)
	}
	return locations
}
