package sstable

import (
	"bytes"
	"cmp"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const (
	// After a columnar block has lost, retryBlockCount row blocks precede the next attempt. The first
	// loss after a win is likely to be local.
	retryBlockCount, firstRetryBlockCount = 128, 4
	// The series of a columnar block have at least this many rows. See journal/columnar-blocks.md.
	minSeriesLength, minFlushSeriesLength = 8, 256
	// An attempt ends after earlyCheckRowCount rows if their keys rule it out.
	earlyCheckRowCount = 32
	// maxColumnarDeltaBytes bounds the rows of a columnar block, and with them the writer's memory.
	maxColumnarDeltaBytes = 256 << 10
)

// columnarWriter collects rows for a columnar block, and decides whether they are stored as one.
// See journal/columnar-blocks.md.
type columnarWriter struct {
	columnar.Writer
	// pendingRowBlockCount row blocks come before the next columnar one.
	pendingRowBlockCount int
	hasWon               bool
	// earlyEndCount is zero, or the row count at which the current block ends.
	earlyEndCount int
	// expansion is the size of the previous block's deltas, for each of its bytes.
	expansion float64
	// rowCost is what row blocks stored for each byte of the deltas, sampleAge blocks ago.
	rowCost   float64
	sampleAge int

	encoded, decoded []byte
	block            columnar.Block
}

// minExpansion is assumed at first and after a loss, which keeps an attempt that loses small.
const minExpansion = 2

// isColumnarBlockFull reports whether the block ends before nextKey. Whole series have the closest
// predictions and the simplest keys, so it ends with one unless another of that length would fit.
func (w *Writer) isColumnarBlockFull(nextKey []byte) bool {
	c := &w.columns
	if c.GetRowCount() == earlyCheckRowCount && !c.hasWon && !w.SelectsCodecAtRandom && !w.hasRegularKeys() {
		return true
	}
	limitBytes := min(int(max(c.expansion, minExpansion)*float64(w.blockBytes)), maxColumnarDeltaBytes)
	count, deltaBytes := c.GetRowCount(), c.GetDeltaBytes()
	if count == cmp.Or(c.earlyEndCount, columnar.MaxRowCount) || deltaBytes >= limitBytes {
		return true
	}
	if 2*deltaBytes < limitBytes && 2*count < columnar.MaxRowCount {
		return false
	}
	length := c.GetEndedSeriesLength(nextKey)
	return count+length > columnar.MaxRowCount || (count+length)*deltaBytes > count*limitBytes
}

func (w *Writer) hasRegularKeys() bool {
	if w.IsFlush { // A small block has too few series to tell their length, so the partition's count too.
		return w.columns.HasRegularKeys(minFlushSeriesLength) && w.index.runs.HasLongSeries(minFlushSeriesLength)
	}
	return w.columns.HasRegularKeys(minSeriesLength)
}

// finishColumnarBlock writes the collected rows, if there are any, in the better codec.
func (w *Writer) finishColumnarBlock() {
	c := &w.columns
	if c.GetRowCount() == 0 {
		return
	}
	isRegular := w.hasRegularKeys() && c.HasRegularRows()
	c.encoded, c.earlyEndCount = c.Finish(c.encoded[:0]), 0
	if err := c.block.Reset(c.encoded); err != nil {
		w.err = cmp.Or(w.err, err)
		return
	}
	c.expansion = float64(c.block.DeltaBytes) / float64(len(c.encoded))
	c.pendingRowBlockCount = w.selectRowBlockCount(isRegular)
	if c.pendingRowBlockCount == 0 {
		w.writeColumnarBlock(&c.block)
		return
	}
	var delta row.Delta
	for index := range c.block.GetCount() {
		c.decoded = c.block.DecodeDelta(c.decoded[:0], index, &delta)
		w.addToRowBlock(&delta)
	}
	c.pendingRowBlockCount, c.expansion = max(c.pendingRowBlockCount, 1), minExpansion // A row block may be unfinished.
}

// selectRowBlockCount returns 0 if the encoded block is to be stored, and else the number of row blocks to write.
func (w *Writer) selectRowBlockCount(isRegular bool) int {
	c := &w.columns
	switch {
	case len(c.encoded) > maxResidentReadBytes-trailerBytes:
		return 1
	case w.SelectsCodecAtRandom:
		return int(merge.HashKey(c.encoded) % 3 / 2)
	}
	hasWonBefore := c.hasWon
	c.hasWon = isRegular && w.isColumnarBlockSmaller()
	switch {
	case c.hasWon:
		return 0
	case hasWonBefore:
		return firstRetryBlockCount
	default:
		return retryBlockCount
	}
}

func (w *Writer) isColumnarBlockSmaller() bool {
	c := &w.columns
	// A row block is faster to scan, so a columnar one must save a fifth. Its strings are merely
	// copied twice more, and count for more.
	cost := 1.25 * float64(len(c.encoded)+c.block.GetStringBytes()/2) / float64(c.block.DeltaBytes)
	c.sampleAge++
	if cost >= c.rowCost || c.sampleAge >= codecSampleInterval {
		c.rowCost, c.sampleAge = w.measureRowCost(), 0
	}
	return cost < c.rowCost
}

// measureRowCost encodes the first rows of the columnar block as a row block.
func (w *Writer) measureRowCost() float64 {
	c, deltaBytes := &w.columns, 0
	var delta row.Delta
	for index := 0; index < c.block.GetCount() && !w.isRowBlockFull(); index++ {
		c.decoded = c.block.DecodeDelta(c.decoded[:0], index, &delta)
		w.block.addDelta(&delta, merge.HashKey(delta.Key))
		deltaBytes += delta.GetSize()
	}
	w.payload, w.encoder.dataBlockCount = w.block.finishBlock(w.payload[:0]), 0
	content, _ := w.encoder.compressDataBlock(w.payload)
	return float64(len(content)) / float64(deltaBytes)
}

func (w *Writer) writeColumnarBlock(block *columnar.Block) {
	properties, c := &w.metadata.Properties, &w.columns
	c.decoded = block.AppendKey(c.decoded[:0], 0)
	w.index.shortenSeparator(c.decoded)
	if properties.RowCount == 0 {
		properties.FirstKey = bytes.Clone(c.decoded)
	}
	w.suffixes.addRuns(properties.LastKey, &block.Keys)
	w.suffixRange.AddKeys(&block.Keys)
	w.index.addRuns(&block.Keys)
	tombstoneCount, hasCells := block.CountTombstones()
	if hasCells {
		w.includeTimestamp(block.MinTimestamp)
		w.includeTimestamp(block.MaxTimestamp)
	}
	properties.LastKey = block.AppendKey(properties.LastKey[:0], block.GetCount()-1)
	properties.RowCount += uint64(block.GetCount())
	properties.TombstoneCount += uint64(tombstoneCount)
	properties.DataBytes += uint64(block.DeltaBytes)
	w.indexDataBlock(w.writeEncodedBlock(block.GetEncoding(), func(payload []byte) ([]byte, byte) { return payload, codecColumnar }), true)
}

// AddBlock is Add for every row of block, which is from a sorted file, and copies the encoding. If that
// would leave a small block, it adds nothing and reports false.
func (w *Writer) AddBlock(block *columnar.Block) (isAdded bool, _ error) {
	c, count := &w.columns, block.GetCount()
	if isSmall := 4*len(block.GetEncoding()) < w.blockBytes && 4*count < columnar.MaxRowCount; isSmall || w.isVersion3 {
		return false, nil
	}
	if c.GetRowCount() > 0 && 4*c.GetRowCount() < count {
		// The few collected rows and those of block make two blocks, after which copies resume.
		c.earlyEndCount = (c.GetRowCount() + count) / 2
		return false, nil
	}
	c.decoded = block.AppendKey(c.decoded[:0], 0)
	if err := w.checkKey(c.decoded); err != nil {
		return false, err
	}
	w.finishColumnarBlock()
	w.finishRowBlock()
	w.writeColumnarBlock(block)
	w.lastKey = append(w.lastKey[:0], w.metadata.LastKey...)
	c.pendingRowBlockCount, c.expansion = 0, float64(block.DeltaBytes)/float64(len(block.GetEncoding()))
	return true, w.err
}
