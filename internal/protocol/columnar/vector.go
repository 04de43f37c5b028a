package columnar

import (
	"encoding/binary"
	"math/bits"
)

// A vector's header starts with 16 bits: the bytes of its base, its width, and flags.
const (
	baseBytesMask, widthShift, widthMask = 15, 4, 63

	hasScale = 1 << (9 + iota)
	hasIndexSlope
	hasTickSlope
	hasPatchList
	hasPatchBitmap
	hasDeltas
)

const (
	// checkpointInterval bounds the deltas that the decoding of one element adds.
	checkpointInterval = 32
	// maxPackedWidth is the widest field that one unaligned load holds. Wider fields take 64 bits.
	maxPackedWidth = 56
	// slopeFractionBits is the binary precision of a slope.
	slopeFractionBits = 8
)

// packedVector is a sequence of integers with random access. Modulo 2⁶⁴, an element is
//
//	base + scale × (slope × x >> slopeFractionBits + low + (highBase + high) << width)
//
// where x is the element's index or its row's tick. Only the elements that are patched have
// the last term. A list of indexes or a bitmap marks them.
type packedVector struct {
	base, scale, slope, highBase                  uint64
	patchCount, lowOffset, markOffset, highOffset uint32
	// flags has the first 16 bits of the header.
	flags            uint16
	width, highWidth uint8
}

func getPackedBytes(count int, width uint8) int { return (count*int(width) + 7) >> 3 }

// decodeWidth takes the low bits of field, in which widthMask stands for 64.
func decodeWidth(field uint64) uint8 {
	if field &= widthMask; field > maxPackedWidth {
		field = 64
	}
	return uint8(field)
}

// readHeader refuses the flags in forbiddenFlags. A get parses about 30 headers, so the usual one has no loop and no branch on a length.
func (p *packedVector) readHeader(input *sectionReader, count int, forbiddenFlags uint16) {
	data, offset := input.data, input.headerOffset
	word := loadWord(data, offset)
	flags, width := uint16(word), decodeWidth(word>>widthShift)
	base := decodeZigZag(loadWord(data, offset+2) & byteMasks[word&baseBytesMask])
	// A composite literal would be copied from the stack, by loads that wait for its narrower stores.
	*p = packedVector{}
	p.base, p.scale, p.lowOffset, p.flags, p.width = base, 1, input.takePayload(getPackedBytes(count, width)), flags, width
	if input.headerOffset = offset + 2 + int(word&baseBytesMask); flags < hasScale {
		return
	}
	input.require(flags&forbiddenFlags == 0 && flags&(hasPatchList|hasPatchBitmap) != hasPatchList|hasPatchBitmap &&
		(flags&hasDeltas == 0 || flags&(hasIndexSlope|hasTickSlope) == 0))
	if flags&hasScale != 0 {
		p.scale = input.readNumber()
	}
	if flags&(hasIndexSlope|hasTickSlope) != 0 {
		p.slope = decodeZigZag(input.readNumber())
	}
	if flags&(hasPatchList|hasPatchBitmap) != 0 {
		word = input.readWord(3)
		patchCount := int(uint16(word)) + 1
		input.require(patchCount <= count)
		markBytes := 2 * patchCount
		if flags&hasPatchBitmap != 0 {
			markBytes = getPackedBytes(count, 1)
		}
		p.patchCount, p.highWidth, p.highBase = uint32(patchCount), decodeWidth(word>>16), decodeZigZag(input.readNumber())
		p.markOffset = input.takePayload(markBytes)
		p.highOffset = input.takePayload(getPackedBytes(patchCount, p.highWidth))
	}
}

// setVector is an assignment. Most vectors that repeat another are zeros, and were so in the previous block.
func (p *packedVector) setVector(other *packedVector) {
	if p.flags|other.flags != 0 {
		*p = *other
	}
}

func (p *packedVector) isConstant() bool { return p.flags <= baseBytesMask }

func loadBits(data []byte, offset uint32, index int, width uint8) uint64 {
	bit := uint(index) * uint(width)
	start := uint(offset) + bit>>3
	return binary.LittleEndian.Uint64(data[start:start+8]) >> (bit & 7) & (1<<width - 1)
}

