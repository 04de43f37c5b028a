// Package grpcserver serves gRPC calls with one request each, over the HTTP/2 framer of x/net.
// It replaces grpc.Server, which passes each reply to another goroutine, and exposes neither
// the length of a request, nor its send queues, nor pings. See journal/gateway-speed.md.
//
// One goroutine reads a connection, and starts a handler when its request begins to arrive.
// Whoever has output writes it, and leaves what the socket does not accept to a new goroutine.
//
// Invariants:
//   - A stream buffers at most 64 KiB of its request until its handler asks for more.
//   - A handler never waits for the socket, only for its own queue and within its context.
//   - A cancellation takes effect before any later call of its connection starts.
//   - A connection is not read while its caller leaves maxOutputBytes unread.
package grpcserver
