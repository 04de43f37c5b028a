package columnar

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// paddingBytes end an encoding, so that an 8-byte load may start anywhere in the payload.
	paddingBytes = 8
	// maxEncodedBytes keeps offsets within 32 bits.
	maxEncodedBytes = 1 << 30
)

// sectionWriter keeps all headers before all payloads, so that the payload loads for one
// row do not depend on each other.
type sectionWriter struct{ header, payload []byte }

func (w *sectionWriter) writeByte(value byte) { w.header = append(w.header, value) }

func (w *sectionWriter) writeUvarint(value uint64) { w.header = binary.AppendUvarint(w.header, value) }

func (w *sectionWriter) writeVarint(value uint64) {
	w.header = binary.AppendVarint(w.header, int64(value))
}

func (w *sectionWriter) writeBytes(value []byte) { w.header = row.AppendBytes(w.header, value) }

// finishSections appends the encoding to buffer and empties the writer.
func (w *sectionWriter) finishSections(buffer []byte) []byte {
	buffer = append(append(row.AppendBytes(buffer, w.header), w.payload...), make([]byte, paddingBytes)...)
	w.header, w.payload = w.header[:0], w.payload[:0]
	return buffer
}

// sectionReader parses headers, and assigns each its part of the payload. After a malformed
// field the results are arbitrary, so callers check finishSections before they use any.
type sectionReader struct {
	data                                   []byte
	headerOffset, headerEnd, payloadOffset int
	isMalformed                            bool
}

func (r *sectionReader) resetInput(data []byte) {
	r.data = data
	headerBytes := r.readCount(0, min(len(data), maxEncodedBytes))
	r.headerEnd, r.payloadOffset = r.headerOffset+headerBytes, r.headerOffset+headerBytes
	r.require(len(data) <= maxEncodedBytes)
}

func (r *sectionReader) require(condition bool) {
	if !condition {
		r.isMalformed = true
	}
}

func (r *sectionReader) readByte() byte {
	offset := r.headerOffset
	if uint(offset) >= uint(len(r.data)) {
		r.isMalformed = true
		return 0
	}
	r.headerOffset = offset + 1
	return r.data[offset]
}

func (r *sectionReader) readUvarint() (value uint64) {
	data := r.data
	for offset, shift := r.headerOffset, 0; uint(offset) < uint(len(data)); offset, shift = offset+1, shift+7 {
		value |= uint64(data[offset]&0x7f) << (shift & 63)
		if data[offset] < 0x80 {
			r.headerOffset = offset + 1
			return value
		}
	}
	r.isMalformed = true
	return 0
}

func (r *sectionReader) readVarint() uint64 {
	value := r.readUvarint()
	return value>>1 ^ -(value & 1)
}

// readCount returns a number in [minimum, maximum].
func (r *sectionReader) readCount(minimum, maximum int) int {
	value := r.readUvarint()
	if value < uint64(minimum) || value > uint64(maximum) {
		r.isMalformed = true
		return minimum
	}
	return int(value)
}

func (r *sectionReader) readBytes() []byte {
	length := r.readCount(0, len(r.data))
	start, end := r.headerOffset, r.headerOffset+length
	if end > len(r.data) {
		r.isMalformed = true
		return nil
	}
	r.headerOffset = end
	return r.data[start:end:end]
}

// takePayload returns the offset of the next byteCount bytes of the payload.
func (r *sectionReader) takePayload(byteCount int) uint32 {
	r.payloadOffset += byteCount
	return uint32(r.payloadOffset - byteCount)
}

func (r *sectionReader) finishSections(subject string) error {
	if r.isMalformed || r.headerOffset != r.headerEnd || r.payloadOffset+paddingBytes != len(r.data) {
		return fmt.Errorf("decode %s of %d bytes: header does not describe the payload: %w", subject, len(r.data), row.ErrMalformed)
	}
	return nil
}
