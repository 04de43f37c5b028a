package prefetch

import "sync/atomic"

// SetList stores as many of spans as fit, each of at most 63 lines. A list is the memory that most
// uses of its owner need. With it they wait for two rounds of cache misses, and not for one at each
// pointer. The uses of a list may be concurrent.
//
// An element is the address of a span's first line plus its count of lines. Zero ends the list.
func SetList(list []atomic.Uintptr, spans []Span) {
	for _, span := range spans {
		if span.start != 0 && len(list) > 0 {
			storeElement(&list[0], span.start+min((span.end-span.start+lineBytes-1)/lineBytes, lineBytes-1))
			list = list[1:]
		}
	}
	if len(list) > 0 {
		storeElement(&list[0], 0)
	}
}

// storeElement leaves an unchanged line in the caches of the other processors.
func storeElement(element *atomic.Uintptr, packed uintptr) {
	if element.Load() != packed {
		element.Store(packed)
	}
}

// LoadList prefetches the spans of list in order.
func LoadList(list []atomic.Uintptr) {
	for index := range list {
		packed := list[index].Load()
		if packed == 0 {
			return
		}
		start := packed &^ (lineBytes - 1)
		loadLines(start, start+packed%lineBytes*lineBytes)
	}
}
