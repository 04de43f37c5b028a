package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// offsetPackers has an instance of packOffsets for every fourth width.
var offsetPackers = [...]func(output []byte, values []int64, base int64){
	nil, packOffsets[[4]byte], packOffsets[[8]byte], packOffsets[[12]byte], packOffsets[[16]byte],
	packOffsets[[20]byte], packOffsets[[24]byte], packOffsets[[28]byte], packOffsets[[32]byte],
	nil, packOffsets[[40]byte], nil, packOffsets[[48]byte], nil, packOffsets[[56]byte], nil, packOffsets[[64]byte],
}

// writeOffsetVector is a faster writeVector that packs the distances from the lowest value.
func (w *sectionWriter) writeOffsetVector(values []int64) {
	base, highest := findExtremes(values)
	width := (bits.Len64(uint64(highest-base)) + 3) &^ 3
	if width > 32 {
		width = (width + 7) &^ 7
	}
	w.header = append(binary.AppendVarint(append(w.header, hasBase|hasWidth), base), byte(width))
	if width > 0 {
		start, byteCount := len(w.payload), getPackedBytes(len(values), uint8(width))
		w.payload = slices.Grow(w.payload, byteCount+paddingBytes)[:start+byteCount]
		offsetPackers[width/4](w.payload[start:start+byteCount+paddingBytes], values, base)
	}
}

// Inlined, it would have branches instead of conditional moves, because its caller computes an address from the results.
//
//go:noinline
func findExtremes(values []int64) (lowest, highest int64) {
	lowest, highest = values[0], values[0]
	for ; len(values) >= 4; values = values[4:] {
		lowest, highest = min(lowest, min(min(values[0], values[1]), min(values[2], values[3]))), max(highest, max(max(values[0], values[1]), max(values[2], values[3])))
	}
	for _, value := range values {
		lowest, highest = min(lowest, value), max(highest, value)
	}
	return lowest, highest
}

// packOffsets needs paddingBytes after the packed values. The size of Width is their width in bits.
func packOffsets[Width any](output []byte, values []int64, base int64) {
	width := int(unsafe.Sizeof(*new(Width)))
	unit := int64(1) << width
	pairBase := base + unit*base
	for ; len(values) >= 4 && len(output) >= width/2+paddingBytes; output, values = output[width/2:], values[4:] {
		switch {
		case width <= 16:
			binary.LittleEndian.PutUint64(output, uint64(values[0]+unit*values[1]-pairBase+unit*unit*(values[2]+unit*values[3]-pairBase)))
		case width <= 32:
			binary.LittleEndian.PutUint64(output, uint64(values[0]+unit*values[1]-pairBase))
			binary.LittleEndian.PutUint64(output[width/4:], uint64(values[2]+unit*values[3]-pairBase))
		default:
			binary.LittleEndian.PutUint64(output, uint64(values[0]-base))
			binary.LittleEndian.PutUint64(output[width/8:], uint64(values[1]-base))
			binary.LittleEndian.PutUint64(output[2*width/8:], uint64(values[2]-base))
			binary.LittleEndian.PutUint64(output[3*width/8:], uint64(values[3]-base))
		}
	}
	var previous byte
	for index, value := range values {
		// Every other element of an odd multiple of 4 bits shares a byte with the previous one.
		word := uint64(value-base)<<(index*width%8) | uint64(previous)
		binary.LittleEndian.PutUint64(output[index*width/8:], word)
		previous = byte(word >> (width &^ 7) & (1<<((index+1)*width%8) - 1))
	}
}
