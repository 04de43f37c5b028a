package blockcache

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// MaxBlockBytes is the size of the largest block that is cached.
const MaxBlockBytes = segmentBytes / 2

const (
	segmentBytes = 256 << 10
	// An entry is a Key, a 64-bit length and the block, padded to entryAlignment.
	entryHeaderBytes = 32
	entryAlignment   = 16
	// usualHeaderBytes of an entry have what the reader of a block needs first.
	usualHeaderBytes = 320

	// The table has one slot per bytesPerSlot of capacity, in buckets of one
	// processor cache line. A full bucket loses a block early.
	bytesPerSlot   = 512
	slotsPerBucket = 8

	// A shard remembers one block that it did not admit per bytesPerMiss of capacity.
	bytesPerMiss = 8 << 10

	// These are the inverses of the parts of a full shard that Low and Derived blocks may claim.
	lowShare, derivedShare = 10, 8
	// maxReinsertionCount bounds the segments whose referenced blocks one call moves,
	// and so the time for which it holds the lock.
	maxReinsertionCount = 4
)

// A slot is zero, or has these fields from the highest bit down: 16 bits of hash
// tag, 16 of segment generation, 17 of segment index, 14 of entry offset in units
// of entryAlignment, and the referenced bit.
const (
	referencedBit   = 1
	offsetShift     = 1
	offsetMask      = 1<<14 - 1
	indexShift      = 15
	indexMask       = 1<<17 - 1
	generationShift = 32
	tagShift        = 48
)

type bucket [slotsPerBucket]atomic.Uint64

// segment holds entries back to back. Readers touch only the entries that a slot
// has published.
type segment struct {
	data       []byte
	generation uint16
	index      int
	usedBytes  int
}

// publishedSegment is what readers know of the segment with one index. generation changes before data does, and tells
// a stale slot from one for this user of the index.
type publishedSegment struct {
	data       atomic.Pointer[[segmentBytes]byte]
	generation atomic.Uint32
}

type shard struct {
	buckets  []bucket
	segments []publishedSegment
	// misses is a direct-mapped table of hash tags.
	misses []atomic.Uint32
	// The padding keeps the writers' fields off the cache line that Get reads.
	_ [64]byte

	segmentCount, derivedSegmentCount atomic.Int64
	evictedBytes                      atomic.Uint64

	// mutex guards the fields below, and every write of a slot except that of the
	// referenced bit.
	mutex sync.Mutex
	// queues are ordered oldest first; the last segment receives new blocks.
	queues         [priorityCount][]*segment
	freeIndexes    []int
	usedIndexCount int
}

func (s *shard) initializeSlots(capacityBytes int64) {
	s.buckets = make([]bucket, max(capacityBytes/bytesPerSlot/slotsPerBucket, 64))
	s.misses = make([]atomic.Uint32, max(capacityBytes/bytesPerMiss, 64))
	// Each queue's newest segment, and those of one eviction, may exceed the limit.
	indexCount := min(capacityBytes/segmentBytes+8, indexMask+1)
	s.segments = make([]publishedSegment, indexCount)
}

func (s *shard) getBucket(hash uint64) *bucket {
	return &s.buckets[hash>>32*uint64(len(s.buckets))>>32]
}

// recordMiss reports whether the table still held an earlier miss of hash.
func (s *shard) recordMiss(hash uint64) bool {
	tag := uint32(getTag(hash))
	return s.misses[hash>>32*uint64(len(s.misses))>>32].Swap(tag) == tag
}

func getTag(hash uint64) uint64 { return hash&0xffff | 1 }

func decodeEntry(entry []byte) (key Key, block []byte) {
	_ = entry[entryHeaderBytes-1]
	key = Key{binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[8:]), binary.LittleEndian.Uint64(entry[16:])}
	end := entryHeaderBytes + binary.LittleEndian.Uint64(entry[24:])
	return key, entry[entryHeaderBytes:end:end]
}

func getEntrySize(block []byte) int {
	return (entryHeaderBytes + len(block) + entryAlignment - 1) &^ (entryAlignment - 1)
}

// findBlock returns the slot and the block of key, or nil.
func (s *shard) findBlock(key *Key, hash uint64) (*atomic.Uint64, []byte) {
	slots, tag := s.getBucket(hash), getTag(hash)
	for index := range slots {
		value := slots[index].Load()
		if value>>tagShift != tag {
			continue
		}
		owner := &s.segments[value>>indexShift&indexMask]
		data := owner.data.Load()
		if data == nil || uint16(owner.generation.Load()) != uint16(value>>generationShift) {
			continue
		}
		entry := data[(value>>offsetShift&offsetMask)*entryAlignment:]
		prefetch.GetSliceSpan(entry[:min(len(entry), usualHeaderBytes)]).Load()
		if storedKey, block := decodeEntry(entry); storedKey == *key {
			return &slots[index], block
		}
	}
	return nil, nil
}

