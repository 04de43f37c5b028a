package sstable

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// minGroupSize is the least number of elements of one length that are transposed.
const minGroupSize = 4

// transposer converts a data block to a form that compresses better, and back.
//
// The elements of a block are its layouts and entries. Neighbouring rows of equal
// length mostly have their fields at the same offsets, and differ in a few bytes
// of each: matches too short for S2. So a group of elements of equal length is
// stored as its first element, a mask of the offsets at which any other differs,
// and one plane per such offset with that byte of each other element:
//
//	k10=0071  k11=0093  k12=0088  k13=0071   ->   k10=0071  ..x...xx  123  987  381
type transposer struct {
	// elements is sorted by length, then by start.
	elements []element
}

// element has a length in its high half, and an offset in the block in its low half.
type element uint32

func (e element) getStart() int  { return int(uint16(e)) }
func (e element) getLength() int { return int(e >> 16) }

// iterateGroups yields the groups in their stored order. An element whose length is
// rare is a group by itself, and has no mask.
func (t *transposer) iterateGroups() iter.Seq[[]element] {
	return func(yield func([]element) bool) {
		slices.Sort(t.elements)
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

// appendTransposed appends the transposed form of a valid data block.
func (t *transposer) appendTransposed(buffer, payload []byte) []byte {
	var rows block
	rows.resetPayload(payload)
	buffer = row.AppendBytes(buffer, payload[:len(payload)-len(rows.LayoutOffsets)])
	buffer = binary.AppendUvarint(buffer, uint64(rows.layoutCount+rows.count))
	t.elements = t.elements[:0]
	for index := range rows.layoutCount + rows.count {
		start := rows.getOffset(index)
		length := rows.getOffset(index+1) - start
		buffer, t.elements = binary.AppendUvarint(buffer, uint64(length)), append(t.elements, element(length<<16|start))
	}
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
// and may begin before it, where the block's header is at the least.
func appendMask(buffer, payload []byte, group []element) []byte {
	length := group[0].getLength()
	for offset := 0; offset < length; offset += 8 {
		wordOffset := min(offset, length-8)
		first, difference := binary.LittleEndian.Uint64(payload[group[0].getStart()+wordOffset:]), uint64(0)
		for _, other := range group[1:] {
			difference |= first ^ binary.LittleEndian.Uint64(payload[other.getStart()+wordOffset:])
		}
		difference >>= 8 * (offset - wordOffset)
		var mask byte
		for bit := 0; difference != 0; bit, difference = bit+1, difference>>8 {
			mask |= min(byte(difference), 1) << bit
		}
		buffer = append(buffer, mask)
	}
	return buffer
}

var errMalformedTransposition = fmt.Errorf("transposed block is malformed: %w", ErrCorrupt)

// restoreBlock is the inverse of appendTransposed. It returns the block in buffer's
// memory.
func (t *transposer) restoreBlock(buffer, transposed []byte) ([]byte, error) {
	input := row.NewDecoder(transposed)
	head, count := input.ReadBytes(), input.ReadCount()
	size := len(head) + 2*(count+1)
	t.elements = t.elements[:0]
	for range count {
		length := int(min(input.ReadUvarint(), math.MaxUint16))
		t.elements, size = append(t.elements, element(length<<16|size)), size+length
	}
	if size > math.MaxUint16 {
		return nil, errMalformedTransposition
	}
	payload := append(slices.Grow(buffer[:0], size), head...)
	for _, current := range t.elements {
		payload = binary.LittleEndian.AppendUint16(payload, uint16(current))
	}
	payload = binary.LittleEndian.AppendUint16(payload, uint16(size))[:size]
	for group := range t.iterateGroups() {
		if !restoreGroup(payload, group, &input) {
			return nil, errMalformedTransposition
		}
	}
	return payload, markCorrupt(input.Finish("transposed block"))
}

func restoreGroup(payload []byte, group []element, input *row.Decoder) (isValid bool) {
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
