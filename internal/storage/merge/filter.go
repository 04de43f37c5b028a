package merge

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
)

const (
	// FilterLineBytes is the size of the part of a Filter that one key uses.
	FilterLineBytes   = 32
	filterKeysPerLine = 16
)

// Filter is a blocked Bloom filter: a key's hash selects one line of four 64-bit
// words and sets two bits in each. Sixteen bits per key give about 0.13% false
// positives, so a get over 32 files wastes a block read 4% of the time.
type Filter []byte

// FilterLine is the part of a Filter that one key uses. The zero FilterLine matches no key.
type FilterLine [FilterLineBytes]byte

// HashKey returns the hash that filters use. Files depend on its value.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

// GetFilterLineOffset returns the offset of the line for hash in a filter of
// filterBytes.
func GetFilterLineOffset(hash, filterBytes uint64) uint64 {
	return (hash >> 32 * (filterBytes / FilterLineBytes) >> 32) * FilterLineBytes
}

// filterMask has the bits that one hash sets in its line.
type filterMask [FilterLineBytes / 8]uint64

func (m *filterMask) resetHash(hash uint64) {
	fields := hash * 0x9e3779b97f4a7c15
	for word := range m {
		m[word] = 1<<(fields>>58) | 1<<(fields>>52&63)
		fields <<= 12
	}
}

// getMissingBits returns zero if line has every bit of the mask.
func (m *filterMask) getMissingBits(line *FilterLine) uint64 {
	return m[0]&^binary.LittleEndian.Uint64(line[0:]) | m[1]&^binary.LittleEndian.Uint64(line[8:]) |
		m[2]&^binary.LittleEndian.Uint64(line[16:]) | m[3]&^binary.LittleEndian.Uint64(line[24:])
}

// GetFilterBytes returns the length of a Filter of keyCount keys: at least one line.
func GetFilterBytes(keyCount int) int { return (keyCount/filterKeysPerLine + 1) * FilterLineBytes }

// AddHashes adds the keys with hashes.
func (f Filter) AddHashes(hashes []uint64) {
	var mask filterMask
	for _, hash := range hashes {
		mask.resetHash(hash)
		line := f.GetLine(hash)
		for word, bits := range mask {
			binary.LittleEndian.PutUint64(line[8*word:], binary.LittleEndian.Uint64(line[8*word:])|bits)
		}
	}
}

// GetLine returns the line for hash.
func (f Filter) GetLine(hash uint64) *FilterLine {
	return (*FilterLine)(f[GetFilterLineOffset(hash, uint64(len(f))):])
}

// SetKey prepares the request for Get and MayContain, hashing key once for every
// source.
func (r *Request) SetKey(key []byte) {
	r.Key, r.KeyHash, r.lentCount, r.KeySuffix = key, HashKey(key), 0, columnar.KeySuffix{}
	r.filterMask.resetHash(r.KeyHash)
}

// MatchesFilterLine returns false only if the filter that line is from lacks Key.
func (r *Request) MatchesFilterLine(line []byte) bool {
	return r.filterMask.getMissingBits((*FilterLine)(line)) == 0
}

// probeBatchSize is about the number of memory accesses that a core overlaps.
const probeBatchSize = 16

// probeFilters sets missingBits[i] to a value other than zero if the resident
// filter of sources[i] excludes the key. The lines are located first and then
// read in a loop without branches on their contents, so the cache misses overlap.
func (r *Request) probeFilters(sources []Source, missingBits *[probeBatchSize]uint64) {
	var lines [probeBatchSize]*FilterLine
	for index, source := range sources {
		lines[index] = source.LocateFilterLine(r)
	}
	for index, line := range lines[:len(sources)] {
		missingBits[index] = 0
		if line != nil {
			missingBits[index] = r.filterMask.getMissingBits(line)
		}
	}
}
