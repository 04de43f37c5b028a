package pingconn

import (
	"context"
	"sync"
	"sync/atomic"
)

// endedStreamBytes estimates what gRPC keeps of a stream until it has written the status.
const endedStreamBytes = 4 << 10

// openCalls are the streams of a connection from their first frame to their last. They count as calls up to EndCall,
// and then as unsent replies. A count in the handlers would miss the goroutines that have not run yet, which are most in an overload.
type openCalls struct {
	// totalCount and totalUnsentBytes are shared by the connections of a server.
	totalCount, totalUnsentBytes *atomic.Int64
	unsentBytes                  atomic.Int64

	mutex sync.Mutex
	// streams is nil once the connection has ended.
	streams map[uint32]openStream
}

type openStream struct {
	hasEnded    bool
	unsentBytes int32
}

// UnsentBytes is the memory of the replies whose handlers have returned, on one connection and on all.
type UnsentBytes struct{ Connection, Total int64 }

// ExceedsShare reports whether the connection has more than is left of limitBytes. So any number
// of stalled connections stay within that limit, and leave a share for the others.
func (u UnsentBytes) ExceedsShare(limitBytes int64) bool {
	return u.Connection > max(limitBytes-u.Total, 0)
}

// EndCall follows the handler of the call with ctx. Its last frame may wait indefinitely for a caller that does not read.
func EndCall(ctx context.Context) {
	GetConn(ctx).filter.chargeStream(GetStreamID(ctx), endedStreamBytes, true)
}

// ChargeReply adds the queued messages of the call with ctx to UnsentBytes.
func ChargeReply(ctx context.Context, byteCount int32) {
	GetConn(ctx).filter.chargeStream(GetStreamID(ctx), byteCount, false)
}

// GetUnsentBytes describes the connection of the call with ctx.
func GetUnsentBytes(ctx context.Context) UnsentBytes { return GetConn(ctx).filter.getUnsentBytes() }

func (o *openCalls) getUnsentBytes() UnsentBytes {
	return UnsentBytes{o.unsentBytes.Load(), o.totalUnsentBytes.Load()}
}

func (o *openCalls) addUnsentBytes(byteCount int32) {
	o.unsentBytes.Add(int64(byteCount))
	o.totalUnsentBytes.Add(int64(byteCount))
}

func (o *openCalls) addCall(streamID uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.streams != nil {
		o.streams[streamID] = openStream{}
		o.totalCount.Add(1)
	}
}

func (o *openCalls) chargeStream(streamID uint32, byteCount int32, hasEnded bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if stream, isOpen := o.streams[streamID]; isOpen && !stream.hasEnded {
		o.streams[streamID] = openStream{hasEnded, stream.unsentBytes + byteCount}
		o.addUnsentBytes(byteCount)
		if hasEnded {
			o.totalCount.Add(-1)
		}
	}
}

func (o *openCalls) removeCall(streamID uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if stream, isOpen := o.streams[streamID]; isOpen {
		delete(o.streams, streamID)
		o.releaseStream(stream)
	}
}

func (o *openCalls) removeAllCalls() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, stream := range o.streams {
		o.releaseStream(stream)
	}
	o.streams = nil
}

func (o *openCalls) releaseStream(stream openStream) {
	o.addUnsentBytes(-stream.unsentBytes)
	if !stream.hasEnded {
		o.totalCount.Add(-1)
	}
}
