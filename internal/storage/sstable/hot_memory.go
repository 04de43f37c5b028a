package sstable

import "github.com/kobalt-grid/regiondb/internal/base/prefetch"

// AppendHotSpans appends the memory that a get or a short scan needs to exclude the file.
func (r *Reader) AppendHotSpans(spans []prefetch.Span) []prefetch.Span {
	file := r.metadata.Load()
	spans = append(spans, prefetch.GetObjectSpan(r), prefetch.GetObjectSpan(file))
	if file != nil && len(file.filter) == 0 {
		spans = append(spans, prefetch.GetSliceSpan(file.FirstKey), prefetch.GetSliceSpan(file.LastKey), prefetch.GetSliceSpan(file.suffixes.intervals),
			prefetch.GetSliceSpan(file.topIndex.prefix), prefetch.GetSliceSpan(file.topIndex.abbreviations[:min(128, len(file.topIndex.abbreviations))]))
	}
	return spans
}
