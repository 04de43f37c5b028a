package memtable

import (
	"sync/atomic"
	"unsafe"
)

const (
	alignment     = 8
	offsetBits    = 15
	minChunkBytes = 512
	maxChunkBytes = alignment << offsetBits
)

// address locates an allocation: the chunk's index plus one in the high bits,
// the offset in units of alignment in the low bits. Zero is nil.
type address uint32

// arena allocates from pointer-free chunks, so the garbage collector never
// scans rows. Chunks grow with the arena, and an empty arena has none. One
// goroutine allocates; any goroutine may resolve a published address.
type arena struct {
	chunks atomic.Pointer[[][]byte]
	// next is the first free address of the current chunk.
	next      address
	freeBytes int
	sizeBytes int64
}

// allocateBytes returns zeroed memory. An allocation of over an eighth of the
// largest chunk gets a chunk of its own, which bounds the unused space.
func (a *arena) allocateBytes(size int) (address, []byte) {
	paddedSize := (size + alignment - 1) &^ (alignment - 1)
	if paddedSize > maxChunkBytes/8 {
		allocated := a.addChunk(paddedSize)
		return allocated, a.getBytes(allocated)[:size]
	}
	if paddedSize > a.freeBytes {
		chunkBytes := min(max(int(a.sizeBytes/4)&^(alignment-1), minChunkBytes, paddedSize), maxChunkBytes)
		a.next, a.freeBytes = a.addChunk(chunkBytes), chunkBytes
	}
	allocated := a.next
	a.next += address(paddedSize / alignment)
	a.freeBytes -= paddedSize
	return allocated, a.getBytes(allocated)[:size]
}

func (a *arena) addChunk(size int) address {
	var chunks [][]byte
	if current := a.chunks.Load(); current != nil {
		chunks = *current
	}
	chunks = append(chunks, make([]byte, size))
	a.chunks.Store(&chunks)
	a.sizeBytes += int64(size)
	return address(len(chunks)) << offsetBits
}

// getBytes returns the memory from location to the end of its chunk.
func (a *arena) getBytes(location address) []byte {
	return (*a.chunks.Load())[location>>offsetBits-1][location&(1<<offsetBits-1)*alignment:]
}

// getPointer returns the memory at location, for a pointer-free header.
func (a *arena) getPointer(location address) unsafe.Pointer {
	return unsafe.Pointer(&a.getBytes(location)[0])
}
