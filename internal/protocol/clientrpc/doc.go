// Package clientrpc defines the methods and payloads of a server's client port. The
// byte layouts are in docs/formats/protocol.md.
//
// Invariants:
//   - A request names a table and a key, never a region. The server finds the
//     region, so a stale route cannot select the wrong one.
//   - Decode methods validate every limit, return errors with rpc.CodeInvalid,
//     alias the payload and reuse the receiver's slices.
//   - CodeWrongServer, CodeUnavailable and CodeOverloaded mean that the attempt
//     applied nothing and never will.
package clientrpc
