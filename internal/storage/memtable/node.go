package memtable

import (
	"sync/atomic"
	"unsafe"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

const (
	// nodeBytes is the size of a node without its key.
	nodeBytes = int(unsafe.Sizeof(node{}))
	// These cover a node with a short key, and also its first version if that is small.
	usualKeyBytes, usualRowBytes = 40, 160
)

// node is the header of one key. In the arena it is followed by the key, and mostly by the key's first version.
type node struct {
	newestVersion atomic.Uint32
	keyLength     uint32
}

func (n *node) getKey() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(n)), nodeBytes+int(n.keyLength))[nodeBytes:]
}

func (a *arena) addNode(key []byte) address {
	location, memory := a.allocateBytes(nodeBytes + len(key))
	a.getNode(location).keyLength = uint32(copy(memory[nodeBytes:], key))
	return location
}

func (a *arena) getNode(location address) *node { return (*node)(a.getPointer(location)) }

func (a *arena) prefetchNode(location address, byteCount uintptr) {
	prefetch.NewSpan(a.getPointer(location), byteCount).Load()
}
