package bigtable

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/grpcserver"
)

const sendQuotaBytes = grpcserver.SendQuotaBytes

const (
	// A call that has waited slowCallerDuration for its caller moves its memory to a reserve.
	slowCallerDuration = 250 * time.Millisecond
	// A read with at most maxOrdinaryReadBytes does not, because hundreds fit their size class.
	maxOrdinaryReadBytes = 2 * pageBytes
)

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

func putMessageBuffer(buffer []byte) {
	if class := findSizeClass(cap(buffer)); class < len(messageBuffers) && cap(buffer) == messageBytes<<class {
		messageBuffers[class].Put(&buffer)
	}
}

// replyStream is the sending half of a grpcserver.Stream.
type replyStream interface {
	Context() context.Context
	QueueMessage(message []byte, release func([]byte)) error
	Flush()
	GetQueuedBytes() int
	WaitForQueuedBytes(ctx context.Context, maxBytes int) error
}

// sendQueue accounts for the memory of a call that waits for its caller to read.
type sendQueue struct {
	stream     replyStream
	totalBytes int
	// callMemory is nil, or the reservation of the goroutine that sends.
	callMemory *admission.Reservation
	// waitDuration is the time that the call has waited with a large callMemory.
	waitDuration time.Duration
}

func newSendQueue(stream replyStream) *sendQueue { return &sendQueue{stream: stream} }

func (q *sendQueue) sendMessage(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	defer q.stream.Flush()
	return q.queueEncoded(encoded)
}

// queueEncoded takes ownership of message, and does not flush.
func (q *sendQueue) queueEncoded(message []byte) error {
	q.totalBytes += len(message)
	if q.stream.GetQueuedBytes() > sendQuotaBytes {
		defer q.beginWait()()
	}
	return q.stream.QueueMessage(message, putMessageBuffer)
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

// waitForQueuedBytes returns nil when at most maxBytes are queued.
func (q *sendQueue) waitForQueuedBytes(ctx context.Context, maxBytes int) error {
	if q.stream.GetQueuedBytes() > maxBytes {
		defer q.beginWait()()
	}
	return q.stream.WaitForQueuedBytes(ctx, maxBytes)
}
