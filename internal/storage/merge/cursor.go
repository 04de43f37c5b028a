package merge

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// cursor is the position of a merge in one source. It is in one of four states:
//
//	            iterator  key                   remainingCount
//	unopened    nil       outline.Bound         0
//	at a delta  open      delta.Key             0
//	in a batch  open      batch.GetKey(index)   at least 1
//	exhausted   any       nil                   0
type cursor struct {
	key []byte
	// remainingCount entries of batch are left, starting with the one at index. The
	// iterator does not follow the moves within a batch.
	index, remainingCount int
	batch                 Batch

	delta    *row.Delta
	iterator Iterator
	// batchIterator is iterator, or nil if the source has no batches.
	batchIterator BatchIterator

	sourceIndex int
	outline     Outline
}

func (c *cursor) isInBatch() bool { return c.remainingCount > 0 }

// setDelta moves the cursor to the position at which its iterator returned delta.
func (c *cursor) setDelta(delta *row.Delta) {
	c.delta, c.key, c.remainingCount = delta, nil, 0
	switch {
	case delta == nil:
	case c.batchIterator == nil:
		c.key = delta.Key
	default:
		c.index, c.remainingCount = c.batchIterator.GetBatch(&c.batch)
		c.key = c.batch.GetKey(c.index)
	}
}

// decodeDelta returns the current delta, and moves the iterator to it.
func (c *cursor) decodeDelta() (*row.Delta, error) {
	if c.isInBatch() {
		return c.batchIterator.SeekIndex(c.index)
	}
	return c.delta, nil
}

// getLastKey returns the last key that the cursor reaches without its iterator. step
// is 1, or -1 in reverse.
func (c *cursor) getLastKey(step int) []byte {
	if c.remainingCount > 1 {
		return c.batch.GetKey(c.index + step*(c.remainingCount-1))
	}
	return c.key
}
