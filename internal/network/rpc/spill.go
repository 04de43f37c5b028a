package rpc

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
)

// SpillFile is an empty, unlinked file.
type SpillFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spillSpace is the disk space of one port for the frames of slow connections.
type spillSpace struct {
	createFile func() (SpillFile, error)
	limitBytes int64
	freeBytes  atomic.Int64
}

var errSpillSpaceFull = errors.New("the disk space for the frames of slow connections is exhausted")

// EnableSpilling lets slow connections keep up to limitBytes of frames in files, so that
// other requests do not wait for their memory. Call it before Serve.
func (s *Server) EnableSpilling(createFile func() (SpillFile, error), limitBytes int64) {
	s.spillSpace = &spillSpace{createFile: createFile, limitBytes: limitBytes}
	s.spillSpace.freeBytes.Store(limitBytes)
}

// spillQueue is a FIFO of chunks in one file. It is not safe for concurrent use.
type spillQueue struct {
	space  *spillSpace // nil if spilling is disabled
	file   SpillFile
	chunks []spilledChunk
	// endOffset is at most reservedBytes, the queue's part of space.
	endOffset, reservedBytes int64
}

type spilledChunk struct {
	offset   int64
	length   int
	checksum uint32
}

// reserveBytes precedes calls of pushChunks with byteCount in total.
func (q *spillQueue) reserveBytes(byteCount int) error {
	growth := max(q.endOffset+int64(byteCount)-q.reservedBytes, 0)
	if q.space.freeBytes.Add(-growth) < 0 {
		q.space.freeBytes.Add(growth)
		return errSpillSpaceFull
	}
	q.reservedBytes += growth
	if q.file != nil {
		return nil
	}
	file, err := q.space.createFile()
	if err == nil {
		q.file = file
	}
	return err
}

// pushChunks appends all of chunks or none.
func (q *spillQueue) pushChunks(chunks ...[]byte) error {
	pushed, offset := q.chunks, q.endOffset
	for _, chunk := range chunks {
		if _, err := q.file.WriteAt(chunk, offset); err != nil {
			return err
		}
		pushed, offset = append(pushed, spilledChunk{offset, len(chunk), crc32.ChecksumIEEE(chunk)}), offset+int64(len(chunk))
	}
	q.chunks, q.endOffset = pushed, offset
	return nil
}

// popChunk appends the first chunk to b.
func (q *spillQueue) popChunk(b *buffer) error {
	chunk, start := q.chunks[0], len(b.data)
	q.chunks = q.chunks[1:]
	b.reserveBytes(chunk.length)
	b.data = b.data[:start+chunk.length]
	if byteCount, err := q.file.ReadAt(b.data[start:], chunk.offset); byteCount < chunk.length {
		return fmt.Errorf("read a spilled frame at offset=%d: %w", chunk.offset, err)
	}
	if checksum := crc32.ChecksumIEEE(b.data[start:]); checksum != chunk.checksum {
		return fmt.Errorf("a spilled frame has checksum=%#x at offset=%d, expected %#x", checksum, chunk.offset, chunk.checksum)
	}
	return nil
}

// releaseFile empties the queue, which can then be used again.
func (q *spillQueue) releaseFile() {
	if q.file != nil {
		_ = q.file.Close() // The contents are no longer needed.
	}
	if q.reservedBytes > 0 {
		q.space.freeBytes.Add(q.reservedBytes)
	}
	*q = spillQueue{space: q.space}
}
