package columnar

import (
	"encoding/binary"
	"fmt"
	"math/bits"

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

func countBytes(value uint64) int { return (bits.Len64(value) + 7) / 8 }

func (w *sectionWriter) writeLowBytes(value uint64, byteCount int) {
	w.header = binary.LittleEndian.AppendUint64(w.header, value)[:len(w.header)+byteCount]
}

// writeNumber writes a length and that many bytes, which are read without the loop of a uvarint.
func (w *sectionWriter) writeNumber(value uint64) {
	w.writeByte(byte(countBytes(value)))
	w.writeLowBytes(value, countBytes(value))
}

// writeVectorStart writes the fields that every vector has.
func (w *sectionWriter) writeVectorStart(flags uint16, base uint64, width uint8) {
	base = encodeZigZag(base)
	w.writeLowBytes(uint64(flags)|uint64(min(width, widthMask))<<widthShift|uint64(countBytes(base)), 2)
	w.writeLowBytes(base, countBytes(base))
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

// loadWord returns 0 for a word that passes the end of data. Its offset is then beyond the header, which finishSections refuses.
func loadWord(data []byte, offset int) uint64 {
	if offset < 0 || offset > len(data)-8 {
		return 0
	}
	return binary.LittleEndian.Uint64(data[offset : offset+8])
}

// byteMasks has a mask of the low bytes of a word for each length.
var byteMasks = func() (masks [baseBytesMask + 1]uint64) {
	for byteCount := range masks {
		masks[byteCount] = 1<<(8*byteCount) - 1
	}
	return masks
}()

func encodeZigZag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigZag(value uint64) uint64 { return value>>1 ^ -(value & 1) }

// readWord returns the next 8 bytes, and passes byteCount of them.
func (r *sectionReader) readWord(byteCount int) uint64 {
	r.headerOffset += byteCount
	return loadWord(r.data, r.headerOffset-byteCount)
}

func (r *sectionReader) readNumber() uint64 {
	byteCount := r.readWord(1) & baseBytesMask
	return r.readWord(int(byteCount)) & byteMasks[byteCount]
}

func (r *sectionReader) readUvarint() (value uint64) {
	data, offset := r.data, r.headerOffset
	for shift := 0; uint(offset) < uint(len(data)); shift += 7 {
		next := data[offset]
		if value, offset = value|uint64(next&0x7f)<<(shift&63), offset+1; next < 0x80 {
			break
		}
	}
	r.headerOffset = offset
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
