package bigtable

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
)

// sendQuotaBytes is how much gRPC queues for a stream before SendMsg blocks. It is
// also the least that a peer accepts without reading.
const sendQuotaBytes = 1<<16 - 1

const (
	// A call that has waited slowCallerDuration for its caller moves its memory to a reserve.
	slowCallerDuration = 250 * time.Millisecond
	// A read with at most maxOrdinaryReadBytes does not, because hundreds fit their size class.
	maxOrdinaryReadBytes = 2 * pageBytes
)

// gRPC reports only the buffers with a capacity of at least minPooledBytes.
const minPooledBytes = 1<<10 + 1

// messageBuffers holds, at each index, buffers with a capacity of messageBytes<<index.
var messageBuffers [4]sync.Pool

func findSizeClass(byteCount int) int { return bits.Len(uint(max(byteCount-1, 0) / messageBytes)) }

// getMessageBuffer returns an empty buffer for at least byteCount bytes.
func getMessageBuffer(byteCount int) []byte {
	if class := findSizeClass(byteCount); class < len(messageBuffers) {
		if buffer, isPooled := messageBuffers[class].Get().(*[]byte); isPooled {
			return (*buffer)[:0]
		}
		byteCount = messageBytes << class
	}
	return make([]byte, 0, byteCount)
}

func putMessageBuffer(buffer *[]byte) {
	if class := findSizeClass(cap(*buffer)); class < len(messageBuffers) && cap(*buffer) == messageBytes<<class {
		messageBuffers[class].Put(buffer)
	}
}

// passthroughCodec sends a mem.Buffer as it is.
type passthroughCodec struct{ encoding.CodecV2 }

func (c passthroughCodec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, isEncoded := message.(mem.Buffer); isEncoded {
		return mem.BufferSlice{encoded}, nil
	}
	return c.CodecV2.Marshal(message)
}

// sendQueue tracks the messages of a stream that gRPC has not written yet, because
// the caller does not read. It is their mem.BufferPool, so gRPC reports each one.
type sendQueue struct {
	mem.NopBufferPool
	stream      grpc.ServerStream
	totalBytes  int
	queuedBytes atomic.Int64
	written     chan struct{}
	// callMemory is nil, or the reservation of the goroutine that sends.
	callMemory *admission.Reservation
	// waitDuration is the time that the call has waited with a large callMemory.
	waitDuration time.Duration
}

func newSendQueue(stream grpc.ServerStream) *sendQueue {
	return &sendQueue{stream: stream, written: make(chan struct{}, 1)}
}

// sendMessage encodes message into a buffer that is large enough for gRPC to report.
func (q *sendQueue) sendMessage(message proto.Message) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, minPooledBytes), message)
	if err != nil {
		return err
	}
	return q.sendEncoded(encoded)
}

// sendEncoded takes ownership of message, whose capacity is above gRPC's pooling threshold.
func (q *sendQueue) sendEncoded(message []byte) error {
	q.totalBytes += len(message)
	if q.queuedBytes.Load() >= sendQuotaBytes {
		defer q.beginWait()()
	}
	q.queuedBytes.Add(int64(cap(message)))
	return q.stream.SendMsg(mem.NewBuffer(&message, q))
}

// beginWait precedes a wait for the caller. If that is slow, callMemory leaves its size class,
// as soon as the reserve has room. callMemory must not be used until endWait has returned.
func (q *sendQueue) beginWait() (endWait func()) {
	if q.callMemory == nil || q.callMemory.GetSize() <= maxOrdinaryReadBytes {
		return func() {}
	}
	startTime, ended := time.Now(), make(chan struct{})
	go func(delay time.Duration) {
		for ; ; delay = slowCallerDuration {
			select {
			case <-ended:
				return
			case <-time.After(delay):
				q.callMemory.TryMoveToReserve(admission.SlowReplyReserve, q.callMemory.GetSize())
			}
		}
	}(slowCallerDuration - q.waitDuration)
	return func() {
		ended <- struct{}{}
		q.waitDuration += time.Since(startTime)
	}
}

// Put implements mem.BufferPool.
func (q *sendQueue) Put(message *[]byte) {
	q.queuedBytes.Add(-int64(cap(*message)))
	putMessageBuffer(message)
	select {
	case q.written <- struct{}{}:
	default:
	}
}

// waitForQueuedBytes returns nil when at most maxBytes are queued.
func (q *sendQueue) waitForQueuedBytes(ctx context.Context, maxBytes int64) error {
	if q.queuedBytes.Load() > maxBytes {
		defer q.beginWait()()
	}
	for q.queuedBytes.Load() > maxBytes {
		select {
		case <-q.written:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
