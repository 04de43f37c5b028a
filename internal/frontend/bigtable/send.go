package bigtable

import (
	"context"
	"math/bits"
	"sync"

	"google.golang.org/protobuf/proto"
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

func releaseMessageBuffer(buffer []byte) {
	if class := findSizeClass(cap(buffer)); class < len(messageBuffers) && cap(buffer) == messageBytes<<class {
		messageBuffers[class].Put(&buffer)
	}
}

// replyStream is the part of grpcserver.Stream that replies use.
type replyStream interface {
	GetHeader(name string) string
	QueueMessage(message []byte, release func([]byte)) error
	Flush()
	GetQueuedBytes() int
	WaitForQueuedBytes(ctx context.Context, maxBytes int) error
}

// queueResponse leaves response to the next flush, or to the write that ends the call.
func queueResponse(stream replyStream, response any) error {
	encoded, err := proto.Marshal(response.(proto.Message))
	if err != nil {
		return err
	}
	return stream.QueueMessage(encoded, nil)
}

func sendResponse(stream replyStream, response any) error {
	defer stream.Flush()
	return queueResponse(stream, response)
}
