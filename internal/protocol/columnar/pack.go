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
	base, highest := FindExtremes(values)
	width := (bits.Len64(uint64(highest-base)) + 3) &^ 3
	if width > 32 {
		width = (width + 7) &^ 7
	}
	w.writeVectorStart(0, uint64(base), uint8(width))
	if width == 0 {
		return
	}
	start, end := len(w.payload), len(w.payload)+getPackedBytes(len(values), uint8(width))
	w.payload = slices.Grow(w.payload, end-start+kernelMarginBytes)[:end]
	output := w.payload[start : end+kernelMarginBytes]
	if count := countKernelElements(len(values)); count > 0 {
		wordBytes := width / 8
		if width <= 32 {
			wordBytes = width / 4
		}
		packKernel(&output[0], values[:count], base, uint64(width), &wordShuffles[wordBytes])
		output, values = output[count/groupSize*width:], values[count:]
	}
	offsetPackers[width/4](output, values, base)
}

// wordShuffles has, for each length, the indexes of that many low bytes of two words.
var wordShuffles = func() (shuffles [9][16]byte) {
	for length := range shuffles {
		for index := range 2 * length {
			shuffles[length][index] = byte(index/length*8 + index%length)
		}
	}
	return shuffles
}()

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
