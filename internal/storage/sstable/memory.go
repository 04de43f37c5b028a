package sstable

import (
	"bytes"

	"github.com/kobalt-grid/regiondb/internal/storage/blockcache"
)

// MemoryWriter writes a file that is never stored. Its blocks are not compressed,
// so that its Reader uses them in place and not through the cache.
type MemoryWriter struct {
	*Writer
	content *bytes.Buffer
}

// NewMemoryWriter is NewWriter for a file of about expectedBytes.
func NewMemoryWriter(expectedBytes int64, blockBytes int) *MemoryWriter {
	content := bytes.NewBuffer(make([]byte, 0, expectedBytes))
	w := &MemoryWriter{Writer: NewWriter(content, blockBytes), content: content}
	w.isUncompressed = true
	return w
}

// Open finishes the file, and returns its reader and size. The caller charges that
// size to blocks.
func (w *MemoryWriter) Open(blocks *blockcache.Cache) (_ *Reader, sizeBytes int64, err error) {
	if _, err := w.Finish(); err != nil {
		return nil, 0, err
	}
	content := bytes.Clone(w.content.Bytes())
	reader := &Reader{file: memoryFile(content), content: content, cache: blocks, size: uint64(len(content))}
	_, err = reader.getMetadata(true)
	return reader, int64(len(content)), err
}

// EstimateMemoryBytes returns about the size of the file's rows in a MemoryWriter.
func (p *Properties) EstimateMemoryBytes() int64 {
	// A row has a timestamp, two lengths, a block entry and a part of the filter.
	const rowOverheadBytes = 8 + 2 + blockEntryBytes + 2
	return int64(p.DataBytes + p.RowCount*rowOverheadBytes)
}

// memoryFile is a storedfile.Reader.
type memoryFile []byte

func (f memoryFile) ReadVerified(buffer []byte, offset int64, verify func([]byte) error) error {
	copy(buffer, f[offset:])
	return verify(buffer)
}

func (memoryFile) Close() {}
