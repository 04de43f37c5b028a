// Package prefetch starts to load memory into the processor's cache, and does not wait for it.
//
// A request follows about a hundred pointers to objects that no cache has, and each miss takes
// 0.2 µs. Misses overlap if their addresses are known in advance. See journal/request-cpu.md.
//
// A prefetch reads nothing and cannot fault, so its memory may be written concurrently, or freed.
package prefetch

import "unsafe"

const lineBytes = 64

// Span is a range of addresses. It keeps nothing alive.
type Span struct{ start, end uintptr }

// NewSpan returns the span of byteCount bytes from start, or an empty one for nil.
func NewSpan(start unsafe.Pointer, byteCount uintptr) Span {
	if start == nil || byteCount == 0 {
		return Span{}
	}
	return Span{uintptr(start) &^ (lineBytes - 1), uintptr(start) + byteCount}
}

// GetObjectSpan returns the span of *object, which may be nil.
func GetObjectSpan[Object any](object *Object) Span {
	return NewSpan(unsafe.Pointer(object), unsafe.Sizeof(*object))
}

// GetFieldSpan returns the span from *first through *last, which are fields of one object.
func GetFieldSpan[First, Last any](first *First, last *Last) Span {
	return Span{GetObjectSpan(first).start, GetObjectSpan(last).end}
}

// GetSliceSpan returns the span of the elements up to the length.
func GetSliceSpan[Element any](elements []Element) Span {
	return NewSpan(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}

// Load prefetches the span.
func (s Span) Load() { loadLines(s.start, s.end) }

// LoadObject prefetches *object, which may be nil.
func LoadObject[Object any](object *Object) { GetObjectSpan(object).Load() }
