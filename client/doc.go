// Package client reads, writes and administers a regiondb cluster.
//
// A [Client] caches the location of regions and sends each request straight to
// the server that owns the row. It follows moves, splits, merges and failovers,
// so an operation fails only for a permanent cause, when its context ends, when
// the disks are full ([ErrNoSpace]), when overload leaves it too little time
// ([ErrOverloaded]), or if no seed accepts the first connection.
//
// Invariants:
//   - A write keeps its request id across retries and applies at most once. Its
//     error matches [ErrOutcomeUnknown] if and only if it may have applied.
//   - A scan's position is a key that the client holds. It advances only by what
//     a server reports as complete.
//   - One poll, which is sent before any failure, serves every request that waits
//     for a failed server. A client without operations starts none.
package client
