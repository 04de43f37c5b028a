// Package transport provides the byte streams between nodes and clients.
package transport

import (
	"context"
	"net"

	"github.com/kobalt-grid/regiondb/internal/base/prefetch"
)

// Network opens connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NonBlockingReader is a connection that needs no buffer while it waits for data.
type NonBlockingReader interface {
	// WatchReadable calls onReadable at once and whenever data may have arrived,
	// until that fails or the connection is closed. onReadable must call
	// TryRead until a read is short, and must not close the connection.
	// The calls do not overlap. worker is nil if the call has a goroutine of its own.
	//
	// onEnd follows the last call, receives the cause, and may block. A connection of the event loop
	// returns at once, so that it has no stack to scan in a garbage collection. Any other returns after onEnd.
	WatchReadable(onReadable func(worker LoopWorker) error, onEnd func(error))
	// TryRead reads the bytes that have arrived, if any. A short read may hide
	// the end of the stream until the next TryRead, unless it returns 0 bytes.
	TryRead(buffer []byte) (int, error)
}

// MaxHotSpanCount is enough for the result of AppendHotSpans.
const MaxHotSpanCount = 12

// Prefetcher is a connection that knows the memory that a small read and write need. With thousands
// of connections, no cache has that.
type Prefetcher interface {
	// AppendHotSpans follows any handshake. An event loop then prefetches the result before each callback.
	AppendHotSpans(userSpans []prefetch.Span) []prefetch.Span
}

// LoopWorker is a goroutine that other connections wait for. After a short read, it calls
// onReadable again if the stream has ended.
type LoopWorker interface {
	// Detach leaves the other connections to another goroutine. It must precede a wait or long work.
	Detach()
}

// NonBlockingWriter is a connection that can write without waiting for its peer.
type NonBlockingWriter interface {
	// TryWrite consumes a prefix of data and returns its length. Unless done
	// is set, the caller must pass the remainder to Write, even an empty one;
	// Write also reports any error. Writes must not be concurrent.
	TryWrite(data []byte) (byteCount int, done bool)
}
