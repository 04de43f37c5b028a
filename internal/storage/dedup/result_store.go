package dedup

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// MaxSmallResultBytes exceeds the result of any range delete.
	MaxSmallResultBytes = 2 * row.MaxKeyBytes
	// maxLargeResultsBytes bounds what large results add to files and to a takeover.
	maxLargeResultsBytes = 32 << 20
)

// ResultStore caches the newest large results of a server's writes, for which its tables
// have only a reference. It is safe for concurrent use.
type ResultStore struct {
	// CachedBytes counts the store's memory, up to CapacityBytes, and TableBytes that of the server's tables.
	CachedBytes, TableBytes *atomic.Int64
	CapacityBytes           int64

	mutex    sync.Mutex
	results  map[cachedResultKey]Result
	keys     []cachedResultKey // oldest first
	idleTime time.Duration
}

// cachedResultKey includes the reference because two regions may see the same id.
type cachedResultKey struct {
	id        row.RequestID
	reference string
}

// StoreResult returns what a table and its files remember of result. Once
// the tables are large, that is only a reference to a large result: each append
// returns the whole value, so their results grow with the square of its size.
func (s *ResultStore) StoreResult(id row.RequestID, result Result) Result {
	if len(result) <= MaxSmallResultBytes {
		return result
	}
	if s.TableBytes.Load()+int64(len(result)) <= min(s.CapacityBytes, maxLargeResultsBytes) {
		s.TableBytes.Add(int64(len(result))) // until the tables are counted again
		return result
	}
	return s.CacheResult(id, result)
}

// CacheResult returns a reference to a copy of result, which it keeps even if that alone exceeds CapacityBytes.
func (s *ResultStore) CacheResult(id row.RequestID, result Result) Result {
	reference := binary.LittleEndian.AppendUint64([]byte{resultReference}, xxhash.Sum64(result))
	key, result := cachedResultKey{id, string(reference)}, bytes.Clone(result)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleTime = 0
	if s.results[key] != nil {
		return reference
	}
	s.evictResultsLocked(s.CapacityBytes - int64(len(result)))
	if s.results == nil {
		s.results = map[cachedResultKey]Result{}
	}
	s.results[key], s.keys = result, append(s.keys, key)
	s.CachedBytes.Add(int64(len(result)))
	return reference
}

// loadResult reverses StoreResult. It reports false if the result has been evicted,
// or was cached by another server.
func (s *ResultStore) loadResult(id row.RequestID, stored Result) (_ Result, isFound bool) {
	if len(stored) == 0 || stored[0] != resultReference {
		return bytes.Clone(stored), true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, isFound := s.results[cachedResultKey{id, string(stored)}]
	return result, isFound
}

// ExpireResults empties the store once nothing has been added for Window.
func (s *ResultStore) ExpireResults(elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleTime += elapsed
	if s.idleTime > Window {
		s.evictResultsLocked(0)
	}
}

func (s *ResultStore) evictResultsLocked(remainingBytes int64) {
	for ; len(s.keys) > 0 && s.CachedBytes.Load() > remainingBytes; s.keys = s.keys[1:] {
		s.CachedBytes.Add(-int64(len(s.results[s.keys[0]])))
		delete(s.results, s.keys[0])
	}
}
