package rpc

import (
	"math/bits"
	"sync"
)

const (
	minBufferShift = 12
	maxBufferShift = 23
)

// bufferPools[i] holds buffers with a capacity of 1<<i bytes. Connections
// borrow buffers only while they have data, so idle ones cost no memory.
var bufferPools [maxBufferShift + 1]sync.Pool

type buffer struct{ data []byte }

// acquireBuffer returns an empty buffer with at least capacityBytes.
func acquireBuffer(capacityBytes int) *buffer {
	shift := bits.Len(uint(max(capacityBytes, 1<<minBufferShift) - 1))
	if shift <= maxBufferShift {
		if pooled, ok := bufferPools[shift].Get().(*buffer); ok {
			return pooled
		}
	}
	return &buffer{make([]byte, 0, 1<<shift)}
}

func (b *buffer) returnToPool() {
	if shift := bits.Len(uint(cap(b.data))) - 1; shift <= maxBufferShift {
		b.data = b.data[:0]
		bufferPools[shift].Put(b)
	}
}

// reserveBytes returns b, or a larger replacement, with room for extraBytes. A nil
// b is empty.
func (b *buffer) reserveBytes(extraBytes int) *buffer {
	if b == nil {
		return acquireBuffer(extraBytes)
	}
	if cap(b.data)-len(b.data) >= extraBytes {
		return b
	}
	larger := acquireBuffer(len(b.data) + extraBytes)
	larger.data = append(larger.data, b.data...)
	b.returnToPool()
	return larger
}

func (b *buffer) getLength() int {
	if b == nil {
		return 0
	}
	return len(b.data)
}