func (s *shard) putBlock(key *Key, hash uint64, block []byte, priority Priority, segmentLimit int64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slot, cached := s.findBlock(key, hash); slot != nil {
		return cached
	}
	cached := s.appendEntry(s.selectSlot(hash), key, hash, block, priority)
	s.evictSegments(segmentLimit)
	return cached
}

// selectSlot returns a free slot, else one without the referenced bit, else any.
func (s *shard) selectSlot(hash uint64) *atomic.Uint64 {
	slots := s.getBucket(hash)
	selected := &slots[rand.IntN(slotsPerBucket)]
	for index := range slots {
		if value := slots[index].Load(); value == 0 {
			return &slots[index]
		} else if value&referencedBit == 0 {
			selected = &slots[index]
		}
	}
	return selected
}

// appendEntry copies block into a queue, and then publishes it in slot.
func (s *shard) appendEntry(slot *atomic.Uint64, key *Key, hash uint64, block []byte, priority Priority) []byte {
	queue := s.queues[priority]
	if len(queue) == 0 || queue[len(queue)-1].usedBytes+getEntrySize(block) > segmentBytes {
		queue = append(queue, s.allocateSegment())
		s.setQueue(priority, queue)
	}
	target := queue[len(queue)-1]
	offset := target.usedBytes
	target.usedBytes += getEntrySize(block)
	entry := target.data[offset:offset]
	for _, word := range [...]uint64{key[0], key[1], key[2], uint64(len(block))} {
		entry = binary.LittleEndian.AppendUint64(entry, word)
	}
	entry = append(entry, block...)
	slot.Store(getTag(hash)<<tagShift | target.getLocation(offset))
	return entry[entryHeaderBytes:len(entry):len(entry)]
}

func (s *shard) setQueue(priority Priority, queue []*segment) {
	s.queues[priority] = queue
	s.derivedSegmentCount.Store(int64(len(s.queues[Derived])))
}

// getLocation returns the fields of a slot that locate the entry at offset.
func (s *segment) getLocation(offset int) uint64 {
	return uint64(s.generation)<<generationShift | uint64(s.index)<<indexShift | uint64(offset/entryAlignment)<<offsetShift
}

func (s *shard) allocateSegment() *segment {
	index := s.usedIndexCount
	if len(s.freeIndexes) > 0 {
		index, s.freeIndexes = s.freeIndexes[0], s.freeIndexes[1:]
	} else {
		s.usedIndexCount++
	}
	created := &segment{data: make([]byte, segmentBytes), generation: uint16(s.segments[index].generation.Add(1)), index: index}
	s.segments[index].data.Store((*[segmentBytes]byte)(created.data))
	s.segmentCount.Add(1)
	return created
}

func (s *shard) shrinkToLimit(segmentLimit int64) {
	if s.segmentCount.Load() > segmentLimit {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.evictSegments(segmentLimit)
	}
}

func (s *shard) evictSegments(segmentLimit int64) {
	segmentLimit = min(segmentLimit, int64(len(s.segments)-8))
	for evictedCount := 0; s.segmentCount.Load() > segmentLimit; evictedCount++ {
		priority, found := s.selectVictimQueue(segmentLimit)
		if !found {
			return
		}
		queue := s.queues[priority]
		victim := queue[0]
		queue[0] = nil
		s.setQueue(priority, queue[1:])
		s.dropSegment(victim, priority, evictedCount < maxReinsertionCount)
	}
}

// selectVictimQueue prefers a queue that exceeds its share. Each keeps its newest segment.
func (s *shard) selectVictimQueue(segmentLimit int64) (_ Priority, found bool) {
	for _, candidate := range [...]struct {
		priority  Priority
		keptCount int64
	}{{Derived, segmentLimit / derivedShare}, {Low, segmentLimit / lowShare}, {High, 1}, {Low, 1}, {Derived, 1}} {
		if int64(len(s.queues[candidate.priority])) > max(candidate.keptCount, 1) {
			return candidate.priority, true
		}
	}
	return 0, false
}

// dropSegment frees the slots of a segment of the queue with priority. If mayReinsert is set,
// it moves the referenced blocks to the end of that queue instead, or from Low to High.
func (s *shard) dropSegment(victim *segment, priority Priority, mayReinsert bool) {
	if priority == Low {
		priority = High
	}
	for offset := 0; offset < victim.usedBytes; {
		key, block := decodeEntry(victim.data[offset:])
		hash := key.computeHash()
		published := getTag(hash)<<tagShift | victim.getLocation(offset)
		slots := s.getBucket(hash)
		for index := range slots {
			switch value := slots[index].Load(); {
			case value&^referencedBit != published:
			case mayReinsert && value&referencedBit != 0:
				s.appendEntry(&slots[index], &key, hash, block, priority)
			case priority == Derived:
				slots[index].Store(0)
			default:
				slots[index].Store(0)
				s.evictedBytes.Add(uint64(len(block)))
			}
		}
		offset += getEntrySize(block)
	}
	s.segments[victim.index].data.Store(nil)
	s.freeIndexes = append(s.freeIndexes, victim.index)
	s.segmentCount.Add(-1)
}
