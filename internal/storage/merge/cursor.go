package merge

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

// cursor is the position of a merge in one source. It is in one of four states:
//
//	            iterator  remainingCount  key
//	unopened    nil       0               outline.Bound
//	at a delta  open      0               delta.Key
//	in a batch  open      at least 1      unused
//	exhausted   any       0               nil
type cursor struct {
	// remainingCount entries of batch are left, starting with the one at index. The
	// iterator does not follow the moves within a batch.
	index, remainingCount int
	// lookahead is a stack of the sortKeys of some entries that follow index.
	lookahead []sortKey
	batch     Batch

	key      []byte
	delta    *row.Delta
	iterator Iterator
	// batchIterator is iterator, or nil if the source has no batches.
	batchIterator BatchIterator

	sourceIndex int
	outline     Outline
}

func (c *cursor) isInBatch() bool { return c.remainingCount > 0 }

// getKey returns nil if the cursor is exhausted.
func (c *cursor) getKey() []byte {
	if c.isInBatch() {
		return c.batch.GetKey(c.index)
	}
	return c.key
}

// skipInBatch moves by entryCount entries, which is below remainingCount. step is 1,
// or -1 in reverse.
func (c *cursor) skipInBatch(entryCount, step int) {
	c.index, c.remainingCount = c.index+entryCount*step, c.remainingCount-entryCount
	c.lookahead = c.lookahead[:max(len(c.lookahead)-entryCount, 0)]
}

// setDelta moves the cursor to the position at which its iterator returned delta.
func (c *cursor) setDelta(delta *row.Delta) {
	c.delta, c.key, c.remainingCount, c.lookahead = delta, nil, 0, c.lookahead[:0]
	switch {
	case delta == nil:
	case c.batchIterator == nil:
		c.key = delta.Key
	default:
		c.index, c.remainingCount = c.batchIterator.GetBatch(&c.batch)
	}
}

// decodeDelta returns the current delta, and moves the iterator to it.
func (c *cursor) decodeDelta() (*row.Delta, error) {
	if c.isInBatch() {
		return c.batchIterator.SeekIndex(c.index)
	}
	return c.delta, nil
}

// getLastKey returns the last key that the cursor reaches without its iterator.
func (c *cursor) getLastKey(step int) []byte {
	if c.isInBatch() {
		return c.batch.GetKey(c.index + step*(c.remainingCount-1))
	}
	return c.key
}
