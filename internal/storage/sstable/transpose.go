package sstable

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// transposer converts a data block to a form that compresses better, and back. The
// elements of a block are its layouts and entries.
type transposer struct{ elements row.Transposer }

// appendTransposed appends the transposed form of a valid data block.
func (t *transposer) appendTransposed(buffer, payload []byte) []byte {
	var rows block
	rows.resetPayload(payload)
	buffer = row.AppendBytes(buffer, payload[:len(payload)-len(rows.LayoutOffsets)])
	buffer = binary.AppendUvarint(buffer, uint64(rows.layoutCount+rows.count))
	t.elements.Reset()
	for index := range rows.layoutCount + rows.count {
		start := rows.getOffset(index)
		length := rows.getOffset(index+1) - start
		buffer = binary.AppendUvarint(buffer, uint64(length))
		t.elements.AddElement(start, length)
	}
	return t.elements.AppendGroups(buffer, payload)
}

var errMalformedTransposition = fmt.Errorf("transposed block is malformed: %w", ErrCorrupt)

// restoreBlock is the inverse of appendTransposed. It returns the block in buffer's
// memory.
func (t *transposer) restoreBlock(buffer, transposed []byte) ([]byte, error) {
	input := row.NewDecoder(transposed)
	head, count := input.ReadBytes(), input.ReadCount()
	size := len(head) + 2*(count+1)
	payload := append(buffer[:0], head...)
	t.elements.Reset()
	for range count {
		length := int(min(input.ReadUvarint(), math.MaxUint16))
		t.elements.AddElement(size, length)
		payload, size = binary.LittleEndian.AppendUint16(payload, uint16(size)), size+length
	}
	if size > math.MaxUint16 {
		return nil, errMalformedTransposition
	}
	payload = binary.LittleEndian.AppendUint16(slices.Grow(payload, size-len(payload)), uint16(size))[:size]
	if !t.elements.RestoreGroups(payload, &input) {
		return nil, errMalformedTransposition
	}
	return payload, markCorrupt(input.Finish("transposed block"))
}
