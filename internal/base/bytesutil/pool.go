package bytesutil

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
)

const minPooledShift, maxPooledShift = 12, 23

// pools[shift] holds the first bytes of buffers with a capacity of at least 1<<shift. Flushes and
// repairs would otherwise allocate most of a server's garbage; see journal/collections.md.
var pools [maxPooledShift + 1]sync.Pool

// AcquireBuffer returns an empty buffer with at least capacityBytes. ReleaseBuffer may follow.
func AcquireBuffer(capacityBytes int) []byte {
	shift := bits.Len(uint(max(capacityBytes, 1<<minPooledShift) - 1))
	if shift > maxPooledShift {
		return make([]byte, 0, capacityBytes)
	}
	if first, isPooled := pools[shift].Get().(*byte); isPooled {
		return unsafe.Slice(first, 1<<shift)[:0]
	}
	return make([]byte, 0, 1<<shift)
}

// ReleaseBuffer takes ownership of the whole capacity of buffer, which may be nil or from another source.
func ReleaseBuffer(buffer []byte) {
	Invalidate(buffer)
	if shift := bits.Len(uint(cap(buffer))) - 1; shift >= minPooledShift && shift <= maxPooledShift {
		pools[shift].Put(unsafe.SliceData(buffer))
	}
}

// GrowPooled is Grow that releases buffer if it replaces it.
func GrowPooled(buffer []byte, byteCount int) []byte {
	if byteCount <= cap(buffer)-len(buffer) {
		return buffer
	}
	defer ReleaseBuffer(buffer)
	return Append(AcquireBuffer(len(buffer)+byteCount), buffer)
}

// Invalidate overwrites buffer in the invariants build, so that a test fails if it is read later.
func Invalidate(buffer []byte) {
	if invariants.Enabled {
		for index := range buffer {
			buffer[index] = 0xdb
		}
	}
}
