package merge

import (
	"runtime"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// fragmentBytes is the size from which a combined row counts as wide, and the
// step in which it is produced.
var fragmentBytes = invariants.DrawThreshold("wide combined rows", 64<<10, 64)

// builderOverhead is the ratio of a Builder's buffers to its size.
const builderOverhead = 3

// streamDeltas is combineDeltas for a consumer that accepts Fragments. It must read
// them before the Combiner's next call.
func (c *Combiner) streamDeltas(deltas []row.Delta, isComplete bool) (*row.Delta, error) {
	if result, err := c.combineDeltas(deltas, isComplete, fragmentBytes); result != nil || err != nil {
		return result, err
	}
	// A delta's tombstones must be known before its cells, and depend on none.
	tombstones := make([]row.Delta, len(deltas))
	for index, delta := range deltas {
		tombstones[index] = row.Delta{Row: row.Row{Key: delta.Key}, Flags: delta.Flags & row.Complete, Tombstones: delta.Tombstones}
	}
	if c.state.isComplete {
		tombstones[0].Flags = row.Complete
	}
	result := new(Combiner).Fold(tombstones, c.retention)
	result.Fragments = (*fragmentReader)(c)
	return result, nil
}

// fragmentReader yields the rest of the row that a Combiner has begun.
type fragmentReader Combiner

func (r *fragmentReader) ReadFragment() (*row.Row, error) {
	c := (*Combiner)(r)
	if err := c.applyItems(fragmentBytes); err != nil || c.builder.GetSize() == 0 {
		c.queue.closeDeltas()
		return nil, err
	}
	// The fragment takes the builder's buffers, because its bytes must not change.
	c.builder.Build(nil, &c.result)
	c.builder = row.Builder{}
	return &c.result.Row, nil
}

// finishWideRow completes in memory the row that combineDeltas has begun.
func (c *Combiner) finishWideRow(key []byte, memory *admission.Reservation) (*row.Delta, error) {
	for chargedBytes := 0; ; {
		size := c.builder.GetSize()
		if err := checkRowSize(key, size, memory); err != nil {
			return nil, err
		}
		if err := memory.Charge(builderOverhead * (size - chargedBytes)); err != nil {
			return nil, err
		}
		if c.queue.isEmpty() {
			return c.finishRow(key), nil
		}
		chargedBytes = size
		runtime.Gosched()
		if err := c.applyItems(size + fragmentBytes); err != nil {
			return nil, err
		}
	}
}
