// Package grpcserver serves gRPC calls with one request each, over the HTTP/2 framer and the HPACK coder of x/net.
// It replaces grpc.Server, which passes each call between three goroutines, and exposes neither the length of a
// request, nor its send queues, nor pings. See journal/gateway-speed.md.
//
// One goroutine reads a connection, and starts a call when its request begins to arrive. Any goroutine
// that has output writes it, and leaves what the socket does not accept to a new goroutine.
//
// Invariants:
//   - A stream buffers at most 64 KiB of its request until its handler asks for more.
//   - A handler never waits for the socket, only for its own queue and within its context.
//   - A cancellation takes effect before any later call of its connection starts.
//   - A connection is not read while its caller leaves maxOutputBytes unread.
//   - A ping follows each watched reply. A caller that acknowledges it has read everything before it.
package grpcserver
