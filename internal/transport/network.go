// Package transport provides the byte streams between nodes and clients.
package transport

import (
	"context"
	"net"
)

// Network opens connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NonBlockingWriter is a connection that can write without waiting for its peer.
type NonBlockingWriter interface {
	// TryWrite consumes a prefix of data and returns its length. Unless done
	// is set, the caller must pass the remainder to Write, even an empty one;
	// Write also reports any error. Writes must not be concurrent.
	TryWrite(data []byte) (byteCount int, done bool)
}
