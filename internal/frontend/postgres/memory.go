package postgres

import (
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	// A client may hold shareFactor times the connections or the memory that remain free. So one client
	// gets three quarters, a second one three quarters of the rest, and none gets everything.
	shareFactor = 3
	// stallDuration is how long a query may wait for its caller before other queries may take its memory.
	stallDuration = 10 * time.Second
)

// A clientShare is what the sessions of one user hold.
type clientShare struct {
	// sessionCount is protected by Server.mutex.
	sessionCount  int
	reservedBytes atomic.Int64
}

// chargeMemory adds byteCount, which may be negative. It reports whether the connection and its
// client would be within their limits with factor times their memory. Any goroutine may call it.
func (c *connection) chargeMemory(byteCount, factor int64) (hasRoom bool) {
	if c.server.config.BorrowMemory != nil {
		c.server.config.BorrowMemory(byteCount)
	}
	limitBytes := c.server.config.MemoryBytes
	ownBytes, clientBytes, totalBytes := c.reservedBytes.Add(byteCount), c.share.reservedBytes.Add(byteCount), c.server.reservedBytes.Add(byteCount)
	return factor*ownBytes <= limitBytes*5/8 && factor*clientBytes <= shareFactor*(limitBytes-totalBytes)
}

// chargePages lets scans read ahead with a quarter of the limits.
func (c *connection) chargePages(byteCount int) (hasRoom bool) {
	return c.chargeMemory(int64(byteCount), 4)
}

// reserveMemory returns byteCount, or panics.
func (c *connection) reserveMemory(byteCount int64) int64 {
	for !c.chargeMemory(byteCount, 1) && byteCount >= 0 {
		c.releaseMemory(byteCount)
		if limitBytes := c.server.config.MemoryBytes; c.reservedBytes.Load()+byteCount > limitBytes*5/8 || !c.evictStalledQuery() {
			panic(value.Errorf(value.OutOfMemory, "SQL has no memory left for client %q: this connection holds %d MiB, the client %d MiB, and all clients %d of %d MiB; "+
				"try again later, close statements and cursors, or raise the gateway's --memory-mib",
				c.UserName, c.reservedBytes.Load()>>20, c.share.reservedBytes.Load()>>20, c.server.reservedBytes.Load()>>20, limitBytes>>20))
		}
	}
	return byteCount
}

func (c *connection) releaseMemory(byteCount int64) { c.chargeMemory(-byteCount, 1) }

// evictStalledQuery ends the largest connection whose caller does not read its result, unless its client holds less than that of c.
func (c *connection) evictStalledQuery() (hasEvicted bool) {
	var largest *connection
	for _, other := range c.server.listSessions() {
		waitStart := other.waitStartNanoseconds.Load()
		if other != c && other.executionCount.Load() > 0 && waitStart != 0 && time.Since(time.Unix(0, waitStart)) >= stallDuration &&
			(other.share == c.share || other.share.reservedBytes.Load() >= c.share.reservedBytes.Load()) &&
			(largest == nil || other.reservedBytes.Load() > largest.reservedBytes.Load()) {
			largest = other
		}
	}
	if largest == nil {
		return false
	}
	c.server.config.Logger.Warn("closing a SQL connection that does not read its result, because another needs the memory",
		"client", largest.UserName, "pid", largest.processID, "reserved_bytes", largest.reservedBytes.Load())
	largest.terminate()
	select {
	case <-largest.closed:
		return true
	case <-c.ctx.Done():
		return false
	}
}
