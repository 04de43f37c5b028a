package region

import (
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// hotMemoryInterval is the number of reads or writes after which their list is rebuilt.
const hotMemoryInterval = 32

// hotMemory lists what nearly every request to a region follows pointers to. A server has too many
// regions for a cache to keep that. A stale list costs only time. See journal/request-cpu.md.
type hotMemory struct {
	reads  [32]atomic.Uintptr
	writes [24]atomic.Uintptr
}

// PrefetchRead starts to load the memory that a read will need.
func (r *Region) PrefetchRead() {
	prefetch.LoadObject(&r.hotMemory.reads)
	prefetch.GetFieldSpan(&r.readState, &r.counters).Load()
	prefetch.GetFieldSpan(&r.engine, &r.undecided).Load()
	prefetch.LoadList(r.hotMemory.reads[:])
}

// PrefetchWrite starts to load the memory that a write will need.
func (r *Region) PrefetchWrite() {
	prefetch.LoadObject(&r.hotMemory.writes)
	prefetch.LoadList(r.hotMemory.writes[:])
}

func (r *Region) appendCommonSpans(spans []prefetch.Span, set *sourceSet) []prefetch.Span {
	return set.active.table.AppendHotSpans(append(spans, prefetch.GetObjectSpan(set), prefetch.GetFieldSpan(&set.manifest.TimestampMark, &set.manifest.ExpiryLimit),
		prefetch.GetSliceSpan(r.keys.Start), prefetch.GetSliceSpan(r.keys.End)))
}

// listReadMemory requires a reference to set.
func (r *Region) listReadMemory(set *sourceSet) {
	spans := r.appendCommonSpans(make([]prefetch.Span, 0, 2*len(r.hotMemory.reads)), set)
	spans = append(spans, prefetch.GetSliceSpan(set.fileSources))
	for index := len(set.files) - 1; index >= 0 && len(spans) < len(r.hotMemory.reads); index-- {
		spans = set.files[index].reader.AppendHotSpans(spans)
	}
	prefetch.SetList(r.hotMemory.reads[:], spans)
}

// listWriteMemory requires the mutex.
func (r *Region) listWriteMemory(set *sourceSet) {
	spans := append(make([]prefetch.Span, 0, len(r.hotMemory.writes)),
		prefetch.GetFieldSpan(&r.engine, &r.submitterCount), prefetch.GetFieldSpan(&r.readState, &r.writeLoad), prefetch.GetFieldSpan(&r.mutex, &r.feed),
		prefetch.GetObjectSpan(&set.manifest.ChangeLog), prefetch.GetObjectSpan(set.active), prefetch.GetObjectSpan(r.feed))
	spans = set.active.table.AppendWriteSpans(r.appendCommonSpans(spans, set))
	prefetch.SetList(r.hotMemory.writes[:], r.requestIDs.AppendHotSpans(spans))
}
