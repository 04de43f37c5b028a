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

// loadByte and loadUvarint return the offset after the field. Beyond data they return an
// offset that is beyond the header too, which finishSections refuses.
func loadByte(data []byte, offset int) (value byte, nextOffset int) {
	if uint(offset) < uint(len(data)) {
		value = data[offset]
	}
	return value, offset + 1
}

func loadUvarint(data []byte, offset int) (value uint64, nextOffset int) {
	for shift := 0; uint(offset) < uint(len(data)); shift += 7 {
		next := data[offset]
		if value, offset = value|uint64(next&0x7f)<<(shift&63), offset+1; next < 0x80 {
			break
		}
	}
	return value, offset
}

func decodeZigZag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

func (r *sectionReader) readByte() (value byte) {
	value, r.headerOffset = loadByte(r.data, r.headerOffset)
	return value
}

func (r *sectionReader) readUvarint() (value uint64) {
	value, r.headerOffset = loadUvarint(r.data, r.headerOffset)
	return value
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
