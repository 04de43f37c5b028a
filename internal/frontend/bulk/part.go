package bulk

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// targetBlockBytes is the uncompressed size at which a block ends.
	targetBlockBytes = 1 << 20
	// maxBlockBytes leaves room for a last record of one whole mutation.
	maxBlockBytes = 2 * row.MaxMutationBytes
)

// partWriter encodes rows as a sequence of compressed blocks.
type partWriter struct {
	output     io.Writer
	families   []manifestFamily
	compressor *zstd.Encoder
	progress   *Progress

	digest                hash.Hash
	summary               partSummary
	reportedRowCount      int64
	lastKey, block, frame []byte
}

func newPartWriter(output io.Writer, families []manifestFamily, compressor *zstd.Encoder, progress *Progress) *partWriter {
	return &partWriter{output: output, families: families, compressor: compressor, progress: progress, digest: sha256.New()}
}

func (w *partWriter) writeRow(next client.Row) error {
	if !bytes.Equal(next.Key, w.lastKey) {
		w.lastKey = append(w.lastKey[:0], next.Key...)
		w.summary.RowCount++
	}
	for index := range next.Cells {
		if !slices.ContainsFunc(w.families, func(family manifestFamily) bool { return family.Name == string(next.Cells[index].Family) }) {
			return errSchemaChanged
		}
	}
	for cells := range splitCells(next.Cells) {
		w.block = appendRecord(w.block, next.Key, cells)
		if len(w.block) >= targetBlockBytes {
			if err := w.flushBlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *partWriter) flushBlock() error {
	if len(w.block) == 0 {
		return nil
	}
	w.frame = w.compressor.EncodeAll(w.block, append(w.frame[:0], 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-4))
	w.digest.Write(w.frame)
	w.progress.RowCount.Add(w.summary.RowCount - w.reportedRowCount)
	w.block, w.reportedRowCount = w.block[:0], w.summary.RowCount
	w.summary.ByteCount += int64(len(w.frame))
	_, err := w.output.Write(w.frame)
	return err
}

func (w *partWriter) finishPart() (partSummary, error) {
	err := w.flushBlock()
	w.summary.SHA256 = hex.EncodeToString(w.digest.Sum(nil))
	return w.summary, err
}

// partReader decodes what a partWriter wrote.
type partReader struct {
	decompressor *zstd.Decoder
	// visitRow receives only rows of blocks whose checksum matched. It must not
	// retain them.
	visitRow func(client.Row) error
	progress *Progress

	rowCount int64
	lastKey  []byte
	decoded  client.Row
}

// readPart visits the rows of source, and returns the summary of what it read.
func (r *partReader) readPart(source io.Reader) (summary partSummary, _ error) {
	digest := sha256.New()
	input := bufio.NewReader(io.TeeReader(source, digest))
	var frame, block []byte
	for {
		var length uint32
		err := binary.Read(input, binary.LittleEndian, &length)
		if errors.Is(err, io.EOF) {
			return partSummary{r.rowCount, summary.ByteCount, hex.EncodeToString(digest.Sum(nil))}, nil
		}
		if length > maxBlockBytes {
			err = fmt.Errorf("length is %d, expected at most %d", length, maxBlockBytes)
		}
		if err == nil {
			frame = slices.Grow(frame[:0], int(length))[:length]
			_, err = io.ReadFull(input, frame)
		}
		if err == nil {
			block, err = r.decompressor.DecodeAll(frame, block[:0])
		}
		if err != nil {
			return summary, fmt.Errorf("%w: block at offset %d: %w", client.ErrCorrupt, summary.ByteCount, err)
		}
		previousRowCount := r.rowCount
		if err := r.visitBlock(block); err != nil {
			return summary, err
		}
		r.progress.RowCount.Add(r.rowCount - previousRowCount)
		summary.ByteCount += 4 + int64(length)
	}
}

func (r *partReader) visitBlock(block []byte) (err error) {
	for len(block) > 0 {
		if block, err = decodeRecord(block, &r.decoded); err != nil {
			return fmt.Errorf("%w: %w", client.ErrCorrupt, err)
		}
		if !bytes.Equal(r.decoded.Key, r.lastKey) {
			r.lastKey, r.rowCount = append(r.lastKey[:0], r.decoded.Key...), r.rowCount+1
		}
		if err := r.visitRow(r.decoded); err != nil {
			return err
		}
	}
	return nil
}
