package row

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// minGroupSize is the least number of elements of one length that are transposed.
const minGroupSize = 4

// Transposer converts the elements of a block or page to a smaller form, and back.
//
// An element is a layout or a row of the payload. Neighbouring rows of equal
// length mostly have their fields at the same offsets, and differ in a few bytes
// of each: matches too short for S2. So a group of elements of equal length is
// stored as its first element, a mask of the offsets at which any other differs,
// and one plane per such offset with that byte of each other element:
//
//	k10=0071  k11=0093  k12=0088  k13=0071   ->   k10=0071  ..x...xx  123  987  381
type Transposer struct {
	// elements is sorted by length, then by start.
	elements []element
	scratch  []element
}

// element has a length in its high half, and an offset in the payload in its low half.
type element uint32

func (e element) getStart() int  { return int(uint16(e)) }
func (e element) getLength() int { return int(e >> 16) }

// sortElements sorts elements whose starts ascend. A comparison sort would mispredict
// most of its branches, so the lengths below maxCountedLength get a counting sort.
func (t *Transposer) sortElements() {
	const maxCountedLength = 255
	if slices.IsSorted(t.elements) {
		return
	}
	var indexes [maxCountedLength + 1]uint32
	for _, current := range t.elements {
		indexes[min(current.getLength(), maxCountedLength)]++
	}
	var shorterCount uint32
	for length, count := range &indexes {
		indexes[length], shorterCount = shorterCount, shorterCount+count
	}
	t.scratch = append(t.scratch[:0], t.elements...)
	for _, current := range t.scratch {
		index := &indexes[min(current.getLength(), maxCountedLength)]
		t.elements[*index] = current
		*index++
	}
	slices.Sort(t.elements[indexes[maxCountedLength-1]:])
}

// iterateGroups yields the groups in their stored order. An element whose length is
// rare is a group by itself, and has no mask.
func (t *Transposer) iterateGroups() iter.Seq[[]element] {
	return func(yield func([]element) bool) {
		t.sortElements()
		for rest := t.elements; len(rest) > 0; {
			size := 1
			for size < len(rest) && rest[size].getLength() == rest[0].getLength() {
				size++
			}
			if size < minGroupSize {
				size = 1
			}
			if !yield(rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// iterateOffsets yields the index of each bit that is set in mask.
func iterateOffsets(mask []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, remaining := range mask {
			for ; remaining != 0; remaining &= remaining - 1 {
				if !yield(8*index + bits.TrailingZeros8(remaining)) {
					return
				}
			}
		}
	}
}

// Reset removes all elements.
func (t *Transposer) Reset() { t.elements = t.elements[:0] }

// AddElement adds the element at offset start of the payload. Both arguments are below
// 65536, and their sum is at least 8. Elements are added in the order of their starts.
func (t *Transposer) AddElement(start, length int) {
	t.elements = append(t.elements, element(length<<16|start))
}

// AppendGroups appends the transposed elements of payload.
func (t *Transposer) AppendGroups(buffer, payload []byte) []byte {
	for group := range t.iterateGroups() {
		buffer = append(buffer, payload[group[0].getStart():][:group[0].getLength()]...)
		if len(group) == 1 {
			continue
		}
		maskStart, others := len(buffer), group[1:]
		buffer = appendMask(buffer, payload, group)
		for offset := range iterateOffsets(buffer[maskStart:]) {
			buffer = slices.Grow(buffer, len(others))[:len(buffer)+len(others)]
			plane, source := buffer[len(buffer)-len(others):], payload[offset:]
			for index, other := range others {
				plane[index] = source[other.getStart()]
			}
		}
	}
	return buffer
}

// appendMask compares eight bytes at a time. The last word ends with the element,
// and may begin before it.
func appendMask(buffer, payload []byte, group []element) []byte {
	length := group[0].getLength()
	for offset := 0; offset < length; offset += 8 {
		wordOffset := min(offset, length-8)
		first, difference := binary.LittleEndian.Uint64(payload[group[0].getStart()+wordOffset:]), uint64(0)
		for _, other := range group[1:] {
			start := other.getStart() + wordOffset
			difference |= first ^ binary.LittleEndian.Uint64(payload[start:start+8])
		}
		difference >>= 8 * (offset - wordOffset)
		buffer = append(buffer, maskNonzeroBytes(difference))
	}
	return buffer
}

// maskNonzeroBytes sets bit i if byte i of word is not zero.
func maskNonzeroBytes(word uint64) byte {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	highBits := (word&lowBits + lowBits | word) &^ lowBits
	return byte(highBits >> 7 * 0x0102040810204080 >> 56)
}

// RestoreGroups is the inverse of AppendGroups. It fills the elements of payload, and
// leaves the report of truncated input to the decoder.
func (t *Transposer) RestoreGroups(payload []byte, input *Decoder) (isValid bool) {
	for group := range t.iterateGroups() {
		if !restoreGroup(payload, group, input) {
			return false
		}
	}
	return true
}

func restoreGroup(payload []byte, group []element, input *Decoder) (isValid bool) {
	length, others := group[0].getLength(), group[1:]
	first := input.ReadFixed(uint64(length))
	for _, current := range group {
		copy(payload[current.getStart():], first)
	}
	if len(others) == 0 {
		return true
	}
	for offset := range iterateOffsets(input.ReadFixed(uint64(length+7) / 8)) {
		plane := input.ReadFixed(uint64(len(others)))
		if offset >= length || len(plane) != len(others) {
			return false
		}
		destination := payload[offset:]
		for index, other := range others {
			destination[other.getStart()] = plane[index]
		}
	}
	return true
}
