package aggregate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
)

// A mask has a byte of 0 or 1 for each row of a batch. A nil mask has only ones.

var allOnes = bytes.Repeat([]byte{1}, columnar.MaxRowCount)

// resizeSlice does not keep the elements.
func resizeSlice[Element any](elements []Element, length int) []Element {
	if length <= cap(elements) {
		return elements[:length]
	}
	return slices.Grow(elements[:0], length)[:length]
}

func fillMask(mask []uint8, isTrue bool) {
	if isTrue {
		copy(mask, allOnes)
	} else {
		clear(mask)
	}
}

func combineMasks(output, a, b []uint8, isDisjunction bool) {
	// The disjunction is the conjunction and the bits that differ.
	differences, index := -uint64(convertFlag(isDisjunction)), 0
	for ; index+8 <= len(output); index += 8 {
		left, right := binary.LittleEndian.Uint64(a[index:]), binary.LittleEndian.Uint64(b[index:])
		binary.LittleEndian.PutUint64(output[index:], left&right|(left^right)&differences)
	}
	for ; index < len(output); index++ {
		output[index] = a[index]&b[index] | (a[index]^b[index])&uint8(differences)
	}
}

// intersectMasks returns the conjunction. It may use the memory of buffer, which may be a.
func intersectMasks(buffer *[]uint8, a, b []uint8) []uint8 {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	*buffer = resizeSlice(*buffer, len(a))
	combineMasks(*buffer, a, b, false)
	return *buffer
}

// countSelected returns the number of ones among the rows of a span.
func countSelected(mask []uint8, rows span) int {
	switch {
	case mask == nil:
		return int(rows.end - rows.start)
	case rows.end-rows.start == 1:
		return int(mask[rows.start])
	default:
		return bytes.Count(mask[rows.start:rows.end], allOnes[:1])
	}
}
