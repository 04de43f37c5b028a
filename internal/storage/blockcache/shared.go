package blockcache

import "sync"

// sharedBlocks are held outside the cache, once for all readers of a file.
type sharedBlocks struct {
	mutex  sync.Mutex
	blocks map[Key]sharedBlock
}

type sharedBlock struct {
	payload     []byte
	holderCount int
}

// HoldBlock returns the payload that the other holders of key have, or else reserves the
// memory of payload and returns that. ReleaseBlock must follow.
func (c *Cache) HoldBlock(key Key, payload []byte) []byte {
	c.shared.mutex.Lock()
	block, isFound := c.shared.blocks[key]
	if !isFound {
		block.payload = payload
	}
	block.holderCount++
	c.shared.blocks[key] = block
	c.shared.mutex.Unlock()
	if !isFound {
		c.Reserve(int64(cap(payload)))
	}
	return block.payload
}

// ReleaseBlock undoes one HoldBlock.
func (c *Cache) ReleaseBlock(key Key) {
	c.shared.mutex.Lock()
	defer c.shared.mutex.Unlock()
	block := c.shared.blocks[key]
	if block.holderCount--; block.holderCount > 0 {
		c.shared.blocks[key] = block
		return
	}
	delete(c.shared.blocks, key)
	c.Reserve(-int64(cap(block.payload)))
}
