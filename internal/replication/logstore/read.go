package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// maxChunkBytes bounds the result of a read, unless its first record is larger.
const maxChunkBytes = 4 << 20

// The buffer of a chunk has at most 1/minCachedChunkCount of the store's cache, unless that is below minChunkCapacity.
// Each read holds six copies of its chunk, and a takeover runs about ten reads on each server.
const minCachedChunkCount, minChunkCapacity = 12, 4 * seekPointBytes

// extentReader reads extents through one reusable buffer.
type extentReader struct {
	store  *Store
	buffer []byte
	// hasIOError is set once a read has failed in a way that may be transient.
	hasIOError bool
	// acceptsRecent lets the store's recentBytes replace a read of the disk.
	acceptsRecent bool
	// endPosition, unless zero, ends the read of an extent at the first seek point from that position on.
	endPosition uint64
}

// readChunk returns the verified records of a non-empty prefix of span. CodeCorrupt
// means that the first record was synced here and is permanently lost.
func (s *Store) readChunk(incarnation uint64, span Range) ([]byte, error) {
	return s.readChunkInto(make([]byte, 0, s.getChunkCapacity(span)), incarnation, span)
}

// getMaxChunkCapacity returns a power of two, like the sizes of pooled buffers.
func (s *Store) getMaxChunkCapacity() int {
	return 1 << (bits.Len(uint(min(max(s.chunks.capacityBytes/minCachedChunkCount, minChunkCapacity), maxChunkBytes))) - 1)
}

// getChunkTarget leaves a quarter of the capacity for the entries up to the next seek point.
func (s *Store) getChunkTarget() uint64 { return uint64(s.getMaxChunkCapacity()) * 3 / 4 }

func (s *Store) getChunkCapacity(span Range) int {
	return int(min(span.GetSize(), uint64(s.getMaxChunkCapacity())))
}

// readChunkInto is readChunk that appends to the empty buffer records.
func (s *Store) readChunkInto(records []byte, incarnation uint64, span Range) ([]byte, error) {
	reader := extentReader{store: s, buffer: bytesutil.AcquireBuffer(min(s.getMaxChunkCapacity(), maxExtentBytes)), endPosition: span.Start + s.getChunkTarget()}
	defer func() { bytesutil.ReleaseBuffer(reader.buffer) }()
	tried := map[*extent]bool{}
	for uint64(len(records)) < min(span.GetSize(), s.getChunkTarget()) {
		position := span.Start + uint64(len(records))
		s.mutex.Lock()
		source := s.logs[incarnation].findExtent(position, tried)
		reader.acceptsRecent = s.sealed[incarnation]
		s.mutex.Unlock()
		if source == nil {
			break
		}
		tried[source] = true
		records, _ = reader.appendRecords(records, source, position)
	}
	records = records[:min(uint64(len(records)), span.GetSize())]
	records = CutRecords(records, maxChunkBytes)
	if len(records) == 0 {
		code := rpc.CodeNotFound
		if len(tried) > 0 && !reader.hasIOError {
			code = rpc.CodeCorrupt
		}
		return nil, rpc.Errorf(code, "read log %d on server %d: no intact record at position %d",
			incarnation, s.config.ServerID, span.Start)
	}
	return records, nil
}

// CutRecords returns the whole records within limitBytes, and always the first.
func CutRecords(records []byte, limitBytes int) []byte {
	for offset := 0; ; {
		record, ok := DecodeRecord(records[offset:])
		if !ok || offset > 0 && offset+record.GetSize() > limitBytes {
			return records[:offset]
		}
		offset += record.GetSize()
	}
}

// appendRecords appends the verified records of source from position on, and
// reports whether they reach its end, or endPosition. It updates source.isDamaged.
func (r *extentReader) appendRecords(records []byte, source *extent, position uint64) (_ []byte, isComplete bool) {
	s := r.store
	s.mutex.Lock()
	snapshot := *source
	snapshot.offset = source.findOffset(position)
	isCut := r.endPosition != 0 && snapshot.cutAtSeekPoint(r.endPosition)
	isRecent := r.acceptsRecent && !source.isDamaged && s.recent.copyRange(&r.buffer, snapshot)
	s.mutex.Unlock()
	if isRecent {
		if extended, next := r.appendBuffered(records, snapshot, position); next >= snapshot.span.End {
			return extended, true
		}
	}

	records, next, err := r.appendVerified(records, snapshot, position, s.openCachedFile)
	if err == nil && next < snapshot.span.End {
		// Not every file system keeps the page cache coherent with direct writes.
		records, next, _ = r.appendVerified(records, snapshot, next, s.config.FS.OpenUncachedFile)
	}
	r.hasIOError = r.hasIOError || err != nil && !errors.Is(err, fs.ErrNotExist)

	isComplete = next >= snapshot.span.End
	s.mutex.Lock()
	wasDamaged := source.isDamaged
	if !isComplete || position == snapshot.span.Start && !isCut {
		source.isDamaged = !isComplete
	}
	if !isComplete && s.activeFile == source.file {
		s.retiresActiveFile = true
	}
	s.mutex.Unlock()
	if !isComplete && !wasDamaged {
		s.config.Logger.Warn("log copy is unreadable", "incarnation", snapshot.incarnation, "position", next,
			"path", s.getPath(snapshot.file), "error", err)
	}
	return records, isComplete
}

type fileOpener func(path string) (vfs.Reader, error)

func (s *Store) openCachedFile(path string) (vfs.Reader, error) {
	return s.config.FS.OpenReadOnlyFile(path)
}

// appendVerified reads source once, and also returns the position after the appended records.
func (r *extentReader) appendVerified(records []byte, source extent, position uint64, openFile fileOpener) ([]byte, uint64, error) {
	err := r.fillBuffer(source, openFile)
	records, position = r.appendBuffered(records, source, position)
	return records, position, err
}

// appendBuffered is appendVerified for the file range in r.buffer.
func (r *extentReader) appendBuffered(records []byte, source extent, position uint64) ([]byte, uint64) {
	for _, found := range iterateEntries(r.buffer, source.file.marker) {
		if found.incarnation == source.incarnation && found.getRange().containsPosition(position) {
			verified := verifyRecords(found.records[position-found.position:], found.incarnation, position)
			records = append(records, verified...)
			position += uint64(len(verified))
		}
	}
	return records, position
}

// fillBuffer leaves the readable prefix of source's file range in r.buffer.
func (r *extentReader) fillBuffer(source extent, openFile fileOpener) error {
	r.buffer = r.buffer[:0]
	handle, err := openFile(r.store.getPath(source.file))
	if err != nil {
		return err
	}
	defer handle.Close()
	r.buffer, err = readFileRange(handle, source.offset, source.endOffset, r.buffer)
	if err != nil {
		return fmt.Errorf("read at offset %d: %w", source.offset, err)
	}
	return nil
}
