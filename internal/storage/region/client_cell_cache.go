package region

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The cache has 1 MiB. A cell stays for about 110,000 later ones, and in 999 of 1,000 cases for 25,000.
const clientCellSetCount, clientCellWayCount = 1 << 14, 7

// clientCellCache has the hashes of the latest cells that clients have dated with a current time. It is safe for concurrent use.
type clientCellCache struct {
	sets atomic.Pointer[[clientCellSetCount]clientCellSet]
}

// clientCellSet fills a cache line, and replaces its oldest hash.
type clientCellSet struct {
	addedCount atomic.Uint64
	hashes     [clientCellWayCount]atomic.Uint64
}

func hashCell(tableID uint64, key []byte, cell *row.Cell) uint64 {
	encoded := make([]byte, 0, 40)
	for _, field := range [...]uint64{tableID, xxhash.Sum64(key), xxhash.Sum64(cell.Family), xxhash.Sum64(cell.Qualifier), uint64(cell.Timestamp)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return xxhash.Sum64(encoded)
}

func (c *clientCellCache) addCell(tableID uint64, key []byte, cell *row.Cell) {
	if c.sets.Load() == nil {
		c.sets.CompareAndSwap(nil, new([clientCellSetCount]clientCellSet))
	}
	hash := hashCell(tableID, key, cell)
	set := &c.sets.Load()[hash%clientCellSetCount]
	set.hashes[set.addedCount.Add(1)%clientCellWayCount].Store(hash)
}

func (c *clientCellCache) containsCell(tableID uint64, key []byte, cell *row.Cell) bool {
	sets, hash := c.sets.Load(), hashCell(tableID, key, cell)
	for way := 0; sets != nil && way < clientCellWayCount; way++ {
		if sets[hash%clientCellSetCount].hashes[way].Load() == hash {
			return true
		}
	}
	return false
}
