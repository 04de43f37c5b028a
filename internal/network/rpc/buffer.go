package rpc

import (
	"math/bits"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

const (
	minBufferShift = 12
	maxBufferShift = 23
)

// bufferPools[i] holds buffers with a capacity of 1<<i bytes. Connections
// borrow buffers only while they have data, so idle ones cost no memory.
var bufferPools [maxBufferShift + 1]sync.Pool

type buffer struct {
	data []byte

	// The other fields are used in a frameWriter's queue.
	next *buffer
	// unreservedBytes is the part of data that no reservation covers.
	unreservedBytes int
	// reservations are those of the frames that end in data.
	reservations []admission.Reservation
	// The reply to a large read has buffers of its own, the first and the last of which are marked.
	startsReply, endsReply bool
	// creditBytes is the credit of creditConn that the held replies that end in data use.
	creditConn  *serverConn
	creditBytes int64
}

// acquireBuffer returns an empty buffer with at least capacityBytes.
func acquireBuffer(capacityBytes int) *buffer {
	shift := bits.Len(uint(max(capacityBytes, 1<<minBufferShift) - 1))
	if shift > maxBufferShift {
		return &buffer{data: make([]byte, 0, capacityBytes)}
	}
	if pooled, ok := bufferPools[shift].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{data: make([]byte, 0, 1<<shift)}
}

func (b *buffer) returnToPool() {
	for index := range b.reservations {
		b.reservations[index].Release()
	}
	if b.creditConn != nil {
		b.creditConn.releaseCredit(b.creditBytes)
		b.creditConn, b.creditBytes = nil, 0
	}
	if cap(b.data) <= 1<<maxBufferShift {
		b.data, b.next, b.unreservedBytes, b.reservations = b.data[:0], nil, 0, b.reservations[:0]
		b.startsReply, b.endsReply = false, false
		bufferPools[bits.Len(uint(cap(b.data)))-1].Put(b)
	}
}

// reserveBytes makes room for extraBytes and returns b, or a new buffer if b is nil.
func (b *buffer) reserveBytes(extraBytes int) *buffer {
	if b == nil {
		return acquireBuffer(extraBytes)
	}
	if cap(b.data)-len(b.data) >= extraBytes {
		return b
	}
	larger := acquireBuffer(len(b.data) + extraBytes)
	b.data, larger.data = append(larger.data, b.data...), b.data
	larger.returnToPool()
	return b
}

func (b *buffer) getLength() int {
	if b == nil {
		return 0
	}
	return len(b.data)
}
