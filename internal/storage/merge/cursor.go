package merge

import (
	"encoding/binary"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// cursor is the position of a merge in one source. It is in one of five states:
//
//	            marked by          key
//	at a bound  isAtBound          properties.Bound
//	at a delta                     delta.Key
//	in a batch  entries not empty  unused
//	in a block  isInBlock          that of inBlock
//	exhausted                      nil
type cursor struct {
	// entries is a stack of the next entries of batch, with the current one on top. The
	// iterator does not follow the moves within a batch.
	entries []entry
	// layoutTag belongs to the rowCopier. It is zero for a new batch.
	layoutTag int
	batch     Batch
	// endIndex follows the index of the last entry that the cursor may read of batch.
	endIndex int

	key      []byte
	delta    *row.Delta
	iterator Iterator
	// batchIterator is iterator, or nil if the source has no batches.
	batchIterator BatchIterator
	// blockIterator is iterator, or nil if the cursor never enters a block.
	blockIterator        BlockIterator
	inBlock              *blockCursor
	isAtBound, isInBlock bool
	// hasConsultedIndex is set once narrowBound has been called.
	hasConsultedIndex bool
	// pendingBatchCount batches precede the next attempt to enter a block.
	pendingBatchCount int

	sourceIndex int
	properties  ScanProperties
	// isPassive and neededTimestamps are set by assignRoles.
	isPassive        bool
	neededTimestamps TimestampBounds
}

func (c *cursor) isInBatch() bool { return len(c.entries) > 0 }

// setBound moves the cursor to a key that none of its remaining rows precedes.
func (c *cursor) setBound(bound []byte) {
	c.key, c.entries, c.isAtBound, c.isInBlock = bound, c.entries[:0], true, false
}

// getEntry returns the current entry of a cursor that is in a batch.
func (c *cursor) getEntry() *entry { return &c.entries[len(c.entries)-1] }

// getMinTimestamp returns the lowest timestamp in the current entry.
func (c *cursor) getMinTimestamp() int64 {
	offset := int(c.getEntry().keyEnd)
	return int64(binary.LittleEndian.Uint64(c.batch.Payload[offset : offset+8]))
}

// getKey returns nil if the cursor is exhausted.
func (c *cursor) getKey() []byte {
	if c.isInBatch() {
		current := c.getEntry()
		return c.batch.Payload[current.keyStart:current.keyEnd]
	}
	return c.key
}

// getLastKey is getKey for the last element of entries that the cursor will reach.
func (c *cursor) getLastKey() []byte {
	if c.isInBatch() {
		return c.batch.Payload[c.entries[0].keyStart:c.entries[0].keyEnd]
	}
	return c.key
}

// setDelta moves the cursor to the position at which its iterator returned delta. Here
// and below, step is 1, or -1 in reverse.
func (c *cursor) setDelta(delta *row.Delta, step, maxEntryCount int) {
	c.delta, c.key, c.entries, c.layoutTag = delta, nil, c.entries[:0], 0
	c.isAtBound, c.isInBlock = false, false
	switch {
	case delta == nil:
	case c.batchIterator == nil:
		c.key = delta.Key
	default:
		index, entryCount := c.batchIterator.GetBatch(&c.batch)
		c.endIndex = index + entryCount*step
		c.setIndex(index, step, maxEntryCount)
	}
}

// setIndex moves the cursor within its batch, and reads up to maxEntryCount entries.
func (c *cursor) setIndex(index, step, maxEntryCount int) {
	entryCount := min((c.endIndex-index)*step, maxEntryCount)
	c.entries = slices.Grow(c.entries[:0], entryCount)[:entryCount]
	c.batch.readEntries(c.entries, index, step)
}

// decodeDelta returns the current delta. In a batch it moves the iterator to that. In a block
// it may omit the cells that combiner does not select.
func (c *cursor) decodeDelta(combiner *Combiner) (*row.Delta, error) {
	switch {
	case c.isInBatch():
		return c.batchIterator.SeekIndex(int(c.getEntry().index))
	case c.isInBlock:
		return c.inBlock.decodeDelta(combiner), nil
	default:
		return c.delta, nil
	}
}
