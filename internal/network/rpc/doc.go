// Package rpc multiplexes calls over connections as length-prefixed frames.
// docs/formats/frames.md specifies the bytes.
//
// Invariants:
//   - Requests on one connection reach their handlers in send order.
//   - No request is written before the server's handshake has arrived, and
//     none is written twice.
//   - Sending and replying never wait for the peer. Queues are bounded.
//   - On a fair server, a connection's backlog delays other goroutines by a few
//     quanta of about 30 requests, however many connections have one.
//   - A reader leaves its transport.LoopWorker before it waits, or reads a second time.
//   - A frame's length is checked before memory is allocated for it. A server also
//     reserves that memory, and closes a connection that stalls inside a frame.
package rpc
