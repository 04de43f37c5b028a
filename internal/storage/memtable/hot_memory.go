package memtable

import (
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// AppendHotSpans appends the memory that every search needs.
func (m *Memtable) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	return append(spans, prefetch.GetObjectSpan(m), prefetch.GetObjectSpan(m.index.slots.Load()), prefetch.GetObjectSpan(m.arena.chunks.Load()))
}

// AppendWriteSpans appends what the insertion of a row needs besides. Only the writer may call it.
func (m *Memtable) AppendWriteSpans(spans []prefetch.Span) []prefetch.Span {
	return append(spans, prefetch.NewSpan(unsafe.Pointer(m.rows.root.Load()), getPageBytes(1)), prefetch.GetSliceSpan(m.getLayout(m.layouts[0])))
}
