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

// Role is the kind of a peer's credential.
type Role uint8

// The roles. The zero value has no rights.
const (
	RoleNone Role = iota
	RoleClient
	RoleAdmin
	RoleNode
	// RolePlaintext is any peer of a listener that runs without TLS.
	RolePlaintext
)

// Identity is the authenticated peer of a connection.
type Identity struct {
	Name string
	Role Role
}

// GetIdentity returns the peer of conn, which must have transferred data.
func GetIdentity(conn net.Conn) Identity {
	if authenticated, ok := conn.(interface{ GetIdentity() Identity }); ok {
		return authenticated.GetIdentity()
	}
	return Identity{Role: RolePlaintext}
}
