package logstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	maxCachedBytes     = 256 << 20
	chunkLifetime      = 3 * time.Second
	maxConcurrentLoads = 4
)

// chunk is a prefix of a range, indexed by region. The regions of a dead server
// all replay the same ranges at about the same time, so the first request reads
// and indexes a chunk, and the others copy only their own records.
type chunk struct {
	key    chunkKey
	loaded chan struct{} // closed when the fields below are set

	records         []byte
	offsetsByRegion map[uint64][]uint32
	err             error
}

type chunkKey struct {
	incarnation uint64
	span        Range
}

func newChunkKey(request *pb.ReadLogRequest) chunkKey {
	return chunkKey{request.Incarnation, Range{request.StartPosition, request.EndPosition}}
}

func (c *chunk) buildIndex() {
	c.offsetsByRegion = map[uint64][]uint32{}
	for offset := 0; offset < len(c.records); {
		record, ok := DecodeRecord(c.records[offset:])
		if !ok {
			c.err = fmt.Errorf("log %d has a partial record at position %d", c.key.incarnation, c.key.span.Start+uint64(offset))
			return
		}
		c.offsetsByRegion[record.RegionID] = append(c.offsetsByRegion[record.RegionID], uint32(offset))
		offset += record.GetSize()
	}
}

// selectRecords returns a copy of the records that filter selects, without spare capacity.
func (c *chunk) selectRecords(filter *pb.RecordFilter) []byte {
	visitRecords := func(visit func(encoded []byte)) {
		for _, offset := range c.offsetsByRegion[filter.RegionId] {
			if record, _ := DecodeRecord(c.records[offset:]); record.Epoch == filter.Epoch && record.Sequence > filter.AfterSequence {
				visit(c.records[offset:][:record.GetSize()])
			}
		}
	}
	totalBytes := 0
	visitRecords(func(encoded []byte) { totalBytes += len(encoded) })
	selected := make([]byte, 0, totalBytes)
	visitRecords(func(encoded []byte) { selected = append(selected, encoded...) })
	return selected
}

// DivideRecords returns, for each filter, a copy of the records that it selects of the reply to request.
func DivideRecords(request *pb.ReadLogRequest, records []byte) ([][]byte, error) {
	indexed := chunk{key: newChunkKey(request), records: records}
	if indexed.buildIndex(); indexed.err != nil {
		return nil, indexed.err
	}
	divided := make([][]byte, len(request.GroupFilters))
	for index, filter := range request.GroupFilters {
		divided[index] = indexed.selectRecords(filter)
	}
	return divided, nil
}

// FilterRecords removes, in place, those of the whole records that no filter selects.
func FilterRecords(records []byte, filters ...*pb.RecordFilter) []byte {
	type regionEpoch struct{ regionID, epoch uint64 }
	afterSequences := make(map[regionEpoch]uint64, len(filters))
	for _, filter := range filters {
		key := regionEpoch{filter.RegionId, filter.Epoch}
		if afterSequence, isListed := afterSequences[key]; !isListed || filter.AfterSequence < afterSequence {
			afterSequences[key] = filter.AfterSequence
		}
	}
	selected := records[:0]
	for len(records) > 0 {
		record, _ := DecodeRecord(records)
		if afterSequence, isListed := afterSequences[regionEpoch{record.RegionID, record.Epoch}]; isListed && record.Sequence > afterSequence {
			selected = append(selected, records[:record.GetSize()]...)
		}
		records = records[record.GetSize():]
	}
	return selected
}

// ChunkCache holds recently loaded chunks. It is empty outside recoveries.
type ChunkCache struct {
	loadSlots     chan struct{}
	capacityBytes int

	mutex       sync.Mutex
	chunks      map[chunkKey]*chunk // loading or loaded
	loaded      []*chunk            // oldest first
	loadedBytes int
}

// NewChunkCache returns a cache of at most maxCachedBytes, which capacityBytes=0 selects.
func NewChunkCache(capacityBytes int64) *ChunkCache {
	capacityBytes = min(cmp.Or(capacityBytes, maxCachedBytes), maxCachedBytes)
	return &ChunkCache{capacityBytes: int(capacityBytes), loadSlots: make(chan struct{}, maxConcurrentLoads), chunks: map[chunkKey]*chunk{}}
}

// SelectRecords answers a request with a filter. read returns the answer without that filter.
func (c *ChunkCache) SelectRecords(ctx context.Context, request *pb.ReadLogRequest, read func() ([]byte, error)) (*pb.ReadLogResponse, error) {
	cached, err := c.getChunk(ctx, newChunkKey(request), read)
	if err != nil {
		return nil, err
	}
	return &pb.ReadLogResponse{Records: cached.selectRecords(request.Filter), NextPosition: request.StartPosition + uint64(len(cached.records))}, nil
}

// GetCachedBytes returns the size of the chunks that the store has cached for replays.
func (s *Store) GetCachedBytes() int64 {
	s.chunks.mutex.Lock()
	defer s.chunks.mutex.Unlock()
	return int64(s.chunks.loadedBytes)
}

// getChunk returns the chunk for key. Concurrent callers share one call of read.
func (c *ChunkCache) getChunk(ctx context.Context, key chunkKey, read func() ([]byte, error)) (*chunk, error) {
	c.mutex.Lock()
	cached, found := c.chunks[key]
	if !found {
		cached = &chunk{key: key, loaded: make(chan struct{})}
		c.chunks[key] = cached
	}
	c.mutex.Unlock()
	if !found {
		c.loadChunk(cached, read)
	}
	select {
	case <-cached.loaded:
		return cached, cached.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *ChunkCache) loadChunk(added *chunk, read func() ([]byte, error)) {
	defer close(added.loaded)
	c.loadSlots <- struct{}{}
	added.records, added.err = read()
	added.buildIndex()
	<-c.loadSlots

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if added.err != nil {
		delete(c.chunks, added.key)
		return
	}
	c.loaded = append(c.loaded, added)
	for c.loadedBytes += cap(added.records); c.loadedBytes > c.capacityBytes; {
		c.evictChunk(c.loaded[0].key)
	}
	key := added.key // the timer must not keep the records alive
	time.AfterFunc(chunkLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.evictChunk(key)
	})
}

func (c *ChunkCache) evictChunk(key chunkKey) {
	if index := slices.Index(c.loaded, c.chunks[key]); index >= 0 {
		c.loadedBytes -= cap(c.loaded[index].records)
		c.loaded = slices.Delete(c.loaded, index, index+1)
		delete(c.chunks, key)
	}
}
