package catalog

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// maxChunkSize bounds the boundaries that an update copies per changed range.
const maxChunkSize = 128

// maxPendingCount bounds the boundaries that a builder holds outside of chunks.
const maxPendingCount = 2 * maxChunkSize

// Versioned is a value of a RangeMap. The zero value has version 0 and marks a
// range without an entry.
type Versioned interface {
	comparable
	GetVersion() int64
}

// Entry assigns Value to the keys in [Start, End). An empty End is unbounded.
type Entry[V Versioned] struct {
	Start, End []byte
	Value      V
}

// RangeMap is an immutable map from keys to values, stored as the boundaries
// at which the value changes. The zero RangeMap is empty.
//
// The boundaries are packed into chunks, which hold no pointers when V holds
// none. A map shares every chunk that an update did not touch with its
// predecessor.
type RangeMap[V Versioned] struct {
	// firstKeys holds each chunk's first boundary. The first one is empty.
	firstKeys keyList
	chunks    []chunk[V]
}

// chunk holds consecutive boundaries. values[i] applies from key i to the next
// boundary, which may be in the next chunk.
type chunk[V Versioned] struct {
	keys       keyList
	values     []V
	maxVersion int64
}

// Find returns the entry that contains key. With before, it returns the entry
// that contains the keys just before key, and for an empty key the last entry.
// The bounds alias the map and must not be modified.
func (m *RangeMap[V]) Find(key []byte, before bool) (entry Entry[V], found bool) {
	if len(m.chunks) == 0 {
		return entry, false
	}
	m.firstKeys.touchCacheLines()
	chunkIndex := m.firstKeys.findFloor(key, before)
	m.chunks[chunkIndex].keys.touchCacheLines()
	entry = m.getEntry(chunkIndex, m.chunks[chunkIndex].keys.findFloor(key, before))
	return entry, entry.Value.GetVersion() != 0
}

// IterateSince yields the entries newer than version, in key order.
func (m *RangeMap[V]) IterateSince(version int64) iter.Seq[Entry[V]] {
	return m.iterateChunks(0, len(m.chunks), version)
}

// findBatch returns the chunks [first, end) of the batch for
// Find(key, before). Batches are aligned, so that they do not overlap.
func (m *RangeMap[V]) findBatch(key []byte, before bool, batchChunkCount int) (first, end int) {
	first = max(m.firstKeys.findFloor(key, before), 0) / batchChunkCount * batchChunkCount
	return first, min(first+batchChunkCount, len(m.chunks))
}

func (m *RangeMap[V]) iterateChunks(first, end int, sinceVersion int64) iter.Seq[Entry[V]] {
	return func(yield func(Entry[V]) bool) {
		for chunkIndex := first; chunkIndex < end; chunkIndex++ {
			if m.chunks[chunkIndex].maxVersion <= sinceVersion {
				continue
			}
			for index, value := range m.chunks[chunkIndex].values {
				if value.GetVersion() > sinceVersion && !yield(m.getEntry(chunkIndex, index)) {
					return
				}
			}
		}
	}
}

func (m *RangeMap[V]) getEntry(chunkIndex, index int) Entry[V] {
	current := &m.chunks[chunkIndex]
	entry := Entry[V]{Start: current.keys.getKey(index), Value: current.values[index]}
	if index+1 < len(current.values) {
		entry.End = current.keys.getKey(index + 1)
	} else if chunkIndex+1 < len(m.chunks) {
		entry.End = m.firstKeys.getKey(chunkIndex + 1)
	}
	return entry
}

// Update returns a map in which every key has the newest of its value in m and
// its values in entries, so the order of updates does not matter. The entries
// may overlap and must not be empty ranges. Update reorders and overwrites the
// slice, and copies the keys.
func (m *RangeMap[V]) Update(entries []Entry[V]) *RangeMap[V] {
	slices.SortFunc(entries, func(a, b Entry[V]) int { return bytes.Compare(a.Start, b.Start) })
	for len(entries) > 0 {
		var overlapping []Entry[V]
		disjoint := entries[:1]
		for _, entry := range entries[1:] {
			if isBeforeEnd(entry.Start, disjoint[len(disjoint)-1].End) {
				overlapping = append(overlapping, entry)
			} else {
				disjoint = append(disjoint, entry)
			}
		}
		m, entries = m.overlayEntries(disjoint), overlapping
	}
	return m
}

// overlayEntries is Update for sorted, disjoint entries.
func (m *RangeMap[V]) overlayEntries(entries []Entry[V]) *RangeMap[V] {
	builder := mapBuilder[V]{result: &RangeMap[V]{chunks: make([]chunk[V], 0, len(m.chunks))}}
	if len(m.chunks) == 0 {
		builder.overlayEntry(Entry[V]{}, entries)
	}
	for chunkIndex, current := range m.chunks {
		chunkEnd := m.getEntry(chunkIndex, len(current.values)-1).End
		if len(entries) == 0 || !isBeforeEnd(entries[0].Start, chunkEnd) {
			builder.flushBoundaries()
			builder.appendChunk(current)
			continue
		}
		if replaced, rest, found := m.replaceValues(chunkIndex, chunkEnd, entries); found {
			builder.flushBoundaries()
			builder.appendChunk(replaced)
			entries = rest
			continue
		}
		for index := range current.values {
			entries = builder.overlayEntry(m.getEntry(chunkIndex, index), entries)
		}
	}
	builder.flushBoundaries()
	return builder.result
}

