package sstable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kobalt-grid/regiondb/internal/base/bytesutil"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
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
	// IsFlush is set for a file that reads may merge with dozens like it. It keeps row blocks, which
	// are faster to enter, unless its series are so long that few such files have rows near any key.
	IsFlush bool
	// SelectsCodecAtRandom mixes row blocks and columnar blocks whatever their sizes, so that
	// tests on little data reach both. It is set in the invariants build.
	SelectsCodecAtRandom bool

	output     io.Writer
	blockBytes int
	err        error
	isVersion3 bool
	// buffer holds the last stored blocks; offset counts them too.
	buffer  []byte
	offset  uint64
	payload []byte
	encoder blockEncoder

	// At most one of block and columns has rows. The fields after lastKey do not cover those of columns yet.
	block       blockBuilder
	columns     columnarWriter
	lastKey     []byte
	index       partitionWriter
	suffixes    suffixSummaryBuilder
	suffixRange columnar.SuffixRangeBuilder
	sideBlock   []byte
	// topIndex is nil until the rows and partitions are written.
	topIndex []byte
	// sideChecksum covers the parts of the side block that are written, which metadata.sideBlock locates.
	sideChecksum uint32
	// blockTimestamps are those of the unfinished block.
	fileTimestamps, blockTimestamps timestampBounds
	metadata                        metadata
}

// NewWriter returns a writer of data blocks of about blockBytes: row blocks before
// compression, and columnar blocks as stored. Zero selects 4 KiB, and the maximum is 16 KiB.
func NewWriter(output io.Writer, blockBytes int) *Writer {
	return &Writer{
		SelectsCodecAtRandom: invariants.Enabled, output: output, blockBytes: min(cmp.Or(blockBytes, defaultBlockBytes), maxBlockBytes),
		index: partitionWriter{hasRuns: true}, fileTimestamps: noTimestamps, blockTimestamps: noTimestamps,
	}
}

// SetRangeTombstones sets the file's sorted, disjoint range tombstones.
func (w *Writer) SetRangeTombstones(tombstones []row.Range) { w.metadata.rangeTombstones = tombstones }

// SetSideBlock sets opaque data that only Reader.ReadSideBlock reads, or the rest of it after WriteSideBlockPart.
func (w *Writer) SetSideBlock(data []byte) { w.sideBlock = data }

// WriteSideBlockPart writes the next bytes of a side block that is too large to hold. It follows the last row.
// Such a block is not compressed. Finish reports an error.
func (w *Writer) WriteSideBlockPart(data []byte) {
	w.finishRows()
	w.flushBuffer()
	location := &w.metadata.sideBlock
	if location.length == 0 {
		location.offset, w.sideChecksum = w.offset, uint32(w.offset)
	}
	if w.err = cmp.Or(w.err, checkBlockSize(int(location.length)+len(data))); w.err == nil {
		_, w.err = w.output.Write(data)
	}
	location.length += uint32(len(data))
	w.sideChecksum = computeChecksum(data, uint64(w.sideChecksum))
}

func (w *Writer) finishSideBlock() {
	switch location := &w.metadata.sideBlock; {
	case location.length > 0:
		w.WriteSideBlockPart(w.sideBlock)
		w.buffer, location.length = appendTrailer(w.buffer, nil, 0, uint64(w.sideChecksum)), location.length+trailerBytes
		w.offset = location.getEnd()
	case len(w.sideBlock) > 0:
		*location = w.writeBlock(w.sideBlock)
	}
}

func checkBlockSize(payloadBytes int) error {
	if payloadBytes > maxDecodedBytes {
		return fmt.Errorf("write block of %d bytes: limit is %d", payloadBytes, maxDecodedBytes)
	}
	return nil
}

func (w *Writer) checkKey(key []byte) error {
	if w.err == nil && (bytes.Compare(key, w.lastKey) <= 0 || len(key) > row.MaxKeyBytes) {
		w.err = fmt.Errorf("add key %q after %q: keys must ascend and have 1 to %d bytes", key, w.lastKey, row.MaxKeyBytes)
	}
	return w.err
}

