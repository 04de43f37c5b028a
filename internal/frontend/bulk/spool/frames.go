package spool

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// A frame is a 2-byte length and an S2 block of up to frameBytes. A visit holds one
// decoded frame of each run.
const (
	frameBytes           = 4 << 10
	maxEncodedFrameBytes = frameBytes + 32
)

func appendFrames(encoded, content []byte) []byte {
	for part := range slices.Chunk(content, frameBytes) {
		encoded = slices.Grow(encoded, maxEncodedFrameBytes)
		block := s2.Encode(encoded[len(encoded)+2:cap(encoded)], part)
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(block))), block...)
	}
	return encoded
}

var encodedFramePool = sync.Pool{New: func() any { return new([maxEncodedFrameBytes]byte) }}

// frameReader decodes the frames of content from offset on.
type frameReader struct {
	content         *io.SectionReader
	offset          int64
	decoded, unread []byte
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.decodeFrame(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *frameReader) decodeFrame() error {
	encoded := encodedFramePool.Get().(*[maxEncodedFrameBytes]byte)
	defer encodedFramePool.Put(encoded)
	_, err := r.content.ReadAt(encoded[:min(maxEncodedFrameBytes, r.content.Size()-r.offset)], r.offset)
	if err != nil {
		return err
	}
	end := 2 + binary.LittleEndian.Uint16(encoded[:])
	r.decoded, err = s2.Decode(r.decoded[:cap(r.decoded)], encoded[2:end])
	r.offset, r.unread = r.offset+int64(end), r.decoded
	return err
}
