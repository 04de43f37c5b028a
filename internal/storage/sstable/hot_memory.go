package sstable

import "github.com/kobalt-grid/regiondb/internal/base/prefetch"

// AppendHotSpans appends the memory that a get or a short scan needs to exclude the file.
func (r *Reader) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	spans = append(spans, prefetch.GetObjectSpan(r))
	if file := &r.metadata; r.isLoaded.Load() && len(file.filter) == 0 {
		spans = append(spans, file.indexSpan, file.groupSpan, prefetch.GetSliceSpan(file.suffixes.intervals))
	}
	return spans
}
