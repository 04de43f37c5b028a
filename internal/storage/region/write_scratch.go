package region

import (
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// writeScratch is the reusable state of one write.
type writeScratch struct {
	builder, foldCombiner merge.Combiner
	prebuilder            row.Builder
	prebuilt              row.Delta
	record                record
	payload               []byte
	allowance             admission.Reservation
}

// maxReusedBytes is the largest buffer of a writeScratch that another write uses.
const maxReusedBytes = 1 << 20

// releaseWriteScratch drops a scratch that a large mutation has grown.
func (e *Engine) releaseWriteScratch(scratch *writeScratch) {
	if max(scratch.record.delta.GetSize(), scratch.prebuilder.GetCapacity()) <= maxReusedBytes {
		scratch.builder.ReleaseLargeBuffers()
		e.writeScratches.Put(scratch)
	}
}

// prebuildDelta encodes the most common mutations before the mutex is taken. The
// result is nil, or has a MinTimestamp of row.ServerTimestamp if every cell has.
func (s *writeScratch) prebuildDelta(submitted *write) *row.Delta {
	mutation, delta := submitted.mutation, &s.prebuilt
	if mutation == nil || mutation.Condition.Kind != row.ConditionNone ||
		!s.prebuilder.BuildOrdered(submitted.key, mutation.Operations, row.ServerTimestamp, delta) ||
		delta.MinTimestamp == row.ServerTimestamp && delta.Flags&row.MultiTimestamp != 0 {
		return nil
	}
	return delta
}
