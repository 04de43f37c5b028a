package sstable

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	ribbonColumnCount = 8
	// A line holds ribbonLineSlots slots, as one 64-bit word for each column.
	ribbonLineSlots = 64
	ribbonLineBytes = 8 * ribbonColumnCount
	// A filter has one spare slot per ribbonKeysPerSpareSlot keys. With fewer, the keys'
	// equations imply those of other keys, which are then false positives.
	ribbonKeysPerSpareSlot = 12
)

// ribbonFilter is a homogeneous Ribbon filter (Dillinger and Walzer, 2021) of at least
// two lines. It takes 8.8 bits per key for 0.4% false positives; a merge.Filter needs 13.
//
// A key's hash selects a subset of 64 consecutive slots. The slots' values solve a linear
// system over GF(2): in each column, the subset of every added key has even parity. For
// any other key, each column's parity is random.
type ribbonFilter []byte

// getRibbonEquation returns the subset for hash: bit i of mask selects firstSlot+i.
func getRibbonEquation(hash uint64, lineCount int) (firstSlot, mask uint64) {
	return hash >> 32 * uint64((lineCount-1)*ribbonLineSlots) >> 32, hash*0x9e3779b97f4a7c15 | 1
}

func (f ribbonFilter) mayContainHash(hash uint64) bool {
	firstSlot, mask := getRibbonEquation(hash, len(f)/ribbonLineBytes)
	lines := (*[2 * ribbonLineBytes]byte)(f[firstSlot/ribbonLineSlots*ribbonLineBytes:])
	shift := firstSlot % ribbonLineSlots
	firstMask, secondMask, parities := mask<<shift, mask>>(ribbonLineSlots-shift), 0
	for offset := 0; offset < ribbonLineBytes; offset += 8 {
		first, second := binary.LittleEndian.Uint64(lines[offset:]), binary.LittleEndian.Uint64(lines[ribbonLineBytes+offset:])
		parities |= bits.OnesCount64(first&firstMask ^ second&secondMask)
	}
	return parities&1 == 0
}

// ribbonBuilder is the scratch memory for building filters.
type ribbonBuilder struct {
	// equations has, for each slot, zero or the mask of the equation that starts there.
	equations []uint64
}

// appendFilter appends the filter of the keys with hashes. A homogeneous system always has
// a solution, so this cannot fail.
func (b *ribbonBuilder) appendFilter(buffer []byte, hashes []uint64) []byte {
	lineCount := (len(hashes)+len(hashes)/ribbonKeysPerSpareSlot)/ribbonLineSlots + 2
	b.equations = append(b.equations[:0], make([]uint64, lineCount*ribbonLineSlots)...)
	for _, hash := range hashes {
		b.addEquation(getRibbonEquation(hash, lineCount))
	}
	start, length := len(buffer), lineCount*ribbonLineBytes
	buffer = slices.Grow(buffer, length)[:start+length]
	b.solveEquations(buffer[start:])
	return buffer
}

// addEquation is one step of Gaussian elimination. It drops an equation that the others imply.
func (b *ribbonBuilder) addEquation(slot, mask uint64) {
	equations := b.equations
	for equations[slot] != 0 {
		mask ^= equations[slot]
		if mask == 0 {
			return
		}
		shift := uint64(bits.TrailingZeros64(mask)) % 64
		slot, mask = slot+shift, mask>>shift
	}
	equations[slot] = mask
}

// solveEquations fills filter by back substitution. A slot without an equation is a free
// variable, and gets a pseudorandom value.
func (b *ribbonBuilder) solveEquations(filter ribbonFilter) {
	// Bit i of a column is its value in slot+i.
	var columns [ribbonColumnCount]uint64
	random := rand.NewPCG(1, 1)
	for slot, mask := range slices.Backward(b.equations) {
		if mask == 0 {
			freeBits := random.Uint64()
			for index := range columns {
				columns[index] = columns[index]<<1 | freeBits>>index&1
			}
		} else {
			for index := range columns {
				following := columns[index] << 1
				columns[index] = following | uint64(bits.OnesCount64(following&mask)&1)
			}
		}
		if slot%ribbonLineSlots == 0 {
			for index, column := range columns {
				binary.LittleEndian.PutUint64(filter[slot/ribbonLineSlots*ribbonLineBytes+8*index:], column)
			}
		}
	}
}
