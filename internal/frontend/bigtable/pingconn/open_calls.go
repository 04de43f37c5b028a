package pingconn

import (
	"context"
	"sync"
	"sync/atomic"
)

// openCalls are the streams of a connection from their first frame to their last, or to EndCall. A count
// in the handlers would miss the goroutines that have not run yet, which are most in an overload.
type openCalls struct {
	// totalCount is shared by the connections of a server.
	totalCount *atomic.Int64

	mutex sync.Mutex
	// streamIDs is nil once the connection has ended.
	streamIDs map[uint32]struct{}
}

// EndCall follows the handler of the call with ctx. Its last frame may wait indefinitely for a caller that does not read.
func EndCall(ctx context.Context) { GetConn(ctx).filter.removeCall(GetStreamID(ctx)) }

func (o *openCalls) addCall(streamID uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.streamIDs != nil {
		o.streamIDs[streamID] = struct{}{}
		o.totalCount.Add(1)
	}
}

func (o *openCalls) removeCall(streamID uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, isOpen := o.streamIDs[streamID]; isOpen {
		delete(o.streamIDs, streamID)
		o.totalCount.Add(-1)
	}
}

func (o *openCalls) removeAllCalls() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.totalCount.Add(-int64(len(o.streamIDs)))
	o.streamIDs = nil
}