func applySlope(slope, x uint64) uint64 { return uint64(int64(slope*x) >> slopeFractionBits) }

func (p *packedVector) getPatchIndex(data []byte, patch int) int {
	return int(binary.LittleEndian.Uint16(data[int(p.markOffset)+2*patch:]))
}

// countPatchesBefore returns the number of patched elements below index.
func (p *packedVector) countPatchesBefore(data []byte, index int) (count int) {
	if p.flags&hasPatchBitmap != 0 {
		marks := data[p.markOffset:]
		for ; index >= 64; index, marks = index-64, marks[8:] {
			count += bits.OnesCount64(binary.LittleEndian.Uint64(marks))
		}
		return count + bits.OnesCount64(binary.LittleEndian.Uint64(marks)&(1<<index-1))
	}
	// The search has no branch on the indexes, which would be mispredicted. It compares the last four in one word.
	const eachLane, highBits = 0x0001000100010001, 0x8000800080008000
	length := int(p.patchCount)
	for ; length > 4; length /= 2 {
		count += (length + 1) / 2 & ((p.getPatchIndex(data, count+(length-1)/2) - index) >> 63)
	}
	indexes := binary.LittleEndian.Uint64(data[int(p.markOffset)+2*count:])
	isBelow := ^(indexes | (indexes | highBits - uint64(index)*eachLane)) & highBits & byteMasks[2*length&baseBytesMask]
	return count + int(isBelow>>15*eachLane>>48)
}

// getPatch returns the term of a patch. A malformed bitmap may mark more than patchCount.
func (p *packedVector) getPatch(data []byte, patch int) uint64 {
	return (p.highBase + loadBits(data, p.highOffset, min(patch, int(p.patchCount)-1), p.highWidth)) << p.width
}

// get returns an element of a vector without hasTickSlope.
func (p *packedVector) get(data []byte, index int) uint64 {
	if p.isConstant() {
		return p.base
	}
	return p.getWithAbscissa(data, index, uint64(index))
}

func (p *packedVector) getWithAbscissa(data []byte, index int, x uint64) uint64 {
	value := applySlope(p.slope, x) + loadBits(data, p.lowOffset, index, p.width)
	if p.flags&hasPatchList != 0 {
		if patch := p.countPatchesBefore(data, index); patch < int(p.patchCount) && p.getPatchIndex(data, patch) == index {
			value += p.getPatch(data, patch)
		}
	} else if p.flags&hasPatchBitmap != 0 && data[int(p.markOffset)+index>>3]>>(index&7)&1 != 0 {
		value += p.getPatch(data, p.countPatchesBefore(data, index))
	}
	return p.base + p.scale*value
}

// abscissas are those of consecutive elements: an arithmetic progression, or else ticks.
type abscissas struct {
	first, step int64
	ticks       []int64
}

// decodeRange fills output with the elements from start on, of a vector without hasTickSlope.
func (p *packedVector) decodeRange(data []byte, start int, output []int64) {
	p.decodeWithAbscissas(data, start, output, &abscissas{first: int64(start), step: 1})
}

func (p *packedVector) decodeWithAbscissas(data []byte, start int, output []int64, x *abscissas) {
	if p.isConstant() {
		fillVector(output, int64(p.base), 0)
		return
	}
	base, scale, slope := int64(p.base), int64(p.scale), int64(p.slope)
	if scale == 1 {
		p.unpackLine(data, start, output, p.base, slope*x.first, slope*x.step)
	} else {
		p.unpackLine(data, start, output, 0, slope*x.first, slope*x.step)
	}
	p.addPatches(data, start, output)
	if x.ticks != nil {
		for index, tick := range x.ticks[:len(output)] {
			output[index] += slope * tick >> slopeFractionBits
		}
	}
	for index := 0; scale != 1 && index < len(output); index++ {
		output[index] = base + scale*output[index]
	}
}

