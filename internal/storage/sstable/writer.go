package sstable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// writeBufferBytes is the amount of output that a Writer passes on at once.
const writeBufferBytes = 256 << 10

// Writer writes one file. After an error every call returns that error.
type Writer struct {
	// OnFilterProgress, if set, is called while filters are built, with the bytes
	// of rows that are as much work as was done since the previous call.
	OnFilterProgress func(byteCount int)

	output     io.Writer
	blockBytes int
	err        error
	// buffer holds the last stored blocks; offset counts them too.
	buffer  []byte
	offset  uint64
	payload []byte
	encoder blockEncoder

	block     blockBuilder
	index     partitionWriter
	suffixes  suffixSummaryBuilder
	sideBlock []byte
	hasCells  bool
	metadata  metadata
}

// NewWriter returns a writer of data blocks of about blockBytes before
// compression. Zero selects 4 KiB, and the maximum is 16 KiB.
func NewWriter(output io.Writer, blockBytes int) *Writer {
	return &Writer{output: output, blockBytes: min(cmp.Or(blockBytes, defaultBlockBytes), maxBlockBytes)}
}

// SetRangeTombstones sets the file's sorted, disjoint range tombstones.
func (w *Writer) SetRangeTombstones(tombstones []row.Range) { w.metadata.rangeTombstones = tombstones }

// SetSideBlock sets opaque data that only Reader.ReadSideBlock reads.
func (w *Writer) SetSideBlock(data []byte) { w.sideBlock = data }

// Add copies a delta whose key is above the previous one's.
func (w *Writer) Add(delta *row.Delta) error {
	properties := &w.metadata.Properties
	if w.err == nil && (bytes.Compare(delta.Key, properties.LastKey) <= 0 || len(delta.Key) > row.MaxKeyBytes) {
		w.err = fmt.Errorf("add key %q after %q: keys must ascend and have 1 to %d bytes", delta.Key, properties.LastKey, row.MaxKeyBytes)
	}
	if w.err != nil {
		return w.err
	}
	w.suffixes.addKey(properties.LastKey, delta.Key)
	w.updateProperties(delta)
	hash := merge.HashKey(delta.Key)
	w.index.hashes = append(w.index.hashes, hash)
	if w.block.getSize() == 0 {
		w.index.shortenSeparator(delta.Key)
	}
	if delta.Fragments != nil || delta.GetSize() > maxInlineDeltaBytes {
		delta = w.writeWideRow(delta)
	}
	w.block.addDelta(delta, hash)
	if w.block.getSize() >= w.blockBytes || len(w.block.layoutStarts) == maxLayoutCount {
		w.finishDataBlock()
	}
	return w.err
}

func (w *Writer) updateProperties(delta *row.Delta) {
	properties := &w.metadata.Properties
	properties.RowCount++
	if properties.RowCount == 1 {
		properties.FirstKey = bytes.Clone(delta.Key)
	}
	properties.LastKey = append(properties.LastKey[:0], delta.Key...)
	properties.DataBytes += uint64(delta.GetSize())
	if !delta.HasCells() || len(delta.Tombstones) > 0 {
		properties.TombstoneCount++
	}
	if len(delta.Data) == 0 {
		return
	}
	w.includeTimestamp(delta.MinTimestamp)
	if delta.Flags&row.MultiTimestamp != 0 {
		var cells row.CellReader
		for cells.Reset(&delta.Row); cells.Next(); {
			w.includeTimestamp(cells.Cell.Timestamp)
		}
	}
}

func (w *Writer) includeTimestamp(timestamp int64) {
	properties := &w.metadata.Properties
	if !w.hasCells || timestamp < properties.MinTimestamp {
		properties.MinTimestamp, w.hasCells = timestamp, true
	}
	properties.MaxTimestamp = max(properties.MaxTimestamp, timestamp)
}

func (w *Writer) finishDataBlock() {
	w.payload = w.block.finishBlock(w.payload[:0])
	w.indexDataBlock(w.writeEncodedBlock(w.payload, w.encoder.compressDataBlock))
}

func (w *Writer) writeBlock(payload []byte) handle {
	return w.writeEncodedBlock(payload, w.encoder.compressBlock)
}

// writeEncodedBlock stores payload as it is if compress is nil.
func (w *Writer) writeEncodedBlock(payload []byte, compress func([]byte) ([]byte, byte)) handle {
	if len(payload) > maxDecodedBytes {
		w.err = cmp.Or(w.err, fmt.Errorf("write block of %d bytes: limit is %d", len(payload), maxDecodedBytes))
		return handle{}
	}
	start, codec := len(w.buffer), byte(0)
	if compress != nil {
		payload, codec = compress(payload)
	}
	if len(payload) > writeBufferBytes {
		return w.writeLargeBlock(payload, codec)
	}
	w.buffer = appendStoredBlock(w.buffer, payload, codec, w.offset)
	written := handle{offset: w.offset, length: uint32(len(w.buffer) - start)}
	w.offset = written.getEnd()
	if len(w.buffer) >= writeBufferBytes {
		w.flushBuffer()
	}
	return written
}

// writeLargeBlock bypasses the buffer, and releases the scratch memory that content has grown.
func (w *Writer) writeLargeBlock(content []byte, codec byte) handle {
	w.flushBuffer()
	if w.err == nil {
		_, w.err = w.output.Write(content)
	}
	written := handle{offset: w.offset, length: uint32(len(content) + trailerBytes)}
	w.buffer, w.offset = appendTrailer(w.buffer, content, codec, w.offset), written.getEnd()
	w.payload, w.encoder.compressed = nil, nil
	return written
}

func (w *Writer) flushBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// GetSideBlockBytes returns the stored size of the side block after Finish.
func (w *Writer) GetSideBlockBytes() uint64 { return uint64(w.metadata.sideBlock.length) }

// Finish writes the rest of the file. A file may have no rows.
func (w *Writer) Finish() (Properties, error) {
	if w.block.getSize() > 0 {
		w.finishDataBlock()
	}
	topIndex := w.writePartitions()
	if len(w.sideBlock) > 0 {
		w.metadata.sideBlock = w.writeBlock(w.sideBlock)
	}
	w.metadata.suffixes = w.suffixes.finishSummary()
	metadataBlock := w.writeBlock(w.metadata.appendEncoding(nil, topIndex))
	w.writeEncodedBlock(append(binary.LittleEndian.AppendUint32(metadataBlock.appendEncoding(nil), formatVersion), magic...), nil)
	w.flushBuffer()
	return w.metadata.Properties, w.err
}