// replaceValues applies the entries that begin before chunkEnd, provided that
// each has the bounds of an entry in the chunk, as in a move or a failover. The
// result shares the chunk's keys.
func (m *RangeMap[V]) replaceValues(chunkIndex int, chunkEnd []byte, entries []Entry[V]) (result chunk[V], rest []Entry[V], found bool) {
	result = m.chunks[chunkIndex]
	result.values = slices.Clone(result.values)
	result.keys.touchCacheLines()
	for index := 0; len(entries) > 0 && isBeforeEnd(entries[0].Start, chunkEnd); entries = entries[1:] {
		entry := &entries[0]
		for index < len(result.values) && !bytes.Equal(result.keys.getKey(index), entry.Start) {
			index++
		}
		if index == len(result.values) || !bytes.Equal(m.getEntry(chunkIndex, index).End, entry.End) {
			return result, nil, false
		}
		if version := entry.Value.GetVersion(); version >= result.values[index].GetVersion() {
			result.values[index], result.maxVersion = entry.Value, max(result.maxVersion, version)
		}
	}
	return result, entries, true
}

// isBeforeEnd reports whether key is below the exclusive bound end.
func isBeforeEnd(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// mapBuilder assembles a RangeMap in key order from reused chunks and new
// boundaries.
type mapBuilder[V Versioned] struct {
	result *RangeMap[V]
	// keys and values are the boundaries that are not in a chunk yet.
	keys   keyList
	values []V
}

// overlayEntry adds the boundaries within old, and returns the entries that
// reach beyond it. No entry ends at or before old.Start.
func (b *mapBuilder[V]) overlayEntry(old Entry[V], entries []Entry[V]) []Entry[V] {
	cursor := old.Start
	for len(entries) > 0 && isBeforeEnd(entries[0].Start, old.End) {
		entry := entries[0]
		if bytes.Compare(cursor, entry.Start) < 0 {
			b.addBoundary(cursor, old.Value)
			cursor = entry.Start
		}
		if entry.Value.GetVersion() >= old.Value.GetVersion() {
			b.addBoundary(cursor, entry.Value)
		} else {
			b.addBoundary(cursor, old.Value)
		}
		if bytes.Equal(entry.End, old.End) {
			return entries[1:]
		}
		if len(entry.End) == 0 || !isBeforeEnd(entry.End, old.End) {
			return entries
		}
		cursor, entries = entry.End, entries[1:]
	}
	b.addBoundary(cursor, old.Value)
	return entries
}

func (b *mapBuilder[V]) addBoundary(key []byte, value V) {
	if count := len(b.values); count == 0 || b.values[count-1] != value {
		if count == maxPendingCount {
			b.flushBoundaries()
		}
		b.keys.appendKey(key)
		b.values = append(b.values, value)
	}
}

// flushBoundaries divides the pending boundaries into chunks of equal size.
func (b *mapBuilder[V]) flushBoundaries() {
	count := len(b.values)
	chunkCount := (count + maxChunkSize - 1) / maxChunkSize
	for index := range chunkCount {
		first, end := index*count/chunkCount, (index+1)*count/chunkCount
		created := chunk[V]{keys: b.keys.cloneRange(first, end), values: slices.Clone(b.values[first:end])}
		for _, value := range created.values {
			created.maxVersion = max(created.maxVersion, value.GetVersion())
		}
		b.appendChunk(created)
	}
	b.keys, b.values = keyList{b.keys.data[:0], b.keys.ends[:0]}, b.values[:0]
}

func (b *mapBuilder[V]) appendChunk(next chunk[V]) {
	b.result.firstKeys.appendKey(next.keys.getKey(0))
	b.result.chunks = append(b.result.chunks, next)
}

// keyList packs ascending keys into one allocation.
type keyList struct {
	data []byte
	ends []uint32 // offset in data after each key
}

func (l *keyList) getOffset(index int) uint32 {
	if index == 0 {
		return 0
	}
	return l.ends[index-1]
}

func (l *keyList) getKey(index int) []byte {
	return l.data[l.getOffset(index):l.ends[index]:l.ends[index]]
}

func (l *keyList) appendKey(key []byte) {
	l.data = append(l.data, key...)
	l.ends = append(l.ends, uint32(len(l.data)))
}

// cloneRange copies the keys with an index in [first, end).
func (l *keyList) cloneRange(first, end int) keyList {
	offset := l.getOffset(first)
	clone := keyList{bytes.Clone(l.data[offset:l.getOffset(end)]), slices.Clone(l.ends[first:end])}
	for index := range clone.ends {
		clone.ends[index] -= offset
	}
	return clone
}

// touchCacheLines precedes a search of a short list. A client with few requests has none of
// it in the processor's cache.
func (l *keyList) touchCacheLines() {
	const maxTouchedBytes = 4 << 10
	if len(l.data) <= maxTouchedBytes {
		bytesutil.TouchCacheLines(l.ends)
		bytesutil.TouchCacheLines(l.data)
	}
}

// findFloor returns the index of the last key at or below key, or with before
// strictly below it, where an empty key is then unbounded.
func (l *keyList) findFloor(key []byte, before bool) int {
	if before && len(key) == 0 {
		return len(l.ends) - 1
	}
	return sort.Search(len(l.ends), func(index int) bool {
		order := bytes.Compare(l.getKey(index), key)
		return order > 0 || (before && order == 0)
	}) - 1
}
