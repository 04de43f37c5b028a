package sstable

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
)

// A codec is a set of these flags. Version 1 has no codecTransposed. codecColumnar, of
// version 4, is never combined with another.
const (
	codecS2 = 1 << iota
	codecTransposed
	codecColumnar
)

const (
	// A block's trailer is its codec and its checksum.
	trailerBytes = 5
	// maxDecodedBytes bounds the allocation that a block's header can cause.
	maxDecodedBytes = 1 << 30
	// maxWholeBlockBytes bounds one call of the encoder, which cannot be preempted.
	maxWholeBlockBytes = 1 << 20
	// One of codecSampleInterval data blocks is encoded with and without
	// transposition, and decides for the others.
	codecSampleInterval = 32
)

// blockEncoder compresses blocks. A result is valid until the next call.
type blockEncoder struct {
	transposer
	transposed, compressed []byte
	dataBlockCount         int
	isTransposing          bool
}

// compressBlock returns payload itself unless S2 saves an eighth.
func (e *blockEncoder) compressBlock(payload []byte) (content []byte, codec byte) {
	if len(payload) > maxWholeBlockBytes {
		return e.compressInSteps(payload)
	}
	e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], payload)
	if len(e.compressed) < len(payload)-len(payload)/8 {
		return e.compressed, codecS2
	}
	return payload, 0
}

// compressInSteps concatenates the encodings of the parts of payload, which is one S2 block.
// It gives up at the first part after which less than an eighth is saved.
func (e *blockEncoder) compressInSteps(payload []byte) (content []byte, codec byte) {
	content, inputBytes := binary.AppendUvarint(nil, uint64(len(payload))), 0
	for part := range slices.Chunk(payload, maxWholeBlockBytes) {
		e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], part)
		_, headerBytes := binary.Uvarint(e.compressed)
		content, inputBytes = bytesutil.Append(content, e.compressed[headerBytes:]), inputBytes+len(part)
		if len(content) >= inputBytes-inputBytes/8 {
			return payload, 0
		}
	}
	return content, codecS2
}

// compressDataBlock transposes if that saved a quarter in the last sample. It does
// for fields of fixed width. For text it saves less or hides the matches from S2,
// and is slower to decode.
func (e *blockEncoder) compressDataBlock(payload []byte) (content []byte, codec byte) {
	isSample := e.dataBlockCount%codecSampleInterval == 0
	e.dataBlockCount++
	if !isSample && !e.isTransposing {
		return e.compressBlock(payload)
	}
	e.transposed = e.appendTransposed(e.transposed[:0], payload)
	if isSample {
		content, _ = e.compressBlock(e.transposed)
		transposedBytes := len(content)
		content, codec = e.compressBlock(payload)
		e.isTransposing = transposedBytes < len(content)-len(content)/4
		if !e.isTransposing {
			return content, codec
		}
	}
	content, codec = e.compressBlock(e.transposed)
	return content, codec | codecTransposed
}

// computeChecksum is seeded with the offset, so that a misplaced block fails it.
func computeChecksum(content []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), crc32.MakeTable(crc32.Castagnoli), content)
}

// appendStoredBlock appends content and a trailer.
func appendStoredBlock(buffer, content []byte, codec byte, offset uint64) []byte {
	return appendTrailer(append(buffer, content...), content, codec, offset)
}

func appendTrailer(buffer, content []byte, codec byte, offset uint64) []byte {
	buffer = append(buffer, codec)
	// The checksum of content seeds that of the codec.
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[len(buffer)-1:], uint64(computeChecksum(content, offset))))
}

func verifyStoredBlock(stored []byte, offset uint64) error {
	end := len(stored) - 4
	if end < 1 || binary.LittleEndian.Uint32(stored[end:]) != computeChecksum(stored[:end], offset) {
		return fmt.Errorf("block at offset %d, length %d: checksum mismatch: %w", offset, len(stored), ErrCorrupt)
	}
	return nil
}

// blockDecoder is the scratch memory for one transposed block.
type blockDecoder struct {
	transposer
	transposed []byte
}

var blockDecoderPool = sync.Pool{New: func() any { return new(blockDecoder) }}

// getPayloadLength returns the length of a verified block after decompression, or
// zero if that will fail.
func getPayloadLength(stored []byte) int {
	length := len(stored) - trailerBytes
	if stored[length]&codecS2 != 0 {
		length, _ = s2.DecodedLen(stored)
	}
	return length
}

// decodeStoredBlock returns the payload of a verified block in buffer's memory.
func decodeStoredBlock(buffer, stored []byte) (_ []byte, err error) {
	content, codec := stored[:len(stored)-trailerBytes], stored[len(stored)-trailerBytes]
	if codec&codecTransposed == 0 {
		return decompressBlock(buffer, content, codec)
	}
	decoder := blockDecoderPool.Get().(*blockDecoder)
	defer blockDecoderPool.Put(decoder)
	decoder.transposed, err = decompressBlock(decoder.transposed, content, codec&^codecTransposed)
	if err != nil {
		return nil, err
	}
	return decoder.restoreBlock(buffer, decoder.transposed)
}

func decompressBlock(buffer, content []byte, codec byte) ([]byte, error) {
	if codec == 0 {
		return append(buffer[:0], content...), nil
	}
	if length, err := s2.DecodedLen(content); err != nil || codec != codecS2 || length > maxDecodedBytes {
		return nil, fmt.Errorf("block with codec %d and decoded length %d: %w", codec, length, ErrCorrupt)
	}
	payload, err := s2.Decode(buffer, content)
	return payload, markCorrupt(err)
}
