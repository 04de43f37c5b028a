package merge

import (
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// BlockIterator is an Iterator that lets the merge read columnar blocks in place.
type BlockIterator interface {
	// GetBlock returns nil, or the block that has the current entry, at index. From that one on, in the
	// iterator's direction, entryCount of its rows belong to the source. The block is valid
	// until the iterator seeks a key or leaves it.
	GetBlock() (block *columnar.Block, index, entryCount int)
	// SeekBlock is Seek, but returns as LeaveBlock does.
	SeekBlock(key []byte) (*row.Delta, error)
	// SeekRow moves to the index of one of those rows, or to the index that follows the last
	// of them. It returns as Next does.
	SeekRow(index int) (*row.Delta, error)
	// LeaveBlock is SeekRow for the index that follows the last row. If it moves to a
	// columnar block, it decodes no row: its delta means nothing, and GetBlock must follow.
	LeaveBlock() (*row.Delta, error)
	// RestrictTimestamps precedes the first Seek. The iterator may then omit, without reading
	// it, any block that has no cell with a timestamp in [minTimestamp, maxTimestamp]. That
	// omits its tombstones and Complete flags too, so the caller must know that they hide nothing.
	RestrictTimestamps(minTimestamp, maxTimestamp int64)
}
