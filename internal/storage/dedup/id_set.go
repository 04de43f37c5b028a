package dedup

import (
	"hash/maphash"
	"slices"
	"unsafe"
)

// idSet is a hash table of entries, with linear probing. Its zero value is empty. A new owner of a
// busy region loads a million, which took five times as long with maps. See journal/balancer.md.
type idSet struct {
	// slots has a length of zero or a power of two, and at least a quarter of them are empty.
	slots []slot
	// chunks holds the entries in order, chunkEntryCount to each, so that growth copies none.
	chunks     [][]storedEntry
	entryCount int
	results    []byte
}

const chunkEntryCount = 64

// slot refers to an entry by its number, from 1. It is empty if that is zero.
type slot struct{ hash, number uint32 }

// storedEntry is either the one id with a result, or all ids of its group without one.
type storedEntry struct {
	group                  idGroup
	members                uint64
	resultStart, resultEnd uint32
}

// entryKey has a member of zero for the ids without a result.
type entryKey struct {
	group  idGroup
	member uint64
}

func (e *storedEntry) getKey() entryKey {
	if e.resultStart == e.resultEnd {
		return entryKey{group: e.group}
	}
	return entryKey{e.group, e.members}
}

// hashSeed is random, because callers choose the ids.
var hashSeed = maphash.MakeSeed()

func (s *idSet) getEntry(used *slot) *storedEntry {
	return &s.chunks[(used.number-1)/chunkEntryCount][(used.number-1)%chunkEntryCount]
}

// findSlot returns the slot of key, or else the empty one for it. The set must have slots.
func (s *idSet) findSlot(key entryKey) (found *slot, hash uint32) {
	hash = uint32(maphash.Comparable(hashSeed, key))
	for index := hash; ; index++ {
		found = &s.slots[index&uint32(len(s.slots)-1)]
		if found.number == 0 || found.hash == hash && s.getEntry(found).getKey() == key {
			return found, hash
		}
	}
}

// getResult takes an entry with one member.
func (s *idSet) getResult(entry Entry) (result Result, isFound bool) {
	if s.entryCount == 0 {
		return nil, false
	}
	if len(s.results) > 0 {
		if found, _ := s.findSlot(entryKey{entry.group, entry.members}); found.number != 0 {
			stored := s.getEntry(found)
			return s.results[stored.resultStart:stored.resultEnd], true
		}
	}
	found, _ := s.findSlot(entryKey{group: entry.group})
	return nil, found.number != 0 && s.getEntry(found).members&entry.members != 0
}

// addEntry replaces the result of an id that has one already.
func (s *idSet) addEntry(entry Entry) {
	if 4*(s.entryCount+1) > 3*len(s.slots) {
		s.growTable()
	}
	added := storedEntry{entry.group, entry.members, uint32(len(s.results)), uint32(len(s.results) + len(entry.result))}
	found, hash := s.findSlot(added.getKey())
	if found.number == 0 {
		if s.entryCount%chunkEntryCount == 0 {
			s.chunks = append(s.chunks, make([]storedEntry, 0, min(s.entryCount, chunkEntryCount))) // Most sets stay small.
		}
		last := &s.chunks[len(s.chunks)-1]
		*last, s.entryCount = append(*last, added), s.entryCount+1
		*found = slot{hash, uint32(s.entryCount)}
	} else {
		stored := s.getEntry(found)
		if slices.Equal(s.results[stored.resultStart:stored.resultEnd], entry.result) {
			stored.members |= entry.members
			return
		}
		*stored = added
	}
	s.results = append(s.results, entry.result...)
}

func (s *idSet) growTable() {
	const minSlotCount = 8
	previous := s.slots
	s.slots = make([]slot, max(2*len(previous), minSlotCount))
	mask := uint32(len(s.slots) - 1)
	for _, moved := range previous {
		if moved.number != 0 {
			index := moved.hash & mask
			for s.slots[index].number != 0 {
				index = (index + 1) & mask
			}
			s.slots[index] = moved
		}
	}
}

func (s *idSet) getSizeBytes() int64 {
	return int64(len(s.slots)*int(unsafe.Sizeof(slot{})) + s.entryCount*int(unsafe.Sizeof(storedEntry{})) + cap(s.results))
}

// GetOverheadBytes returns the memory of the buckets themselves, which ExpireEntries omits. It exceeds that
// of the ids if writes are spread over many regions.
func (t *Table) GetOverheadBytes() int64 {
	const spareBytes = 96 // the list of chunks, and the spare capacity of a small chunk
	return int64(len(t.buckets)) * int64(unsafe.Sizeof(timeBucket{})+spareBytes)
}
