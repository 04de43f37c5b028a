package blockcache

import (
	"math/bits"
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// Key identifies a block by its file, in two words, and its offset. A key must
// always name the same bytes.
type Key [3]uint64

func (k *Key) computeHash() uint64 {
	high, low := bits.Mul64(k[0]^0x9e3779b97f4a7c15, k[1]^0xc2b2ae3d27d4eb4f)
	high, low = bits.Mul64(high^low^k[2], 0xd6e8feb86659fd93)
	high, low = bits.Mul64(high^low, 0xa0761d6478bd642f)
	return high ^ low
}

// Priority states what the eviction of a block costs.
type Priority uint8

// The priorities, which are also the indexes of a shard's queues.
const (
	// High is for gets, indexes and filters.
	High Priority = iota
	// Low is for long scans and preloaded files.
	Low
	// Derived is for a block that the caller computes from another cached block.
	Derived
	priorityCount
)

// Counters describe a cache.
type Counters struct {
	HitCount, MissCount uint64
	// EvictedBytes excludes Derived blocks.
	EvictedBytes             uint64
	UsedBytes, ReservedBytes uint64
}

const (
	maxShardCount = 16
	minShardBytes = 32 << 20
	stripeCount   = 64
	extentBytes   = 128 << 10
	// pinnedShare is the inverse of the part of the capacity that Pin grants.
	pinnedShare = 2
)

// Cache is safe for concurrent use.
type Cache struct {
	shards   []shard
	capacity int64
	stripes  [stripeCount]counterStripe
	reserved atomic.Int64
	// pinned is the part of reserved that came from Pin.
	pinned atomic.Int64
	shared sharedBlocks
	// The padding keeps heap off the cache line of reserved.
	_    [64]byte
	heap heapWatch
}

// counterStripe has a processor cache line to itself.
type counterStripe struct {
	_                   [48]byte
	hitCount, missCount atomic.Uint64
}

// New returns an empty cache. Segments are allocated as blocks arrive.
func New(capacityBytes int64) *Cache {
	shardCount := 1
	for shardCount < maxShardCount && capacityBytes/int64(2*shardCount) >= minShardBytes {
		shardCount *= 2
	}
	cache := &Cache{shards: make([]shard, shardCount), capacity: capacityBytes, shared: sharedBlocks{blocks: map[Key]sharedBlock{}}}
	for index := range cache.shards {
		cache.shards[index].initializeSlots(capacityBytes / int64(shardCount))
	}
	return cache
}

// getShard keeps the blocks of one extent together. A scan then appends them to one
// segment, and the next scan reads consecutive memory.
func (c *Cache) getShard(key Key) *shard {
	key[2] /= extentBytes
	return &c.shards[int(key.computeHash()>>16)&(len(c.shards)-1)]
}

// Get returns the block, or nil if it is not cached. With priority High it protects the
// block from the next eviction.
func (c *Cache) Get(key Key, priority Priority) []byte {
	block := c.Probe(key, priority)
	if block == nil {
		c.stripes[key.computeHash()>>20%stripeCount].missCount.Add(1)
	}
	return block
}

// Probe is Get without counting a miss, for a block whose absence causes no I/O.
func (c *Cache) Probe(key Key, priority Priority) []byte {
	hash := key.computeHash()
	slot, block := c.getShard(key).findBlock(&key, hash)
	if slot == nil {
		return nil
	}
	c.stripes[hash>>20%stripeCount].hitCount.Add(1)
	if value := slot.Load(); priority == High && value != 0 && value&referencedBit == 0 {
		slot.CompareAndSwap(value, value|referencedBit)
	}
	return block
}

// Prefetch starts to load the table entry of key into the processor's cache.
func (c *Cache) Prefetch(key Key) { prefetch.LoadObject(c.getShard(key).getBucket(key.computeHash())) }

// AdmitBlock reports whether a missed block is worth a Put with priority: that is High, or Low
// and evicts nothing of equal value, or the same block was missed recently. Every Put costs
// either the first use of as many bytes of memory, or their collection. So no block is admitted while
// the runtime exceeds its memory limit.
func (c *Cache) AdmitBlock(key Key, priority Priority) bool {
	shard, limit := c.getShard(key), c.getSegmentLimit()
	limit += max(shard.derivedSegmentCount.Load()-limit/derivedShare, 0)
	isUseful := priority == High || priority == Low && shard.segmentCount.Load() < limit || shard.recordMiss(key.computeHash())
	return isUseful && !c.heap.exceedsLimit()
}

// Put returns an immutable copy of block, and caches it unless it is larger than
// MaxBlockBytes.
func (c *Cache) Put(key Key, block []byte, priority Priority) []byte {
	if len(block) > MaxBlockBytes {
		return append([]byte(nil), block...)
	}
	hash := key.computeHash()
	return c.getShard(key).putBlock(&key, hash, block, priority, c.getSegmentLimit())
}

// Reserve charges memory that is held outside the cache, and evicts blocks to
// make room for it. A negative count releases it.
func (c *Cache) Reserve(bytes int64) {
	c.reserved.Add(bytes)
	if bytes <= 0 {
		return
	}
	limit := c.getSegmentLimit()
	for index := range c.shards {
		c.shards[index].shrinkToLimit(limit)
	}
}

// Pin is Reserve for a block that the caller would like to hold itself, to save
// the lookups. It refuses once such blocks take half of the capacity.
func (c *Cache) Pin(bytes int64) bool {
	for pinned := c.pinned.Load(); pinned+bytes <= c.capacity/pinnedShare; pinned = c.pinned.Load() {
		if c.pinned.CompareAndSwap(pinned, pinned+bytes) {
			c.Reserve(bytes)
			return true
		}
	}
	return false
}

// Unpin releases bytes that Pin granted.
func (c *Cache) Unpin(bytes int64) {
	c.pinned.Add(-bytes)
	c.Reserve(-bytes)
}

// GetUsableBytes returns how many bytes of High and Low blocks the cache can hold now.
func (c *Cache) GetUsableBytes() int64 {
	limit := c.getSegmentLimit()
	return (limit - limit/derivedShare) * segmentBytes * int64(len(c.shards))
}

// getSegmentLimit returns the number of segments that each shard may hold.
func (c *Cache) getSegmentLimit() int64 {
	available := min(max(c.capacity-c.reserved.Load(), c.capacity/8), c.capacity)
	return available / int64(len(c.shards)) / segmentBytes
}

// GetCounters returns the current counters.
func (c *Cache) GetCounters() Counters {
	counters := Counters{ReservedBytes: uint64(max(c.reserved.Load(), 0))}
	for index := range c.stripes {
		counters.HitCount += c.stripes[index].hitCount.Load()
		counters.MissCount += c.stripes[index].missCount.Load()
	}
	for index := range c.shards {
		counters.UsedBytes += uint64(c.shards[index].segmentCount.Load()) * segmentBytes
		counters.EvictedBytes += c.shards[index].evictedBytes.Load()
	}
	return counters
}
