package pingconn

import (
	"context"
	"reflect"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// maxUnansweredPingCount is below the 1,000 at which nghttp2, and so Node, ends a connection. Further due pings become one.
const maxUnansweredPingCount = 256

// replyWatcher follows the replies of a connection from their last frame to the acknowledgment of the next ping.
type replyWatcher struct {
	mutex sync.Mutex
	// byStream holds the callback of each watched reply.
	byStream map[uint32]func(isReceived bool)
	// awaited is ordered by pingNumber.
	awaited                  []awaitedAck
	pingCount, answeredCount uint64
	isClosed                 bool
}

// awaitedAck is a reply that has been written, or a probe.
type awaitedAck struct {
	pingNumber uint64
	time       time.Time
	streamID   uint32
	probed     chan struct{}
}

// streamIDField is found once, because a search by name allocates.
var streamIDField struct {
	sync.Once
	reflect.StructField
}

// GetStreamID returns the HTTP/2 stream of the call with ctx, which gRPC does not export.
func GetStreamID(ctx context.Context) uint32 {
	stream := reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)).Elem()
	streamIDField.Do(func() { streamIDField.StructField, _ = stream.Type().FieldByName("id") })
	return uint32(stream.FieldByIndex(streamIDField.Index).Uint())
}

// WatchReply calls onEnd at most once, on another goroutine. isReceived is true if the caller has
// read the stream's trailers from the socket. It is false if the caller resets the stream or the
// connection ends first. WatchReply returns false if the connection has ended already.
func (w *replyWatcher) WatchReply(streamID uint32, onEnd func(isReceived bool)) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		w.byStream[streamID] = onEnd
	}
	return !w.isClosed
}

// HasEnded reports whether the connection is closed. A caller's GOAWAY alone does not end its calls.
func (w *replyWatcher) HasEnded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isClosed
}

// UnwatchReply releases the callback of a reply.
func (w *replyWatcher) UnwatchReply(streamID uint32) { w.takeCallback(streamID) }

func (w *replyWatcher) takeCallback(streamID uint32) func(bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	onEnd := w.byStream[streamID]
	delete(w.byStream, streamID)
	return onEnd
}

func (w *replyWatcher) endReply(streamID uint32, isReceived bool) {
	if onEnd := w.takeCallback(streamID); onEnd != nil {
		onEnd(isReceived)
	}
}

// awaitAck makes a ping due for the trailers of a watched stream, or for a probe.
func (w *replyWatcher) awaitAck(streamID uint32, probed chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isClosed && probed != nil:
		close(probed)
	case probed != nil || w.byStream[streamID] != nil:
		w.awaited = append(w.awaited, awaitedAck{w.pingCount + 1, time.Now(), streamID, probed})
	}
}

// hasDuePing reports whether an element of awaited has no ping yet, and another may be sent.
func (w *replyWatcher) hasDuePing() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasDuePingLocked()
}

func (w *replyWatcher) hasDuePingLocked() bool {
	return len(w.awaited) > 0 && w.awaited[len(w.awaited)-1].pingNumber > w.pingCount && w.pingCount-w.answeredCount < maxUnansweredPingCount
}

// appendDuePing appends a ping to frames if hasDuePing.
func (w *replyWatcher) appendDuePing(frames []byte) []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasDuePingLocked() {
		return frames
	}
	w.pingCount++
	return append(frames, encodePing(w.pingCount)...)
}

// receiveAck ignores the pings of gRPC itself, whose payloads are zero or above pingCount.
// For any other, it returns when the ping became due.
func (w *replyWatcher) receiveAck(payload uint64) (pingTime time.Time) {
	w.mutex.Lock()
	if payload <= w.pingCount {
		w.answeredCount = max(w.answeredCount, payload)
	}
	count := 0
	for payload <= w.pingCount && count < len(w.awaited) && w.awaited[count].pingNumber <= payload {
		count++
	}
	acknowledged := w.awaited[:count]
	w.awaited = w.awaited[count:]
	w.mutex.Unlock()
	for _, ack := range acknowledged {
		if ack.probed != nil {
			close(ack.probed)
		} else {
			w.endReply(ack.streamID, true)
		}
		pingTime = ack.time
	}
	return pingTime
}

// endReplies follows the end of the connection.
func (w *replyWatcher) endReplies() {
	w.mutex.Lock()
	byStream, awaited := w.byStream, w.awaited
	w.byStream, w.awaited, w.isClosed = nil, nil, true
	w.mutex.Unlock()
	for _, onEnd := range byStream {
		onEnd(false)
	}
	for _, ack := range awaited {
		if ack.probed != nil {
			close(ack.probed)
		}
	}
}