func (p *packedVector) addPatches(data []byte, start int, output []int64) {
	if p.patchCount == 0 {
		return
	}
	patch := p.countPatchesBefore(data, start)
	if p.flags&hasPatchList != 0 {
		for ; patch < int(p.patchCount); patch++ {
			index := uint(p.getPatchIndex(data, patch) - start)
			if index >= uint(len(output)) {
				return
			}
			output[index] += int64(p.getPatch(data, patch))
		}
		return
	}
	for first := 0; first < len(output); first += maxPackedWidth {
		marks := binary.LittleEndian.Uint64(data[int(p.markOffset)+(start+first)>>3:]) >> ((start + first) & 7)
		for marks &= 1<<min(len(output)-first, maxPackedWidth) - 1; marks != 0; marks &= marks - 1 {
			output[first+bits.TrailingZeros64(marks)] += int64(p.getPatch(data, patch))
			patch++
		}
	}
}

// sumRange returns the sum of the elements [start, end) of a vector without a slope.
func (p *packedVector) sumRange(data []byte, start, end int) uint64 {
	var sum uint64
	low, width, mask := data[p.lowOffset:], uint(p.width), uint64(1)<<p.width-1
	bit, endBit := uint(start)*width, uint(end)*width
	for ; width <= maxPackedWidth/4 && bit < endBit; bit += 4 * width {
		first := binary.LittleEndian.Uint64(low[bit>>3:bit>>3+8]) >> (bit & 7) & (1<<(min(endBit-bit, maxPackedWidth)&63) - 1)
		second := first >> (width & 63)
		third := second >> (width & 63)
		sum += first&mask + second&mask + third&mask + third>>(width&63)&mask
	}
	for ; bit < endBit; bit += width {
		sum += binary.LittleEndian.Uint64(low[bit>>3:bit>>3+8]) >> (bit & 7) & mask
	}
	if p.patchCount > 0 && start < end {
		for patch, endPatch := p.countPatchesBefore(data, start), p.countPatchesBefore(data, end); patch < endPatch; patch++ {
			sum += p.getPatch(data, patch)
		}
	}
	return uint64(end-start)*p.base + p.scale*sum
}

// hasOrderedPatches reports whether get and decodeRange agree on the patches.
func (p *packedVector) hasOrderedPatches(data []byte) bool {
	for patch := 1; p.flags&hasPatchList != 0 && patch < int(p.patchCount); patch++ {
		if p.getPatchIndex(data, patch-1) >= p.getPatchIndex(data, patch) {
			return false
		}
	}
	return true
}

// vector is a packedVector of the elements or, with hasDeltas, of the difference of each to
// the previous one. Every checkpointInterval-th element is then in checkpoints instead.
type vector struct {
	packedVector
	checkpoints packedVector
}

// plainVectorFlags are forbidden in a vector that is read with get.
const plainVectorFlags = hasTickSlope | hasDeltas

func getCheckpointCount(count int) int { return (count + checkpointInterval - 1) / checkpointInterval }

func (v *vector) readHeader(input *sectionReader, count int, forbiddenFlags uint16) {
	v.packedVector.readHeader(input, count, forbiddenFlags)
	if v.flags&hasDeltas != 0 {
		v.checkpoints.readHeader(input, getCheckpointCount(count), plainVectorFlags)
	}
}

// getElement returns the element at index, whose row has tick.
func (v *vector) getElement(data []byte, index int, tick int64) int64 {
	switch {
	case v.flags&hasTickSlope != 0:
		return int64(v.getWithAbscissa(data, index, uint64(tick)))
	case v.flags&hasDeltas == 0:
		return int64(v.get(data, index))
	}
	return int64(v.checkpoints.get(data, index/checkpointInterval) + v.sumRange(data, index-index%checkpointInterval+1, index+1))
}

func (v *vector) decodeRange(data []byte, start int, output []int64) {
	v.packedVector.decodeRange(data, start, output)
	for index := start; v.flags&hasDeltas != 0 && len(output) > 0; {
		count := min(len(output), checkpointInterval-index%checkpointInterval)
		if index%checkpointInterval == 0 {
			output[0] = int64(v.checkpoints.get(data, index/checkpointInterval))
		} else {
			output[0] = v.getElement(data, index, 0)
		}
		var value int64
		for position, delta := range output[:count] {
			value += delta
			output[position] = value
		}
		index, output = index+count, output[count:]
	}
}

func (v *vector) hasOrderedPatches(data []byte) bool {
	return v.packedVector.hasOrderedPatches(data) && (v.flags&hasDeltas == 0 || v.checkpoints.hasOrderedPatches(data))
}
