package blockcache_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
)

const (
	capacityBytes = 16 << 20
	// blockCapacity is about the number of test blocks that fill the cache.
	blockCapacity = capacityBytes / 4400
)

func newBlock(number int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, uint64(number)), 512+number%64)
}

func newKey(number int) blockcache.Key {
	return blockcache.Key{1, uint64(number % 7), uint64(number) * 2048}
}

// readBlocks reads the blocks [start, end) through the cache and returns the
// fraction of hits.
func readBlocks(blocks *blockcache.Cache, start, end int, priority blockcache.Priority) float64 {
	hitCount := 0
	for number := start; number < end; number++ {
		if blocks.Get(newKey(number), priority) != nil {
			hitCount++
		} else {
			blocks.Put(newKey(number), newBlock(number), priority)
		}
	}
	return float64(hitCount) / float64(end-start)
}

func TestHitReturnsCopyWithoutAllocating(t *testing.T) {
	blocks := blockcache.New(capacityBytes)
	require.Zero(t, blocks.GetCounters().UsedBytes)
	require.Nil(t, blocks.Get(newKey(1), blockcache.High))
	block := newBlock(1)
	blocks.Put(newKey(1), block, blockcache.High)
	clear(block)
	require.Equal(t, newBlock(1), blocks.Get(newKey(1), blockcache.High))
	counters := blocks.GetCounters()
	require.Equal(t, [2]uint64{1, 1}, [2]uint64{counters.HitCount, counters.MissCount})
	require.Zero(t, testing.AllocsPerRun(100, func() { blocks.Get(newKey(1), blockcache.High) }))
}

func TestOversizedBlockIsReturnedUncached(t *testing.T) {
	blocks, block := blockcache.New(capacityBytes), make([]byte, blockcache.MaxBlockBytes+1)
	require.Equal(t, block, blocks.Put(newKey(1), block, blockcache.High))
	require.Nil(t, blocks.Get(newKey(1), blockcache.High))
}

func TestScanDoesNotEvictBlocksOfGets(t *testing.T) {
	blocks, hotCount := blockcache.New(capacityBytes), blockCapacity*8/10
	readBlocks(blocks, 0, hotCount, blockcache.High)
	readBlocks(blocks, hotCount, 10*blockCapacity, blockcache.Low)
	require.Greater(t, readBlocks(blocks, 0, hotCount, blockcache.High), 0.99)
	require.LessOrEqual(t, blocks.GetCounters().UsedBytes, uint64(capacityBytes))
}

func TestScanUsesFreeMemory(t *testing.T) {
	blocks := blockcache.New(capacityBytes)
	readBlocks(blocks, 0, blockCapacity*8/10, blockcache.Low)
	require.Greater(t, readBlocks(blocks, 0, blockCapacity*8/10, blockcache.Low), 0.99)
}

func TestReferencedBlocksOutliveColdOnes(t *testing.T) {
	blocks, hotCount := blockcache.New(capacityBytes), 100
	readBlocks(blocks, 0, hotCount, blockcache.High)
	for start := hotCount; start < 10*blockCapacity; start += blockCapacity / 2 {
		require.Greater(t, readBlocks(blocks, 0, hotCount, blockcache.High), 0.99)
		readBlocks(blocks, start, start+blockCapacity/2, blockcache.High)
	}
}

func TestReserveEvicts(t *testing.T) {
	blocks := blockcache.New(capacityBytes)
	readBlocks(blocks, 0, 2*blockCapacity, blockcache.High)
	blocks.Reserve(capacityBytes / 2)
	require.EqualValues(t, capacityBytes/2, blocks.GetCounters().UsedBytes)
	blocks.Reserve(-capacityBytes / 2)
	readBlocks(blocks, 0, 2*blockCapacity, blockcache.High)
	require.EqualValues(t, capacityBytes, blocks.GetCounters().UsedBytes)
}

func TestConcurrentEvictionNeverReturnsWrongBlock(t *testing.T) {
	for _, capacity := range []int64{0, 1 << 20, 64 << 20} {
		blocks := blockcache.New(capacity)
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				for range 15_000 {
					number, priority := rand.IntN(int(capacity/2048)+200), blockcache.Priority(rand.IntN(2))
					block := blocks.Get(newKey(number), priority)
					if block == nil {
						block = blocks.Put(newKey(number), newBlock(number), priority)
					}
					if !assert.True(t, bytes.Equal(newBlock(number), block), "block %d", number) {
						return
					}
				}
			})
		}
		group.Wait()
		require.NotZero(t, blocks.GetCounters().EvictedBytes)
	}
}

func TestEmptyCacheAdmitsDerivedBlockAtItsSecondMiss(t *testing.T) {
	blocks := blockcache.New(capacityBytes)
	require.False(t, blocks.AdmitBlock(newKey(1), blockcache.Derived))
	require.True(t, blocks.AdmitBlock(newKey(1), blockcache.Derived))
}

func TestFullCacheAdmitsScanBlockAtItsSecondMiss(t *testing.T) {
	const blockCount = 200
	blocks := blockcache.New(capacityBytes)
	countAdmitted := func(start int) (admittedCount int) {
		for number := start; number < start+blockCount; number++ {
			if blocks.AdmitBlock(newKey(number), blockcache.Low) {
				admittedCount++
			}
		}
		return admittedCount
	}
	require.Equal(t, blockCount, countAdmitted(0))
	readBlocks(blocks, 0, 2*blockCapacity, blockcache.High)
	require.Zero(t, countAdmitted(2*blockCapacity))
	require.Greater(t, countAdmitted(2*blockCapacity), blockCount*8/10)
}
