package filestore

import (
	"container/list"
	"sync"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

// maxHandleCount bounds the kernel memory of the cached descriptors.
const maxHandleCount = 1 << 18

// getDefaultHandleCount leaves half of the process's descriptors to sockets and to the files that are being written.
func getDefaultHandleCount() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on invalid arguments
	return int(min(limit.Cur/2, maxHandleCount))
}

// handleCache keeps the most recently read copies open. A handle that is in
// use when it is evicted is closed by its last user.
type handleCache struct {
	capacity int
	open     func(fileID) (vfs.Reader, error)

	mutex           sync.Mutex
	handles         map[fileID]*handle
	recency         list.List // of *handle, the most recent first
	invalidateCount uint64
}

type handle struct {
	vfs.Reader
	id             fileID
	element        *list.Element
	referenceCount int // the users, plus one while cached
}

// acquireOpenHandle returns nil unless the copy of id is open.
func (c *handleCache) acquireOpenHandle(id fileID) (_ *handle, invalidateCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := c.handles[id]
	if h != nil {
		h.referenceCount++
		c.recency.MoveToFront(h.element)
	}
	return h, c.invalidateCount
}

func (c *handleCache) acquireHandle(id fileID) (*handle, error) {
	opened, invalidateCount := c.acquireOpenHandle(id)
	if opened != nil {
		return opened, nil
	}
	file, err := c.open(id)
	if err != nil {
		return nil, err
	}
	h := &handle{Reader: file, id: id, referenceCount: 1}
	var evicted *handle
	c.mutex.Lock()
	// After an invalidation, the opened file may be one that has been replaced.
	if c.handles[id] == nil && c.invalidateCount == invalidateCount {
		h.referenceCount++
		c.handles[id], h.element = h, c.recency.PushFront(h)
		if len(c.handles) > c.capacity {
			evicted = c.removeLocked(c.recency.Back().Value.(*handle).id)
		}
	}
	c.mutex.Unlock()
	c.releaseHandle(evicted)
	return h, nil
}

// releaseHandle drops one reference to h, which may be nil.
func (c *handleCache) releaseHandle(h *handle) {
	if h == nil {
		return
	}
	c.mutex.Lock()
	h.referenceCount--
	isUnused := h.referenceCount == 0
	c.mutex.Unlock()
	if isUnused {
		_ = h.Close() // only read
	}
}

// invalidateHandle makes the next acquireHandle open the copy again.
func (c *handleCache) invalidateHandle(id fileID) {
	c.mutex.Lock()
	c.invalidateCount++
	h := c.removeLocked(id)
	c.mutex.Unlock()
	c.releaseHandle(h)
}

func (c *handleCache) removeLocked(id fileID) *handle {
	h := c.handles[id]
	if h != nil {
		delete(c.handles, id)
		c.recency.Remove(h.element)
	}
	return h
}

// closeAll empties the cache and disables it.
func (c *handleCache) closeAll() {
	c.mutex.Lock()
	handles := c.handles
	c.handles, c.recency, c.capacity = map[fileID]*handle{}, list.List{}, 0
	c.mutex.Unlock()
	for _, h := range handles {
		c.releaseHandle(h)
	}
}
