package sstable

import "encoding/binary"

// The filter is a blocked Bloom filter: a key's hash selects one line of four
// 64-bit words and sets two bits in each. Sixteen bits per key give about 0.13%
// false positives, so a get over 32 files wastes a block read 4% of the time.
const (
	filterLineBytes   = 32
	filterKeysPerLine = 16
	// A filter above maxResidentFilterBytes is split by line number, so a probe
	// finds its partition without a search.
	maxResidentFilterBytes = 256 << 10
	filterPartitionBytes   = 4 << 10
)

// getFilterLineOffset returns the offset of the line for hash.
func getFilterLineOffset(hash, lineCount uint64) uint64 {
	return (hash >> 32 * lineCount >> 32) * filterLineBytes
}

// getFilterMask returns the bits that hash sets in one word of its line.
func getFilterMask(hash uint64, word int) uint64 {
	fields := hash * 0x9e3779b97f4a7c15 >> (52 - 12*word)
	return 1<<(fields&63) | 1<<(fields>>6&63)
}

func buildFilter(hashes []uint64) []byte {
	lineCount := uint64(len(hashes)/filterKeysPerLine + 1)
	filter := make([]byte, lineCount*filterLineBytes)
	for _, hash := range hashes {
		line := filter[getFilterLineOffset(hash, lineCount):]
		for word := range filterLineBytes / 8 {
			binary.LittleEndian.PutUint64(line[8*word:], binary.LittleEndian.Uint64(line[8*word:])|getFilterMask(hash, word))
		}
	}
	return filter
}

// probeFilterLine has no branch on the line's contents, so that the processor
// overlaps the memory accesses of consecutive files.
func probeFilterLine(line *[filterLineBytes]byte, hash uint64) bool {
	return getFilterMask(hash, 0)&^binary.LittleEndian.Uint64(line[0:])|
		getFilterMask(hash, 1)&^binary.LittleEndian.Uint64(line[8:])|
		getFilterMask(hash, 2)&^binary.LittleEndian.Uint64(line[16:])|
		getFilterMask(hash, 3)&^binary.LittleEndian.Uint64(line[24:]) == 0
}