func isWideRow(delta *row.Delta) bool {
	return delta.Fragments != nil || delta.GetSize() > maxInlineDeltaBytes
}

// Add copies a delta whose key is above the previous one's.
func (w *Writer) Add(delta *row.Delta) error {
	if err := w.checkKey(delta.Key); err != nil {
		return err
	}
	w.lastKey = append(w.lastKey[:0], delta.Key...)
	c := &w.columns
	if isWideRow(delta) {
		w.finishColumnarBlock()
		c.pendingRowBlockCount = max(c.pendingRowBlockCount, 1)
	} else if c.pendingRowBlockCount == 0 && w.isColumnarBlockFull(delta.Key) {
		w.finishColumnarBlock()
	}
	if c.pendingRowBlockCount > 0 {
		w.addToRowBlock(delta)
	} else {
		c.Add(delta)
	}
	return w.err
}

func (w *Writer) addToRowBlock(delta *row.Delta) {
	w.suffixes.addKey(w.metadata.LastKey, delta.Key)
	w.suffixRange.AddKey(delta.Key)
	w.updateProperties(delta)
	hash := merge.HashKey(delta.Key)
	w.index.addKey(delta.Key, hash)
	if w.block.getSize() == 0 {
		w.index.shortenSeparator(delta.Key)
	}
	if isWideRow(delta) {
		delta = w.writeWideRow(delta)
	}
	w.block.addDelta(delta, hash)
	if w.isRowBlockFull() {
		w.finishRowBlock()
	}
}

func (w *Writer) isRowBlockFull() bool {
	return w.block.getSize() >= w.blockBytes || len(w.block.layoutStarts) == maxLayoutCount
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
	w.blockTimestamps.includeBounds(timestampBounds{timestamp, timestamp})
}

func (w *Writer) finishRowBlock() {
	if w.block.getSize() == 0 {
		return
	}
	w.payload = w.block.finishBlock(w.payload[:0])
	w.indexDataBlock(w.writeEncodedBlock(w.payload, w.encoder.compressDataBlock), false)
	w.columns.pendingRowBlockCount--
}

func (w *Writer) writeBlock(payload []byte) handle {
	return w.writeEncodedBlock(payload, w.encoder.compressBlock)
}

// writeEncodedBlock stores payload as it is if compress is nil.
func (w *Writer) writeEncodedBlock(payload []byte, compress func([]byte) ([]byte, byte)) handle {
	if err := checkBlockSize(len(payload)); err != nil {
		w.err = cmp.Or(w.err, err)
		return handle{}
	}
	start, codec := len(w.buffer), byte(0)
	if compress != nil {
		payload, codec = compress(payload)
	}
	if len(payload) > writeBufferBytes {
		return w.writeLargeBlock(payload, codec)
	}
	w.buffer = appendStoredBlock(bytesutil.GrowPooled(w.buffer, len(payload)+trailerBytes), payload, codec, w.offset)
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

func (w *Writer) finishRows() {
	if w.topIndex != nil {
		return
	}
	w.finishColumnarBlock()
	w.finishRowBlock()
	if w.fileTimestamps != noTimestamps {
		w.metadata.MinTimestamp, w.metadata.MaxTimestamp = w.fileTimestamps.lowest, w.fileTimestamps.highest
	}
	w.topIndex = w.writePartitions()
}

// Finish writes the rest of the file. A file may have no rows.
func (w *Writer) Finish() (Properties, error) {
	w.finishRows()
	w.finishSideBlock()
	w.metadata.suffixes = w.suffixes.finishSummary()
	if !w.isVersion3 {
		w.metadata.suffixRange = w.suffixRange.GetRange()
	}
	metadataBlock := w.writeBlock(w.metadata.appendEncoding(make([]byte, 0, MeasureRanges(w.metadata.rangeTombstones)), w.topIndex))
	w.writeEncodedBlock(append(binary.LittleEndian.AppendUint32(metadataBlock.appendEncoding(nil), w.getFormatVersion()), magic...), nil)
	w.flushBuffer()
	bytesutil.ReleaseBuffer(w.buffer)
	w.buffer = nil
	return w.metadata.Properties, w.err
}
