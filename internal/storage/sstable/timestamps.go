package sstable

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// timestampBounds contain the timestamps of some cells. They include highest.
type timestampBounds struct{ lowest, highest int64 }

var (
	noTimestamps  = timestampBounds{math.MaxInt64, math.MinInt64}
	allTimestamps = timestampBounds{math.MinInt64, math.MaxInt64}
)

func (b *timestampBounds) includeBounds(other timestampBounds) {
	b.lowest, b.highest = min(b.lowest, other.lowest), max(b.highest, other.highest)
}

// getShift returns the low bits to drop, so that any distance from lowest fits into a byte.
func (b timestampBounds) getShift() int { return max(bits.Len64(uint64(b.highest-b.lowest))-8, 0) }

func getTimestampBytes(blockCount int) int { return 16 + 2*blockCount }

// appendTimestamps appends the bounds of a partition, and within them those of each block.
func appendTimestamps(buffer []byte, entries []indexEntry) []byte {
	whole := noTimestamps
	for _, entry := range entries {
		whole.includeBounds(entry.timestamps)
	}
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(whole.lowest)), uint64(whole.highest))
	for _, entry := range entries {
		if part, shift := entry.timestamps, whole.getShift(); part == noTimestamps {
			buffer = append(buffer, 1, 0)
		} else {
			buffer = append(buffer, byte(uint64(part.lowest-whole.lowest)>>shift), byte(uint64(part.highest-whole.lowest)>>shift))
		}
	}
	return buffer
}

// mayHaveTimestamps returns false only if no cell of the block at position is within selected.
func (p *partition) mayHaveTimestamps(position int, selected timestampBounds) bool {
	if len(p.timestamps) == 0 {
		return true
	}
	whole := timestampBounds{int64(binary.LittleEndian.Uint64(p.timestamps)), int64(binary.LittleEndian.Uint64(p.timestamps[8:]))}
	lowest, highest, shift := max(selected.lowest, whole.lowest), min(selected.highest, whole.highest), whole.getShift()
	low, high := uint64(p.timestamps[16+2*position]), uint64(p.timestamps[17+2*position])
	return lowest <= highest && low <= high && uint64(lowest-whole.lowest)>>shift <= high && uint64(highest-whole.lowest)>>shift >= low
}
