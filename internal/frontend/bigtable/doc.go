// Package bigtable serves the Cloud Bigtable v2 data and table admin APIs over
// the native client. It stores nothing: any server answers for any row.
//
// Invariants:
//   - A write that may have applied fails with codes.Unknown, which no official
//     client retries, and it does so before the caller's deadline.
//   - A write that fails with any other status did not apply.
//   - A filter gives the same cells whichever part of it the owner evaluates.
//   - The native client has the node's rights, so every call starts with
//     openTable or authorizeCluster.
package bigtable
