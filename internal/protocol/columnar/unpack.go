package columnar

import (
	"encoding/binary"
	"unsafe"
)

// groupSize packed elements take a whole number of bytes.
const groupSize = 8

// groupUnpackers has an instance of unpackGroups for each usual width. Its shifts and offsets are constants.
var groupUnpackers = [...]func(low []byte, output []int64, base uint64){
	nil, unpackGroups[[1]byte], unpackGroups[[2]byte], unpackGroups[[3]byte], unpackGroups[[4]byte],
	unpackGroups[[5]byte], unpackGroups[[6]byte], unpackGroups[[7]byte], unpackGroups[[8]byte],
	unpackGroups[[9]byte], unpackGroups[[10]byte], unpackGroups[[11]byte], unpackGroups[[12]byte],
	unpackGroups[[13]byte], unpackGroups[[14]byte], unpackGroups[[15]byte], unpackGroups[[16]byte],
	unpackGroups[[17]byte], unpackGroups[[18]byte], unpackGroups[[19]byte], unpackGroups[[20]byte],
	unpackGroups[[21]byte], unpackGroups[[22]byte], unpackGroups[[23]byte], unpackGroups[[24]byte],
	unpackGroups[[25]byte], unpackGroups[[26]byte], unpackGroups[[27]byte], unpackGroups[[28]byte],
	unpackGroups[[29]byte], unpackGroups[[30]byte], unpackGroups[[31]byte], unpackGroups[[32]byte],
}

// unpackGroups fills the whole groups of output. The size of Width is the width in bits.
func unpackGroups[Width any](low []byte, output []int64, base uint64) {
	width := int(unsafe.Sizeof(*new(Width)))
	for mask := uint64(1)<<width - 1; len(output) >= groupSize && len(low) >= width+paddingBytes; low, output = low[width:], output[groupSize:] {
		output[0] = int64(base + binary.LittleEndian.Uint64(low)&mask)
		output[1] = int64(base + binary.LittleEndian.Uint64(low[width/8:])>>(width%8)&mask)
		output[2] = int64(base + binary.LittleEndian.Uint64(low[2*width/8:])>>(2*width%8)&mask)
		output[3] = int64(base + binary.LittleEndian.Uint64(low[3*width/8:])>>(3*width%8)&mask)
		output[4] = int64(base + binary.LittleEndian.Uint64(low[4*width/8:])>>(4*width%8)&mask)
		output[5] = int64(base + binary.LittleEndian.Uint64(low[5*width/8:])>>(5*width%8)&mask)
		output[6] = int64(base + binary.LittleEndian.Uint64(low[6*width/8:])>>(6*width%8)&mask)
		output[7] = int64(base + binary.LittleEndian.Uint64(low[7*width/8:])>>(7*width%8)&mask)
	}
}

// unpackLine fills output with the sums of base, the low bits from start on, and the terms of addLine.
func (p *packedVector) unpackLine(data []byte, start int, output []int64, base uint64, first, step int64) {
	width, count := int(p.width), countKernelElements(len(output))
	packed := data[int(p.lowOffset)+start*width/8:]
	for count > 0 && count/groupSize*width+kernelMarginBytes > len(packed) {
		count -= groupSize
	}
	if count > 0 {
		unpackKernel(output[:count], &packed[0], uint64(start*width%8), uint64(width), base, first, step)
		start, output, first = start+count, output[count:], first+int64(count)*step
	}
	if p.unpackLowBits(data, start, output, base); first|step != 0 {
		addLine(output, first, step)
	}
}

func (p *packedVector) unpackLowBits(data []byte, start int, output []int64, base uint64) {
	if p.width == 0 {
		fillVector(output, int64(base), 0)
		return
	}
	if headCount := -start & (groupSize - 1); int(p.width) < len(groupUnpackers) && len(output) >= headCount+groupSize {
		p.unpackEach(data, start, output[:headCount], base)
		start, output = start+headCount, output[headCount:]
		groupUnpackers[p.width](data[int(p.lowOffset)+start/groupSize*int(p.width):], output, base)
		count := len(output) &^ (groupSize - 1)
		start, output = start+count, output[count:]
	}
	p.unpackEach(data, start, output, base)
}

func (p *packedVector) unpackEach(data []byte, start int, output []int64, base uint64) {
	low, width, mask := data[p.lowOffset:], uint(p.width), uint64(1)<<p.width-1
	bit := uint(start) * width
	for index := range output {
		output[index] = int64(base + binary.LittleEndian.Uint64(low[bit>>3:bit>>3+8])>>(bit&7)&mask)
		bit += width
	}
}

// fillVector sets output to an arithmetic progression.
func fillVector(output []int64, first, step int64) {
	for ; len(output) >= 4; output, first = output[4:], first+4*step {
		output[0], output[1], output[2], output[3] = first, first+step, first+2*step, first+3*step
	}
	for index := range output {
		output[index], first = first, first+step
	}
}

// addLine adds applySlope of an arithmetic progression, whose products with the slope are first and step.
func addLine(output []int64, first, step int64) {
	for ; len(output) >= 4; output, first = output[4:], first+4*step {
		output[0] += first >> slopeFractionBits
		output[1] += (first + step) >> slopeFractionBits
		output[2] += (first + 2*step) >> slopeFractionBits
		output[3] += (first + 3*step) >> slopeFractionBits
	}
	for index := range output {
		output[index], first = output[index]+first>>slopeFractionBits, first+step
	}
}
